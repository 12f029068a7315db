package store

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"berth.dev/berth/internal/wire"
)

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
	waiting []waitingExport // oldest first
	usual   time.Duration   // commit latency while no snapshot was being sent

	// Of this tick.
	commits    int
	committing time.Duration
	held       bool // a chunk had to wait
}

// waitingExport is a snapshot whose next chunk waits for the pace. The snapshot may have ended meanwhile.
type waitingExport struct {
	replica *replica
	peer    *peer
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

// sendChunks sends the chunks that the network has room for, or queues the snapshot for its turn at the pace.
func (r *replica) sendChunks(p *peer) {
	e, pace := p.export, &r.node.snapshotPace
	// If the shard cannot commit until this snapshot arrives, pacing it would only prolong the outage.
	if e.sendable() && r.lacksQuorum() {
		for e.sendable() {
			r.sendNextChunk(p)
		}
	}
	w := waitingExport{r, p}
	if e.sendable() && !slices.Contains(pace.waiting, w) {
		pace.waiting = append(pace.waiting, w)
	}
}

// driveExports gives the waiting snapshots one chunk each in turn, as far as the pace allows.
// In any fixed order the first would take the whole rate, and another receiver's snapshot would starve.
func (n *node) driveExports() {
	pace := &n.snapshotPace
	for len(pace.waiting) > 0 {
		if !n.allows(&pace.pacer) {
			pace.held = true
			return
		}
		w := pace.waiting[0]
		pace.waiting = slices.Delete(pace.waiting, 0, 1)
		if e := w.peer.export; e != nil && e.sendable() {
			pace.spend(w.replica.sendNextChunk(w.peer))
			w.replica.sendChunks(w.peer)
		}
	}
}

// lacksQuorum reports whether this replica leads, and too few voters can take its entries for any to commit.
func (r *replica) lacksQuorum() bool {
	voters, able := 0, 0
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if pr.IsLearner {
			return
		}
		voters++
		p := r.peer(wire.Addr(id))
		if p == nil || p.quiet <= liveTicks && pr.State != tracker.StateSnapshot {
			able++
		}
	})
	return r.leading() && able <= voters/2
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
