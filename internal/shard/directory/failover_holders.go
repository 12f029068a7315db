package directory

import (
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

// naming is this home's own part in that.
type naming struct {
	// spareSince is a beat after which it has counted on none but its standbys, or 0 if it has yet to look.
	spareSince uint64
	knownTo    [quorum.MaxDatacenters]quorum.Set // by holder: those that have saved its name since the last was taken back
	waiting    []awaitedName
}

type awaitedName struct {
	actor  *wire.Binding
	holder wire.DC
	done   func(named bool)
}

const maxAwaitingNames = 16 << 10

// nameHolders adds to a Renew. It names the standbys before any actor has to wait for that.
func (f *Failover) nameHolders(m *wire.FailoverNews) {
	t, n, own := f.d.t, &f.naming, f.of(f.d.t.DC())
	standbys := f.standbys()
	switch added := f.addHolders(t.DC(), standbys); {
	case added || f.Holders(t.DC()) == standbys || len(n.waiting) > 0:
		n.spareSince = 0
	case n.spareSince == 0:
		n.spareSince = t.OwnBeat()
	case f.Held() != 0 && f.Home.CopiedPast(n.spareSince): // a lease that it holds has not ended, so none of its actors has left
		t.Note("took back the name of a holder for a failover")
		own.saved.Holders, own.saved.HoldersSince, own.saved.HoldersLease, n.spareSince = uint32(standbys), t.OwnBeat(), f.Held(), 0
		f.save(own)
		for dc := range (t.Cluster.Everyone() &^ standbys).All() {
			n.knownTo[dc] = 0
		}
	}
	m.Holders, m.HoldersSince, m.HoldersLease = own.saved.Holders, own.saved.HoldersSince, own.saved.HoldersLease
}

func (f *Failover) standbys() (all quorum.Set) {
	for _, stream := range f.d.t.Progress.Streams {
		all = all.With(stream.Standby)
	}
	return all
}

// noteHolders takes another home's news, and adds to the answer.
func (f *Failover) noteHolders(home wire.DC, m *wire.FailoverNews, answer *wire.Grant) {
	l := f.of(home)
	if m.GetHoldersSince() > l.saved.HoldersSince {
		l.saved.Holders, l.saved.HoldersSince, l.saved.HoldersLease = m.Holders, m.HoldersSince, m.HoldersLease
		f.save(l)
	}
	f.addHolders(home, quorum.Set(m.GetHolders()))
	answer.FailoverHolders, answer.FailoverHoldersSince = l.saved.Holders, l.saved.HoldersSince
}

// noteKnownHolders takes that answer, unless its sender may have answered a search already, or may yet hear that a name has been taken back.
func (f *Failover) noteKnownHolders(from wire.DC, m *wire.Grant) {
	if m.FailoverGrantedFor == 0 || m.FailoverHoldersSince < f.of(f.d.t.DC()).saved.HoldersSince {
		return
	}
	for dc := range quorum.Set(m.FailoverHolders).All() {
		f.naming.knownTo[dc] = f.naming.knownTo[dc].With(from)
	}
	if len(f.naming.waiting) > 0 {
		f.d.t.Timers.Set(&f.review, f.d.t.Now)
	}
}

func (f *Failover) addHolders(home wire.DC, holders quorum.Set) (added bool) {
	l := f.of(home)
	if added = holders&^f.Holders(home) != 0; added {
		l.saved.Holders |= uint32(holders)
		f.save(l)
	}
	return added
}

// Holders returns the datacenters that a home is known here to have named.
func (f *Failover) Holders(home wire.DC) quorum.Set { return quorum.Set(f.of(home).saved.Holders) }

// WouldHaveCopy reports whether an actor that fails over is an orphan, and this datacenter would have its copy if it had saved anything.
func (f *Failover) WouldHaveCopy(b *wire.Binding) bool {
	return b.FailoverLease != 0 && f.d.Orphan(b) && f.Holders(b.Home).Has(f.d.t.DC())
}

// HoldersFor returns the datacenters that may hold a counted copy of an actor that has failed over, as far as is known here.
//
// Nobody keeps up the names of a home that has been declared lost. Its replacement may take them back under the same lease,
// and the voters may change to datacenters that have never heard them.
func (f *Failover) HoldersFor(a *wire.Adoption) quorum.Set {
	if a.FailoverLease < f.of(a.Home).saved.HoldersLease || f.d.DeclaredSince(a) {
		return f.d.t.Cluster.Everyone()
	}
	return f.Holders(a.Home)
}

// Name calls done once a majority has saved that a datacenter holds this home's copies, which is usually at once, or with false
// if that cannot be had soon, or would come too late for an actor.
func (f *Failover) Name(actor *wire.Binding, holder wire.DC, done func(named bool)) {
	d, n := f.d, &f.naming
	if !f.standbys().Has(holder) {
		n.spareSince = 0
	}
	if named := f.named(actor, holder); named || f.Ended(actor) || len(n.waiting) == maxAwaitingNames {
		done(named)
		return
	}
	n.waiting = append(n.waiting, awaitedName{actor, holder, done})
	if f.addHolders(d.t.DC(), quorum.Of(holder)) {
		d.t.Note("named another holder for a failover")
		d.t.SaveProgress()
		d.renewEach()
	}
}

// named is false for an actor whose lease has ended, since the name may have come with the next lease.
func (f *Failover) named(actor *wire.Binding, holder wire.DC) bool {
	here := f.d.t.DC()
	return !f.Ended(actor) && f.Holders(here).Has(holder) && f.d.consensus.Voters.Quorum(f.naming.knownTo[holder].With(here))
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
