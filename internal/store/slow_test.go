package store

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func (s *sim) setSlow(machines ...int) {
	var nodes []wire.Addr
	for _, i := range machines {
		nodes = append(nodes, addr(i))
	}
	for _, m := range s.machines {
		if m.node != nil {
			m.node.slowNodes = nodes
		}
	}
}

func TestSlowNodeLeadsNothingUntilItIsWell(t *testing.T) {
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
	s.until("a leads", func() bool { return l.leader() == a })
}

func TestSlowNodeIsTheLastChoiceOfSuccessor(t *testing.T) {
	t.Parallel()
	for slow, other := range map[int]int{b: c, c: b} {
		t.Run("", func(t *testing.T) {
			s, l := settled(t)
			s.setSlow(slow)
			s.machines[a].node.stop()
			s.until("another leads", func() bool { return l.leader() > a })
			if l.leader() != other {
				t.Fatal("the shard was handed to a slow node")
			}
		})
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
		s.machines[c].stall[logLane] = s.now + 4*handoverTicks*stepsPerTick
		l.write(3)
		s.run(2)
		return s, l
	}
	t.Run("a slow leader stays", func(t *testing.T) {
		s, l := behind(t)
		term := l.latest
		s.setSlow(a, b)
		for range handoverTicks {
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
