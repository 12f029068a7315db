package directory

import (
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A home may send a copy to any datacenter, so an ordinary recovery asks them all. If a failover did, any one that is down would
// prevent it. So an actor that fails over counts a copy only in a datacenter that its home has *named* to a majority. Any majority can
// then say who must be asked. The home takes a name back once its standbys have all that it ever counted on that datacenter for.
// It cannot say that of the actors that have failed over, so the names that are left hold only from the lease that it then has.
//
// A name counts only from a datacenter that grants the lease with it, and none does once it has answered a search for one of that
// lease's actors. So a name that counts was there before the search, whatever any clock says. See journal/bugs/late-name-confirms-a-write.md.
//
// From cluster version 3 a name belongs to a namespace, so that no failover waits for another namespace's holder.
// See journal/failover-by-namespace.md.

// naming is this home's own part in that.
type naming struct {
	// spareSince is a beat after which it has counted on none but its standbys, or 0 if it has yet to look.
	spareSince uint64
	spareAt    time.Duration
	knownTo    [quorum.MaxDatacenters]names // by datacenter: what it has saved, less any that has been taken back since
	waiting    []awaitedName
}

type awaitedName struct {
	actor  *wire.Binding
	holder wire.DC
	done   func(named bool)
}

const (
	maxAwaitingNames = 16 << 10
	// The names of the namespaces that have caught up wait this long for those of the others.
	catchUpTogether = 3 * time.Second
)

func (l *failoverLease) names() names { return parseNames(l.saved.Holders, l.saved.HoldersApart) }

func (f *Failover) saveNames(l *failoverLease, n names) {
	l.saved.Holders, l.saved.HoldersApart = uint32(n.all()), n.apart
	f.save(l)
}

func (f *Failover) addNames(l *failoverLease, more names) (added bool) {
	if added = !l.names().covers(more); added {
		f.saveNames(l, l.names().union(more))
	}
	return added
}

// scope returns whom a namespace's names are for. A leader of release 0.2.0 would save a name for all, and leave an earlier scope on it.
func (f *Failover) scope(namespace string) string {
	if f.d.t.ClusterVersion() < wire.Version3 {
		return ""
	}
	return namespace
}

// standbyOf returns the datacenter to which this home copies a namespace, if there is one.
func (f *Failover) standbyOf(namespace string) quorum.Set {
	setting := f.d.t.StandbyOf(namespace)
	for _, stream := range f.d.t.Progress.Streams {
		if setting.EverOn() && wire.Within(stream.Datacenters) == setting.Within {
			return quorum.Of(stream.Standby)
		}
	}
	return 0
}

// standbys returns the names that this home needs once everything is copied. It also has those of the namespaces that
// are likely to get an actor here, so that none has to wait for that.
func (f *Failover) standbys() (all names) {
	t := f.d.t
	for _, listed := range [...]bool{true, false} { // the others share one standby, so theirs is the name to make common
		for _, namespace := range t.StandbySettings().EverOn() {
			if (t.StandbyOf(namespace).Within != 0) != listed {
				continue
			}
			if f.mayHaveActors(namespace) || !listed && slices.Contains(f.of(t.DC()).watch.namespaces, namespace) {
				all = all.with(f.scope(namespace), f.standbyOf(namespace))
			}
		}
	}
	return all
}

// reviewNames comes before each round of Renews.
func (f *Failover) reviewNames() {
	t, n, own := f.d.t, &f.naming, f.of(f.d.t.DC())
	if own.watch.noteKinds(f.d.newest.list); !f.asks() {
		return
	}
	standbys := f.standbys()
	switch added := f.addNames(own, standbys); {
	case added || standbys.covers(own.names()) || len(n.waiting) > 0:
		n.spareSince = 0
	case n.spareSince == 0:
		n.spareSince, n.spareAt = t.OwnBeat(), t.Now
	case f.Held() != 0 && t.StandbySettings().Known(): // a lease that it holds has not ended, so none of its actors has left
		f.takeBackNames()
	}
}

// takeBackNames replaces all names. A namespace that is behind gets every datacenter's, since these disks may have forgotten some of its own.
func (f *Failover) takeBackNames() {
	t, n, own := f.d.t, &f.naming, f.of(f.d.t.DC())
	behind := f.behind(n.spareSince)
	was, next := own.names(), f.standbys()
	if len(behind) > 0 && t.Now < n.spareAt+catchUpTogether {
		return
	}
	for _, namespace := range behind {
		next = next.with(f.scope(namespace), t.Cluster.Everyone()&^quorum.Of(t.DC()))
	}
	for _, kept := range was.apart { // while nothing is copied, no standby takes a holder's place
		if !t.StandbyOf(kept.Namespace).On && f.mayHaveActors(kept.Namespace) {
			next = next.with(kept.Namespace, quorum.Set(kept.Holders))
		}
	}
	if next.covers(was) {
		return
	}
	t.Note("took back the name of a holder for a failover")
	t.Beat() // the others take only a higher one
	own.saved.HoldersSince, own.saved.HoldersLease, n.spareSince = t.OwnBeat(), f.Held(), 0
	f.saveNames(own, next)
	for dc, known := range n.knownTo {
		n.knownTo[dc] = known.within(next)
	}
}

// noteHolders takes another home's news, and adds to the answer.
func (f *Failover) noteHolders(home wire.DC, m *wire.FailoverNews, answer *wire.Grant) {
	l, named := f.of(home), parseNames(m.GetHolders(), m.GetHoldersApart())
	if m.GetHoldersSince() > l.saved.HoldersSince {
		l.saved.HoldersSince, l.saved.HoldersLease = m.HoldersSince, m.HoldersLease
		f.saveNames(l, named)
	}
	f.addNames(l, named)
	answer.FailoverHolders, answer.FailoverHoldersApart, answer.FailoverHoldersSince = l.saved.Holders, l.saved.HoldersApart, l.saved.HoldersSince
}

// noteKnownHolders takes that answer, unless its sender may have answered a search already, or may yet hear that a name has been taken back.
func (f *Failover) noteKnownHolders(from wire.DC, m *wire.Grant) {
	if m.FailoverGrantedFor == 0 || m.FailoverHoldersSince < f.of(f.d.t.DC()).saved.HoldersSince {
		return
	}
	f.naming.knownTo[from] = parseNames(m.FailoverHolders, m.FailoverHoldersApart)
	if len(f.naming.waiting) > 0 {
		f.d.t.Timers.Set(&f.review, f.d.t.Now)
	}
}

// Holders returns the datacenters that a home is known here to have named, for any namespace.
func (f *Failover) Holders(home wire.DC) quorum.Set { return f.of(home).names().all() }

// WouldHaveCopy reports whether an actor that fails over is an orphan, and this datacenter would have its copy if any did.
func (f *Failover) WouldHaveCopy(b *wire.Binding) bool {
	holders := f.of(b.Home).names().of(wire.NamespaceOf(b.Key))
	return b.FailoverLease != 0 && f.d.Orphan(b) && (holders == 0 || holders.Has(f.d.t.DC()))
}

// HoldersFor returns the datacenters that may hold a counted copy of an actor that has failed over, as far as is known here.
//
// Nobody keeps up the names of a home that has been declared lost. Its replacement may take them back under the same lease,
// and the voters may change to datacenters that have never heard them.
func (f *Failover) HoldersFor(key string, a *wire.Adoption) quorum.Set {
	if a.FailoverLease < f.of(a.Home).saved.HoldersLease || f.d.DeclaredSince(a) {
		return f.d.t.Cluster.Everyone()
	}
	return f.of(a.Home).names().of(wire.NamespaceOf(key))
}

// Name calls done once a majority has saved that a datacenter holds this home's copies, which is usually at once, or with false
// if that cannot be had soon, or would come too late for an actor.
func (f *Failover) Name(actor *wire.Binding, holder wire.DC, done func(named bool)) {
	d, n, namespace := f.d, &f.naming, wire.NamespaceOf(actor.Key)
	if !f.standbyOf(namespace).Has(holder) {
		n.spareSince = 0
	}
	if named := f.named(actor, holder); named || f.Ended(actor) || len(n.waiting) == maxAwaitingNames {
		done(named)
		return
	}
	n.waiting = append(n.waiting, awaitedName{actor, holder, done})
	if f.addNames(f.of(d.t.DC()), names{}.with(f.scope(namespace), quorum.Of(holder))) {
		d.t.Note("named another holder for a failover")
		d.t.SaveProgress()
		d.renewEach()
	}
}

// named is false for an actor whose lease has ended, since the name may have come with the next lease.
func (f *Failover) named(actor *wire.Binding, holder wire.DC) bool {
	here, namespace := f.d.t.DC(), wire.NamespaceOf(actor.Key)
	knownTo := f.d.peersThat(func(p *peer) bool { return f.naming.knownTo[p.dc].of(namespace).Has(holder) })
	return !f.Ended(actor) && f.of(here).names().of(namespace).Has(holder) && f.d.consensus.Voters.Quorum(knownTo.With(here))
}

// answerNames ends the waits that are over, or hopeless.
func (f *Failover) answerNames() {
	waiting := f.naming.waiting
	f.naming.waiting = nil
	for _, w := range waiting {
		if named := f.named(w.actor, w.holder); named || f.Ended(w.actor) || !f.asks() || f.d.NeedMajority() != nil {
			w.done(named)
			f.d.t.FlushIfFull()
		} else {
			f.naming.waiting = append(f.naming.waiting, w)
		}
	}
}

// Needless returns the datacenters that are out of reach, and that none of some others has named as a holder of a home's copies.
// Those others must be a majority, without that home.
func (f *Failover) Needless(home wire.DC, asked, named quorum.Set) quorum.Set {
	if !f.d.consensus.Voters.Quorum(asked &^ quorum.Of(home)) {
		return 0
	}
	return f.absent(home) &^ named
}

// absent returns the datacenters, other than a home, that are neither heard nor declared lost.
func (f *Failover) absent(home wire.DC) quorum.Set {
	d := f.d
	return d.peersThat(func(p *peer) bool { return p.dc != home && !d.lost(p) && !d.hears(p) })
}

// InReach returns this datacenter and those that it hears.
func (d *Directory) InReach() quorum.Set { return d.peersThat(d.hears).With(d.t.DC()) }
