package store

import (
	"math"
	"testing"

	"berth.dev/berth/internal/cluster/balance"
)

// setSlow runs every node's balancer from now on, with some nodes slow.
func (s *sim) setSlow(machines ...int) { storeBalance(s, -1, machines...) }

// prefer asks whichever node leads shard 0 to put its voters in an order.
func (s *sim) prefer(machines ...int) {
	for _, m := range s.machines {
		if m.node != nil {
			want := m.node.members()[0]
			for place, machine := range machines {
				want.Voters[place] = uint32(addr(machine))
			}
			m.node.reseat(0, want)
		}
	}
}

func TestSlowNodeLeadsNothingUntilItIsPreferredAgain(t *testing.T) {
	s, l := settled(t)
	s.setSlow(a)
	if ticks := s.until("another leads", func() bool { return l.leader() > a }); ticks > handoverTicks {
		t.Fatalf("the handover took %d ticks", ticks)
	}
	term := l.latest
	s.run(3 * steadyTicks)
	if l.latest != term {
		t.Fatal("a slow node was handed its shard back")
	}
	s.setSlow()
	s.prefer(a, b, c)
	s.until("a leads", func() bool { return l.leader() == a })
	if n := s.machines[a].node.unseated; n != 0 {
		t.Fatalf("a gave its shard away, and counts %d that it lost", n)
	}
}

func TestSlowNodeIsTheLastChoiceOfSuccessor(t *testing.T) {
	t.Parallel()
	for slow, other := range map[int]int{b: c, c: b} {
		t.Run("", func(t *testing.T) {
			s, l := settled(t)
			s.setSlow(slow)
			s.run(int(balance.Rest/tickInterval) + 2)
			s.machines[a].node.stop()
			s.until("another leads", func() bool { return l.leader() > a })
			if l.leader() != other {
				t.Fatal("the shard was handed to a slow node")
			}
		})
	}
}

// The followers apply the change before the leader has synced it, and tell it so.
func TestALeaderWithASlowDiskReordersItsVotersWithoutAnElection(t *testing.T) {
	s, l := settled(t)
	elections := l.elections
	s.machines[a].stall[logLane] = s.now + (stallTicks-1)*stepsPerTick
	s.prefer(a, c, b)
	s.run(steadyTicks)
	if m := s.members(0); m.Voters[1] != addr(c) || l.elections != elections {
		t.Fatalf("the voters are %v, after %d elections", m.Voting(), l.elections-elections)
	}
}

func TestALeaderThatHearsNobodyIsSoonReplaced(t *testing.T) {
	s, l := settled(t)
	s.cut[[2]int{b, a}], s.cut[[2]int{c, a}] = true, true
	ticks := s.until("another leads", func() bool { return s.machines[b].node.replicas[0].elected+s.machines[c].node.replicas[0].elected != 0 })
	if ticks > deafTicks+electionTicks+3 {
		t.Fatalf("the followers stayed loyal for %d ticks", ticks)
	}
	clear(s.cut)
	l.write(5)
}

func TestAHungLeadersShardIsLedElsewhereUntilItIsFree(t *testing.T) {
	s, l := settled(t)
	r := s.machines[a].node.replicas[0]
	r.hung = true
	if ticks := s.until("another leads", func() bool { return l.leader() > a }); ticks > handoverTicks {
		t.Fatalf("the handover took %d ticks", ticks)
	}
	term := l.latest
	if s.run(3 * steadyTicks); l.latest != term || s.ready(a) {
		t.Fatal("a hung leader was handed its shard back, or its node is ready")
	}
	r.hung = false
	s.until("a leads", func() bool { return l.leader() == a })
}

func TestANodeCountsTheShardsThatItLoses(t *testing.T) {
	s, l := settled(t)
	s.isolate(a)
	s.until("another leads", func() bool { return l.leader() > a })
	clear(s.cut)
	s.until("a leads", func() bool { return l.leader() == a })
	for i, want := range []int{1, 0, 0} {
		if got := s.machines[i].node.unseated; got != want {
			t.Errorf("node %d counts %d lost shards; want %d", i, got, want)
		}
	}
}

func TestSlowLeaderHandsOverWhileALearnerIsFilled(t *testing.T) {
	s, l := withSpares(t, 4)
	l.grow(200)
	for lane := importLane; lane < laneCount; lane++ {
		s.machines[d].stall[lane] = math.MaxInt
	}
	l.reseat(l.terms[0], addr(c), addr(d))
	s.until("d is a learner", func() bool { return s.members(0).Learner == addr(d) })
	s.setSlow(a)
	s.run(steadyTicks)
	if m := s.members(0); l.leader() != b || m.Learner != addr(d) || m.Voters[2] != addr(c) {
		t.Fatalf("node %d leads, and the members are %+v", l.leader(), m)
	}
}

func TestSlowNodeThatWinsAnElectionHandsOver(t *testing.T) {
	s, l := settled(t)
	s.setSlow(b)
	s.crash(a)
	s.until("c leads", func() bool { return l.leader() == c })
	l.write(5)
}

func TestSlowLeaderStaysIfNoOtherIsBetter(t *testing.T) {
	s, l := settled(t)
	term := l.latest
	s.crash(c)
	s.run(liveTicks + 1)
	s.setSlow(a, b)
	s.run(steadyTicks)
	l.write(5)
	if l.latest != term {
		t.Fatalf("term %d gave way to %d", term, l.latest)
	}
}

func TestCommitsDoNotWaitForAFollowerWithASlowDisk(t *testing.T) {
	s, l := settled(t)
	s.machines[c].stall[logLane] = s.now + 40*stepsPerTick
	l.write(10)
	if s.now >= s.machines[c].stall[logLane] {
		t.Fatal("commits waited for the third disk")
	}
}

// A handover stops the shard until the successor has the whole log, so a slow node that has it is better than a fast one that lacks it.
func TestAFollowerThatIsBehindIsNoFasterSuccessor(t *testing.T) {
	t.Parallel()
	behind := func(t *testing.T) (*sim, *ledger) {
		s, l := settled(t)
		s.prefer(a, c, b)
		s.run(2)
		s.machines[c].stall[logLane] = s.now + 4*handoverTicks*stepsPerTick
		l.write(3)
		s.run(2)
		return s, l
	}
	t.Run("a leader that has chosen it waits", func(t *testing.T) {
		s, l := behind(t)
		term := l.latest
		s.prefer(c, a, b)
		for range 2 * handoverTicks {
			s.run(1)
			if l.leader() != a || l.latest != term {
				t.Fatal("the shard stopped for a follower that is behind")
			}
		}
		s.until("c has caught up, and leads", func() bool { return l.leader() == c })
	})
	t.Run("a leader that stops chooses the slow one", func(t *testing.T) {
		s, l := behind(t)
		s.setSlow(b)
		s.machines[a].node.stop()
		ticks := s.until("another leads", func() bool { return l.leader() > a })
		if ticks >= handoverTicks-1 {
			t.Fatalf("the shard stopped for a follower that is behind, for %d ticks", ticks)
		}
	})
}
