package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// The home was only cut off. It hears that it has been declared lost while an inspection waits for its commit.
func TestAHomeThatIsDeclaredLostShowsNothingUncopiedOfAReplicatedKind(t *testing.T) {
	s := newReplicatedStage(t, 1)
	route := s.route("k")
	s.cut[dcA] = true
	s.begin(route, "add")
	s.run(prologue)
	s.declareLost(dcB, dcA)

	l, shown := s.leaders[dcA], 0
	l.t.Transmit = func(f wire.Frame) {
		if m, ok := f.Body.(*wire.Inspected); ok && m.Error == nil {
			shown++
		}
	}
	l.Receive(s.now, wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), Body: &wire.Inspect{Seq: 1, Key: kind + "k", Id: route.Binding.Id, Limit: 8}})
	survivor := s.leaders[dcB].t
	l.Receive(s.now, wire.Frame{
		From: wire.NodeAddr(dcB, leaderNode), FromLife: survivor.Life(dcB), ToLife: survivor.Life(dcA),
		Body: &wire.Renew{FirstLives: survivor.Progress.FirstLives},
	})
	if !l.dir.Outdated() {
		t.Fatal("it has not heard of the declaration")
	}
	if s.run(time.Second); shown > 0 {
		t.Error("it shows a write that the actor's next home lacks")
	}
}
