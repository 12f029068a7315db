package directory

import (
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Whoever proposes a home for an actor asks NeedFit, and only ranks the datacenters that pass. See journal/choosing-a-home.md.

// Needs is what an actor asks of its next home.
type Needs struct {
	Key         string
	Method      string // or empty for any
	HostVersion uint64
	FailsOver   bool
	Host        HostNeed
}

// HostNeed says when a datacenter that has had a host for an actor must also have one now.
type HostNeed int

const (
	// IfAnyHasOne lets the actors of a kind that runs nowhere be created, imported and moved, since they are no better off anywhere else.
	IfAnyHasOne HostNeed = iota
	// Always is for an actor that would otherwise stay with a home which is out of reach, and may have hosts.
	Always
	// Never is for an actor that must have a home, whether or not it can run there.
	Never
)

// NeedFit returns an error unless a datacenter may become an actor's home, and could run it now.
func (d *Directory) NeedFit(dc wire.DC, n Needs) *wire.Error {
	if err := d.NeedAllowed(dc, n.Key); err != nil {
		return err
	}
	if err := d.NeedMethod(dc, n.Key, n.Method); err != nil {
		return err
	}
	kind := wire.KindOf(n.Key)
	switch hosts := d.hostsIn(dc, kind); {
	case n.Host == Never, hosts == nil && n.Host == IfAnyHasOne && !d.hostedInReach(kind):
	case hosts.GetHostVersion() < n.HostVersion:
		d.t.Note("kept an actor from an older datacenter")
		return wire.NoNewerHost(d.name(dc), kind, n.HostVersion)
	case hosts == nil:
		return wire.Errorf(wire.CodeNoHost, "no host in %s is running %s", d.name(dc), kind)
	case n.FailsOver && d.Failover.leaseless(dc):
		return wire.Errorf(wire.CodeUnavailable, "the actor fails over by itself, and %s can get no lease from a majority of the datacenters", d.name(dc))
	}
	return nil
}

// plainHosts describes the hosts of a kind of which a datacenter's list says nothing.
var plainHosts = new(wire.Newest)

// hostsIn describes a datacenter's hosts of a kind in its catalog, as it last did. It returns nil if there are none.
func (d *Directory) hostsIn(dc wire.DC, kind string) *wire.Newest {
	p := d.peer(dc)
	if p == nil {
		return d.HostsOf(kind)
	}
	// Release 0.2.0 names no kind as hostless. During an evacuation it names those that have hosts instead.
	hosts := plainHosts
	if d.ListsEveryHostedKind() {
		hosts = nil
	}
	for _, n := range p.newest.get() {
		switch kind {
		case n.Hostless:
			return nil
		case n.Kind:
			hosts = n
		}
	}
	return hosts
}

// ListsEveryHostedKind reports whether Newest must, for the sake of nodes of release 0.2.0.
func (d *Directory) ListsEveryHostedKind() bool {
	return d.Closure.Any() && d.t.ClusterVersion() < wire.Version3
}

// runs reports whether a datacenter had a host of a kind when it was last heard.
func (d *Directory) runs(dc wire.DC, kind string) bool {
	return d.NeedMethod(dc, kind+"/", "") == nil && d.hostsIn(dc, kind) != nil
}

func (d *Directory) hostedInReach(kind string) bool {
	return slices.ContainsFunc(slices.Collect(d.InReach().All()), func(dc wire.DC) bool { return d.runs(dc, kind) })
}

// NearestHome returns this datacenter if it is fit for an actor, and otherwise the nearest in reach that is. It leaves out some.
func (d *Directory) NearestHome(n Needs, except quorum.Set) (wire.DC, *wire.Error) {
	return d.bestHome(n, except, func(p, than *peer) bool { return p.trip.time < than.trip.time })
}

// centralHome is NearestHome, but prefers the most central of the others.
func (d *Directory) centralHome(n Needs, except quorum.Set) (wire.DC, *wire.Error) {
	return d.bestHome(n, except, func(p, than *peer) bool { return d.consensus.Ranks[p.dc] > d.consensus.Ranks[than.dc] })
}

func (d *Directory) bestHome(n Needs, except quorum.Set, better func(p, than *peer) bool) (wire.DC, *wire.Error) {
	var (
		best      *peer
		refusal   *wire.Error
		namespace = wire.NamespaceOf(n.Key)
	)
	for dc := range (d.t.Cluster.Those(d.t.StandbyOf(namespace).Within.Allows) &^ except).All() {
		p := d.peer(dc)
		if p != nil && d.lost(p) || d.Closure.Closed(dc) {
			continue
		}
		err := d.NeedFit(dc, n)
		if p != nil && !d.hears(p) {
			err = wire.Errorf(wire.CodeUnavailable, "%s, which may hold the state of %s, cannot be reached", d.name(dc), namespace)
		}
		switch {
		case err == nil && p == nil:
			return dc, nil
		case err == nil && (best == nil || better(p, best)):
			best = p
		case err != nil && !refusal.Retryable(): // a name is unknown for good only if every datacenter says so
			refusal = err
		}
	}
	switch {
	case best != nil:
		return best.dc, nil
	case refusal == nil:
		refusal = wire.Errorf(wire.CodeUnavailable, "every datacenter that may hold the state of %s has been declared lost, or is evacuated", namespace)
	}
	return 0, refusal
}

// homeForOrphan returns this datacenter if it can run an orphan, and otherwise the most central one that can.
func (d *Directory) homeForOrphan(q *Query, b *wire.Binding) (wire.DC, *wire.Error) {
	if q.AdoptHere {
		return d.t.DC(), d.NeedFit(d.t.DC(), Needs{Key: b.Key, Host: Never})
	}
	var except quorum.Set
	if !d.orphan(b) { // it may be heard, but cannot get a lease
		except = quorum.Of(b.Home)
	}
	// Only a copy says which version of host has written the state, and the one here may not be the newest.
	copied, hasCopy := d.Copies.HostVersion(b)
	least, likely := max(b.HostVersion, copied), d.lastHosts(b)
	n := Needs{Key: b.Key, HostVersion: max(least, likely.HostVersion), FailsOver: b.FailoverLease != 0, Host: Always}
	if !hasCopy { // the home may have been left with older hosts than the actor has run on
		n.HostVersion = max(n.HostVersion, d.newestWithinReach(b.Key))
	}
	home, err := d.centralHome(n, except)
	if err != nil && (hasCopy || d.orphan(b) || d.Failover.WouldHaveCopy(b)) { // or else a holder knows better
		n.HostVersion = least
		home, err = d.centralHome(n, except)
	}
	// If its home is lost for good, it has one copy at most until it has another.
	if err != nil && (d.orphan(b) || q.Destroys) {
		n.Host = Never
		home, err = d.centralHome(n, except)
	}
	return home, err
}

// lastHosts describes those that an orphan's home last had, or if that is unknown, the newest anywhere.
func (d *Directory) lastHosts(b *wire.Binding) *wire.Newest {
	kind, newest := wire.KindOf(b.Key), new(wire.Newest)
	if home, hosts := d.peer(b.Home), d.hostsIn(b.Home, kind); home != nil && hosts != nil && anyWithPrefix(home.methods.get(), kind+"/") {
		return hosts
	}
	for dc := range d.t.Cluster.Everyone().All() {
		newest.HostVersion = max(newest.HostVersion, d.hostsIn(dc, kind).GetHostVersion())
	}
	return newest
}

// newestWithinReach returns the highest version of host for a key's actor, among the datacenters that could become its home.
func (d *Directory) newestWithinReach(key string) (version uint64) {
	for dc := range d.InReach().All() {
		if d.NeedAllowed(dc, key) == nil {
			version = max(version, d.hostsIn(dc, wire.KindOf(key)).GetHostVersion())
		}
	}
	return version
}
