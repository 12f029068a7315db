package store

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"berth.dev/berth/internal/wire"
)

// A commit needs the leader's disk and one follower's. So a busy leader sends each entry at once to one follower, and to the
// third replica in batches, which saves a third of Raft's packets. To Raft that is only a slow link, so no promise depends on it.
//
// It does so only while the first follower answers about as fast as the third. The time that an append has gone unanswered counts,
// so a follower that stalls or dies holds up a commit only until it is seen to be the slower. See journal/the-third-replica.md.

const (
	// deferFor is the most that an append is kept back. Batches leave at its multiples, so that all shards share a packet.
	deferFor = 10 * time.Millisecond
	// A follower is as fast as another if it takes up to twice as long, and this much more. The third has the shorter queue.
	evenSlack = 500 * time.Microsecond
)

// deferrer is a node's part in that.
type deferrer struct {
	proposals int // in this tick
	busy      bool
	shards    shardSet      // that may have an append kept back
	until     time.Duration // when those leave
}

func (d *deferrer) tick(busyProposals int) { d.busy, d.proposals = d.proposals >= busyProposals, 0 }

// deferral is a leader's.
type deferral struct {
	first, third *peer       // nil unless the shard was steady at the last tick
	deferred     *pb.Message // for the third
	deferredSize uint64
}

// stopwatch times a follower's acknowledgements, one at a time.
type stopwatch struct {
	timed, newest sending // timed is zero if all have been acknowledged
	usual         time.Duration
}

type sending struct {
	index uint64
	at    time.Duration
}

func (w *stopwatch) sent(index uint64, now time.Duration) {
	if w.newest = (sending{index, now}); w.timed.index == 0 {
		w.timed = w.newest
	}
}

func (w *stopwatch) acknowledged(index uint64, now time.Duration) {
	if w.timed.index == 0 || index < w.timed.index {
		return
	}
	w.usual += (now - w.timed.at - w.usual) / 8
	if w.timed = (sending{}); index < w.newest.index {
		w.timed = w.newest
	}
}

// takes returns how long the follower usually takes, or has taken so far if that is more.
func (w *stopwatch) takes(now time.Duration) time.Duration {
	if w.timed.index == 0 {
		return w.usual
	}
	return max(w.usual, now-w.timed.at)
}

// chooseThird is for a leader's tick. The first follower is the next by address, so that each node is first for one other.
func (r *replica) chooseThird() {
	steady := r.node.deferrer.busy && r.elected != 0 && len(r.peers) == 2 && r.hard.Members.Learner == 0
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if p := r.peer(wire.Addr(id)); p != nil {
			steady = steady && p.fit(pr) && r.fast(p)
		}
	})
	if !steady {
		r.stopDeferring()
	} else if r.third == nil {
		r.first, r.third = r.peers[0], r.peers[1]
		if self := r.node.Self; r.third.addr-self < r.first.addr-self { // which wraps round
			r.first, r.third = r.third, r.first
		}
		r.first.watch, r.third.watch = stopwatch{}, stopwatch{}
	}
}

func (r *replica) stopDeferring() {
	r.sendDeferred()
	r.first, r.third = nil, nil
}

func (r *replica) firstKeepsPace(now time.Duration) bool {
	return r.first.watch.takes(now) <= 2*r.third.watch.usual+evenSlack
}

// deferAppend reports whether it has kept an append back. If not, it has sent any that this one must not overtake.
func (r *replica) deferAppend(p *peer, m *pb.Message, unread bool) bool {
	if p != r.third {
		return false
	}
	if len(m.Entries) == 0 {
		return r.deferred != nil // that one will find lost entries just as well
	}
	var size uint64
	for _, e := range m.Entries {
		size += uint64(len(e.Data))
	}
	n, now := r.node, r.node.Now()
	// The caller of an urgent entry waits for several commits in a row, and gets the faster follower for each.
	may := !unread && !r.urgent && size < n.appendBytes() && r.firstKeepsPace(now)
	if d := r.deferred; d != nil {
		if may && m.Term == d.Term && m.Index == d.Index+uint64(len(d.Entries)) && r.deferredSize+size <= n.appendBytes() {
			d.Entries, d.Commit, r.deferredSize = append(d.Entries, m.Entries...), m.Commit, r.deferredSize+size
			return true
		}
		r.sendDeferred()
		return false
	}
	if may {
		r.deferred, r.deferredSize = new(*m), size
		r.deferred.Entries = slices.Clone(m.Entries) // the slice is Raft's
		if n.deferrer.shards.add(r.shard); n.deferrer.until == 0 {
			n.deferrer.until = now.Truncate(deferFor) + deferFor
			n.wakeIn(n.deferrer.until - now)
		}
	}
	return may
}

func (r *replica) sendDeferred() {
	if m := r.deferred; m != nil {
		r.deferred = nil
		r.queueAppend(r.third, m, false)
	}
}

// sendDeferred sends the appends that are due, and those that a commit would otherwise wait for.
func (n *node) sendDeferred() {
	d := &n.deferrer
	if d.until == 0 {
		return
	}
	now := n.Now()
	for shard := range d.shards.all {
		if r := n.replicas[shard]; r.deferred == nil || now >= d.until || !r.firstKeepsPace(now) {
			r.sendDeferred()
			d.shards.remove(shard)
		}
	}
	if now >= d.until {
		d.until = 0
	}
}
