package httpapi

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestEveryAnswerToACallSaysWhereItsTimeWent(t *testing.T) {
	timing := &wire.Timing{GatewayUs: 12, ForwardLinkUs: 75_000, HostLinkUs: 400, NodeQueuesUs: 10, HostUs: 120_305, HandlerUs: 3020, OtherSavesUs: 1847}
	const timed = "gateway;dur=0.012, network;dur=75.410, queue;dur=120.305, handler;dur=3.020, save;dur=1.847, total;dur=200.594"
	const zeros = "gateway;dur=0.000, network;dur=0.000, queue;dur=0.000, handler;dur=0.000, save;dur=0.000, total;dur=0.000"
	for _, c := range []struct {
		line  string
		reply *wire.Reply
		want  string
	}{
		{"POST " + actors + "k/call/add", &wire.Reply{Timing: timing}, timed},
		{"POST " + actors + "k/call/add", &wire.Reply{Timing: timing, Error: wire.Errorf(wire.CodeActorError, "no")}, timed},
		{"POST " + actors + "k/call/add", &wire.Reply{Error: wire.Errorf(wire.CodeOverloaded, "full")}, zeros},
		{"GET " + actors + "k", &wire.Reply{}, ""},
	} {
		if got := (&backend{reply: c.reply}).do(t, c.line, "").Header().Get("Server-Timing"); got != c.want {
			t.Errorf("%s, answered with %v: got %q, want %q", c.line, c.reply, got, c.want)
		}
	}
}
