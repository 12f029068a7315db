package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"berth.dev/berth/internal/base/kv"
)

// neverReadyWithout fails the test if a machine is ready before it has applied what has been committed so far.
func (s *sim) neverReadyWithout(i int) {
	missed := s.machines[a].node.replicas[0].commit
	s.afterStep = func() {
		if applied := s.machines[i].node.replicas[0].applied.Index; s.ready(i) && applied < missed {
			s.t.Fatalf("it is ready with %d of %d entries", applied, missed)
		}
	}
}

// A follower that answers is never suspended, however far behind it is. If it were ready, an operator would stop another node,
// and the shard would commit nothing until this one had caught up.
func TestAFollowerThatIsFarBehindIsNotReady(t *testing.T) {
	s, l := settled(t)
	s.machines[a].stall[replayLane] = math.MaxInt // what c misses can only be read back from the log
	s.isolate(c)
	l.write(20)
	clear(s.cut)
	s.run(absentTicks + 3*pollTicks)
	s.neverReadyWithout(c)
	s.run(2 * absentTicks)

	s.machines[a].stall[replayLane], s.writing = 0, true
	s.until("c is ready", func() bool { return s.ready(c) })
}

// A node whose flush hangs takes no entries, as a full one does.
func TestANodeWhoseFlushHungIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	s, l := settled(t)
	n := s.machines[c].node
	s.machines[c].stall[bulkLane] = math.MaxInt
	for i := 0; !n.cramped(); i++ {
		l.commit(kv.Put, fmt.Sprint("padding", i%10), make([]byte, 1<<10))
	}
	s.run(absentTicks)
	s.neverReadyWithout(c)
	s.machines[c].stall[bulkLane] = 0
	s.until("c is ready", func() bool { return s.ready(c) })
}

// Under steady writes, such a follower never has all that the leader had at its last answer.
func TestANodeThatWasFullIsReadyThoughItStaysALittleBehind(t *testing.T) {
	s, _ := settled(t)
	n, leader := s.machines[c].node, s.machines[a]
	s.setFree(c, minFree-1)
	s.run(2)
	s.writing = true
	s.run(2 * pollTicks)
	s.afterStep = func() { // each read of what c has missed takes a while
		if len(leader.tasks[replayLane]) == 0 || leader.stall[replayLane] < s.now-1 {
			leader.stall[replayLane] = s.now + (pollTicks+1)*stepsPerTick
		}
	}
	s.setFree(c, baseReserve)
	s.until("c has room", func() bool { return !n.full })
	s.until("c is ready", func() bool { return s.ready(c) })
}

func TestANodeThatWasFullIsNotReadyAfterARestartUntilItHasCaughtUp(t *testing.T) {
	s, l := settled(t)
	s.setFree(c, minFree-1)
	s.run(2)
	l.write(20)
	s.crash(c)
	s.setFree(c, baseReserve)
	s.start(c)
	s.machines[a].stall[replayLane], s.machines[b].stall[replayLane] = math.MaxInt, math.MaxInt
	s.neverReadyWithout(c)
	s.run(4 * pollTicks)
	s.machines[a].stall[replayLane], s.machines[b].stall[replayLane] = 0, 0
	s.until("c is ready", func() bool { return s.ready(c) })
}

func TestEveryNodeIsReadyAgainThoughAllWereFullInTurn(t *testing.T) {
	s, _ := settled(t)
	s.writing = true
	for range 30 {
		s.setFree(s.rand.IntN(3), []uint64{minFree - 1, baseReserve}[s.rand.IntN(2)])
		s.run(s.rand.IntN(2 * pollTicks))
	}
	for i := range s.machines {
		s.setFree(i, baseReserve)
	}
	s.run(1)
	s.until("all are ready", s.allReady)
}

func TestALoneReplicaIsReadyOnceItHasRoom(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 1, 1)
	s.converge()
	s.setFree(a, minFree-1)
	s.run(2 * absentTicks)
	s.setFree(a, baseReserve)
	s.until("it is ready", s.allReady)
}

// Each shard commits on its leader and one follower, so no node is ready though all shards serve. A load balancer must be able to tell.
func TestEveryNodeMayLagInADifferentShard(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 3)
	s.converge()
	for i, l := range s.ledgers {
		s.until("each leads its own shard", func() bool { return l.leader() == i })
	}
	for _, m := range s.machines {
		m.stall[replayLane] = math.MaxInt // what a follower misses can only be read back from the log
	}
	for i, l := range s.ledgers {
		s.isolate((i + 1) % len(s.machines))
		l.write(2) // too brief for an election
		clear(s.cut)
		s.run(pollTicks)
	}
	s.run(2 * absentTicks)
	for i, l := range s.ledgers {
		l.write(1)
		if err := s.machines[i].node.readiness(); !errors.Is(err, ErrOnlyLags) {
			t.Fatalf("node %d only lags, and says %v", i, err)
		}
	}

	s.isolate(c)
	s.run(absentTicks)
	if err := s.machines[c].node.readiness(); err == nil || errors.Is(err, ErrOnlyLags) {
		t.Fatalf("a node that is cut off says %v", err)
	}
}

// As above, but each is so far behind that it is sent a snapshot.
func TestEveryNodeMayBeSentASnapshotOfADifferentShard(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 3)
	s.converge()
	for i, l := range s.ledgers {
		s.until("each leads its own shard", func() bool { return l.leader() == i })
	}
	for _, m := range s.machines {
		m.stall[replayLane] = math.MaxInt // so that a follower which misses an entry falls ever further behind
		for l := importLane; l < laneCount; l++ {
			m.stall[l] = math.MaxInt
		}
	}
	for i, l := range s.ledgers {
		s.isolate((i + 1) % len(s.machines))
		l.write(2)
		clear(s.cut)
		s.run(pollTicks)
	}
	s.writing = true
	s.run(4 * abandonTicks)
	for _, m := range s.machines {
		m.stall[replayLane] = 0
	}
	s.until("each is sent a snapshot", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			return !slices.ContainsFunc(m.node.replicas, func(r *replica) bool { return r.incoming != nil })
		})
	})
	s.writing = false
	onlyLag := func() {
		for i, l := range s.ledgers {
			l.write(1)
			if err := s.machines[i].node.readiness(); !errors.Is(err, ErrOnlyLags) {
				t.Fatalf("node %d only lags, and says %v", i, err)
			}
		}
	}
	onlyLag()

	// A follower that lags has applied nothing of a new leader's term.
	s.prefer(c, a, b)
	s.until("c leads a's shard", func() bool { return s.ledgers[a].leader() == c })
	s.run(2 * pollTicks)
	onlyLag()

	s.isolate(c)
	s.run(absentTicks)
	if err := s.machines[c].node.readiness(); err == nil || errors.Is(err, ErrOnlyLags) {
		t.Fatalf("a node that is cut off says %v", err)
	}
}
