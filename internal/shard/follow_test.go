package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const followAfter = 20 * time.Second

func newFollowStage(t *testing.T) *backupStage {
	t.Parallel()
	return newStageOfFive(t)
}

// report has a gateway in a datacenter tell of a second's calls to some actors.
func (s *stage) report(home wire.DC, byDatacenter []uint32, keys ...string) {
	m := new(wire.Callers)
	for _, key := range keys {
		m.Actors = append(m.Actors, &wire.ActorCalls{Key: key, ByDatacenter: byDatacenter, AfterSeconds: uint32(followAfter.Seconds())})
	}
	s.send(wire.Frame{From: wire.NodeAddr(home, gatewayNode), To: wire.LeaderAddr(home), Body: m})
}

// callFor makes so many calls in each second, until the actor moves. It returns how long that took, or 0.
func (s *backupStage) callFor(limit time.Duration, byDatacenter ...uint32) time.Duration {
	home := s.latest().Home
	for began := s.now; s.now-began < limit; {
		s.report(home, byDatacenter, savedKey)
		if s.run(time.Second); s.latest().Home != home {
			return s.now - began
		}
	}
	return 0
}

func (s *backupStage) wantToFollow(after time.Duration, to wire.DC) {
	s.Helper()
	byDatacenter := make([]uint32, to+1)
	byDatacenter[to] = 10
	if took := s.callFor(2*after, byDatacenter...); took < after || took > after+3*time.Second || s.latest().Home != to {
		s.Fatalf("wrong time: the actor is in %c after %v; want it in %c after %v", fiveNames[s.latest().Home], took, fiveNames[to], after)
	}
}

func (s *backupStage) wantToStay(why string, byDatacenter ...uint32) {
	s.Helper()
	if took := s.callFor(3*followAfter, byDatacenter...); took != 0 {
		s.Fatalf("needless move: after %v, though %s", took, why)
	}
}

func TestAnActorFollowsItsCallersAndTakesLongerEachTimeItGoesBack(t *testing.T) {
	s := newFollowStage(t)
	s.wantToFollow(followAfter, 1)
	s.wantPages(1, 1)
	s.wantToFollow(2*followAfter, 0)
	s.wantToFollow(4*followAfter, 1)
	s.wantToFollow(followAfter, 2)
}

func TestAnActorStaysUnlessTheGainIsClearAndLasting(t *testing.T) {
	s := newFollowStage(t)
	s.wantToStay("its callers are split evenly", 100, 100)
	s.wantToStay("they are split between two other datacenters", 0, 100, 100)
	s.wantToStay("only seven in ten are elsewhere", 30, 70)
	for range 3 {
		if s.callFor(followAfter*3/4, 0, 100)+s.callFor(followAfter, 100) != 0 {
			t.Fatal("needless move: its callers were away only briefly")
		}
	}
}

func TestAMoveByHandPinsAnActor(t *testing.T) {
	s := newFollowStage(t)
	if err := s.moveTo(2); err != nil {
		t.Fatal(err)
	}
	s.wantToStay("it was moved by hand", 0, 100)
	s.send(wire.Frame{From: wire.NodeAddr(2, gatewayNode), To: wire.LeaderAddr(2), Body: &wire.Evacuate{Close: 1 << 2}})
	if s.run(10 * time.Second); s.latest().Home == 2 || s.latest().Pinned {
		t.Fatalf("an evacuation leaves {%v}", s.latest())
	}
	s.wantToStay("its callers' datacenter is evacuated", 0, 0, 100)
}

func TestNoActorFollowsWhileADatacenterIsSilent(t *testing.T) {
	s := newFollowStage(t)
	s.callFor(followAfter/2, 0, 100)
	s.cut[4] = true
	s.wantToStay("a datacenter is silent", 0, 100)
	s.cut[4] = false
	s.wantToFollow(followAfter, 1)
}

func TestAnActorFollowsOnlyWhereItMay(t *testing.T) {
	t.Run("a list", func(t *testing.T) {
		s := newFollowStage(t)
		s.listAll(wire.Within(1<<0 | 1<<2))
		s.wantToStay("its namespace may not be there", 0, 100)
		s.callFor(time.Second, 10_000) // which outweighs those callers
		s.wantToFollow(followAfter, 2)
	})
	t.Run("an upgrade", func(t *testing.T) {
		s := newFollowStage(t)
		s.clusterVersion = wire.Version3
		s.wantToStay("an older leader could return", 0, 100)
	})
}

func TestFewActorsFollowAtATime(t *testing.T) {
	s := newFollowStage(t)
	var keys []string
	for i := range 300 {
		keys = append(keys, fmt.Sprint(kind, "many", i))
		s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: keys[i], Create: true}})
	}
	s.run(time.Second)
	s.report(0, []uint32{0, 100}, keys...)
	s.run(followAfter)
	s.report(0, []uint32{0, 100}, keys...)
	most, moved := 0, 0
	for range 200 {
		s.run(20 * time.Millisecond)
		moving := 0
		moved = 0
		for _, key := range keys {
			if s.leaders[0].keeper.Moving(key) {
				moving++
			}
			moved += int(s.leaders[0].dir.Binding(key).Home)
		}
		most = max(most, moving)
	}
	if most > 32 || moved != len(keys) {
		t.Errorf("%d of %d have moved, and %d at a time", moved, len(keys), most)
	}
}
