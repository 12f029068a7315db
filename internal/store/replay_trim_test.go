package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Before an election Raft reads every entry that it takes for unapplied, and panics if one has gone.
// While one shard's replay waits for room in the buffers, the others' flushes can take it past what Raft has been told.
func TestAReplayKeepsTheEntriesThatRaftTakesForUnapplied(t *testing.T) {
	met := 0
	for seed := uint64(1); seed <= 4; seed++ {
		s := restartWithSmallerBuffers(t, seed)
		cutOff := false
		for range 2500 {
			s.step()
			for _, m := range s.machines {
				if m.node == nil {
					continue
				}
				for _, r := range m.node.replicas {
					if r.raft != nil && r.log.Base() > r.raft.BasicStatus().Applied {
						t.Fatalf("seed %d: the log starts after entry %d, and Raft has seen only %d applied", seed, r.log.Base(), r.raft.BasicStatus().Applied)
					}
				}
				if !cutOff && slices.ContainsFunc(m.node.replicas, leadsPastWhatRaftWasTold) {
					cutOff, m.stall[bulkLane] = true, s.now+400 // so that it stands for election before its replay goes on
					s.isolate(m.index)
					met++
				}
			}
		}
	}
	if met == 0 {
		t.Error("no leader flushed past what Raft had been told")
	}
}

func leadsPastWhatRaftWasTold(r *replica) bool {
	return r.raft != nil && r.leading() && r.flushed > r.raft.BasicStatus().Applied
}

// restartWithSmallerBuffers crashes three nodes of many shards, whose logs then hold far more than their buffers.
func restartWithSmallerBuffers(t *testing.T, seed uint64) *sim {
	small := tinyLimits
	defer func() { tinyLimits = small }()
	tinyLimits.flushSegments *= 100
	s := newSim(t, seed, 3, 16)
	s.converge()
	for i := 0; s.machines[0].node.state.Buffered() < 30*small.bufferBytes(); i++ {
		l := s.ledgers[i%len(s.ledgers)]
		for machine, term := range l.terms {
			if term != nil {
				term.pending = append(term.pending, proposal{latest: l.latest})
				s.machines[machine].node.propose(l.shard, term.number, put(fmt.Sprint("padding", i), strings.Repeat("x", 4<<10)))
			}
		}
		s.step()
	}
	for i := range s.machines {
		s.crash(i)
	}
	tinyLimits = small
	for i := range s.machines {
		s.start(i)
	}
	return s
}
