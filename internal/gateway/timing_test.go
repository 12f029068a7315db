package gateway

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

func TestATimedCallSaysWhereItsTimeWent(t *testing.T) {
	for name, c := range map[string]struct {
		asked *wire.Timing
		reply *wire.Reply
		want  *wire.Timing
	}{
		"a host that times it": {
			&wire.Timing{QueuedUs: 70},
			&wire.Reply{HeldUs: 2500, Timing: &wire.Timing{HostUs: 500, CommitUs: 2000, NodeQueuesUs: 100, QueuedUs: 400}},
			&wire.Timing{CallerQueueUs: 70, GatewayUs: 3000, HostLinkUs: 7001, HostUs: 500, CommitUs: 2000, NodeQueuesUs: 100, HostQueuesUs: 400, QueuedUs: 1},
		},
		"a host that does not": {
			&wire.Timing{QueuedUs: 70},
			&wire.Reply{HeldUs: 2500, SavingUs: 2000},
			&wire.Timing{CallerQueueUs: 70, GatewayUs: 3000, HostLinkUs: 7499, HostUs: 501, OtherSavesUs: 2000, HostQueuesUs: 1, QueuedUs: 1},
		},
		"a caller that spares the host": {
			&wire.Timing{Brief: true},
			&wire.Reply{HeldUs: 2500, SavingUs: 2000, HandlerUs: 300},
			&wire.Timing{GatewayUs: 3000, HostLinkUs: 7499, HostUs: 201, HandlerUs: 300, OtherSavesUs: 2000, HostQueuesUs: 1, QueuedUs: 1},
		},
		"a caller that did not ask": {nil, &wire.Reply{Timing: wire.NewTiming()}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, m := newStage(t), call()
			m.Timing = c.asked
			s.submit(m)
			s.wait(3 * time.Millisecond)
			s.leaderAnswers(runs(x, host1, 1))
			sent := takeSent[*wire.Request](s, host1)
			if (sent.Timing != nil) != (c.asked != nil && !c.asked.Brief) {
				t.Errorf("the host was sent %v for a caller's %v", sent.Timing, c.asked)
			}
			s.wait(10 * time.Millisecond)
			c.reply.Seq = sent.Seq
			s.g.Receive(s.now, wire.Frame{From: host1, Body: c.reply})
			if got := s.replies[0].Timing; !proto.Equal(got, c.want) {
				t.Errorf("got %v, want %v", got, c.want)
			}
		})
	}
}
