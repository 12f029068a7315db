package hostile

import (
	"bytes"
	"runtime"
	"testing"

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
