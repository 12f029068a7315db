package store

import (
	"fmt"
	"math"
	"testing"

	"berth.dev/berth/internal/base/kv"
)

// fill commits batches of padding until a machine, whose flushes hang, has no room for more.
func (s *sim) fill(l *ledger, i int) {
	s.machines[i].stall[bulkLane] = math.MaxInt
	var padding kv.Batch
	padding.Add(kv.Put, []byte("padding"), make([]byte, 4<<10))
	s.until("its buffers are full", func() bool {
		if t := l.terms[0]; len(t.pending) == 0 {
			t.pending = append(t.pending, proposal{latest: l.latest})
			t.machine.node.propose(l.shard, t.number, padding)
		}
		return s.machines[i].node.state.Full()
	})
	s.run(2)
}

func TestLeaderWithNoRoomHoldsBatchesBack(t *testing.T) {
	s, l := settled(t)
	s.fill(l, a)
	before, term := len(l.lines), l.latest
	for range 3 {
		l.propose(l.terms[0], false)
	}
	if s.run(20); len(l.lines) > before {
		t.Fatal("a line was applied with no room for it")
	}
	s.machines[a].stall[bulkLane] = 0
	if s.until("they commit", func() bool { return len(l.lines) == before+3 }); l.latest != term {
		t.Fatalf("term %d gave way to %d", term, l.latest)
	}
	s.converge()
}

// Such a leader writes nothing to its log, so no slow sync gives it away.
func TestLeaderWhoseFlushHangsStepsAside(t *testing.T) {
	s, l := settled(t)
	s.fill(l, a)
	s.until("another leads", func() bool { return l.leader() > a })
	s.run(2 * steadyTicks)
	s.wantWaiting(a, "on one flush")
	if l.write(5); l.leader() <= a {
		t.Fatal("a node with no room took its shard back")
	}
	s.machines[a].stall[bulkLane] = 0
	s.converge()
	s.until("a leads", func() bool { return l.leader() == a })
}

func TestLeaderStaysWhenEveryFlushIsSlow(t *testing.T) {
	s, l := settled(t)
	before := l.latest
	for _, m := range s.machines {
		m.stall[bulkLane] = math.MaxInt
	}
	s.fill(l, a)
	if s.run(100); l.leader() != a || l.latest != before {
		t.Fatalf("term %d gave way to %d, and %d leads", before, l.latest, l.leader())
	}
}

func TestBatchesThatWaitForRoomOutlastARejoin(t *testing.T) {
	s, l := settled(t)
	s.fill(l, a)
	before, term, r := len(l.lines), l.latest, s.machines[a].node.replicas[0]
	l.propose(l.terms[0], false)
	s.crash(c)
	s.start(c)
	s.until("a hears of c's new term", func() bool { return !r.leading() })
	l.propose(l.terms[0], false)
	s.until("a wins the next", r.leading)
	if s.run(5); len(l.lines) > before {
		t.Fatal("a line was applied with no room for it")
	}
	s.machines[a].stall[bulkLane] = 0
	l.propose(l.terms[0], false)
	if s.until("they commit", func() bool { return len(l.lines) == before+3 }); l.latest != term {
		t.Fatalf("term %d gave way to %d", term, l.latest)
	}
	s.converge()
}

func TestFollowerWithNoRoomFallsBehind(t *testing.T) {
	s, l := settled(t)
	s.fill(l, b)
	before := len(l.read(s.machines[b]))
	if l.write(5); len(l.read(s.machines[b])) > before {
		t.Fatal("a line was applied with no room for it")
	}
	s.machines[b].stall[bulkLane] = 0
	s.converge()
}

func TestFlushOfOneShardKeepsTheLogOfAnother(t *testing.T) {
	t.Parallel()
	for _, rounds := range []int{10, 8, 6} { // the quiet shard may happen to have been flushed in the last
		s := newSim(t, 1, 1, 2)
		quiet, busy := s.ledgers[0], s.ledgers[1]
		for range rounds {
			quiet.write(1)
			busy.write(1)
			s.fill(busy, a)
			s.machines[a].stall[bulkLane] = 0
			s.run(3)
		}
		s.crash(a)
		s.converge()
	}
}

// Each flush takes 2.5 s, as on a large machine that is short of cores, and the shards would write far more.
func TestSlowFlushesSlowCommitsDownAndNeverStopThem(t *testing.T) {
	t.Parallel()
	const flushTicks = 25
	s := newSim(t, 1, 3, 12)
	s.bufferBytes = 1 << 20
	for i := range s.machines {
		s.crash(i)
	}
	s.converge()
	s.run(2 * steadyTicks)
	key, stopped, flushed := 0, 0, make([]int64, len(s.machines))
	s.afterStep = func() {
		for i, m := range s.machines {
			if total := m.node.state.Flushed(); total != flushed[i] || !m.node.flushing {
				flushed[i], m.stall[bulkLane] = total, s.now+flushTicks*stepsPerTick
			}
			if m.node.state.Full() {
				stopped++
			}
		}
		key++
		s.ledgers[key%len(s.ledgers)].pad(fmt.Sprint("padding", key), 2<<10, 2)
	}
	if s.run(20 * flushTicks); stopped > 0 {
		t.Errorf("nodes took no writes for %d ticks", stopped/stepsPerTick/len(s.machines))
	}
	if n := s.machines[a].node; n.state.Pressure() == 0 || flushed[a] < 2*n.state.FlushBytes() {
		t.Errorf("flushes did not set the pace: they wrote %d bytes, and the pressure is %v", flushed[a], n.state.Pressure())
	}
}

func TestAShardIsNotHandedToANodeWhoseFlushesAreFurtherBehind(t *testing.T) {
	s, l := settled(t)
	s.machines[b].stall[bulkLane] = math.MaxInt
	for i := 0; s.machines[b].node.state.Pressure() == 0; i++ {
		l.commit(kv.Put, fmt.Sprint("padding", i), make([]byte, 1<<10))
	}
	n := s.machines[a].node
	want := n.members()[0]
	want.Voters[0], want.Voters[1] = want.Voters[1], want.Voters[0]
	n.reseat(0, want)
	if s.run(2 * steadyTicks); l.leader() != a {
		t.Fatal("the shard went to a node that is short of room")
	}
	s.machines[b].stall[bulkLane] = 0
	s.until("b leads", func() bool { return l.leader() == b })
}
