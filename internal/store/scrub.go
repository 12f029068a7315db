package store

import (
	"context"
	"sync/atomic"
)

// What has been deleted stays in the files: in the log and its spare segments until those are overwritten, and in tables and blob
// files until a compaction happens to reach them. On a quiet node that may be never. A scrub brings all that about.

// scrub is a node's part in one.
type scrub struct {
	segment  uint32 // the log's last when it began
	logClean atomic.Bool
}

// Scrub returns once no file of the store has a value that was deleted or overwritten by an entry applied before the call.
// It does not touch what has been set aside. Calls must not overlap, and must end before Close.
func (s *Store) Scrub(ctx context.Context) error {
	n, progress := s.node, new(scrub)
	n.log.ReuseSegments(false)
	defer n.log.ReuseSegments(true)
	s.post(input{call: func() { n.scrub, progress.segment = progress, n.log.Newest() }})
	defer s.post(input{call: func() { n.scrub = nil }})
	for !progress.logClean.Load() { // those segments go only once all their entries have been flushed
		if !sleep(ctx, tickInterval) {
			return ctx.Err()
		}
	}
	n.log.ReuseSegments(true)
	return n.state.Scrub(ctx, func() bool { return sleep(ctx, tickInterval) })
}

func (n *node) scrubsLog() bool { return n.scrub != nil && !n.scrub.logClean.Load() }

// tickScrub comes with each trim. Meanwhile the node flushes and trims as it does when space is short.
func (n *node) tickScrub() {
	if n.scrubsLog() {
		n.log.EndSegment(n.scrub.segment)
		n.scrub.logClean.Store(!n.log.HasFilesUpTo(n.scrub.segment))
	}
}
