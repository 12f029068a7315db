package home

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/wire"
)

// In a Renew, a kind's version takes at most newestOverhead more than its name.
const maxNewestBytes, newestOverhead = 1 << 20, 20

// newestList keeps what Newest returns, since each Renew asks, and making it visits every kind.
type newestList struct {
	list []*wire.Newest
	// It follows from these.
	basis    newestBasis
	versions map[*program]uint64
}

type newestBasis struct {
	programChanges uint64
	oldHostChanges uint64
	clusterVersion uint32
	anyClosed      bool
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

// Newest returns the highest version of host that there is for each kind. The list is never changed.
func (h *Home) Newest() []*wire.Newest {
	known := &h.newestList
	basis := newestBasis{h.programs.changes, h.OldHosts.changes, h.t.ClusterVersion(), h.dir.Closure.Any()}
	changed := basis != known.basis
	if changed {
		known.basis, known.versions = basis, map[*program]uint64{}
	}
	for _, p := range h.programs.byDigest {
		if version := h.newestAmong(p.hosts); version != known.versions[p] {
			known.versions[p], changed = version, true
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
	bytes, whole := 0, h.OldHosts.namespacesWithMany()
	for _, namespace := range slices.Sorted(maps.Keys(whole)) { // first, so that inTurns keeps them
		all = append(all, &wire.Newest{Kind: namespace, HasOldHost: true})
		bytes += len(namespace) + newestOverhead
	}
	for kind := range h.dir.Kinds {
		failsOver, old := h.Failover.FailsOver(kind), !whole[wire.NamespaceOf(kind)] && h.OldHosts.run(kind)
		if version := h.newest(kind); version > 0 || failsOver || old || h.dir.Closure.Any() && h.dir.HasHost(kind) { // see Directory.HomeForEvacuee
			all = append(all, &wire.Newest{Kind: kind, HostVersion: version, FailsOver: failsOver, HasOldHost: old})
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
