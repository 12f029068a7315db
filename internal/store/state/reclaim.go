package state

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"berth.dev/berth/internal/wire"
)

// Left alone, Pebble frees the space of deleted data only when later writes bring about a compaction, and lets its blob
// files keep much garbage. A full disk has no later writes, so the store asks for both.

// reclaimBytes is about how much one compaction of Reclaim reads, and so the most free space that it needs.
const reclaimBytes = 32 << 20

// garbageLimit is the fraction of the blob files that may be garbage, as the bits of a float64. Zero leaves it to tune.
type garbageLimit struct {
	bits atomic.Uint64
	none atomic.Bool // during a Scrub
	// reclaims counts the calls of Reclaim that are under way.
	reclaims atomic.Int32
}

// pressing reports whether someone waits for garbage to go.
func (g *garbageLimit) pressing() bool {
	return g.bits.Load() != 0 || g.none.Load() || g.reclaims.Load() > 0
}

// LimitGarbage has blob files rewritten while more than a fraction of them is garbage. Zero restores the default.
// Pebble looks at it after its next flush or compaction.
func (db *DB) LimitGarbage(fraction float64) { db.garbage.bits.Store(math.Float64bits(fraction)) }

// govern makes Pebble's options follow the limit.
func (g *garbageLimit) govern(o *pebble.Options) {
	policy, concurrency := o.Experimental.ValueSeparationPolicy, o.CompactionConcurrencyRange
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		p := policy()
		if bits := g.bits.Load(); bits != 0 {
			p.TargetGarbageRatio = min(p.TargetGarbageRatio, math.Float64frombits(bits))
		}
		if g.none.Load() {
			p.TargetGarbageRatio = 0
		}
		return p
	}
	// Rewriting a blob file has the lowest priority, and would never get its turn if one compaction ran at a time.
	o.CompactionConcurrencyRange = func() (lower, upper int) {
		lower, upper = concurrency()
		if g.bits.Load() != 0 || g.none.Load() {
			lower = max(lower, 2)
		}
		return lower, max(lower, upper)
	}
}

// Reclaim compacts all that has been flushed down to the bottom level, which drops whatever was deleted or overwritten.
// It goes one small range at a time, and a range with nothing above the bottom level costs nothing.
// It may be called beside any other method but Close.
func (db *DB) Reclaim(ctx context.Context) error {
	db.garbage.reclaims.Add(1)
	defer db.garbage.reclaims.Add(-1)
	levels, err := db.pebble.SSTables()
	if err != nil {
		return classify(err)
	}
	var bounds [][]byte
	for shard := range db.shards {
		keys := keyRange(wire.Shard(shard))
		bounds = append(bounds, keys.Start, keys.End)
	}
	var size uint64
	for _, table := range levels[bottomLevel] {
		if size += table.Size; size >= reclaimBytes {
			bounds, size = append(bounds, table.Largest.UserKey), 0
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	for i := 1; i < len(bounds) && ctx.Err() == nil; i++ {
		// Compact includes both ends, so each range starts just after the last one.
		from := append(bytes.Clone(bounds[i-1]), 0)
		if bytes.Compare(from, bounds[i]) >= 0 {
			continue
		}
		if err := db.pebble.Compact(ctx, from, bounds[i], false); err != nil {
			return classify(err)
		}
	}
	return nil
}
