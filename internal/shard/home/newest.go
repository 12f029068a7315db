package home

import (
	"slices"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// In a Renew, a kind's version takes at most newestOverhead more than its name.
const maxNewestBytes, newestOverhead = 1 << 20, 22

// newestList keeps what Newest returns, since each Renew asks, and making it visits every kind.
type newestList struct {
	list []*wire.Newest
	// It follows from these.
	basis  newestBasis
	offers map[*program]offer
}

// offer is what some hosts can run.
type offer struct {
	any     bool   // one is not draining
	version uint64 // the highest among those that are fit
}

func (h *Home) offerOf(all hosts) offer {
	return offer{any: slices.ContainsFunc(all, func(s *session) bool { return !s.draining }), version: h.newestAmong(all)}
}

// HostsOf describes a kind's hosts, or returns nil if none takes actors.
func (h *Home) HostsOf(kind string) *wire.Newest {
	if o := h.offerOf(h.byKind.of(kind)); o.any {
		return &wire.Newest{HostVersion: o.version}
	}
	return nil
}

// Needs returns what one of this home's actors asks of its next.
func (h *Home) Needs(b *wire.Binding) directory.Needs {
	_, last := h.placement(b)
	n := directory.Needs{Key: b.Key, HostVersion: last.hostVersion, FailsOver: b.FailoverLease != 0}
	if n.HostVersion > 0 { // The only hosts that are new enough may be restarting, and no catalog says where they were.
		n.Host = directory.Always
	}
	return n
}

type newestBasis struct {
	programChanges uint64
	clusterVersion uint32
	everyKind      bool
}

// newest returns the highest version among a kind's hosts that are fit.
func (h *Home) newest(kind string) uint64 { return h.newestAmong(h.byKind.of(kind)) }

func (h *Home) newestAmong(all hosts) uint64 {
	for _, s := range slices.Backward(all) {
		if h.fit(s) {
			return s.version
		}
	}
	return 0
}

// Newest returns the highest version of host that there is for each kind, and names the kinds that have none. The list is never changed.
func (h *Home) Newest() []*wire.Newest {
	known := &h.newestList
	basis := newestBasis{h.programs.changes, h.t.ClusterVersion(), h.dir.ListsEveryHostedKind()}
	changed := basis != known.basis
	if changed {
		known.basis, known.offers = basis, map[*program]offer{}
	}
	for _, p := range h.programs.byDigest {
		if o := h.offerOf(p.hosts); o != known.offers[p] {
			known.offers[p], changed = o, true
		}
	}
	if changed {
		known.list = h.listNewest()
	}
	return known.list
}

// listNewest is bounded by maxNewestBytes, since its list goes in one Renew.
// To leave a kind out is safe: other datacenters then move none of its actors here that have a version.
func (h *Home) listNewest() (all []*wire.Newest) {
	bytes := 0
	var hostless []*wire.Newest
	for kind := range h.dir.Kinds {
		failsOver := h.Failover.FailsOver(kind)
		o := h.offerOf(h.byKind.of(kind))
		if o.version > 0 || failsOver || h.dir.ListsEveryHostedKind() && h.dir.HasHost(kind) {
			all = append(all, &wire.Newest{Kind: kind, HostVersion: o.version, FailsOver: failsOver})
			bytes += len(kind) + newestOverhead
		}
		if !o.any {
			hostless = append(hostless, &wire.Newest{Hostless: kind})
			bytes += len(kind) + newestOverhead
		}
	}
	if all = append(all, hostless...); bytes <= maxNewestBytes {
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
		namespace, _, _ := wire.SplitKey(n.Kind + n.Hostless)
		round := had[namespace]
		if had[namespace]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], n)
	}
	room := maxNewestBytes
	for _, n := range slices.Concat(rounds...) {
		if room -= len(n.Kind) + len(n.Hostless) + newestOverhead; room < 0 {
			break
		}
		kept = append(kept, n)
	}
	return kept
}
