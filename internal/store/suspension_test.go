package store

import (
	"math"
	"testing"
)

// storeWantCommit requires a line to commit within 30 s, three times the longest recovery that P7 names.
func storeWantCommit(s *sim, l *ledger) {
	s.t.Helper()
	want := len(l.lines) + 1
	for began := s.now; len(l.lines) < want; s.step() {
		for _, t := range l.terms {
			if len(t.pending) == 0 {
				l.propose(t, false)
			}
		}
		if s.now-began > 300*stepsPerTick {
			for _, m := range s.machines {
				members := m.node.replicas[0].hard.Members
				s.t.Logf("machine %d: voters %v, learner %v; it says: %v", m.index, members.Voting(), members.Learner, m.node.readiness())
			}
			s.t.Fatal("nothing has committed for 30 s, though two of the three nodes are well")
		}
	}
}

// "If one node is much fuller than its peers, it drops out and they go on." One of those peers is then rebooted.
func TestAShardWithOneFullDiskOutlivesARebootOfAnotherNode(t *testing.T) {
	t.Parallel()
	for name, downTicks := range map[string]int{"control: down for 3 s": 30, "down for 7 s": 70} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			s.reach = always
			s.machines[b].fs.TestingSetDiskUsage(fullDisk)
			s.run(100)
			l.write(5) // on a and c

			s.crash(c)
			s.run(downTicks)
			s.start(c)
			s.run(100)
			storeWantCommit(s, l)
		})
	}
}

// The same, where one node has some room, but not enough for the snapshot that it needs.
func TestAShardWithOneReplicaThatCannotCatchUpOutlivesARebootOfAnotherNode(t *testing.T) {
	t.Parallel()
	for name, downTicks := range map[string]int{"control: down for 3 s": 30, "down for 7 s": 70} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			s.reach = always
			for s.machines[a].node.log.Newest() < 3*tinyLimits.retainSegments {
				l.write(10)
			}
			s.replaceDisk(b, nil)
			s.setFree(b, resumeFree+1<<20)
			s.start(b)
			s.until("b has no room for its snapshot", s.machines[b].node.replicas[0].lacksRoomForSnapshot)

			s.crash(c)
			s.run(downTicks)
			s.start(c)
			s.run(100)
			storeWantCommit(s, l)
		})
	}
}

// A follower's disk fails while the third node is away. A full one still answers, so the third takes its place.
// One that is dead or hung is missing: the shard waits for an operator's word, and then goes on with nothing lost.
func TestANodeThatReturnsTakesThePlaceOfAFollowerWhoseDiskIsStuck(t *testing.T) {
	t.Parallel()
	var (
		fill = func(s *sim) { s.machines[b].fs.TestingSetDiskUsage(fullDisk) }
		hang = func(s *sim) { s.machines[b].stall[logLane] = math.MaxInt }
		die  = func(s *sim) { s.powerOff(b) }
	)
	for name, story := range map[string]struct {
		awayTicks int
		fault     func(*sim)
		waits     bool
	}{
		"the follower dies":                 {100, die, true},
		"its disk fills":                    {100, fill, false},
		"its disk hangs":                    {100, hang, true},
		"its disk hangs in a quick restart": {5, hang, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			s.reach = always
			s.powerOff(c)
			s.run(story.awayTicks)
			story.fault(s)
			s.run(2)
			l.propose(l.terms[0], false)
			s.run(2)
			s.start(c)
			if story.waits {
				s.wantNoLeader(l, a, b, c)
				s.powerOff(b)
				s.vouchOff(b)
			}
			if storeWantCommit(s, l); l.losses > 0 {
				t.Fatal("a loss was reported")
			}
		})
	}
}

// P7: after a power cut a shard serves within 10 s. Here all the nodes return, but two cannot hear each other.
func TestAPowerCutHealsWithOneLinkDown(t *testing.T) {
	t.Parallel()
	for name, link := range map[string][2]int{"a and b": {a, b}, "a and c": {a, c}, "b and c": {b, c}} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			s.reach = always
			s.cut[link], s.cut[[2]int{link[1], link[0]}] = true, true
			s.run(100)
			storeWantCommit(s, l) // the dead link by itself costs nothing
			s.powerOff(a, b, c)
			s.startAll(a, b, c)
			storeWantCommit(s, l)
		})
	}
}

// The link between the only two voters dies as the third node returns. It hears both, so a takeover can make it a voter.
func TestTwoVotersThatLoseTheirLinkGoOnWithTheThird(t *testing.T) {
	s, l := twoVoters(t)
	s.cut[[2]int{a, b}], s.cut[[2]int{b, a}] = true, true
	s.start(c)
	if storeWantCommit(s, l); l.losses > 0 {
		t.Fatal("a loss was reported")
	}
}

// The link between the only two voters dies as the third returns. That one hears both, and sees that both have joined.
// Its log is as new as theirs and it is the preferred leader, so they leave the takeover to it.
func TestANodeThatReturnsBridgesADeadLinkBetweenTwoVoters(t *testing.T) {
	s, l := settled(t)
	s.reach = always
	s.crash(a)
	s.run(100)
	l.write(5)
	s.start(a)
	learner, leader := s.machines[a].node.replicas[0], s.machines[l.leader()].node.replicas[0]
	s.until("a has caught up", func() bool { return learner.joined && learner.leader != 0 && learner.log.End() == leader.log.End() })
	s.cut[[2]int{b, c}], s.cut[[2]int{c, b}] = true, true
	s.run(30)
	s.wantWrite(l, 100)
	if s.converge(); l.losses > 0 {
		t.Fatal("a loss was reported")
	}
}
