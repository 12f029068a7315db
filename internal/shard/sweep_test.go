package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func TestAVoteInFlightOutlivesASweep(t *testing.T) {
	s := newStage(t, 3)
	for _, key := range []string{"decided", "hung"} {
		s.cut[0] = key == "hung"
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Op: wire.Op_CALL, Key: kind + key, Create: true}})
		s.run(200 * time.Millisecond)
	}
	s.run(10 * time.Second)
	if !s.leaders[0].t.Get(lead.Votes, kind+"hung", new(wire.Vote)) {
		t.Error("the vote is gone")
	}
}
