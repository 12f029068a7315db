package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// spreadStage has five datacenters. From a, the others are 0, 10, 25 and 85 ms farther than the nearest.
type spreadStage struct {
	*senderStage
	shard   wire.Shard
	farther [5]time.Duration
	ignores wire.DC // if not 0, it gets no deltas
}

func newSpreadStage(t *testing.T, shard wire.Shard, version uint32) *spreadStage {
	s := &spreadStage{
		senderStage: &senderStage{backupStage: &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}},
		shard:       shard, farther: [5]time.Duration{2: 10 * tick, 3: 25 * tick, 4: 85 * tick},
	}
	s.clusterVersion = version
	s.drops = func(f wire.Frame) bool {
		if f.To.DC() == 0 {
			s.deliver(f, remote+s.farther[f.From.DC()])
			return true
		}
		return isDeltas(f) && f.To.DC() == s.ignores
	}
	s.elect()
	s.setStandby(true)
	s.run(15 * time.Second)
	return s
}

func (s *spreadStage) elect() {
	s.senderStage.elect()
	six := *s.cluster
	six.Shards = 6
	s.leaders[0].t.Cluster, s.leaders[0].t.Shard = &six, s.shard
}

func (s *spreadStage) stream() *wire.Stream { return s.leaders[0].t.Progress.Streams[0] }

func (s *spreadStage) successor() *wire.Stream {
	if all := s.leaders[0].t.Progress.Successors; len(all) > 0 {
		return all[0]
	}
	return nil
}

func (s *spreadStage) wantStandby(want wire.DC) {
	s.Helper()
	if got := s.stream(); got.Standby != want || s.successor() != nil {
		s.Fatalf("the standby should be %c: {%v}", fiveNames[want], got)
	}
}

func (s *spreadStage) hasCopy(dc wire.DC, w *saver) bool {
	var r wire.CopyRecord
	return s.leaders[dc].t.Stored(lead.Copies, w.state.Key, &r) && r.HasState()
}

func forSixShards(t *testing.T, story func(*testing.T, wire.Shard)) {
	for shard := range wire.Shard(6) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			story(t, shard)
		})
	}
}

func TestShardsShareTheNearStandbysAndOnlyALostOnesMove(t *testing.T) {
	forSixShards(t, func(t *testing.T, shard wire.Shard) {
		s := newSpreadStage(t, shard, 0)
		s.wantStandby([]wire.DC{1, 2, 3, 1, 2, 3}[shard])
		s.cut[3] = true
		s.run(5 * time.Second)
		s.declareLost(0, 3)
		s.run(20 * time.Second)
		s.wantStandby([]wire.DC{1, 2, 1, 1, 2, 2}[shard])
	})
}

// The first node of three leads all of these, in every datacenter.
func TestTheShardsOfOneNodeHaveDifferentStandbys(t *testing.T) {
	for shard, standby := range map[wire.Shard]wire.DC{0: 1, 9: 2, 18: 3} {
		t.Run(fmt.Sprint(shard), func(t *testing.T) { newSpreadStage(t, shard, 0).wantStandby(standby) })
	}
}

func TestADatacenterThatComesNearTakesOnlyItsOwnShare(t *testing.T) {
	forSixShards(t, func(t *testing.T, shard wire.Shard) {
		s := newSpreadStage(t, shard, 0)
		s.farther[4] = 5 * tick
		s.run(20 * time.Second)
		s.wantStandby([]wire.DC{1, 2, 3, 4, 2, 3}[shard])
	})
}

func TestNoStandbyMovesWhileADatacenterIsAway(t *testing.T) {
	forSixShards(t, func(t *testing.T, shard wire.Shard) {
		s := newSpreadStage(t, shard, 0)
		number := s.stream().Number
		s.cut[2] = true
		s.elect()
		s.run(30 * time.Second)
		s.cut[2] = false
		if s.run(30 * time.Second); s.stream().Number != number {
			t.Fatalf("it has begun another stream: {%v}", s.stream())
		}
	})
}

func TestAnUpgradedShardCopiesEveryWriteWhileItChangesItsStandby(t *testing.T) {
	t.Parallel()
	s := newSpreadStage(t, 1, wire.Version3)
	s.wantStandby(1)
	asleep, busy := s.newSaver("asleep"), s.newSaver("busy")
	s.put(asleep, entry("u", "1"))
	s.stop(asleep)
	write := func(times int) {
		for i := range times {
			s.put(busy, entry("u", fmt.Sprint(i)))
			s.run(500 * tick)
			s.wantCopied(s.stream().Standby, asleep, busy)
		}
	}
	s.clusterVersion, s.ignores = wire.Version4, 2
	write(30)
	successor := s.successor()
	if successor.GetStandby() != 2 || s.stream().Standby != 1 {
		t.Fatalf("c has taken nothing, and should be the successor: {%v}", s.stream())
	}
	s.elect()
	s.ignores = 0
	s.run(prologue)
	write(40)
	if s.wantStandby(2); s.stream().Number != successor.Number {
		t.Error("the election has begun the handover again")
	}
	if s.hasCopy(1, asleep) || s.hasCopy(1, busy) {
		t.Error("the former standby keeps its copies")
	}
}

// The successor's watermark will count on every copy that it has taken.
func TestASuccessorsCopiesAreNotReleased(t *testing.T) {
	t.Parallel()
	s := newSpreadStage(t, 1, wire.Version3)
	w := s.newSaver("k")
	s.put(w, entry("u", "1"))
	s.stop(w)
	s.clusterVersion = wire.Version4
	drops, copied := s.drops, false
	s.drops = func(f wire.Frame) bool { // once c has the copy its stream falls silent, and so it takes that for spare
		_, isAck := f.Body.(*wire.DeltasAck)
		copied = copied || s.hasCopy(2, w)
		return copied && (isAck && f.From.DC() == 2 || isDeltas(f) && f.To.DC() == 2) || drops(f)
	}
	s.run(40 * time.Second)
	if s.successor() == nil || !s.hasCopy(2, w) {
		t.Fatalf("c should be the successor, and have its copy: {%v}", s.stream())
	}
}

func TestASlowStandbyIsLeftUntilItIsQuickAgain(t *testing.T) {
	t.Parallel()
	s := newSpreadStage(t, 0, 0)
	s.farther[1] = 500 * tick
	s.run(15 * time.Second)
	s.wantStandby(2)
	s.run(30 * time.Second)
	s.wantStandby(2)
	s.farther[1] = 0
	s.run(15 * time.Second)
	s.wantStandby(1)
}
