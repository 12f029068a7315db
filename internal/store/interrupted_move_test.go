package store

import (
	"fmt"
	"os"
	"testing"
)

// Each fault strikes while a learner is part of the way through a long snapshot. Cuts have one direction.
func TestMovesOutlastFaultsInTheirSnapshots(t *testing.T) {
	t.Parallel()
	seeds := uint64(1)
	if os.Getenv("BERTH_SOAK") == "1" {
		seeds = 300
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { newSim(t, seed, 5, 2).interruptMoves() })
	}
}

// receiving returns a machine that has part of a snapshot of a shard, and its sender.
func (s *sim) receiving(l *ledger) (to, from int, ok bool) {
	for _, m := range s.machines {
		if m.node != nil {
			if in := m.node.replicas[l.shard].incoming; in != nil && in.received > 0 {
				return m.index, in.from.Index(), true
			}
		}
	}
	return 0, 0, false
}

func (s *sim) interruptMoves() {
	s.converge()
	l := s.ledgers[0]
	l.grow(300)
	for range 4 {
		s.writing = true
		for _, t := range l.terms {
			voters := s.members(l.shard).Voting()
			in := s.nodes[s.rand.IntN(len(s.nodes))]
			for s.members(l.shard).Has(in) {
				in = s.nodes[s.rand.IntN(len(s.nodes))]
			}
			l.reseat(t, voters[s.rand.IntN(len(voters))], in)
		}
		wiped := false
		for faults, end := 0, s.now+100*stepsPerTick; faults < 3 && s.now < end; s.step() {
			to, from, ok := s.receiving(l)
			if !ok || s.rand.IntN(60) > 0 {
				continue
			}
			faults++
			victim, other := []int{to, from, s.rand.IntN(len(s.machines))}[s.rand.IntN(3)], s.rand.IntN(len(s.machines))
			switch s.rand.IntN(6) {
			case 0:
				s.cut[[2]int{from, to}] = true
			case 1:
				s.cut[[2]int{to, from}] = true
			case 2:
				s.cut[[2]int{victim, other}] = true
			case 3:
				s.machines[victim].frozen = true
			case 4:
				if !wiped {
					wiped = true
					s.replaceDisk(victim, nil)
					s.start(victim)
				}
			default:
				s.crashInTask(victim)
				s.start(victim)
			}
			s.closeConnections(victim)
			if s.run(s.rand.IntN(2 << s.rand.IntN(7))); s.rand.IntN(2) == 0 {
				s.heal()
			}
		}
		s.converge()
		for _, voter := range s.members(l.shard).Voting() {
			padding := 0
			s.machines[voter.Index()].node.state.Reader(l.shard).Scan([]byte("padding"), []byte("paddinh"), func(_, _ []byte) bool {
				padding++
				return true
			})
			if padding != 300 {
				s.t.Fatalf("%v has %d of 300 values", voter, padding)
			}
		}
	}
	if s.marks["lost"] > 0 {
		s.t.Fatal("a loss was reported")
	}
}
