package store

import "time"

// A node that sends snapshots is already doing the work of the node that they are for. So snapshots get only the
// capacity that callers leave: their rate rises while this node's commits are about as fast as before, and falls when
// they are not. That covers the network, the processors and the disk alike.
const (
	// minSnapshotRate keeps a catch-up going under any load. Until it ends the shards have only two copies, and the load
	// may be too much only because a node is missing.
	minSnapshotRate = 24 << 20 // bytes a second

	// Commits may take this much longer than usual. The constant part is for commits so fast that nobody would notice.
	toleratedFactor = 1.4
	toleratedDelay  = time.Millisecond
	// usualTicks is the span of the moving average of commit latency.
	usualTicks = 100

	rateIncrease, rateDecrease = 1.1, 0.7 // in one tick
)

// snapshotPace limits the rate at which a node sends snapshots, to all its peers together.
type snapshotPace struct {
	pacer
	waiting bool          // some chunk is waiting now
	usual   time.Duration // commit latency while no snapshot was being sent

	// Of this tick.
	commits    int
	committing time.Duration
	held       bool // a chunk had to wait
}

func (p *snapshotPace) noteCommit(took time.Duration) {
	p.commits++
	p.committing += took
}

// tick sets the rate for the next tick.
func (p *snapshotPace) tick(sending bool) {
	latency := p.committing / time.Duration(max(1, p.commits))
	rate := float64(p.perSecond)
	switch {
	case !sending && p.commits == 0:
	case !sending && p.usual == 0:
		p.usual = latency
	case !sending:
		p.usual += (latency - p.usual) / usualTicks
	case float64(latency-toleratedDelay) > toleratedFactor*float64(p.usual):
		rate *= rateDecrease
	case p.held:
		rate *= rateIncrease
	}
	p.pace = pace{limited: true, perSecond: uint64(max(rate, minSnapshotRate))}
	p.commits, p.committing, p.held = 0, 0, false
}

// maySendChunk reports whether the pace allows one now. If not, settle will try again.
func (n *node) maySendChunk() bool {
	allowed := n.allows(&n.snapshotPace.pacer)
	if !allowed {
		n.snapshotPace.held, n.snapshotPace.waiting = true, true
	}
	return allowed
}

// driveExports sends the chunks that were waiting for the pace.
func (n *node) driveExports() {
	if !n.snapshotPace.waiting {
		return
	}
	n.snapshotPace.waiting = false
	for _, r := range n.replicas {
		for _, p := range r.peers {
			if p.export != nil {
				r.driveExport(p)
			}
		}
	}
}

// sendingSnapshots is true until the last receiver has caught up, or else the latency that the log's replay causes
// between two snapshots would come to count as usual.
func (n *node) sendingSnapshots() bool {
	for _, p := range n.packets {
		if p.chunkWindow.inUse(n.Now()) {
			return true
		}
	}
	return false
}
