package hostile

import (
	"bytes"
	"runtime"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// A gateway believes the actor's ID and home in a host's answer to a socket's connect. With an empty ID the party takes each
// answer for its first, and changes its home while it is in another home's channel. Leaving that then uses a nil channel.
func TestAHostsAnswerToAConnectCannotPanicAGateway(t *testing.T) {
	w := newTenants(t)
	w.evil.mute = true
	var connects []*wire.Request
	for range 2 {
		w.home.gateway.Sockets(w.now).Open(&wire.Request{Op: wire.Op_CALL, Key: evilKey}, "", new(visitor))
		w.settle()
		connects = append(connects, w.evil.call)
	}
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("the gateway panics: %v", cause)
		}
	}()
	w.evil.say(&wire.Reply{Seq: connects[0].Seq, Home: "a"})
	w.evil.say(&wire.Reply{Seq: connects[1].Seq, Home: "b"})
	w.settle()
	w.evil.mute = false
	w.check()
}

// An empty post is 2 bytes in a reply, and over 100 once it is decoded.
func TestAHostsAnswerToAConnectCannotFillAGatewaysMemory(t *testing.T) {
	w := newTenants(t)
	w.evil.mute = true
	w.home.gateway.Sockets(w.now).Open(&wire.Request{Op: wire.Op_CALL, Key: evilKey}, "", new(visitor))
	w.settle()
	body := bytes.Repeat(wire.Marshal(&wire.Outbox{Posts: []*wire.Post{{}}}), wire.MaxBody/2)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.evil.say(&wire.Reply{Seq: w.evil.call.Seq, Body: body})
	w.settle()
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > 16*wire.MaxBody {
		t.Fatalf("an answer of 1 MiB takes %d MiB", taken>>20)
	}
}

// keeper is a client that reads nothing, so that its node keeps all that it is given.
type keeper struct {
	visitor
	kept, reason int // bytes
}

func (k *keeper) Deliver(m *wire.Post) bool {
	k.kept += m.SizeVT()
	return true
}

func (k *keeper) Close(_ uint32, reason string) { k.reason = len(reason) }

// A slow socket's backlog is charged only for the data of its posts.
func TestASocketKeepsNoMoreOfAPostThanItsData(t *testing.T) {
	w, client := newTenants(t), new(keeper)
	w.evil.saveOutbox(w.evil.state, &wire.Outbox{Epoch: 1})
	w.home.gateway.Sockets(w.now).Open(&wire.Request{Op: wire.Op_CALL, Key: evilKey}, "", client)
	w.pass(time.Second)
	long := strings.Repeat("x", 100<<10)
	w.evil.saveOutbox(w.evil.state, &wire.Outbox{Epoch: 1, Next: 1, Posts: []*wire.Post{{Data: []byte("hello"), Except: []string{long}}}})
	if client.kept == 0 || client.kept > 100 {
		t.Errorf("%d bytes are kept for a message of 5", client.kept)
	}
	w.evil.saveOutbox(w.evil.state, &wire.Outbox{Epoch: 1, Next: 2, Posts: []*wire.Post{{Number: 1, Code: 3000, Reason: long}}})
	if client.reason > 1<<10 {
		t.Errorf("a close has a reason of %d bytes", client.reason)
	}
}
