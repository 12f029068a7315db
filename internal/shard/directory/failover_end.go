package directory

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Nothing in this file is needed for safety. It decides when to end a lease: once every other datacenter in reach has said that
// it suspects the home. None says so unless some namespace's actors could then be recovered, since a failover would only stop them for longer.
const (
	// A home is suspected once it has sent nothing for suspectSilent, which outlasts any grant. One that is heard gets longer
	// to show that it has a lease. It has none just after a short cut, or while it rejoins after a restart.
	suspectSilent, suspectLeaseless = 3 * time.Second, 6 * time.Second
	// suspicionLasts is how long another datacenter's word counts.
	suspicionLasts = 2 * renewEvery

	maxNamedKinds = 8
)

// leaseWatch is what this leader has heard from one home.
type leaseWatch struct {
	renewedAt   time.Duration // its last Renew
	heldAt      time.Duration // when it last had its lease, or no actor that needed one
	holds       uint64        // the number of that lease
	backAt      time.Duration // the end of its last silence
	suspects    quorum.Set
	asks        bool // for a lease
	hasMajority bool
	kinds       map[string]bool // that fail over there
	namespaces  []string        // of those
}

func (f *Failover) hear(from *failoverLease, news *wire.FailoverNews) {
	w, now := &from.watch, f.d.t.Now
	if now-max(w.renewedAt, f.d.listeningSince) >= silence {
		w.backAt = now
	}
	w.asks = news.GetLease() != 0
	if w.renewedAt, w.hasMajority = now, news.GetHasMajority(); news.GetHeld() {
		w.heldAt, w.holds = now, news.Lease
	}
	if w.suspects = quorum.Set(news.GetSuspects()); f.sumOfNumbers(w.suspects) != news.GetSuspectedLeases() {
		w.suspects = 0 // it means other leases
	}
	if w.suspects|f.suspects != 0 {
		f.d.t.Timers.Set(&f.review, now)
	}
}

func (w *leaseWatch) noteKinds(newest []*wire.Newest) {
	clear(w.kinds)
	w.namespaces = w.namespaces[:0]
	for _, n := range newest {
		if !n.FailsOver {
			continue
		}
		if w.kinds == nil {
			w.kinds = map[string]bool{}
		}
		w.kinds[n.Kind], w.namespaces = true, append(w.namespaces, wire.NamespaceOf(n.Kind))
	}
	w.namespaces = slices.Compact(w.namespaces)
}

// suspectAt returns when a home becomes a suspect, unless it is heard.
//
// Time counts only since this shard has been listening, and the others have been in reach. After a cut or a pause of this very
// datacenter, or of all, the home that is heard last would otherwise lose its actors.
func (f *Failover) suspectAt(home *peer) time.Duration {
	d, w := f.d, &f.of(home.dc).watch
	since := max(d.listeningSince, d.t.ResumedAt())
	for _, p := range d.peers {
		if p != home {
			since = max(since, f.of(p.dc).watch.backAt)
		}
	}
	return min(max(since, home.spokeAt)+suspectSilent, max(since, w.heldAt)+suspectLeaseless)
}

// hinders returns the datacenters because of which a home's actors of one namespace could not be recovered now, as far as this shard knows.
func (f *Failover) hinders(home wire.DC, namespace string) quorum.Set {
	missing := f.absent(home) & f.of(home).names().of(namespace)
	if f.inDoubt(home, namespace) {
		return missing.With(f.d.t.DC())
	}
	return missing
}

// tenantsOf lists the namespaces that are likely to have actors under a home's lease. The empty name stands for any.
func (f *Failover) tenantsOf(home wire.DC) (namespaces []string) {
	l := f.of(home)
	for _, namespace := range l.watch.namespaces {
		if f.d.t.Usage(namespace).GetActors() > 0 && (l.names().of(namespace) != 0 || f.inDoubt(home, namespace)) {
			namespaces = append(namespaces, namespace)
		}
	}
	if namespaces != nil {
		return namespaces
	}
	for _, own := range l.saved.HoldersApart { // this leader may never have heard the home
		namespaces = append(namespaces, own.Namespace)
	}
	if namespaces == nil || l.names().common != 0 {
		namespaces = append(namespaces, "")
	}
	return namespaces
}

// mayEnd reports whether a home's lease could end without that home, to the good of any of some namespaces.
func (f *Failover) mayEnd(home wire.DC, namespaces ...string) bool {
	return f.d.consensus.Voters.Quorum(f.d.InReach()&^quorum.Of(home)) &&
		slices.ContainsFunc(namespaces, func(namespace string) bool { return f.hinders(home, namespace) == 0 })
}

// Expected reports whether an actor of another home should soon run elsewhere, if that home is out of reach.
func (f *Failover) Expected(b *wire.Binding) bool {
	if b.GetFailoverLease() == 0 {
		return false
	}
	// Some other datacenter may have a reason to hold back. Callers are then refused at once, like those of any cut-off home.
	home := f.d.peer(b.Home)
	return home != nil && f.mayEnd(b.Home, wire.NamespaceOf(b.Key)) && f.d.t.Now < f.suspectAt(home)+wire.MaxTimeout
}

// Beginning reports whether some home's actors are about to fail over, or have just begun to. By the time that it is false,
// every datacenter has heard of the first adoptions.
func (f *Failover) Beginning() bool {
	return slices.ContainsFunc(f.d.peers, func(p *peer) bool {
		l := f.of(p.dc)
		return !f.d.hears(p) && f.d.t.Now < f.suspectAt(p)+time.Second &&
			(l.actorsUnder(l.number()) > 0 || f.Orphans(p.dc) > 0) && f.mayEnd(p.dc, f.tenantsOf(p.dc)...)
	})
}

// reviewSuspects tells the others at once of any change, and sets the timer for the next that falls before a Renew.
func (f *Failover) reviewSuspects() {
	d, told, next := f.d, f.suspects, f.d.t.Now+renewEvery
	f.suspects = 0
	for _, p := range d.peers {
		l := f.of(p.dc)
		if l.actorsUnder(l.number()) == 0 || d.lost(p) {
			l.watch.heldAt = d.t.Now
			continue
		}
		at := f.suspectAt(p)
		if d.t.Now >= at && f.mayEnd(p.dc, f.tenantsOf(p.dc)...) {
			f.suspects, at = f.suspects.With(p.dc), l.grantedUntil
			f.proposeEnd(p)
		} else {
			l.proposesBy = 0 // or a home that is well again would lose its lease to a proposal that is never made
		}
		if d.t.Now < at && at < next {
			next = at
			d.t.Timers.Set(&f.review, at)
		}
	}
	if f.suspects != told {
		d.t.SaveProgress()
		d.renewEach()
	}
}

func (f *Failover) proposeEnd(home *peer) {
	d, l := f.d, f.of(home.dc)
	dissenters := d.peersThat(func(p *peer) bool {
		w := &f.of(p.dc).watch
		return p != home && d.hears(p) && (!w.suspects.Has(home.dc) || d.t.Now-w.renewedAt > suspicionLasts)
	})
	if dissenters != 0 || d.InFlight(l.key) || !d.consensus.Voters.All().Has(d.t.DC()) {
		return
	}
	if d.t.Now < l.grantedUntil {
		l.proposesBy = l.grantedUntil + FailoverLease
		return
	}
	d.t.Note("proposed the end of a failover lease")
	kinds := slices.Sorted(maps.Keys(l.watch.kinds))
	d.Propose(&wire.Binding{Key: l.key, Version: l.number(), Destroyed: true, Home: home.dc, Failover: &wire.Failover{
		FirstLife: max(home.seat.Life+1, l.ending.GetFailover().GetFirstLife()),
		At:        wire.Millis(d.t.Wall()), Heard: d.t.Now-l.watch.renewedAt < suspectSilent, Actors: l.actorsUnder(l.number()),
		Kinds: kinds[:min(len(kinds), maxNamedKinds)],
	}})
}

// staysHome reports whether an orphan's home is back, so that the orphan needs only that home's next lease.
func (f *Failover) staysHome(b *wire.Binding) bool {
	t, l := f.d.t, f.of(b.Home)
	holds, hasMajority := l.watch.holds == l.number(), l.watch.hasMajority
	if b.Home == t.DC() {
		holds, hasMajority = t.Now < f.heldUntil, f.hasMajority()
	} else if t.Now-l.watch.renewedAt > suspicionLasts {
		return false
	}
	// One that could get no lease though it was heard must show that it can now. Otherwise it would keep its actors stopped for ever.
	return holds || hasMajority && !l.ending.Failover.Heard
}

// needCopies returns an error unless an orphan's state could be recovered now. Its home may still have that state, so
// it is better left there.
func (f *Failover) needCopies(b *wire.Binding) *wire.Error {
	d, why, namespace := f.d, "", wire.NamespaceOf(b.Key)
	if b.Home == d.t.DC() { // it leaves the actor to the others
		return f.NeedLease(b)
	}
	if missing := f.hinders(b.Home, namespace) &^ quorum.Of(d.t.DC()); missing != 0 {
		why = "the newest copy of its state may be in " + d.t.Cluster.List(wire.Within(missing)) + ", which cannot be reached either"
	} else if !d.t.StandbyOf(namespace).On {
		why = "its namespace has no standby"
	} else if f.inDoubt(b.Home, namespace) && has(f.of(b.Home).partly.GetUncopiedNamespaces(), namespace) {
		why = "it has yet to copy that namespace's state again" // the lease has ended for another's sake
	} else {
		return nil
	}
	return &wire.Error{Code: wire.CodeUnavailable, Detail: "the actor's home, " + d.name(b.Home) + ", cannot be reached, and " + why, CutOff: true}
}
