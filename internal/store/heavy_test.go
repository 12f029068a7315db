package store

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/base/kv"
)

// TestHeavyWritesLoseNothing adds to the usual faults what it takes to queue appends, to make snapshots long, and to erase a stale copy.
func TestHeavyWritesLoseNothing(t *testing.T) {
	overSeeds(t, 3, []string{"installed a snapshot", "wipe", erasing}, func(s *sim) {
		s.writeHeavily()
		s.loseOneDiskAtATime()
	})
}

// writeHeavily pads the ledgers for as long as they are being written to. The shards shrink and grow, and one disk is often full.
func (s *sim) writeHeavily() {
	const period = 200 * stepsPerTick
	full := s.rand.IntN(len(s.machines))
	for range s.rand.IntN(3) {
		s.bandwidth[[2]int{s.rand.IntN(len(s.machines)), s.rand.IntN(len(s.machines))}] = 512 << s.rand.IntN(3)
	}
	s.afterStep = func() {
		s.weighPadding()
		if !s.writing {
			return
		}
		if s.now%period > period/5 {
			s.setFree(full, minFree-1)
		}
		for _, l := range s.ledgers {
			for _, t := range l.terms {
				if t.machine.frozen || len(t.pending) >= 8 || s.rand.IntN(4) > 0 {
					continue
				}
				var b kv.Batch
				b.Add(kv.Put, fmt.Append(nil, "padding", s.rand.IntN(100)), make([]byte, s.rand.IntN(2<<10)))
				b.Add(kv.Put, []byte("padding"), make([]byte, (period-s.now%period)/8))
				t.pending = append(t.pending, proposal{latest: l.latest, late: t.disowned})
				t.machine.node.propose(l.shard, t.number, b)
			}
		}
	}
}
