package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Hosts declare a version, and it bears on placement in two ways.
//
//   - An actor is never placed on a lower version than it has been, since that might not understand its state.
//   - One that a draining host hands over goes to the highest version there is, so a deploy moves it only once.
//
// Any other wake goes to the shard's share of the hosts, or by load. Otherwise the first new host would get every wake in the datacenter.

const (
	// A shard prefers its share unless such a host has a quarter more actors than another, plus loadSlack.
	loadSlack = 64

	// Among so many hosts a draw is repeated, at most so often, before they are scanned.
	maxRedraws = 8

	// surveysLast is the time between a host's heartbeats, which bring the figures.
	surveysLast = 500 * time.Millisecond
)

// hosts is those of one kind, by rising version and then by address. Every shard has them in the same order.
type hosts []*session

// from returns those of a version or higher.
func (all hosts) from(version uint64) hosts {
	i, _ := slices.BinarySearchFunc(all, version, func(s *session, v uint64) int { return cmp.Compare(s.version, v) })
	return all[i:]
}

func (all hosts) with(s *session) hosts {
	i, _ := slices.BinarySearchFunc(all, s, compareHosts)
	return slices.Insert(all, i, s)
}

func (all hosts) without(s *session) hosts {
	i, _ := slices.BinarySearchFunc(all, s, compareHosts)
	return slices.Delete(all, i, i+1)
}

func (all hosts) has(s *session) bool {
	_, found := slices.BinarySearchFunc(all, s, compareHosts)
	return found
}

func compareHosts(a, b *session) int {
	return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.host, b.host), cmp.Compare(a.number, b.number))
}

// leaves reports whether going from one host to another would take an actor out of these. Only reported loads can justify that:
// other shards fill their own shares unseen, so counting this one's placements alone would scatter every burst.
func (all hosts) leaves(from, to *session) bool { return all.has(from) && !all.has(to) }

// fit reports whether a host may be given more actors.
func (h *Home) fit(s *session) bool {
	s.refresh(h)
	return !s.draining && !s.suspended() && h.t.Now-s.heardAt < doubtAfter
}

// full reports whether a host is near its memory budget, or far behind with loading the actors that it has been given.
func (h *Home) full(s *session) bool { return s.full || s.unasked.long(h.t.Now) }

// place finds a host for a sleeping actor.
func (h *Home) place(b *wire.Binding, last past, avoid *session) (*session, *wire.Error) {
	if s, err := h.Failover.place(b, last, avoid); s != nil || err != nil {
		return s, err
	}
	if s, err := placeLarge(h, b, last, avoid); s != nil || err != nil {
		return s, err
	}
	if s := h.chooser.destinationOf(b.Key); s != nil && s != avoid && s.version >= last.hostVersion {
		return s, nil
	}
	if last.reserved != nil {
		if s := h.chooser.reconsider(last.reserved, b, avoid); s != nil {
			return s, nil
		}
	}
	kind, here := wire.KindOf(b.Key), h.t.Cluster.Datacenters[h.t.DC()].Name
	all := h.byKind.of(kind)
	if last.handedTo > last.hostVersion {
		if s := h.chooser.choose(kind, all.from(last.handedTo), avoid); s != nil {
			h.t.Note("handed an actor to a newer host")
			return s, nil
		}
	}
	if s := h.chooser.choose(kind, all.from(last.hostVersion), avoid); s != nil {
		return s, nil
	}
	if slices.ContainsFunc(all.from(last.hostVersion), func(s *session) bool { return h.fit(s) && s.full }) {
		h.t.Note("found every host short of memory")
		return nil, wire.Errorf(wire.CodeOverloaded, "every host of %s in %s is short of memory", kind, here)
	}
	if slices.ContainsFunc(all.from(last.hostVersion), func(s *session) bool { return h.fit(s) && h.full(s) }) {
		return nil, wire.Errorf(wire.CodeOverloaded, "every host of %s in %s is behind with loading its actors", kind, here)
	}
	if len(all) > 0 && all[0].version < last.hostVersion {
		h.t.Note("kept an actor from an older host")
		h.missing.note(kind, last.hostVersion, h.t.Now)
		return nil, wire.NoNewerHost(here, kind, last.hostVersion)
	}
	return nil, wire.Errorf(wire.CodeNoHost, "no host in %s is running %s", here, kind)
}

// chooser says which of the hosts that may run an actor should. Nothing but speed depends on it.
type chooser struct {
	h *Home
	// surveys caches what takes a look at all of a pool's hosts.
	surveys      map[*pool]*survey
	surveysUntil time.Duration
	moves        map[string]move // by key; see spread.go
}

// survey is what has been worked out about the hosts of one pool. Each part is made when it is first needed.
type survey struct {
	standard *standard
	beside   map[uint64]hosts  // those on this node's machine, by the lowest version
	levels   map[uint64]*level // by the lowest version
}

func (c *chooser) surveyOf(p *pool) *survey {
	if c.h.t.Now >= c.surveysUntil {
		c.surveys, c.surveysUntil = map[*pool]*survey{}, c.h.t.Now+surveysLast
	}
	if c.surveys[p] == nil {
		c.surveys[p] = &survey{beside: map[uint64]hosts{}, levels: map[uint64]*level{}}
	}
	return c.surveys[p]
}

// forgetSurveys must follow the end of a session, which they may name.
func (c *chooser) forgetSurveys() { c.surveysUntil = 0 }

// lastResort reports whether a host should get an actor only if no other can.
func (c *chooser) lastResort(s *session, kind string) bool {
	p := c.h.byKind[kind]
	return p != nil && (c.slow(s, p) || c.far(s, p) || c.overworked(s, p))
}

// choose picks the less loaded of two hosts drawn at random. Every shard chooses at once from the same stale figures,
// so always taking the least loaded would send them all to one host. It prefers this shard's share.
func (c *chooser) choose(kind string, among hosts, avoid *session) *session {
	share, chosen := c.drawPreferring(kind, among, avoid)
	if chosen == nil {
		return c.draw(kind, among, nil, nil)
	}
	other := c.draw(kind, among, avoid, chosen)
	switch {
	case other == nil || c.expectedLoad(other) >= c.expectedLoad(chosen) || c.lastResort(other, kind):
	case share.leaves(chosen, other) && chosen.load <= other.load+other.load/4+loadSlack:
	default:
		chosen = other
	}
	chosen.placed++
	return chosen
}

// expectedLoad assumes that every shard has placed as many actors on a host as this one has, since the host last reported.
func (c *chooser) expectedLoad(s *session) uint64 {
	return s.load + s.placed*uint64(c.h.t.Cluster.Shards)
}

// drawPreferring returns this shard's share, and one host of it, or any host if that one is unsuitable. If it looked for another
// in the share, the last suitable one there would get all of the shard's wakes until its next heartbeat.
func (c *chooser) drawPreferring(kind string, among hosts, not *session) (share hosts, _ *session) {
	if len(among) == 0 {
		return nil, nil
	}
	share, s := c.share(kind, among)
	if s != not && c.suits(s, kind) {
		return share, s
	}
	return share, c.draw(kind, among, not, nil)
}

func (c *chooser) randomIndex(among hosts) int { return int(c.h.t.Random()>>33) % len(among) }

func (c *chooser) suits(s *session, kind string) bool {
	return c.h.fit(s) && !c.h.full(s) && !c.lastResort(s, kind)
}

// draw returns a host that is fit and not full, other than two, or nil.
func (c *chooser) draw(kind string, among hosts, not, nor *session) (lastResort *session) {
	if len(among) == 0 {
		return nil
	}
	// Unsuitable hosts come in runs, such as an old version that drains, or a share that is full.
	// The scan alone would give the first host after a run the draws of the whole run.
	start := c.randomIndex(among)
	for i := 0; i < maxRedraws && len(among) >= maxRedraws && !c.suits(among[start], kind); i++ {
		start = c.randomIndex(among)
	}
	for i := range among {
		s := among[(start+i)%len(among)]
		if s == not || s == nor || !c.h.fit(s) || c.h.full(s) {
			continue
		}
		if !c.lastResort(s, kind) {
			return s
		}
		lastResort = cmp.Or(lastResort, s)
	}
	return lastResort
}
