package store

import (
	"math"
	"strings"
	"testing"
)

const a, b, c = 0, 1, 2

// settled returns three machines with one shard, which a leads and all have some of.
func settled(t *testing.T) (*sim, *ledger) {
	t.Parallel()
	s := newSim(t, 1, 3, 1)
	s.converge()
	l := s.ledgers[0]
	s.until("a leads", func() bool { return l.leader() == a })
	return s, l
}

// loseOnB leaves b and c running without lines that were committed, and a, which has them, down.
func loseOnB(s *sim, l *ledger) {
	old := s.copyDisk(b)
	s.crash(c)
	l.write(5)
	s.crash(a)
	s.replaceDisk(b, old)
	s.start(b)
	s.start(c)
	s.run(100)
}

func (s *sim) wantWaiting(i int, words string) {
	s.t.Helper()
	if err := s.machines[i].node.readiness(); err == nil || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("machine %d says %v; want %q", i, err, words)
	}
}

func TestOldDiskWaitsForTheThird(t *testing.T) {
	s, l := settled(t)
	loseOnB(s, l)
	if len(l.terms) > 0 {
		t.Fatal("two stale replicas elected a leader")
	}
	s.wantWaiting(b, "shard 0 waits to hear from dc0.0,")
	if s.converge(); l.losses > 0 {
		t.Fatal("nothing was lost, yet a loss was reported")
	}
}

func TestOldDiskKeepsItsFloorWhenThePeerGoes(t *testing.T) {
	s, l := settled(t)
	old := s.copyDisk(b)
	s.isolate(c)
	l.write(5)
	s.replaceDisk(b, old)
	clear(s.cut)
	s.cut[[2]int{a, c}] = true
	s.start(b)
	s.until("b has heard both", func() bool { return s.machines[b].node.replicas[0].joined })
	s.crash(a)
	s.run(100)
	s.wantWaiting(b, "waits to hear from dc0.0,")
	s.converge()
}

// The leader has b's acknowledgement of a line that it has not yet synced itself, when b is wiped.
func TestAnswerCoversWhatTheLeaderHasYetToSync(t *testing.T) {
	s, l := settled(t)
	s.cut[[2]int{a, c}] = true
	s.machines[a].stall[logLane] = s.now + 4*stepsPerTick
	l.propose(l.terms[0], false)
	s.run(1)
	s.replaceDisk(b, nil)
	s.start(b)
	s.until("b has heard both", func() bool { return s.machines[b].node.replicas[0].joined })
	if len(l.lines) != 2 {
		t.Fatal("the line did not commit")
	}
	s.crash(a)
	s.run(100)
	s.converge()
}

func TestCommitWaitsForTwoDisks(t *testing.T) {
	s, l := settled(t)
	s.isolate(c)
	for _, slow := range []int{a, b} {
		s.machines[slow].stall[logLane] = s.now + 5*stepsPerTick
		before := len(l.lines)
		l.propose(l.terms[0], false)
		if s.run(4); len(l.lines) > before {
			t.Fatalf("a line committed before machine %d had synced it", slow)
		}
		s.until("it commits", func() bool { return len(l.lines) > before })
	}
}

func TestSuspicionOutlivesItsLeader(t *testing.T) {
	s, l := settled(t)
	l.mayLose = true
	s.replaceDisk(a, nil)
	s.replaceDisk(b, nil)
	s.heal()
	s.until("all are ready", s.allReady)
	for _, wantSuspect := range []bool{true, true, false} {
		if !wantSuspect {
			l.write(1)
		}
		s.until("one leads", func() bool { return l.leader() >= 0 })
		before := l.suspects
		s.crash(l.leader())
		s.until("another leads", func() bool { return l.leader() >= 0 })
		if got := l.suspects > before; got != wantSuspect {
			t.Fatalf("Suspect is %v", got)
		}
		s.heal()
		s.until("all are ready", s.allReady)
	}
}

func TestOnlyReplicaIsSuspectAfterItsFirstStart(t *testing.T) {
	s := newSim(t, 1, 1, 1)
	l := s.ledgers[0]
	for starts := range 3 {
		if l.write(40); l.suspects != starts {
			t.Fatalf("%d Suspect terms after %d restarts", l.suspects, starts)
		}
		s.crash(a)
		s.start(a)
	}
	s.replaceDisk(a, nil)
	l.mayLose = true
	if s.converge(); l.suspects != 3 {
		t.Fatal("a wiped disk was not Suspect")
	}
}

func TestFailoverAndReturn(t *testing.T) {
	s, l := settled(t)
	s.crash(a)
	if ticks := s.until("b leads", func() bool { return l.leader() == b }); ticks > 10 {
		t.Fatalf("failover took %d ticks", ticks)
	}
	l.write(100)
	s.start(a)
	r := s.machines[b].node.replicas[0]
	s.until("b hears of a's new term", func() bool { return !r.leading() })
	before := l.latest
	l.propose(l.terms[0], false)
	if ticks := s.until("b commits again", func() bool { return len(l.terms) == 0 || len(l.terms[0].pending) == 0 }); ticks > 2 {
		t.Fatalf("a rejoin held up a batch for %d ticks", ticks)
	}
	if l.leader() != b || l.latest != before {
		t.Fatalf("a rejoin ended term %d", before)
	}
	s.until("a leads", func() bool { return l.leader() == a })
	if s.marks["installed a snapshot"] == 0 {
		t.Fatal("a caught up without a snapshot")
	}
	s.converge()
}

// A node that has just started may be slow, so the leader that it deposes must not need its vote.
func TestRecoveringLeaderKeepsItsShard(t *testing.T) {
	s, l := settled(t)
	s.crash(a)
	s.until("another leads", func() bool { return l.leader() == b || l.leader() == c })
	leader := l.leader()
	r := s.machines[leader].node.replicas[0]
	r.recovering = true
	s.start(a)
	s.run(4 * steadyTicks)
	if l.leader() != leader {
		t.Fatal("the shard was handed over in the middle of a recovery")
	}
	r.recovering = false
	s.until("a leads again", func() bool { return l.leader() == a })
}

func TestRejoinNeedsNoMoreOfTheNewcomer(t *testing.T) {
	s, l := settled(t)
	before, r := l.latest, s.machines[a].node.replicas[0]
	s.crash(c)
	s.start(c)
	s.until("a hears of c's new term", func() bool { return !r.leading() })
	s.isolate(c)
	if l.write(1); l.latest != before {
		t.Fatalf("term %d gave way to %d", before, l.latest)
	}
}

// Whichever follower hears of it first, and whichever has the longer log, nobody waits for a timeout.
func TestClosedConnectionHastensFailover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		s := newSim(t, seed, 3, 1)
		s.converge()
		l := s.ledgers[0]
		s.until("a leads", func() bool { return l.leader() == a })
		s.cut[[2]int{a, int(seed % 3)}] = true
		l.write(1)
		s.crash(a)
		for range s.delay { // a connection ends after its last packet
			s.step()
		}
		first := b + int(seed%2)
		s.machines[first].node.lost(addr(a))
		for range seed / 6 {
			s.step()
		}
		s.machines[b+c-first].node.lost(addr(a))
		if ticks := s.until("another leads", func() bool { return l.leader() > a }); ticks >= loyalTicks {
			t.Fatalf("seed %d: failover took %d ticks", seed, ticks)
		}
	}
}

func TestClosedConnectionLeavesALiveLeaderBe(t *testing.T) {
	s, l := settled(t)
	before := l.latest
	s.cut[[2]int{a, b}], s.cut[[2]int{b, a}] = true, true
	s.machines[b].node.lost(addr(a))
	s.run(3 * electionTicks)
	if l.write(1); l.leader() != a || l.latest != before {
		t.Fatalf("term %d gave way to %d", before, l.latest)
	}
}

// a steps down and waits to carry its term over, while b is Elected and writes.
func TestTermIsNotCarriedOverAnother(t *testing.T) {
	s, l := settled(t)
	s.isolate(a)
	s.machines[b].node.lost(addr(a))
	s.machines[c].node.lost(addr(a))
	s.until("b is Elected too", func() bool { return len(l.terms) == 2 })
	l.propose(l.terms[1], false)
	r := s.machines[a].node.replicas[0]
	r.raiseTerm(l.latest)
	l.propose(l.terms[0], false)
	clear(s.cut)
	s.converge()
}

func TestFailedHandoverStartsANewTerm(t *testing.T) {
	s, l := settled(t)
	before, r := l.latest, s.machines[a].node.replicas[0]
	s.isolate(b)
	r.handOver(r.peer(addr(b)))
	s.step()
	if l.write(1); l.leader() != a || l.latest <= before {
		t.Fatalf("machine %d leads in term %d, after term %d", l.leader(), l.latest, before)
	}
}

func TestFullDiskStepsAsideAndRecovers(t *testing.T) {
	s, l := settled(t)
	s.machines[a].fs.TestingSetDiskUsage(fullDisk)
	s.until("another leads", func() bool { return l.leader() > a })
	l.write(5)
	s.run(2 * steadyTicks)
	s.wantWaiting(a, "nearly full")
	if l.leader() == a || len(l.read(s.machines[a])) == len(l.lines) {
		t.Fatal("a full node leads or takes entries")
	}
	s.converge()
	s.until("a leads", func() bool { return l.leader() == a })
}

func TestLeaderWhoseSyncHangsStepsAside(t *testing.T) {
	s, l := settled(t)
	s.machines[a].stall[logLane] = math.MaxInt
	l.propose(l.terms[0], false)
	s.until("another leads", func() bool { return l.leader() > a })
	l.write(5)
	s.run(2 * steadyTicks)
	s.wantWaiting(a, "on one write")
	if l.leader() <= a {
		t.Fatal("a stalled node took its shard back")
	}
	s.machines[a].stall[logLane] = 0
	s.converge()
	s.until("a leads", func() bool { return l.leader() == a })
}

func TestLeaderStaysWhenEveryDiskIsSlow(t *testing.T) {
	s, l := settled(t)
	before := l.latest
	for _, m := range s.machines {
		m.stall[logLane] = s.now + 3*stallTicks*stepsPerTick
	}
	if l.write(1); l.latest != before {
		t.Fatalf("term %d gave way to %d", before, l.latest)
	}
}

func TestLogStaysShort(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 5, 5)
	s.writing = true
	s.run(100)
	s.converge()
	for _, m := range s.machines {
		files, err := m.fs.List("data/store/log")
		must(t, err)
		if made := int(m.node.log.Newest()); made < 30 || len(files) > 15 {
			t.Fatalf("machine %d keeps %d of %d segments", m.index, len(files), made)
		}
	}
}

func TestALeaderThatKeepsStallingIsGivenLonger(t *testing.T) {
	s, l := settled(t)
	stall := func(steps int) (deposed bool) {
		s.until("a leads", func() bool { return l.leader() == a })
		s.run(2)
		before := l.latest
		s.machines[a].frozen = true
		for range steps {
			s.step()
		}
		s.machines[a].frozen = false
		s.run(electionTicks)
		return l.latest != before
	}
	const steps = (electionTicks+2)*stepsPerTick - 2
	s.run(waryTicks)
	if !stall(steps) {
		t.Fatal("the first stall caused no election")
	}
	if stall(steps) {
		t.Fatal("the second stall caused an election too")
	}
	s.run(waryTicks)
	if !stall(steps) {
		t.Fatal("a much later stall caused no election")
	}
}
