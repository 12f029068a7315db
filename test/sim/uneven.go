package sim

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// unevenSeeds marks a seed with failoverSeeds whose namespaces and datacenters differ. It has idle namespaces whose settings keep
// changing, and its parcels, if any, have a list of their own, and so other standbys. Neither excuses anything.
// Once faults stop, one datacenter loses its hosts or gets outdated ones, and no actor may then go there.
//
// No single bit is free of recorded seeds, so it takes three. They are not among the features, or socket seeds would lose them.
const unevenSeeds = 1<<26 | 1<<22 | 1<<21

const (
	idleNamespaces = 3
	// unfitFor is how long the others may take to hear of a datacenter's hosts.
	unfitFor = 5 * time.Second
)

type uneven struct {
	used      bool
	last      *wire.Namespace // the record of the namespace that is checked
	idle      []*wire.Namespace
	parcelsIn check.DCs // or 0 for any
	version   uint64
	unfit     *datacenter // or nil
}

func (w *world) planUneven() {
	w.uneven.used = true
	if p := &w.plan.standby; p.queueBytes > 0 {
		p.queueBytes = leastRealQueue // each list takes a share
	}
}

func (w *world) troubleIdleNamespaces() {
	if w.uneven.used {
		w.redrawIdleNamespaces()
		w.whileTurmoil(6*time.Second, w.redrawIdleNamespaces)
		w.after(w.plan.length+time.Millisecond, w.redrawIdleNamespaces)
	}
}

func (w *world) redrawIdleNamespaces() {
	u := &w.uneven
	u.idle, u.version = nil, u.version+1
	for i := range idleNamespaces {
		var list check.DCs
		for range w.IntN(4) {
			list |= pick(w, w.datacenters...).set()
		}
		u.idle = append(u.idle, &wire.Namespace{
			Name: fmt.Sprint("idle", i), Standby: wire.ChooseStandby(!w.oneIn(4)), StandbyVersion: u.version, Datacenters: uint32(list), DatacentersVersion: u.version,
		})
	}
	if u.parcelsIn = 0; w.turmoil {
		u.parcelsIn = w.everyone() &^ pick(w, w.datacenters...).set() &^ pick(w, w.datacenters...).set()
	}
	w.logf("FAULT parcels may be in %b, and the idle namespaces are %v", u.parcelsIn, u.idle)
	w.publish(u.last.CloneVT(), w.spread(3*time.Second))
}

// requireFitHome has an actor fail over while its standby, which would be the first to adopt it, cannot run it.
func (w *world) requireFitHome(alive []*datacenter) {
	if !w.uneven.used || w.failovers.switched || w.residency.used {
		return
	}
	k := w.newKey()
	w.require(func(e errands) { e.do(pick(w, alive...), k, wire.Op_CALL) })
	w.awaitCopies(alive)
	b := w.latest[k.name]
	home := w.datacenters[b.Home]
	g := home.groups[k.shard]
	streams := g.data.progress().Streams
	unfit := w.datacenters[streams[slices.IndexFunc(streams, func(s *wire.Stream) bool { return s.Datacenters == 0 })].Standby]
	others := slices.DeleteFunc(slices.Clone(alive), func(dc *datacenter) bool { return dc == home })
	if !g.isQuorum(others) {
		return
	}
	spoiled := w.inflict(w.spoilHosts(unfit))
	w.runFor(unfitFor)
	w.requireAnswerElsewhere(k, b, others, promisedFailover)
	w.note("sim: an actor passed over an unfit datacenter")
	w.end(spoiled)
	w.awaitRecoveries(alive)
	w.awaitCopies(alive)
}

// spoilHosts stops a datacenter's hosts, or replaces them with outdated ones.
func (w *world) spoilHosts(dc *datacenter) (check.Fault, func()) {
	replace := func(start bool) {
		for _, h := range dc.hosts {
			if h.kill(); start {
				h.restart()
			}
		}
	}
	w.uneven.unfit = dc
	replace(w.oneIn(2))
	return check.Fault{Kind: check.Kill, In: dc.set(), AllHosts: true}, func() {
		w.uneven.unfit = nil
		replace(true)
	}
}
