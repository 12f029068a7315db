package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// With the real store, the simulator learns what a shard has committed by watching each replica apply its log.
// The entries form a tree, which branches where the shard has lost data and gone on without it. The path
// to the newest branch's last entry is the shard's history, and the group's data is the result of that path.
//
// This file requires that:
//
//   - A shard never has two histories that both commit.
//   - Committed batches are lost only if at least two disks that could have held them are old, empty or missing.
//   - After such a loss the next leader is told that it is Suspect.
//   - A leader is elected with all of the history, and a disk or snapshot holds the result of some history.

// commit is a log entry that some replica has applied.
type commit struct {
	at       store.Position
	batch    kv.Batch
	proposal *proposal
	parent   *commit
	digest   uint64 // of the path to it

	current bool          // it is part of the history
	since   time.Duration // when it last became so
}

// proposal is a leader's creation of an entry. Terms may repeat after a loss, so a position alone does not identify one.
type proposal struct{ when time.Duration }

// history is one shard's tree of commits.
type history struct {
	root, last *commit
	commits    map[store.Position][]*commit
	proposals  map[store.Position]*proposal // the latest at each position
	hidesLoss  bool                         // batches were lost, and no leader has recorded its suspicion yet
	// repeating is set while a commit returns with an old disk. It was compared with the latest bindings when it was first made.
	repeating bool
}

func newHistory() *history {
	root := &commit{current: true}
	return &history{root: root, last: root, commits: map[store.Position][]*commit{}, proposals: map[store.Position]*proposal{}}
}

// Appended implements store.Observer.
func (s *nodeStore) Appended(shard wire.Shard, at store.Position) {
	p := &proposal{when: s.w.now}
	s.replicas[shard].proposed[at], s.dc.groups[shard].history.proposals[at] = p, p
}

// Applied implements store.Observer.
func (s *nodeStore) Applied(shard wire.Shard, at store.Position, batch kv.Batch, term uint64) {
	g, r := s.dc.groups[shard], &s.replicas[shard]
	own := r.proposed[at]
	delete(r.proposed, at)
	h, digest := g.history, xxhash.Sum64(append(order.AppendUint64(order.AppendUint64(nil, r.applied.digest), at.Term), batch...))
	if known := h.recognize(at, digest, own); known != nil {
		r.applied = known
		return
	}
	c := &commit{at: at, batch: batch, digest: digest, proposal: cmp.Or(own, h.proposals[at]), parent: r.applied}
	h.commits[at], r.applied = append(h.commits[at], c), c
	if c.parent == h.last {
		g.extendHistory(c)
	} else {
		g.inspectBranch(s.node, c, term)
	}
}

// recognize finds an entry that some replica has applied before. The first entries after two losses may be
// alike, and then it takes the current one, or else the newest. A leader knows which entries are its own.
func (h *history) recognize(at store.Position, digest uint64, own *proposal) (found *commit) {
	for _, c := range h.commits[at] {
		if c.digest == digest && (own == nil || own == c.proposal) && (found == nil || !found.current) {
			found = c
		}
	}
	return found
}

// Loaded implements store.Observer.
func (s *nodeStore) Loaded(shard wire.Shard, at store.Position, data kv.Reader) {
	h, r := s.dc.groups[shard].history, &s.replicas[shard]
	s.logf("has shard %d as of %v", shard, at)
	if at.Index == 0 {
		r.applied = h.root
		return
	}
	if r.applied != nil {
		s.w.note("sim: store: a replica received a snapshot")
	}
	var held []entry
	data.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		held = append(held, entry{key: string(key), value: bytes.Clone(value)})
		return true
	})
	for _, c := range slices.Backward(h.commits[at]) {
		if slices.EqualFunc(held, c.result().entries, func(a, b entry) bool { return a.key == b.key && bytes.Equal(a.value, b.value) }) {
			r.applied = c
			return
		}
	}
	s.w.failf("wrong data: %s has shard %d as of %v, and no history led to what it holds", s.name, shard, at)
}

// pathFrom lists the commits after an ancestor, up to and including c.
func (c *commit) pathFrom(ancestor *commit) (path []*commit) {
	for ; c != ancestor; c = c.parent {
		path = append(path, c)
	}
	slices.Reverse(path)
	return path
}

// result returns the data that the path to c produces.
func (c *commit) result() *disk {
	d := new(disk)
	for _, step := range c.pathFrom(nil) {
		if err := step.batch.Each(d.write); err != nil {
			panic(err)
		}
	}
	return d
}

// fork returns the last commit that the path to c shares with the history.
func (c *commit) fork() *commit {
	for !c.current {
		c = c.parent
	}
	return c
}

// excludedAt returns the time from which the history has been unable to continue from c, which is not its last.
func (h *history) excludedAt(c *commit) time.Duration { return h.last.pathFrom(c.fork())[0].since }

func (g *group) extendHistory(c *commit) {
	c.current, c.since, g.history.last = true, g.w.now, c
	g.history.hidesLoss = g.history.hidesLoss && len(c.batch) == 0
	g.apply(c.batch)
}

// endHistory is for a shard that has lost every disk. It adds a commit that erases everything, and that no replica has.
func (g *group) endHistory() {
	c := &commit{parent: g.history.last, proposal: &proposal{when: g.w.now}, current: true, since: g.w.now}
	c.batch.Add(kv.DeleteRange, []byte{0}, []byte{0xff})
	g.noteLoss()
	g.history.last, g.current, g.data, g.suspect = c, nil, new(disk), true
}

// inspectBranch judges a commit that does not follow the history's last.
func (g *group) inspectBranch(n *node, c *commit, term uint64) {
	fork := c.fork()
	dropped := g.history.last.pathFrom(fork)
	switch {
	case c.at.Term < term || c.proposal.when <= g.history.excludedAt(c):
		// It comes from an old log, and the first entry of a new term is about to follow, which is judged below.
		// Or it was in flight when its history ended, as when a frozen leader reads old acknowledgements.
		n.logf("applies %v of shard %d, which is not part of its history", c.at, g.shard)
	case c.at.Term == c.parent.at.Term:
		g.w.failf("two histories: %s commits %v of shard %d, proposed at %v, though another has had %v since %v",
			n.name, c.at, g.shard, c.proposal.when, dropped[0].at, g.history.excludedAt(c))
	default:
		n.logf("begins another history of shard %d with %v, without the %d entries after %v", g.shard, c.at, len(dropped), fork.at)
		g.replaceHistory(c, dropped)
	}
}

// replaceHistory makes the path to c the history, in place of the dropped commits.
func (g *group) replaceHistory(c *commit, dropped []*commit) {
	w, h, fork := g.w, g.history, dropped[0].parent
	g.inspectLoss()
	g.noteLoss()
	for _, d := range dropped {
		d.current = false
		h.hidesLoss = h.hidesLoss || len(d.batch) > 0
	}
	w.note("sim: store: a shard went on without committed entries")
	g.current, g.data, g.suspect = nil, fork.result(), g.suspect || h.hidesLoss
	for _, step := range c.pathFrom(fork) {
		h.repeating = step.since != 0
		step.current, step.since, h.last = true, w.now, step
		if err := step.batch.Each(g.write); err != nil {
			panic(err)
		}
		g.inspectCopies(step.batch)
	}
	h.repeating = false
	if g.data.seat(g.dc.index).GetBeat() == 0 {
		w.expectHold() // as after a wipe: its first refusal may leave before its disks show the hold
	}
	if slices.ContainsFunc(dropped, (*commit).matters) && !g.lossIsWitnessed() {
		panic(unwitnessedLoss{})
	}
}

// write is for a batch that was committed in an earlier history, or that nobody was told of.
func (g *group) write(op kv.Op, key, value []byte) {
	g.w.inspectWrite(g, op, key, value)
	g.data.write(op, key, value)
}

// matters reports whether a commit did more than mark the passing of time.
func (c *commit) matters() (matters bool) {
	_ = c.batch.Each(func(_ kv.Op, key, _ []byte) { // it has been read before
		matters = matters || lead.Table(key[0]) != lead.Ages && lead.Table(key[0]) != lead.Progress
	})
	return matters
}

// unwitnessedLoss ends a run in which a shard has lost writes that too few others knew of. Berth's promises
// exclude that window. The faults avoid it, but cannot foresee how far behind the disks that they spare will be.
type unwitnessedLoss struct{}

func (g *group) lossIsWitnessed() bool {
	empty := g.data.seat(g.dc.index).GetBeat() == 0
	return empty || g.w.plan.hostsWitness || g.w.diskWillWitness || g.witnessed(g.data)
}

// inspectLoss requires that a loss of committed entries is explained by the faults, and then tells the checkers of it.
func (g *group) inspectLoss() {
	w, dc := g.w, g.dc
	damaged, since := 0, w.now
	for _, m := range dc.machines {
		if m.damagedAt != 0 {
			damaged, since = damaged+1, min(since, m.damagedAt)
		}
	}
	if damaged == 0 || damaged == 1 && len(dc.nodes) > 1 && !w.diskWillWitness {
		w.failf("lost commits: shard %d of %s goes on without some, though only %d of its disks were damaged", g.shard, dc.name, damaged)
	}
	w.history.AddFault(check.Fault{Kind: check.Rollback, In: dc.set(), Nodes: len(dc.nodes), Start: since, End: w.now})
}

// inspectElection requires that a new leader has the whole history, and is told if that has lost batches.
// It reports false for a leader that was replaced before it heard of its election.
func (g *group) inspectElection(s *nodeStore, e store.Event) (current bool) {
	applied := s.replicas[g.shard].applied
	if applied != g.history.last {
		if since := g.history.excludedAt(applied); applied.proposal.when > since {
			g.w.failf("two histories: %s is elected for shard %d without what has been committed since %v", s.name, g.shard, since)
		}
		return false
	}
	if g.history.hidesLoss && !e.Suspect {
		g.w.failf("hidden loss: %s leads shard %d from the past, and is not told that it is suspect", s.name, g.shard)
	}
	return true
}
