package store

import (
	"fmt"
	"testing"
)

// storeWantLinesKept lets every node run again, and requires all the lines that were committed.
func storeWantLinesKept(s *sim, l *ledger, committed []string) {
	s.t.Helper()
	s.heal()
	s.until("all are ready", s.allReady)
	l.write(1)
	s.run(50)
	for _, m := range s.machines {
		lines, kept := l.read(m), 0
		for kept < min(len(lines), len(committed)) && lines[kept] == committed[kept] {
			kept++
		}
		if kept < len(committed) {
			s.t.Errorf("machine %d has %d of the %d lines that were committed", m.index, kept, len(committed))
		}
	}
}

// storeLeaveBehind has c down for long enough to be suspended, while a and b commit. It returns all that is committed.
func storeLeaveBehind(s *sim, l *ledger) []string {
	s.reach, l.mayLose = always, true // the ledger is to go on, so that the test can say what is left
	s.powerOff(c)
	s.run(100)
	l.write(200)
	return append([]string(nil), l.lines...)
}

// P6: answered state survives the loss of any one machine, and a power cut. Only b's disk is lost. a is slow to boot.
func TestOneLostDiskAndASlowBootLoseNothing(t *testing.T) {
	t.Parallel()
	for name, lateTicks := range map[string]int{"control: a boots with the others": 0, "a boots 10 s later": 100} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			committed := storeLeaveBehind(s, l)
			s.powerOff(a, b)
			s.replaceDisk(b, nil)
			s.startAll(b, c)
			s.run(lateTicks)
			storeWantLinesKept(s, l, committed)
		})
	}
}

// Here the two nodes that take over have proof that they lack commits: b has a floor on its disk that neither log reaches,
// and c knows that it is suspended. The node that has the commits is only frozen.
func TestATakeoverWaitsWhenItKnowsThatItLacksCommits(t *testing.T) {
	t.Parallel()
	for name, frozenTicks := range map[string]int{"control: a pauses for 2 s": 20, "a pauses for 7 s": 70} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			committed := storeLeaveBehind(s, l)
			s.replaceDisk(b, nil)
			s.startAll(b, c)
			refilling := s.machines[b].node.replicas[0]
			s.until("b has joined, and is being refilled", func() bool { return refilling.joined && refilling.incoming != nil })
			if stale := s.machines[c].node.replicas[0]; !stale.log.End().Before(refilling.hard.Floor) || stale.hard.Members.Absent != addr(c) {
				t.Fatal("the test has not set the scene")
			}
			s.machines[a].frozen = true
			s.run(frozenTicks)
			storeWantLinesKept(s, l, committed)
		})
	}
}

// This is TestOneDiskAtATime with empty disks only. Some of these seeds lost lines while a takeover could leave a voter out.
func TestOneEmptyDiskAtATimeLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := uint64(400); seed < 550; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s, damaged := newSim(t, seed, 3, 2), -1
			s.reach = always
			s.torment(func(i int) {
				if damaged < 0 || damaged == i || s.ready(damaged) {
					s.replaceDisk(i, nil)
					damaged = i
				}
			})
		})
	}
}
