package sim

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	raftTick = 100 * time.Millisecond
	// A leader that is not heard is replaced within so many ticks.
	electionTicks = 12
	// longestDenial bounds how long a running leader goes on, unaware that it has been replaced.
	longestDenial = 5 * time.Second
)

// group is one shard in one datacenter. It models the Raft group, and does whatever package store's contract allows.
// With the real store it only follows what that commits: see history.go.
type group struct {
	w     *world
	dc    *datacenter
	shard wire.Shard

	durable
	current *term // the last to be elected, if its data is still the group's
	maxWait int   // ticks until the next election
	leases  []hostLease
	slow    int // faults that stall its disks

	activations activations

	history *history // nil unless the nodes run the real store
}

// durable is what a snapshot of a group's disks holds.
type durable struct {
	data    *disk
	elected uint64
	suspect bool
}

// term is one replica's time as leader, which outlasts its right to lead until it is told.
type term struct {
	group        *group
	leader       *leader
	reader       kv.Reader // in the model it is a follower
	submit       func(kv.Batch)
	proposed     []kv.Batch
	probedFor    *wire.Binding // the last claim that it was seen to send
	committing   bool
	lost         bool // see store.Event
	lostEpochEnd uint64
	incomplete   bool
	epoch        uint64 // likewise
	deposed      bool   // and told so
}

func (w *world) newGroup(dc *datacenter, shard wire.Shard) *group {
	g := &group{w: w, dc: dc, shard: shard, durable: durable{data: new(disk)}}
	w.every(raftTick, g.tick)
	return g
}

// intact reports whether the group's data is known to be all that it ever committed.
func (g *group) intact() bool { return !g.suspect && g.dc.loss == nil && !g.data.progress().Rejoining }

// quorate reports whether a node could commit.
func (g *group) quorate(n *node) bool {
	voters := 0
	for _, other := range g.dc.nodes {
		if n.joined && other.joined && n.reaches(other.process) {
			voters++
		}
	}
	return voters > len(g.dc.nodes)/2
}

func (g *group) tick() {
	t := g.current
	if t != nil && !t.deposed && g.quorate(t.leader.node) {
		g.maxWait = g.w.IntN(electionTicks)
		t.commitSoon()
		return
	}
	if g.maxWait--; g.maxWait < 0 {
		g.elect()
	}
}

// elect makes a leader of any replica that could win.
func (g *group) elect() {
	candidates := slices.DeleteFunc(slices.Clone(g.dc.nodes), func(n *node) bool { return !g.quorate(n) })
	if len(candidates) == 0 {
		return
	}
	g.endTerm()
	g.elected++
	t := &term{group: g, leader: pick(g.w, candidates...).leaders[g.shard]}
	g.current, t.reader = t, kv.TermReader(&follower{t, g.data}, func() bool { return t.deposed })
	g.current.submit = g.current.propose
	g.current.leader.begin(g.current, g.elected, g.suspect)
}

// endTerm settles the fate of the last leader's batches: some survive, and it may hear of some of those.
func (g *group) endTerm() {
	t, w := g.current, g.w
	if t == nil {
		return
	}
	survivors := w.IntN(len(t.proposed) + 1)
	if survivors < len(t.proposed) {
		w.note("sim: an election lost a batch")
	}
	reported := w.IntN(survivors + 1)
	for i, b := range t.proposed[:survivors] {
		g.apply(b)
		if i < reported {
			t.report()
		} else {
			w.note("sim: a batch survived unreported")
		}
	}
	g.current, g.data = nil, g.data.clone()
	n := t.leader.node
	n.do(func() { n.after(w.spread(longestDenial), t.depose) })
}

// replace puts other data, or none, in place of the group's.
func (g *group) replace(with durable) {
	last, before := g.current, len(g.w.firstSaves)
	if g.endTerm(); last != nil && last.leader.node.state == dead {
		g.w.forgetSaves(before) // they committed only now, with no leader to hear of it or read them, and no snapshot has them
	}
	g.noteLoss()
	g.durable = durable{data: with.data.clone(), elected: with.elected, suspect: true}
}

func (g *group) snapshot() durable { return durable{data: g.data.clone(), elected: g.elected} }

func (g *group) apply(b kv.Batch) {
	g.w.witness(xxhash.Sum64(b[:min(len(b), digested)]))
	g.suspect = g.suspect && len(b) == 0
	defer g.w.costs.pauseProfile()()
	endsSessions, clearsFeed, unrecovered := false, false, g.beforeCommit(b)
	votes := g.votesBeforeCommit()
	err := b.Each(func(op kv.Op, key, value []byte) {
		clearsFeed = clearsFeed || op == kv.DeleteRange && string(key) == string(rune(lead.Feed))
		endsSessions = endsSessions || op != kv.Put && lead.Table(key[0]) == lead.Sessions
		g.w.inspectWrite(g, op, key, value)
		g.data.write(op, key, value)
	})
	if err != nil {
		panic(err)
	}
	g.inspectUsage(b)
	g.inspectCopies(b)
	g.inspectRecoveries(unrecovered)
	g.inspectReplicated(b)
	g.inspectVotes(votes)
	g.inspectCensus()
	if endsSessions { // as the end of a rejoin does too
		g.inspectSessions()
	}
	if endsSessions || clearsFeed { // a rejoin that follows an operator's word keeps its sessions
		g.inspectLife()
	}
	if clearsFeed && g.hasEmptiedActor() { // the next fault may come before the operator looks
		g.w.expectHold()
	}
}

func (t *term) propose(b kv.Batch) {
	if !t.deposed {
		t.proposed = append(t.proposed, b)
		t.commitSoon()
	}
}

func (t *term) commitSoon() {
	g := t.group
	if t.committing || len(t.proposed) == 0 {
		return
	}
	delay := g.w.upTo(g.w.plan.commitTime)
	if g.slow > 0 {
		delay += g.w.spread(3 * time.Second)
	}
	t.committing = true
	g.w.after(delay, func() {
		if t.committing = false; g.current == t && !t.deposed && g.quorate(t.leader.node) {
			g.apply(t.proposed[0])
			t.proposed = t.proposed[1:]
			t.report()
			t.commitSoon()
		}
	})
}

func (t *term) report() {
	if !t.deposed {
		t.leader.committed()
	}
}

func (t *term) depose() {
	if !t.deposed {
		t.deposed = true
		t.leader.end()
	}
}
