package store

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/wakeup"
)

// A delete frees space only once it has been flushed and compacted, and the log only once its entries have been flushed.
// All that normally waits for more writes. While space is short, there may be none, so the node does it on a timer.
const (
	// reclaimTicks is how often all shards are flushed.
	reclaimTicks = 20
	// Compacting is worth it after any delete, or after this many bytes of writes, which may have been overwrites.
	reclaimAfterBytes = 1 << 20

	// The fractions of the blob files that may be garbage while space is short, and once the reserve is in use.
	// The lower that is, the more live data is copied for each byte freed.
	garbageWhenShort, garbageWhenFull = 0.2, 0.01
)

// reclaiming is a node's part in freeing space.
type reclaiming struct {
	space      diskSpace
	usedBytes  *atomic.Int64 // the size of the store's files, as last measured
	quietUntil time.Duration // a shortage is not logged again before this

	sinceFlushAll int         // ticks
	unflushed     int         // bytes applied since then that may have made garbage
	compactDue    atomic.Bool // garbage has been flushed since the last compaction began

	scrub *scrub // nil unless one is under way
}

// noteGarbage counts a batch that is being applied.
func (n *node) noteGarbage(batch kv.Batch) {
	n.unflushed += len(batch)
	if !n.space.short() || n.unflushed >= reclaimAfterBytes {
		return
	}
	_ = batch.Each(func(op kv.Op, _, _ []byte) { // applying it reports one that is malformed
		if op != kv.Put {
			n.unflushed = reclaimAfterBytes
		}
	})
}

// flushAllDue reports whether the next flush is to take all shards, to free space.
func (n *node) flushAllDue() bool {
	return (n.space.short() || n.scrub != nil) && n.sinceFlushAll >= reclaimTicks
}

// beginFlushAll returns what to call once that flush is done.
func (n *node) beginFlushAll() (done func()) {
	n.sinceFlushAll = 0
	if n.unflushed < reclaimAfterBytes {
		return func() {}
	}
	n.unflushed = 0
	return func() { n.compactDue.Store(true) }
}

// reclaim compacts the store whenever space is short and there may be garbage in it.
func (s *Store) reclaim(ctx context.Context) {
	n, wasShort := s.node, false
	for sleep(ctx, tickInterval) {
		if !wasShort {
			select {
			case <-s.spaceShort:
			case <-ctx.Done():
				return
			}
		}
		space := s.spaces.Load().own
		switch {
		case space.growRoom() <= 0:
			n.state.LimitGarbage(garbageWhenFull)
		case space.short():
			n.state.LimitGarbage(garbageWhenShort)
		default:
			n.state.LimitGarbage(0)
		}
		due := n.compactDue.Swap(false) || !wasShort
		wasShort = space.short()
		if !due || !space.short() {
			continue
		}
		if !space.canFlush() {
			n.compactDue.Store(true)
			continue
		}
		err := n.state.Reclaim(ctx)
		if errors.Is(err, syscall.ENOSPC) {
			n.compactDue.Store(true)
		} else if err != nil && ctx.Err() == nil {
			s.fail(err)
		}
	}
}

// measureFiles keeps the size of the store's files up to date. It does so less often if they are many.
func (s *Store) measureFiles(ctx context.Context) {
	every, restFactor := time.Second, time.Duration(500) // the size only sets the reserve
	if s.node.MaxBytes > 0 {
		every, restFactor = tickInterval, 50
	}
	for pause := every; ; {
		select {
		case <-ctx.Done():
			return
		case <-wakeup.After(pause):
		}
		began := time.Now()
		s.node.usedBytes.Store(s.DiskBytes())
		pause = max(every, min(restFactor*time.Since(began), 10*every)).Truncate(every)
	}
}

// publishSpace follows each tick, and wakes reclaim if there may be work for it.
func (s *Store) publishSpace() {
	s.spaces.Store(s.node.spaces())
	if s.node.space.short() && len(s.spaceShort) == 0 {
		s.spaceShort <- struct{}{}
	}
}

// sleep reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
