package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/wire"
)

// Hosts declare a version, and it bears on placement in two ways.
//
//   - An actor is never placed on a lower version than it has been, since that might not understand its state.
//   - One that a draining host hands over goes to the highest version there is, so a deploy moves it only once.
//
// Any other wake goes by load alone, or the first new host would get every wake in the datacenter.

const (
	// A node prefers its own share of a kind's hosts once there are minShare for each node. With fewer, every connection is busy anyway.
	minShare = 8
	// It does so unless such a host has a quarter more actors than another, plus loadSlack.
	loadSlack = 64

	maxRedraws = 8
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
// other nodes fill their own shares unseen, so counting this node's placements alone would scatter every burst.
func (all hosts) leaves(from, to *session) bool { return all.has(from) && !all.has(to) }

// fit reports whether a host may be given more actors.
func (h *Home) fit(s *session) bool {
	s.refresh(h)
	return !s.draining && !s.suspended() && h.t.Now-s.heardAt < doubtAfter
}

// full reports whether a host is near its memory budget, or far behind with loading the actors that it has been given.
func (h *Home) full(s *session) bool { return s.full || s.unasked.long(h.t.Now) }

// slowLimits caches health.HostLimit by kind, since that sorts all of the kind's hosts.
type slowLimits struct {
	byKind  map[string]time.Duration
	expires time.Duration
}

// slowLimitsLast is the time between a host's heartbeats, which bring the figures.
const slowLimitsLast = 500 * time.Millisecond

// slow reports whether a host answers much more slowly than the others of a kind.
func (h *Home) slow(s *session, kind string) bool {
	if s.roundTrip.Sustained <= health.MinHostRoundTrip {
		return false
	}
	if h.t.Now >= h.slowLimits.expires {
		h.slowLimits = slowLimits{byKind: map[string]time.Duration{}, expires: h.t.Now + slowLimitsLast}
	}
	limit, cached := h.slowLimits.byKind[kind]
	if !cached {
		var peaks []time.Duration
		for _, other := range h.byKind.of(kind) {
			peaks = append(peaks, other.roundTrip.Peak)
		}
		limit = health.HostLimit(peaks)
		h.slowLimits.byKind[kind] = limit
	}
	return s.roundTrip.Sustained > limit
}

// place finds a host for a sleeping actor.
func (h *Home) place(b *wire.Binding, last past, avoid *session) (*session, *wire.Error) {
	if s, err := h.Failover.place(b, last, avoid); s != nil || err != nil {
		return s, err
	}
	if s, err := placeLarge(h, b, last, avoid); s != nil || err != nil {
		return s, err
	}
	if last.reserved != nil {
		if s := h.reconsider(last.reserved, b, avoid); s != nil {
			return s, nil
		}
	}
	kind, here := wire.KindOf(b.Key), h.t.Cluster.Datacenters[h.t.DC()].Name
	all := h.byKind.of(kind)
	if last.handedTo > last.hostVersion {
		if s := h.choose(kind, all.from(last.handedTo), avoid); s != nil {
			h.t.Note("handed an actor to a newer host")
			return s, nil
		}
	}
	if s := h.choose(kind, all.from(last.hostVersion), avoid); s != nil {
		return s, nil
	}
	if slices.ContainsFunc(all.from(last.hostVersion), func(s *session) bool { return s.full && h.fit(s) }) {
		h.t.Note("found every host short of memory")
		return nil, wire.Errorf(wire.CodeOverloaded, "every host of %s in %s is short of memory", kind, here)
	}
	if slices.ContainsFunc(all.from(last.hostVersion), func(s *session) bool { return h.full(s) && h.fit(s) }) {
		return nil, wire.Errorf(wire.CodeOverloaded, "every host of %s in %s is behind with loading its actors", kind, here)
	}
	if len(all) > 0 && all[0].version < last.hostVersion {
		h.t.Note("kept an actor from an older host")
		h.missing.note(kind, last.hostVersion, h.t.Now)
		return nil, wire.NoNewerHost(here, kind, last.hostVersion)
	}
	return nil, wire.Errorf(wire.CodeNoHost, "no host in %s is running %s", here, kind)
}

// choose picks the less loaded of two hosts drawn at random. Every shard chooses at once from the same stale figures,
// so always taking the least loaded would send them all to one host.
//
// It prefers this node's share. A host whose actors all belong to one node's shards has one busy connection,
// on which acknowledgements and heartbeats share packets with calls.
func (h *Home) choose(kind string, among hosts, avoid *session) *session {
	share := h.share(among)
	chosen := h.drawPreferring(kind, share, among, avoid)
	if chosen == nil {
		return h.draw(kind, among, nil, nil)
	}
	other := h.draw(kind, among, avoid, chosen)
	switch {
	case other == nil || h.expectedLoad(other) >= h.expectedLoad(chosen) || h.slow(other, kind):
	case share.leaves(chosen, other) && chosen.load <= other.load+other.load/4+loadSlack:
	default:
		chosen = other
	}
	chosen.placed++
	return chosen
}

// expectedLoad assumes that every shard has placed as many actors on a host as this one has, since the host last reported.
func (h *Home) expectedLoad(s *session) uint64 { return s.load + s.placed*uint64(h.t.Cluster.Shards) }

// share returns the hosts that this node prefers, if there are enough to divide. Nothing depends on the nodes agreeing about it.
func (h *Home) share(among hosts) hosts {
	if len(among) < minShare {
		return nil
	}
	nodes := h.t.Roster.NodesOf(h.t.DC())
	i := slices.Index(nodes, h.t.Self)
	if i < 0 || len(among) < minShare*len(nodes) {
		return nil
	}
	return among[len(among)*i/len(nodes) : len(among)*(i+1)/len(nodes)]
}

// drawPreferring draws one host of a share, and any host if that one is unsuitable. If it looked for another in the share,
// the last suitable one there would get all of this node's wakes until its next heartbeat.
func (h *Home) drawPreferring(kind string, share, among hosts, not *session) *session {
	if len(share) > 0 {
		s := share[h.randomIndex(share)]
		if s != not && h.suits(s, kind) {
			return s
		}
	}
	return h.draw(kind, among, not, nil)
}

func (h *Home) randomIndex(among hosts) int { return int(h.t.Random()>>33) % len(among) }

func (h *Home) suits(s *session, kind string) bool { return h.fit(s) && !h.full(s) && !h.slow(s, kind) }

// draw returns a host that is fit and not full, other than two, or nil. It is a slow one only if there is no other.
func (h *Home) draw(kind string, among hosts, not, nor *session) (lastResort *session) {
	if len(among) == 0 {
		return nil
	}
	// Unsuitable hosts come in runs, such as an old version that drains, or a share that is full.
	// The scan alone would give the first host after a run the draws of the whole run.
	start := h.randomIndex(among)
	for i := 0; i < maxRedraws && len(among) >= minShare && !h.suits(among[start], kind); i++ {
		start = h.randomIndex(among)
	}
	for i := range among {
		s := among[(start+i)%len(among)]
		if s == not || s == nor || !h.fit(s) || h.full(s) {
			continue
		}
		if !h.slow(s, kind) {
			return s
		}
		lastResort = cmp.Or(lastResort, s)
	}
	return lastResort
}
