package store

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// The datacenter is cut off. c has been down for 10 s, and then a's machine reboots, which takes 4 s. b runs throughout.
// c has returned just before, and its answers keep b's lease. With c still down the lease lapses, and the shard waits for the heal.
func TestACutOffShardServesAfterOneRebootThoughANodeWasCatchingUp(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"c stays down": false, "c is catching up": true} {
		t.Run(name, func(t *testing.T) {
			s, l := cutOff(t)
			s.crash(c)
			s.run(100)
			l.write(5)
			if returns {
				s.start(c)
				s.until("b knows that c is a learner", func() bool { return s.machines[b].node.replicas[0].hard.Members.Learner == addr(c) })
			}
			s.crash(a)
			s.closeConnections(a)
			s.run(40)
			s.start(a)
			if !returns {
				s.wantNoLeader(l, a, b)
				s.reach = always
			}
			s.until("the shard has a leader again", func() bool { return len(l.terms) > 0 })
			l.write(1)
			if suspect := s.marks["suspect"] > 0; suspect == returns || l.losses > 0 {
				t.Fatalf("that a term was Suspect is %v, and a loss was reported %d times", suspect, l.losses)
			}
		})
	}
}

// Two seeds of TestRestartsInTurnAreNeverSuspect that only a soak runs. In each, a node that has just returned is a learner when the next one reboots.
func TestRestartsInTurnNeedNoOtherDatacenter(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{482, 1935} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { newSim(t, seed, 3, 2).restartInTurn() })
	}
}

// restartAtEveryPhase restarts one of two voters in a cut, at each tick between two of the other's questions.
func restartAtEveryPhase(t *testing.T, downTicks int, version uint32) {
	for phase := range pollTicks {
		t.Run(fmt.Sprint("phase=", phase), func(t *testing.T) {
			s, l := cutOff(t)
			s.version = version
			s.crash(c)
			s.run(100)
			l.write(5)
			s.run(phase)
			s.crash(b)
			s.run(downTicks)
			s.start(b)
			s.wantWrite(l, 20)
		})
	}
}

// That is the limit until an upgrade is finished.
func TestASecondRestartOfUnderTwoAndAHalfSecondsServesInACut(t *testing.T) {
	t.Parallel()
	restartAtEveryPhase(t, 24, wire.Version2)
}

// The other voter's lease runs from its last question that was answered, which is some time before the crash.
func TestASecondRestartOfUnderThreeSecondsServesInACut(t *testing.T) {
	t.Parallel()
	restartAtEveryPhase(t, 29, wire.Version3)
}

func TestASecondRestartOfJustThreeSecondsServesInACut(t *testing.T) {
	t.Parallel()
	restartAtEveryPhase(t, 30, wire.Version3)
}

// A peer may still run a release that takes the shard over once 3 s have passed.
func TestALeaseIsNoLongerThanAnEarlierReleaseWaits(t *testing.T) {
	s, _ := cutOff(t)
	n := s.machines[a].node
	n.ActiveVersion = func() uint32 { return wire.Version2 }
	s.run(2 * pollTicks)
	for range 2 * pollTicks * stepsPerTick {
		if s.step(); n.replicas[0].leaseUntil > n.Now()+3*time.Second {
			t.Fatalf("the lease has %v left", n.replicas[0].leaseUntil-n.Now())
		}
	}
}
