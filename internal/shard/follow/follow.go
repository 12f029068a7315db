// Package follow moves actors to their callers, for the kinds that ask for that. It is pure, and lives for one leader's term.
//
// It is only a policy. Its moves are those of an evacuation, so they obey lists of datacenters, closures and hosts' versions,
// and lose nothing. Nothing of it is on disk but two fields of a binding, so the next leader counts again.
//
//  1. A host's replies say that their kind follows its callers, and after how long (sdkcore/host/run.go).
//  2. The home's gateways count those calls by where they came from, and tell the leader once a second (gateway/callers.go).
//  3. The leader weighs each actor's calls (trend.go), and begins the moves as the node's budget allows (follow.go).
//
// journal/following-callers.md has the options.
package follow

import (
	"maps"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/residency"
	"berth.dev/berth/internal/wire"
)

const (
	// maxTrends bounds the actors whose calls are being weighed. Namespaces share it.
	maxTrends = 32 << 10
	// A trend is forgotten once its actor has had no call for about this long.
	forgetAfter, forgetEvery = 10 * time.Minute, time.Minute
	// A cut strands the moves that are under way, so there are few.
	maxMoving = 32
	// moveCost is about what a move takes of its home's node, apart from its bytes: a mark, a stop, a copy and a decision.
	moveCost = 300 * time.Microsecond
	// Moves begin in batches, which share their commits.
	batchEvery = 50 * time.Millisecond
)

// Follower does nothing until a gateway reports callers.
type Follower struct {
	t      *lead.Term
	dir    *directory.Directory
	keeper *residency.Keeper

	trends map[string]*trend // by key
	shares limiter.Shares
	due    []string         // the keys whose trends have said to move, oldest first
	moving map[string]int64 // the bytes for which each is stopped
	job    lead.Job

	sweepAt time.Duration
}

// Open returns one that knows of no callers. The caller tells OnBinding of every new binding.
func Open(t *lead.Term, dir *directory.Directory, keeper *residency.Keeper) *Follower {
	f := &Follower{t: t, dir: dir, keeper: keeper, trends: map[string]*trend{}, moving: map[string]int64{}}
	f.job.Step = f.beginMoves
	return f
}

// OnCallers takes a gateway's report.
func (f *Follower) OnCallers(m *wire.Callers) {
	if !f.hearsAll() {
		return
	}
	for _, calls := range m.Actors {
		if n := len(calls.ByDatacenter); 0 < n && n <= len(f.t.Cluster.Datacenters) {
			f.weigh(calls)
		}
	}
}

// hearsAll reports whether actors may move, and otherwise forgets all that has been counted.
// A datacenter that is cut off may have most of an actor's callers. And a leader of release 0.3.0 pins no actor.
func (f *Follower) hearsAll() bool {
	heard := f.dir.Serving() && f.dir.HeardEveryone() && f.t.ClusterVersion() >= wire.Version4
	if !heard && len(f.trends) > 0 {
		f.trends, f.shares, f.due = map[string]*trend{}, limiter.Shares{}, nil
	}
	return heard
}

func (f *Follower) weigh(calls *wire.ActorCalls) {
	key, r := calls.Key, f.trends[calls.Key]
	if r == nil {
		if r = f.begin(calls); r == nil {
			return
		}
	}
	switch r.add(f.t.Now, calls.ByDatacenter) {
	case refuted:
		f.forget(key)
	case confirmed:
		b := f.dir.Binding(key)
		switch {
		case !f.dir.Owns(b) || b.Pinned:
			f.forget(key)
		case !r.due && len(f.due) < maxTrends && f.t.Now-r.since >= waitFor(calls.AfterSeconds, b.ReturnsAfterMoveTo(r.toward, f.t.Wall())):
			if r.due, f.due = true, append(f.due, key); len(f.due) == 1 {
				f.t.Background(&f.job, batchEvery)
			}
		}
	case undecided:
	}
}

// begin returns nil if most of the calls are from here, or there is no room.
func (f *Follower) begin(calls *wire.ActorCalls) *trend {
	toward, namespace := busiest(calls.ByDatacenter), wire.NamespaceOf(calls.Key)
	if f.t.Now >= f.sweepAt {
		f.sweep()
	}
	if toward == f.t.DC() || !f.shares.Admits(namespace, maxTrends) {
		return nil
	}
	r := &trend{toward: toward, since: f.t.Now}
	f.trends[calls.Key] = r
	f.shares.Add(namespace, 1)
	return r
}

// sweep makes room, by forgetting the actors that are no longer called.
func (f *Follower) sweep() {
	f.sweepAt = f.t.Now + forgetEvery
	maps.DeleteFunc(f.trends, func(key string, r *trend) bool {
		if r.stale(f.t.Now) {
			f.shares.Add(wire.NamespaceOf(key), -1)
		}
		return r.stale(f.t.Now)
	})
}

func (f *Follower) forget(key string) {
	if f.trends[key] != nil {
		delete(f.trends, key)
		f.shares.Add(wire.NamespaceOf(key), -1)
	}
}

// OnBinding forgets what was counted for a key's earlier home, or its earlier actor.
func (f *Follower) OnBinding(next *wire.Binding) { f.forget(next.Key) }

// beginMoves is a step of the job. An actor whose move fails is weighed anew, so it is tried again no sooner than it would follow.
func (f *Follower) beginMoves() {
	maps.DeleteFunc(f.moving, func(key string, _ int64) bool { return !f.keeper.Moving(key) })
	var stopped int64
	for _, bytes := range f.moving {
		stopped += bytes
	}
	f.t.Remember()
	for ; f.hearsAll() && len(f.due) > 0 && len(f.moving) < maxMoving; f.due = f.due[1:] {
		key := f.due[0]
		r, b := f.trends[key], f.dir.Binding(key)
		if r == nil || !r.due || !f.dir.Owns(b) { // its callers have come back meanwhile, or it has gone
			continue
		}
		bytes := residency.StoppedBytes(f.t, b)
		if stopped > 0 && stopped+bytes > residency.MaxStoppedBytes || !f.keeper.MoveTo(b, r.toward) {
			break
		}
		f.moving[key], stopped = bytes, stopped+bytes
		f.job.Causes(moveCost, bytes)
		f.forget(key)
		f.t.FlushIfFull()
	}
	if len(f.due) > 0 {
		f.t.Background(&f.job, batchEvery)
	}
}
