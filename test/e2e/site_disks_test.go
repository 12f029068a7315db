package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// opsLoseOnlyTheDisks follows the last line of "A lost datacenter" in docs/operations.md for the datacenter a: "declare
// nothing: hold, start its nodes on empty ones, restore there, and release". The disks of before are set aside.
// Afterwards each counter is at 10, and nine of those writes are only on the new disks.
func opsLoseOnlyTheDisks(t *testing.T, earlierPowerCuts int) (s *opsSite, nodes []string) {
	s = newUncopiedOpsSite(t, 2, 3, 1, 1)
	nodes = s.in("a")
	s.host("a")
	s.expect(1, s.counts("a", "a", "add"))
	for range earlierPowerCuts {
		s.kill(nodes...)
		s.start(nodes...)
		s.awaitReady(nodes...)
	}
	s.cli("backup a.backup --dir cluster --dc a")

	s.unmount(nodes...)
	s.insist("restore hold --dir cluster --dc b")
	s.start(nodes...)
	s.awaitReady(nodes...)
	s.cli("restore a.backup --dir cluster --dc a")
	s.cli("restore release --dir cluster --dc a")
	for want := 2; want <= 10; want++ {
		s.expect(want, s.counts("a", "a", "add"))
	}
	time.Sleep(2 * time.Second) // so that every witness has heard of those
	return s, nodes
}

// After a power cut, one machine mounts its disk of before the loss. The other two run, and have every write.
func TestOneOldDiskDoesNotEraseTwoCurrentOnes(t *testing.T) {
	t.Parallel()
	for name, powerCuts := range map[string]int{"control": 0, "the old disk has seen two power cuts": 2} {
		t.Run(name, func(t *testing.T) {
			s, nodes := opsLoseOnlyTheDisks(t, powerCuts)
			s.kill(nodes...)
			s.remount(nodes[0])
			s.start(nodes...)
			s.awaitReady(nodes[1:]...)
			for _, node := range nodes {
				for line := range strings.Lines(s.log(node)) {
					if strings.Contains(line, "went on without entries") {
						t.Log(strings.TrimSpace(line))
					}
				}
			}
			s.expect(10, s.counts("a", "a", "get"))
		})
	}
}

// No disk is put back here. One machine is off when the other two lose their disks, so the operator vouches and restores, as
// "Two lost nodes in one datacenter" says. That machine boots with all the others when the power returns after a later cut.
func TestAMachineThatWasOffDoesNotEraseTwoCurrentDisks(t *testing.T) {
	soak(t)
	s := newUncopiedOpsSite(t, 2, 3, 1, 1)
	nodes := s.in("a")
	s.host("a")
	s.expect(1, s.counts("a", "a", "add"))
	for range 2 {
		s.kill(nodes...)
		s.start(nodes...)
		s.awaitReady(nodes...)
	}
	s.cli("backup a.backup --dir cluster --dc a")

	s.kill(nodes[0])
	s.wipe(nodes[1:]...)
	s.insist("restore hold --dir cluster --dc b")
	s.start(nodes[1:]...)
	s.insist("dc vouch a --off a-node-1 --yes --dir cluster")
	s.cli("restore a.backup --dir cluster --dc a")
	s.cli("restore release --dir cluster --dc a")
	for want := 2; want <= 10; want++ {
		s.expect(want, s.counts("a", "a", "add"))
	}
	time.Sleep(2 * time.Second)

	s.kill(nodes...)
	s.start(nodes...)
	s.awaitReady(nodes[1:]...)
	s.expect(10, s.counts("a", "a", "get"))
}

// The old disk shows nothing but the loss that has been reported, restored from, and told to each actor already.
func TestAnOldDiskDoesNotReportAMendedLossAgain(t *testing.T) {
	t.Parallel()
	for name, powerCut := range map[string]bool{"control": false, "after a power cut": true} {
		t.Run(name, func(t *testing.T) {
			s, nodes := opsLoseOnlyTheDisks(t, 0)
			if powerCut {
				s.kill(nodes...)
				s.start(nodes...)
				s.awaitReady(nodes...)
			}
			s.expect(1, s.counts("a", "a", "told"))

			s.remount(nodes[0]) // the other two keep running
			s.start(nodes[0])
			s.awaitReady(nodes[1:]...)
			time.Sleep(10 * time.Second)
			s.expect(10, s.counts("a", "a", "get"))
			if told := s.counts("a", "a", "told"); slices.Max(told) != 1 {
				t.Errorf("there was one loss, and the actors' hooks for lost state have run %v times", told)
			}
		})
	}
}

// docs/reference/faults.md allows for two datacenters that have lost their data. In a cluster of four, every binding is then still on a third.
func TestTwoDatacentersRecoverFromEmptyDisks(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{"control of five": {1, 1, 1, 1, 1}, "of four": {1, 1, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newUncopiedOpsSite(t, 2, sizes...)
			s.host("a")
			s.expect(1, s.counts("a", "a", "add"))
			s.wipe("c-node-1", "d-node-1")
			s.start("c-node-1", "d-node-1")
			if !s.readyWithin(40*time.Second, s.in("")...) {
				t.Errorf("40 s after they were started on empty disks:\n%s", s.diagnosis("a"))
				t.Logf("a create: %s", s.ask(3*time.Second, "a", "new", "add").Body)
			}
		})
	}
}
