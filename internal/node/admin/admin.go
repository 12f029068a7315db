// Package admin lets one node look at the whole cluster: it lists actors, inspects one, reads tasks' output, and gathers the status.
// It also defines namespaces, and keeps the node told of them; adds and removes nodes; and passes on an operator's vouch,
// and the questions of backups and restores.
//
// Each of those is a few questions to shards' leaders or to other nodes, asked from the
// caller's own goroutine and repeated until they are answered, so none of it passes through a gateway or slows one.
//
// # Listings, inspections and the status
//
// A listing asks each of this datacenter's shards for its next few bindings, and merges them (list.go). Leaders read
// those on another goroutine (node/aside.go), so no call waits. An inspection goes to the actor's home, which reads its
// store, then proves its lead, and wakes nothing (shard/show.go). If the actor is awake, the answer waits until its
// host has heard of the last commit.
//
// For the status, a node asks every other for what it knows at first hand, and makes do with those that answer
// (poll.go, node/status/problems.go). Metrics are read when they are asked for, from counts that each gateway keeps
// under its own lock (node/scrape.go). A gateway has no clock, so it reports a traced request's steps to a span that
// the node gives it (gateway/trace.go).
//
// To find the busiest actors, a node has every other count a namespace's calls for a few seconds (top.go, gateway/top.go).
//
// # Commands that every shard decides
//
// Shard 0 decides first, which puts rival commands in order, and every record is read from a majority (closure.go, voters.go).
// A request that says that its command has begun never goes against a later command. The reasons: journal/commands.md.
//
// # Upgrades
//
// Each node keeps two numbers in its disk's label, and takes the highest that it hears of (node/versions.go). Its floor
// is the oldest version whose release may open its folder or link with it. The active version says what commands may
// turn on. "berth upgrade finish" checks that every node runs the new release, raises the floor, and makes the version
// active only once every node has saved that (upgrade.go: FinishUpgrade).
//
// A lost datacenter that returns with an old release is sent nothing but the news of its loss (node/outdated.go). The
// reasons: journal/cluster-version.md.
package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

const (
	// timeout leaves time for the answer to get back before the caller's own deadline.
	timeout = wire.MaxTimeout - time.Second
	// maxWait is how long silence lasts before a question is repeated, and backoff how long a refusal does.
	maxWait, backoff = time.Second, 100 * time.Millisecond
	// maxWaiting bounds the listings and inspections that a node has under way for one namespace; and the backups and restores.
	maxWaiting = 256
)

// Config is what an Admin is given by its node.
type Config struct {
	Cluster    *cluster.Cluster
	Self       wire.Addr
	Namespaces *namespace.Set
	View       func() *mesh.View
	// Transmit sends a frame. False means that it certainly did not leave.
	Transmit func(wire.Frame) bool
	// Confirm calls then once this node has committed a new batch as a shard's leader, or else never. Neither may block.
	Confirm func(shard wire.Shard, then func())
	// Submit hands a request to the node's gateway.
	Submit func(*wire.Request, func(*wire.Reply))
	// Report describes the node. It may take a moment.
	Report func() *wire.Report
	// Rank has the node's gateways count the calls that a Top asks about, until end is called.
	Rank func(*wire.Top) (end func() []*wire.BusyActor)
	// Sweep closes what is open to callers that an operator has stopped.
	Sweep func()
	// Vouch gives the node's store and leaders an operator's word. It does not block.
	Vouch func(*wire.Vouch)
	// Scrub begins to rid the node's files of a namespace that has been erased, and says what is left of that. It does not block.
	Scrub func(namespace string) (waiting string)
	// Versions returns the node's. RaiseVersions durably raises them, and the other nodes then follow.
	Versions      func() *wire.Versions
	RaiseVersions func(*wire.Versions) error
}

// Admin is safe for concurrent use.
type Admin struct {
	cfg      Config
	lastSeq  atomic.Uint64
	asked    sync.Map // seq → chan wire.Message
	polls    chan wire.Frame
	outputs  outputInboxes
	rankings rankings

	mu      sync.Mutex
	waiting map[string]int // by namespace

	listing   *semaphore.Weighted
	gathering singleflight.Group

	heardSinceExpiry sync.Map // by address: the nodes that have sent all their records since this one was last current

	sharesVote atomic.Bool // shard 0 has answered as one of several voters
}

// New returns an Admin, whose Run must be called.
func New(cfg Config) *Admin {
	a := &Admin{cfg: cfg, polls: make(chan wire.Frame, maxWaiting), listing: semaphore.NewWeighted(maxListing)}
	a.waiting, a.rankings.underWay = map[string]int{}, map[rankingID]string{}
	a.lastSeq.Store(rand.Uint64()) // answers meant for this node's previous life must match nothing
	return a
}

// Takes reports whether a message is for an Admin.
func Takes(m wire.Message) bool {
	switch m.(type) {
	case *wire.Listed, *wire.Inspected, *wire.Poll, *wire.Vouch, *wire.Report, *wire.BackedUp, *wire.Restored, *wire.Held, *wire.Defined, *wire.Namespaces,
		*wire.Tailed, *wire.Amended, *wire.VotersChanged, *wire.Evacuating, *wire.Canvass, *wire.Scrub, *wire.Erased, *wire.Discarded,
		*wire.Top, *wire.Topped:
		return true
	}
	return false
}

// Receive handles a frame that Takes. It never blocks.
func (a *Admin) Receive(f wire.Frame) {
	if m, ok := f.Body.(*wire.Tailed); ok {
		a.outputs.receive(m, time.Now())
	} else if _, ok := f.Body.(*wire.Poll); ok {
		offer(a.polls, f)
	} else if v, ok := f.Body.(*wire.Vouch); ok {
		a.onVouch(f, v)
	} else if m, ok := f.Body.(*wire.Top); ok {
		a.onTop(f, m)
	} else if m, ok := f.Body.(*wire.Scrub); ok {
		a.onScrub(f, m)
	} else if m, ok := f.Body.(*wire.Canvass); ok {
		a.onCanvass(f, m)
	} else if m, ok := f.Body.(*wire.Namespaces); ok && m.Seq == 0 {
		a.cfg.Namespaces.Learn(m.Namespaces...)
	} else if answers, ok := a.asked.Load(f.Body.(answer).GetSeq()); ok {
		offer(answers.(chan wire.Message), f.Body)
	}
}

func offer[T any](c chan<- T, v T) {
	select {
	case c <- v:
	default: // the asker repeats
	}
}

type answer interface {
	wire.Message
	GetSeq() uint64
}

// ask repeats a question until it gets an answer other than "unavailable", or ctx ends. Then it returns the last refusal, if any.
func ask[A answer](ctx context.Context, a *Admin, to wire.Addr, shard wire.Shard, question func(seq uint64) wire.Message) A {
	return askNoting(ctx, a, to, shard, question, func(A) {})
}

// askNoting is ask, and shows each refusal that it goes on after.
func askNoting[A answer](ctx context.Context, a *Admin, to wire.Addr, shard wire.Shard, question func(seq uint64) wire.Message, refused func(A)) (last A) {
	seq, answers := a.lastSeq.Add(1), make(chan wire.Message, 1)
	a.asked.Store(seq, answers)
	defer a.asked.Delete(seq)
	send := func() (wait time.Duration) {
		if ctx.Err() == nil && a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: to, Shard: shard, Body: question(seq)}) {
			return maxWait
		}
		return backoff
	}
	again := time.NewTimer(send()) // timers that are due as they are made crash the race detector under synctest
	defer again.Stop()
	for {
		select {
		case <-ctx.Done():
			return last
		case <-again.C:
			again.Reset(send())
		case m := <-answers:
			last, _ = m.(A)
			if refusal, ok := m.(interface{ GetError() *wire.Error }); !ok || refusal.GetError().GetCode() != wire.CodeUnavailable {
				return last
			}
			refused(last)
			again.Reset(backoff)
		}
	}
}

// inShards does something in each of a range of shards at once, and returns the first one's error.
func inShards(from, to int, do func(wire.Shard) *wire.Error) *wire.Error {
	errs := make([]*wire.Error, to)
	var doing sync.WaitGroup
	for shard := from; shard < to; shard++ {
		doing.Go(func() { errs[shard] = do(wire.Shard(shard)) })
	}
	doing.Wait()
	return cmp.Or(errs...)
}

// admit counts in a request about a key or a prefix, or about none, unless its namespace has too many. Call leave at its end.
func (a *Admin) admit(key string) (leave func(), _ *wire.Error) {
	namespace, _, _ := wire.SplitKey(key)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting[namespace] >= maxWaiting {
		return nil, wire.Errorf(wire.CodeOverloaded, "this node has too many listings and inspections under way")
	}
	a.waiting[namespace]++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.waiting[namespace]--; a.waiting[namespace] == 0 {
			delete(a.waiting, namespace)
		}
	}, nil
}

func (a *Admin) name(dc wire.DC) string { return a.cluster().Datacenters[dc].Name }
