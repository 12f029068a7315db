package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/health"
	"berth.dev/berth/internal/wire"
)

// Hosts declare a version, and it bears on placement in two ways.
//
//   - An actor is never placed on a lower version than it has been, since that might not understand its state.
//   - One that a draining host hands over goes to the highest version there is, so a deploy moves it only once.
//
// Any other wake goes by load alone, or the first new host would get every wake in the datacenter.

// In a Renew, a kind's version takes at most newestOverhead more than its name.
const maxNewestBytes, newestOverhead = 1 << 20, 18

const (
	// A node prefers its own share of a kind's hosts once there are minShare for each node. With fewer, every connection is busy anyway.
	minShare = 8
	// It does so unless such a host has a quarter more actors than another, plus loadSlack.
	loadSlack = 64
)

// hosts is those of one kind, by rising version and then by address. Every shard has them in the same order.
type hosts []*session

// from returns those of a version or higher.
func (all hosts) from(version uint64) hosts {
	i, _ := slices.BinarySearchFunc(all, version, func(s *session, v uint64) int { return cmp.Compare(s.version, v) })
	return all[i:]
}

func (all hosts) with(s *session) hosts {
	i, _ := slices.BinarySearchFunc(all, s, func(a, b *session) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.host, b.host))
	})
	return slices.Insert(all, i, s)
}

// fit reports whether a host may be given more actors.
func (h *Home) fit(s *session) bool {
	return !s.draining && !s.suspended() && h.t.Now-s.heardAt < doubtAfter
}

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
		for _, other := range h.byKind[kind] {
			peaks = append(peaks, other.roundTrip.Peak)
		}
		limit = health.HostLimit(peaks)
		h.slowLimits.byKind[kind] = limit
	}
	return s.roundTrip.Sustained > limit
}

// newest returns the highest version among a kind's hosts that are fit.
func (h *Home) newest(kind string) uint64 {
	for _, s := range slices.Backward(h.byKind[kind]) {
		if h.fit(s) {
			return s.version
		}
	}
	return 0
}

// Newest returns the highest version of host that there is for each kind. It goes with every Renew, so it is bounded by
// maxNewestBytes. To leave a kind out is safe: other datacenters then move none of its actors here that have a version.
func (h *Home) Newest() (all []*wire.Newest) {
	bytes := 0
	for kind := range h.dir.Kinds {
		if version := h.newest(kind); version > 0 {
			all = append(all, &wire.Newest{Kind: kind, HostVersion: version})
			bytes += len(kind) + newestOverhead
		}
	}
	if bytes <= maxNewestBytes {
		return all
	}
	h.t.Note("left versions out of a Renew")
	return inTurns(all)
}

// inTurns keeps each namespace's first kind, then each one's second, and so on while there is room.
func inTurns(all []*wire.Newest) (kept []*wire.Newest) {
	var rounds [][]*wire.Newest
	had := map[string]int{}
	for _, n := range all {
		namespace, _, _ := wire.SplitKey(n.Kind)
		round := had[namespace]
		if had[namespace]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], n)
	}
	room := maxNewestBytes
	for _, n := range slices.Concat(rounds...) {
		if room -= len(n.Kind) + newestOverhead; room < 0 {
			break
		}
		kept = append(kept, n)
	}
	return kept
}

// place finds a host for a sleeping actor.
func (h *Home) place(b *wire.Binding, last past, avoid *session) (*session, *wire.Error) {
	if last.reserved != nil {
		if s := h.reconsider(last.reserved, b, avoid); s != nil {
			return s, nil
		}
	}
	kind, here := wire.KindOf(b.Key), h.t.Cluster.Datacenters[h.t.DC()].Name
	all := h.byKind[kind]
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
	if len(all) > 0 && all[0].version < last.hostVersion {
		h.t.Note("kept an actor from an older host")
		return nil, wire.NoNewerHost(here, kind, last.hostVersion)
	}
	return nil, wire.Errorf(wire.CodeNoHost, "no host in %s is running %s", here, kind)
}

// choose picks a host with little load, and if it can one of this node's share. A host whose actors all belong to one node's
// shards has one busy connection, on which acknowledgements and heartbeats share packets with calls.
func (h *Home) choose(kind string, among hosts, avoid *session) *session {
	chosen := h.lessLoadedOfTwo(kind, among, avoid)
	if chosen == nil {
		return nil
	}
	own := h.lessLoadedOfTwo(kind, h.share(among), avoid)
	if own != nil && own != avoid && !h.slow(own, kind) && own.load <= chosen.load+chosen.load/4+loadSlack {
		chosen = own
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

// lessLoadedOfTwo draws two hosts at random. Every shard chooses at once from the same stale figures,
// so always taking the least loaded would send them all to one host.
func (h *Home) lessLoadedOfTwo(kind string, among hosts, avoid *session) *session {
	first := h.draw(kind, among, avoid, nil)
	if first == nil {
		return h.draw(kind, among, nil, nil)
	}
	if second := h.draw(kind, among, avoid, first); second != nil && h.expectedLoad(second) < h.expectedLoad(first) && !h.slow(second, kind) {
		first = second
	}
	return first
}

// draw returns a host that is fit and has memory to spare, other than two, or nil. It is a slow one only if there is no other.
func (h *Home) draw(kind string, among hosts, not, nor *session) (lastResort *session) {
	if len(among) == 0 {
		return nil
	}
	start := int(h.t.Random() >> 33)
	for i := range among {
		s := among[(start+i)%len(among)]
		if s == not || s == nor || !h.fit(s) || s.full {
			continue
		}
		if !h.slow(s, kind) {
			return s
		}
		lastResort = cmp.Or(lastResort, s)
	}
	return lastResort
}
