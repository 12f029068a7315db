package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestSocketsHaveAShareOfALineThatCallersKeepFull(t *testing.T) {
	const handler = 100 * time.Millisecond
	c := newCrowd(t)
	c.submit(callOf(0))
	c.g.lineFor(callOf(0).Key).each = handler
	admitted := func(method string) (n int) {
		for c.replies = nil; len(c.replies) == 0; n++ {
			m := callOf(0)
			m.Method = method
			if method == wire.SocketMethod {
				c.g.sockets.Call(m, func(r *wire.Reply) { c.replies = append(c.replies, r) })
			} else {
				c.submit(m)
			}
		}
		return n - 1
	}
	if calls, messages := admitted("add"), admitted(wire.SocketMethod); messages < calls/3 || messages > calls {
		t.Errorf("the line took %d calls, and then %d messages", calls, messages)
	}
}

func TestSocketsKeepTheirShareBehindAnotherGatewaysCalls(t *testing.T) {
	const queue, left = 4800 * time.Millisecond, wire.MaxTimeout
	message := &request{Request: &wire.Request{Method: wire.SocketMethod}}
	for handler, want := range map[time.Duration]int{20 * time.Millisecond: 125, time.Second: 3, time.Microsecond: maxSharedEvents} {
		l := &line{each: queue / 2}
		l.sockets.ended(0, queue)
		l.sockets.ended(0, queue+handler)
		for !l.hopeless(message, left) {
			l.calls, l.sockets.events = l.calls+1, l.sockets.events+1
		}
		if l.calls != want {
			t.Errorf("the line takes %d messages of %v, want %d", l.calls, handler, want)
		}
	}
}

func TestCallersHaveAShareOfALineThatSocketsKeepFull(t *testing.T) {
	l, call := &line{each: 100 * time.Millisecond, calls: 60}, &request{Request: &wire.Request{Method: "add"}}
	for l.sockets.events = l.calls; !l.hopeless(call, wire.MaxTimeout); {
		l.calls++
	}
	if calls := l.calls - l.sockets.events; calls != 25 {
		t.Errorf("the line takes %d calls, want 25", calls)
	}
}

// After a refusal a socket sends one message at a time, and then one more with each answer, while the line still counts that one.
func TestASocketThatWasSetBackGetsItsShareAgain(t *testing.T) {
	const queue, handler = 5100 * time.Millisecond, 20 * time.Millisecond
	l, message := &line{each: queue}, &request{Request: &wire.Request{Method: wire.SocketMethod}}
	l.sockets.ended(0, queue)
	type event struct{ sent, ends time.Duration }
	inLine := []event{{queue, 2 * queue}}
	for len(inLine) < 64 {
		first := inLine[0]
		l.sockets.ended(first.sent, first.ends)
		for range 2 {
			if l.calls, l.sockets.events = len(inLine), len(inLine); l.hopeless(message, wire.MaxTimeout) {
				t.Fatalf("a message is refused behind %d others", len(inLine))
			}
			inLine = append(inLine, event{first.ends, max(first.ends+queue, inLine[len(inLine)-1].ends+handler)})
		}
		inLine = inLine[1:]
	}
}
