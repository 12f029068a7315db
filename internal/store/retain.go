package store

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"berth.dev/berth/internal/wire"
)

// Beyond what a restart needs, the log is kept only for peers that lack it:
//
//   - For any such peer, while replaying it would be cheaper than a snapshot.
//   - For a peer that is making progress, with a snapshot or with the log, even beyond that. Otherwise
//     the log after a snapshot could be gone when it has been installed, and the next snapshot would fare no better.
//
// All shards share the log's segments, so what one keeps costs the disk all that the others wrote meanwhile. trim bounds that.

const (
	// replayCost is how much more a byte of log costs its receiver than a byte of snapshot: it is logged, flushed and compacted.
	replayCost = 2
	// throttleTicks is the period over which a follower's rate is measured. It is long, so that short stalls average out.
	throttleTicks = 20
	// learnerPeriods is for how many of those a learner may gain no ground before its leader slows down.
	learnerPeriods = 5
	// entryMemory is what it takes to remember where one entry is, and leastPinnedMemory what even a small node spends on that.
	entryMemory, leastPinnedMemory = 32, 32 << 20
)

// retention is what a replica keeps its log for.
type retention struct {
	size       uint64 // of its data on the disk, as last measured
	everywhere uint64 // no replica can use the log up to this entry

	// A leader's limit on proposals, for a follower that is losing ground.
	throttle    pacer
	demand      uint64 // bytes a period that were proposed before the throttle began
	periodTotal uint64 // the log's running total when the period began
	periodTick  int
}

// headway is how a peer is getting on with this replica's log.
type headway struct {
	reached uint64 // the entry that it has acknowledged, or that its snapshot ends at
	pinFor  int    // ticks for which the log after that is kept, unless it makes more progress
	// The log's running total that it had acknowledged when the throttle's period began, or 0 if it was not taking appends.
	periodTotal uint64
	standingLag uint64 // the least in this period, in bytes. That of a follower which only stalls now and then is small.
	leastLag    uint64 // in bytes, as of when it last gained ground
	stuckFor    int    // periods since then
	slowedFor   int    // periods left in which it is taken to be too slow still, after the leader has slowed down for it
}

func (p *peer) advanceTo(index uint64) { p.reached, p.pinFor = index, abandonTicks }

// noteLag counts the periods in which the lag has not shrunk by a tenth. With an excuse, such as snapshots on the link, it starts again.
func (h *headway) noteLag(lag uint64, excused bool) {
	h.stuckFor++
	if excused || lag < h.leastLag-h.leastLag/10 {
		h.leastLag, h.stuckFor = lag, 0
	}
}

// replayWorth is the most log that is cheaper to replay than a snapshot.
func (r *replica) replayWorth() uint64 {
	return max(r.size/replayCost, uint64(r.node.retainSegments)*uint64(r.node.segmentBytes)/4)
}

// lagBytes returns the size of the committed entries that the log has after a peer's last.
func (r *replica) lagBytes(match uint64) uint64 {
	return r.log.BytesAfter(match) - r.log.BytesAfter(max(match, r.commit))
}

// droppable returns the last entry that neither a restart nor Raft needs. A paced replay can be flushed past what Raft has been
// told is applied. Raft reads all the rest before an election, and panics if any has gone.
func (r *replica) droppable() uint64 {
	if len(r.replay.untold) == 0 {
		return r.flushed
	}
	return min(r.flushed, r.raft.BasicStatus().Applied)
}

// pinned returns the entry after which peers that are making progress need the log.
func (r *replica) pinned() uint64 {
	pinned := uint64(math.MaxUint64)
	for _, p := range r.peers {
		if p.pinFor > 0 && p.silent < absentTicks && p.reached >= r.log.Base() {
			pinned = min(pinned, p.reached)
		}
	}
	return pinned
}

// tickRetention is for a leader. Its heartbeats tell the followers what to keep, in case one of them takes over.
func (r *replica) tickRetention() {
	if m := r.hard.Members; m.Absent == 0 || m.Absent == m.Learner { // or else the log is kept for its return
		r.everywhere = r.commit
	}
	probing := false
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		r.everywhere = min(r.everywhere, pr.Match)
		if p := r.peer(wire.Addr(id)); p != nil {
			if pr.State == tracker.StateReplicate && pr.Match != p.reached {
				p.advanceTo(pr.Match)
			}
			p.standingLag = min(p.standingLag, r.log.BytesAfter(pr.Match))
			probing = probing || pr.State == tracker.StateProbe && pr.Match == 0 && p.silent < absentTicks
		}
	})
	if !probing { // a new leader does not yet know who is catching up
		r.log.Forget(min(r.log.LastBytes(r.replayWorth()), r.droppable(), r.pinned()))
	}
	r.everywhere = max(r.everywhere, r.log.Base())
	r.tickThrottle()
}

// tickThrottle slows proposals for a follower that would otherwise never catch up: one that is losing ground although the log
// is no longer worth replaying, or a learner that has long gained none.
// The limit is a rate, so a commit never waits for that follower itself.
// One that manages less than half of the demand, or is known to be slow, is left behind: it is faulty, and callers must not pay for that.
func (r *replica) tickThrottle() {
	r.periodTick++
	if r.periodTick < throttleTicks {
		return
	}
	total := r.log.Total()
	proposed := total - min(total, r.periodTotal)
	if !r.throttle.limited {
		r.demand = proposed
	}
	var limit pace
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		p := r.peer(wire.Addr(id))
		if p == nil {
			return
		}
		before, standing := p.periodTotal, p.standingLag
		p.periodTotal, p.standingLag = 0, math.MaxUint64
		if !p.fit(pr) || slices.Contains(r.node.slowNodes, p.addr) {
			return
		}
		lag := r.log.BytesAfter(pr.Match)
		p.periodTotal = total - lag
		gained := p.periodTotal - min(before, p.periodTotal)
		p.noteLag(lag, before == 0 || p.packet.chunkWindow.inUse(r.node.Now()))
		// One that has just been waited for is not merely stalling. Waiting for its standing lag again would double how far it falls behind.
		persistent := standing > r.replayWorth()/2 || p.slowedFor > 0
		p.slowedFor = max(0, p.slowedFor-1)
		hopeless := lag > r.replayWorth() && persistent && gained < proposed || pr.IsLearner && p.stuckFor >= learnerPeriods
		// Once begun, it lasts until the follower has caught up. A learner must get closer than a voter, to be promoted.
		losing := hopeless || r.throttle.limited && (pr.IsLearner || standing > r.node.inflightBytes/2)
		rate := uint64(0.75 * float64(gained) / (throttleTicks * tickInterval).Seconds())
		if before != 0 && losing && gained > r.demand/2 && (!limit.limited || rate < limit.perSecond) {
			limit, p.slowedFor = pace{true, rate}, 2
		}
	})
	if limit.limited && !r.throttle.limited {
		r.node.Log.Info("slowing writes for a follower that is falling behind", "shard", r.shard, "bytes_per_second", limit.perSecond)
	}
	r.throttle.pace, r.periodTotal, r.periodTick = limit, total, 0
}

// mostPinnedEntries bounds the memory that all shards spend on the log of peers that are making progress.
func (n *node) mostPinnedEntries() uint64 {
	return uint64(max(leastPinnedMemory, n.CacheBytes/2)) / entryMemory
}

// trim keeps the segments that a restart would need and, within limits, those that peers lack.
func (n *node) trim() {
	newest := n.log.Newest()
	needed, wanted, pinned := newest, newest, newest
	var size, pinnedBytes, pinnedEntries uint64
	for _, r := range n.replicas {
		end, after := r.log.End().Index, r.pinned()
		size, pinnedBytes, pinnedEntries = size+r.size, pinnedBytes+r.log.BytesAfter(after), pinnedEntries+end-min(end, after)
	}
	data := uint32(size / uint64(n.segmentBytes))
	mostWanted, mostPinned := max(data, n.retainSegments), 2*data+16*n.retainSegments
	// Small commits fill segments mostly with padding. What counts is how much the peers would have to be sent.
	keepsPins := pinnedBytes <= uint64(mostPinned)*uint64(n.segmentBytes) && pinnedEntries <= n.mostPinnedEntries()
	if keepsPins {
		mostPinned = newest
	}
	for _, r := range n.replicas {
		// A shard that cannot commit has nothing to flush, and its last entries would keep all that the others have written since.
		if r.applied.Index == r.flushed && !r.installing && !n.full && r.log.SegmentAfter(r.flushed)+n.flushSpan() <= newest {
			n.Log.Debug("carried entries forward", "shard", r.shard)
			n.check(r.log.Carry(r.flushed))
		}
		end := r.log.End().Index
		forgettable := min(r.droppable(), end-min(end, n.retainEntries))
		if keepsPins {
			forgettable = min(forgettable, r.pinned())
		}
		r.log.Forget(forgettable)
		needed = min(needed, r.log.SegmentAfter(r.droppable()))
		if r.copying {
			needed = 0 // the copy reads segments that would otherwise be reused
		}
		wanted = min(wanted, r.log.SegmentAfter(r.everywhere))
		pinned = min(pinned, r.log.SegmentAfter(r.pinned()))
	}
	mostWanted, mostPinned = n.retainable(mostWanted), n.retainable(mostPinned)
	n.log.Trim(min(needed, max(wanted, newest-min(newest, mostWanted)), max(pinned, newest-min(newest, mostPinned))))

	files := int(n.flushSpan())
	n.tickScrub()
	if n.space.short() || n.scrubsLog() {
		files = 0
		n.log.Release()
	}
	// Deleting one file a tick keeps the log's syncs from waiting behind many.
	if !n.removing && n.log.HasSurplus(files) {
		n.removing = true
		n.start(replayLane, task{func() error { return n.log.RemoveSurplus(files) }, func() { n.removing = false }})
	}
}
