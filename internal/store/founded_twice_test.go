package store

import (
	"fmt"
	"slices"
	"testing"

	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/wire"
)

// foundAgain moves a replica to d, and switches d off with some commits. The founders' disks then go back to before their first start,
// and know of so many nodes. It returns the commits, and a ledger that knows nothing of them.
func foundAgain(s *sim, l *ledger, known int) (committed []string, _ *ledger) {
	l.swap(c, d)
	l.write(20)
	s.run(5)
	s.powerOff(a, b, c, d)
	s.run(5)
	again := newLedger(s, 0)
	again.mayLose, again.serial, again.reseated = true, 1000, true
	s.ledgers[0] = again
	for _, i := range []int{a, b, c} {
		s.replaceDisk(i, nil)
		must(s.t, Create(s.config(s.machines[i])))
		s.start(i)
		s.machines[i].node.Nodes, s.machines[i].node.MayLackNodes = s.nodes[:known], true
	}
	return l.lines, again
}

// A second history would go on without d's commits.
func TestFoundersWaitForANodeThatMayHaveTheOnlyCopy(t *testing.T) {
	s, l := withSpares(t, 4)
	committed, l := foundAgain(s, l, 4)
	if s.run(100); len(l.terms) > 0 {
		t.Fatal("the shard was founded again")
	}
	s.wantWaiting(a, "a new shard starts")
	if s.converge(); !slices.Equal(l.lines[:len(l.lines)-1], committed) {
		t.Fatalf("the shard has %d lines, and had %d", len(l.lines)-1, len(committed))
	}
}

// d was added after the founders' disks were made, and they hear of it from other datacenters.
func TestFoundersWaitToHearOfAddedNodes(t *testing.T) {
	s, l := withSpares(t, 4)
	committed, l := foundAgain(s, l, 3)
	s.reach = never
	s.run(100)
	for _, i := range []int{a, b, c} {
		s.machines[i].node.Nodes = s.nodes
	}
	s.reach = always
	if s.run(100); l.elections > 0 {
		t.Fatal("the shard was founded again")
	}
	if s.converge(); !slices.Equal(l.lines[:len(l.lines)-1], committed) {
		t.Fatalf("the shard has %d lines, and had %d", len(l.lines)-1, len(committed))
	}
}

// The same if the other datacenters have forgotten d too, so that only d itself can tell them.
func TestAnAddedNodeKeepsTheOnlyCopyIfTheShardIsFoundedAgain(t *testing.T) {
	s, l := withSpares(t, 4)
	committed, l := foundAgain(s, l, 3)
	l.write(200)
	for _, i := range []int{a, b, c} {
		s.machines[i].node.Nodes = s.nodes
	}
	s.start(d)
	s.run(300)
	if s.wantSetAside(d, committed); l.losses != 1 {
		t.Fatalf("the loss was reported %d times", l.losses)
	}
}

// Whenever one founder loses its power in a shard's first second, the shard is new all the same.
func TestAFoundingOutlivesTheRestartOfAnyOneNode(t *testing.T) {
	for _, i := range []int{a, b, c} {
		t.Run(fmt.Sprint("machine ", i), func(t *testing.T) {
			t.Parallel()
			for steps := 0; steps < 6*stepsPerTick; steps += 2 {
				s := newSim(t, 1, 3, 1)
				for range steps {
					s.step()
				}
				s.crash(i)
				s.run(steps % 3 * 20)
				if s.converge(); s.ledgers[0].suspects > 0 {
					t.Errorf("after a restart at step %d, the new shard is Suspect", steps)
				}
				s.powerOff(a, b, c)
			}
		})
	}
}

// The shard has its first leader's empty entry, and no write. Its next leader must not take it for one that has lost everything.
func TestAFoundingOutlivesAPowerCutBeforeTheFirstWrite(t *testing.T) {
	s := newSim(t, 1, 3, 1)
	s.until("the shard has a leader", func() bool { return s.ledgers[0].elections > 0 })
	s.powerOff(a, b, c)
	if s.converge(); s.ledgers[0].suspects > 0 {
		t.Error("the new shard is Suspect")
	}
}

func TestAFoundingOutlivesAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, machines := range [][]int{{a}, {a, b, c}} {
		for steps, more := 0, 5; more > 0; steps++ {
			s := newSim(t, 1, len(machines), 1)
			for range steps {
				s.step()
			}
			if s.ledgers[0].elections > 0 {
				more--
			}
			written := slices.ContainsFunc(s.machines, func(m *machine) bool { return m.node.replicas[0].log.End().Index > 1 })
			s.powerOff(machines...)
			if s.converge(); s.ledgers[0].suspects > 0 && !written {
				t.Errorf("after a power cut at step %d, the new shard of %d is Suspect", steps, len(machines))
			}
			s.powerOff(machines...)
		}
	}
}

// These disks look as they do in the tests above, but for the empty one. Every write is gone, and the caller must be told to doubt them.
func TestDisksFromBeforeTheFirstWriteAreSuspectBesideAnEmptyOne(t *testing.T) {
	s := newSim(t, 1, 3, 1)
	l := s.ledgers[0]
	s.until("the shard has a leader", func() bool { return l.elections > 0 })
	s.run(5)
	old := s.copyDisk(b)
	s.crash(c)
	l.write(5)
	l.mayLose = true
	s.replaceDisk(a, nil)
	s.replaceDisk(b, old)
	if s.converge(); l.suspects == 0 {
		t.Error("every write is gone, and the shard passes for a new one")
	}
}

// d and e hold nothing, but they have seen the shard begin. It is not new, so an operator can go on without its three replicas.
func TestNodesThatHoldNoReplicaDoNotTakeALostShardForANewOne(t *testing.T) {
	s, l := withSpares(t, 5)
	s.reach = always
	l.write(5)
	s.run(50)
	s.powerOff(a, b, c)
	s.run(100)
	l.mayLose = true
	s.vouchOff(a, b, c)
	if l.write(1); l.losses != 1 || !l.incomplete {
		t.Fatalf("every commit is gone, with %d reports of a loss", l.losses)
	}
}

// These two have heard only of an entry that nobody acknowledged. Their disks may be copies from that moment.
func TestOnlyFoundersBeginACompleteEpochFromAnEmptyLog(t *testing.T) {
	members := raftlog.Members{}.With([]wire.Addr{addr(a), addr(b), addr(c)}, 0)
	floor := raftlog.Position{Term: 1, Index: 1}
	if complete([]answer{{from: addr(b), members: members, floor: floor}, {from: addr(c), members: members, floor: floor}}) {
		t.Fatal("the epoch would pass for a founding, and not be Suspect")
	}
}
