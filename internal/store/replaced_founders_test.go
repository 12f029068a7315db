package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/wire"
)

func (s *sim) setNodes(nodes []wire.Addr) {
	s.nodes = nodes
	for _, m := range s.machines {
		if m.node != nil {
			m.node.Nodes = nodes
		}
	}
}

// reissue writes a machine's file, in which others stand in for removed founders as they do in package cluster.
func (s *sim) reissue(i int) {
	m := s.machines[i]
	m.replicas = nil
	for _, founders := range s.replicas {
		nodes := slices.Clone(founders)
		for place, node := range nodes {
			if !slices.Contains(s.nodes, node) {
				nodes[place] = s.nodes[slices.IndexFunc(s.nodes, func(other wire.Addr) bool { return !slices.Contains(nodes, other) })]
			}
		}
		m.replicas = append(m.replicas, nodes)
	}
}

// replace adds a machine with an empty disk, moves every replica of another to it, and removes that.
func (s *sim) replace(out int) {
	in := len(s.machines)
	s.machines = append(s.machines, &machine{index: in, fs: vfs.NewCrashableMem()})
	s.setNodes(append(slices.Clone(s.nodes), addr(in)))
	s.reissue(in)
	s.converge()
	for _, l := range s.ledgers {
		l.swap(out, in)
	}
	s.converge()
	s.crash(out)
	s.machines[out].removed = true
	s.setNodes(slices.DeleteFunc(slices.Clone(s.nodes), func(node wire.Addr) bool { return node == addr(out) }))
}

// withReplacedFounders replaces the first so many of a, b and c by d, e and f.
func withReplacedFounders(t *testing.T, replaced int) (*sim, *ledger) {
	t.Parallel()
	s := newSim(t, 1, 3, 1)
	s.converge()
	for i := range replaced {
		s.replace(a + i)
	}
	return s, s.ledgers[0]
}

func (s *sim) emptyAllDisks() {
	for i := range s.machines {
		s.replaceDisk(i, nil)
	}
	for _, l := range s.ledgers {
		l.mayLose = true
	}
}

func (s *sim) wantLossOfAll(l *ledger) {
	s.t.Helper()
	suspects := l.suspects
	s.until("there is a leader", func() bool { return len(l.terms) > 0 })
	if l.suspects == suspects || !l.incomplete {
		s.t.Fatal("every write is gone, and the shard passes for a new one")
	}
	s.converge()
}

// No empty disk is among the voters that its own file names.
func TestEmptyDisksDoNotFoundAShardWhoseFoundersWereReplaced(t *testing.T) {
	for replaced := range 4 {
		t.Run(fmt.Sprint(replaced, " replaced"), func(t *testing.T) {
			s, l := withReplacedFounders(t, replaced)
			s.emptyAllDisks()
			s.heal()
			s.wantLossOfAll(l)
		})
	}
}

// The last founder is back on a disk from before its first start. Its file may name the removed ones, or others in their places.
func TestOneFounderDoesNotFoundAShardBesideEmptyDisks(t *testing.T) {
	for _, reissued := range []bool{false, true} {
		t.Run(fmt.Sprint("reissued=", reissued), func(t *testing.T) {
			s, l := withReplacedFounders(t, 2)
			s.emptyAllDisks()
			if reissued {
				s.reissue(c)
			}
			must(t, Create(s.config(s.machines[c])))
			s.heal()
			s.wantLossOfAll(l)
		})
	}
}

// The missing node is the last founder, or was added too.
func TestEmptyAddedNodesGoOnWithoutANodeThatIsOff(t *testing.T) {
	for replaced, off := range map[int]int{2: c, 3: f} {
		t.Run(fmt.Sprint(replaced, " replaced"), func(t *testing.T) {
			s, l := withReplacedFounders(t, replaced)
			s.emptyAllDisks()
			s.startAll(d, e)
			if s.run(100); len(l.terms) > 0 {
				t.Fatal("the shard went on without an operator's word")
			}
			s.vouchOff(off)
			if s.wantLossOfAll(l); l.losses == 0 {
				t.Fatal("no loss was reported")
			}
		})
	}
}

// No node has been removed, but the two that are left held no replica at the start.
func TestEmptySparesGoOnWithoutAllThreeFounders(t *testing.T) {
	s, l := withSpares(t, 5)
	s.emptyAllDisks()
	s.startAll(d, e)
	s.run(100)
	s.vouchOff(a, b, c)
	l.reseated = true // by the takeover
	s.wantLossOfAll(l)
}

// d's old disk names b and c as voters. They have been removed since, so f, which has the only copy, may be one.
func TestADiskThatNamesRemovedVotersWaitsForEveryNode(t *testing.T) {
	s, l := withReplacedFounders(t, 1)
	old := s.copyDisk(d)
	s.replace(b)
	s.replace(c)
	l.write(5)
	s.powerOff(d, e, f)
	s.run(5)
	s.replaceDisk(d, old)
	s.replaceDisk(e, nil)
	s.startAll(d, e)
	s.run(200)
	s.wantWaiting(d, "a missing voter may have the only copy")
	s.converge() // the ledger allows no loss
}

// overReplacedFounders runs a test of random faults in a datacenter that has replaced some or all of its founders.
func overReplacedFounders(t *testing.T, reach []string, test func(*sim)) {
	overSeeds(t, 3, reach, func(s *sim) {
		s.converge()
		for i := range min(3, 1+s.rand.IntN(4)) {
			s.replace(a + i)
		}
		test(s)
	})
}

// TestLossIsNeverHiddenAfterFoundersAreReplaced wipes one disk or all at a time. Data may go, but only into a Suspect term.
func TestLossIsNeverHiddenAfterFoundersAreReplaced(t *testing.T) {
	overReplacedFounders(t, []string{"suspect"}, func(s *sim) {
		for _, l := range s.ledgers {
			l.mayLose = true
		}
		s.torment(func(i int) {
			if s.replaceDisk(i, nil); s.rand.IntN(3) == 0 {
				s.emptyAllDisks()
			}
		})
	})
}

func TestOneDiskAtATimeAfterFoundersAreReplaced(t *testing.T) {
	overReplacedFounders(t, []string{"wipe", "rollback"}, (*sim).loseOneDiskAtATime)
}

func TestOldDisksAreNeverServedAsCurrentAfterFoundersAreReplaced(t *testing.T) {
	overReplacedFounders(t, []string{"suspect", "rollback"}, (*sim).rollBackAtWill)
}
