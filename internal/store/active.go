package store

import (
	"math/bits"

	"berth.dev/berth/internal/wire"
)

// shardSet is some of a node's shards.
type shardSet [256 / 64]uint64

func (s *shardSet) add(shard wire.Shard) { s[shard/64] |= 1 << (shard % 64) }

func (s *shardSet) remove(shard wire.Shard) { s[shard/64] &^= 1 << (shard % 64) }

// all yields the shards in order. The set may be changed meanwhile.
func (s *shardSet) all(yield func(wire.Shard) bool) {
	for i := range s {
		for word := s[i]; word != 0; word &= word - 1 {
			if !yield(wire.Shard(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// touch notes that Raft may have something ready.
func (r *replica) touch() {
	r.touched = true
	r.node.active.add(r.shard)
}

// idle reports whether the replica has nothing to do before its next message, batch or tick.
func (r *replica) idle() bool {
	return !r.touched && len(r.waiting) == 0 && len(r.held) == 0 && r.incoming == nil
}
