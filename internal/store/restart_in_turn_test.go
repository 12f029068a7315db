package store

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/knownbug"
)

// faultsReboot switches a machine off for some ticks, during which it does not even refuse connections.
func faultsReboot(s *sim, machine, ticks int) {
	s.crash(machine)
	s.machines[machine].dark = true
	s.closeConnections(machine)
	s.run(ticks)
	s.start(machine)
}

// The datacenter is cut off. c has been down for 10 s, and then a's machine reboots, which takes 4 s. b runs throughout.
// If c is still down, the shard serves once a is back. It must do no worse if c has returned just before, and is in touch with b all the while.
func TestACutOffShardServesAfterOneRebootThoughANodeWasCatchingUp(t *testing.T) {
	knownbug.Expect(t, "learner-lapses-lease")
	for name, returns := range map[string]bool{"control, c stays down": false, "c is catching up": true} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			s.reach = never
			s.crash(c)
			s.run(100)
			l.write(5)
			if returns {
				s.start(c)
				s.until("b knows that c is a learner", func() bool { return s.machines[b].node.replicas[0].hard.Members.Learner == addr(c) })
			}
			faultsReboot(s, a, 40)
			s.until("the shard has a leader again", func() bool { return len(l.terms) > 0 })
			l.write(1)
			if s.marks["suspect"] > 0 {
				t.Fatal("a term was Suspect")
			}
		})
	}
}

// Two seeds of TestRestartsInTurnAreNeverSuspect that only a soak runs. In each, a node that has just returned is a learner when the next one reboots.
func TestRestartsInTurnNeedNoOtherDatacenter(t *testing.T) {
	knownbug.Expect(t, "learner-lapses-lease")
	t.Parallel()
	for _, seed := range []uint64{482, 1935} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { newSim(t, seed, 3, 2).restartInTurn() })
	}
}
