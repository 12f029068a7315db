package directory

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// For each home a shard saves how many actors are under its leases, and whether any copy of their state may have gone missing.
//
// A failover has no operator's consent, so it must lose no answered write. Such a write is in its home and in one other datacenter.
// If that other has since rejoined, or been declared lost, the newest copy that is left may be an older one, and look no different.
// So each of those *upsets* puts the home's copies in doubt, until the home says that it has copied everything again.

func (f *Failover) load(l *failoverLease) { f.d.t.Get(lead.Progress, l.key, &l.saved) }
func (f *Failover) save(l *failoverLease) { f.d.t.Put(lead.Progress, l.key, &l.saved) }

// onBinding is part of the batch that saves any binding. The old one may be nil.
func (f *Failover) onBinding(old, next *wire.Binding) {
	f.count(old, -1)
	f.count(next, 1)
	if next.Failover != nil {
		f.onEnded(next)
	}
	if next.Adoption.GetFailoverLease() != 0 {
		f.onAdopted(next.Adoption)
	}
}

func underLease(b *wire.Binding) bool { return b.GetFailoverLease() != 0 && b.Live() }

func (f *Failover) count(b *wire.Binding, actors int64) {
	if !underLease(b) {
		return
	}
	l := f.of(b.Home)
	l.add(b.FailoverLease, actors)
	if f.save(l); f.recount != nil {
		f.recount.count(b, actors)
	}
}

func (l *failoverLease) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(l.saved.Actors, number, func(a *wire.LeasedActors, n uint64) int { return cmp.Compare(a.Lease, n) })
}

func (l *failoverLease) add(number uint64, actors int64) {
	if number < l.number() {
		number = 0
	}
	i, found := l.find(number)
	if !found {
		l.saved.Actors = slices.Insert(l.saved.Actors, i, &wire.LeasedActors{Lease: number})
	}
	if l.saved.Actors[i].Count += actors; l.saved.Actors[i].Count == 0 {
		l.saved.Actors = slices.Delete(l.saved.Actors, i, i+1)
	}
}

func (l *failoverLease) actorsUnder(number uint64) int64 {
	if i, found := l.find(number); found {
		return l.saved.Actors[i].Count
	}
	return 0
}

func (f *Failover) countAsEnded(l *failoverLease) {
	counts := l.saved.Actors
	l.saved.Actors = nil
	for _, a := range counts {
		l.add(a.Lease, a.Count)
	}
	f.save(l)
}

// Orphans counts the actors of a home whose lease has ended, and that have yet to get another binding.
func (f *Failover) Orphans(home wire.DC) int64 { return f.of(home).actorsUnder(0) }

// upsets returns a number that rises whenever this shard may have lost copies of a home's actors, or another datacenter has.
func (f *Failover) upsets(home wire.DC) uint64 {
	return uint64(f.d.own().Life) + sumOf(f.d.firstLife) - uint64(f.d.firstLife[home])
}

// copiedState is how far this home has come with copying its state since the last upset anywhere.
type copiedState struct {
	upsets, beat uint64
	done         bool
}

func (f *Failover) allCopied() bool {
	upsets := 1 + sumOf(f.d.firstLife) + sumOf(f.d.consensus.Lives) // never 0, so a new leader starts over
	if upsets != f.copied.upsets {
		f.copied = copiedState{upsets: upsets, beat: f.d.t.OwnBeat()}
	}
	f.copied.done = f.copied.done || f.Home.CopiedPast(f.copied.beat)
	return f.copied.done
}

// noteCopied takes a Renew that was admitted, and whose sender therefore knew of this shard's life.
func (f *Failover) noteCopied(home wire.DC, m *wire.Renew) {
	l := f.of(home)
	if m.CopiedUnder == 0 || l.saved.Upsets == f.upsets(home) || sumOf(m.FirstLives) != sumOf(f.d.firstLife) {
		return
	}
	l.saved.Upsets, l.saved.CopiedFromLease, l.saved.CopiedFromLife = f.upsets(home), max(m.CopiedUnder, l.number()), f.d.firstLife[home]
	f.save(l)
}

// MaxEarlierAdoptions is how many failovers in a row may find an actor unrecovered, before its state counts as possibly older.
const MaxEarlierAdoptions = 4

// FormerHomes lists the home that an adoption replaced, and then those of the adoptions just before.
func FormerHomes(a *wire.Adoption) []*wire.FormerHome {
	last := &wire.FormerHome{
		Home: a.Home, HomeLife: a.HomeLife, Generation: a.Generation, FailoverLease: a.FailoverLease, StateLost: a.StateLost, Undeclared: a.Undeclared,
	}
	return append([]*wire.FormerHome{last}, a.Earlier...)
}

// earlierAdoptions returns wire.Adoption.Earlier for an orphan.
func earlierAdoptions(b *wire.Binding) []*wire.FormerHome {
	if Adoption(b) == nil || b.FailoverLease == 0 {
		return nil
	}
	all := FormerHomes(b.Adoption)
	return all[:min(len(all), MaxEarlierAdoptions)]
}

// Doubts returns wire.Found.Doubtful for the actor of an adoption.
func (f *Failover) Doubts(last *wire.Adoption) (bits uint32) {
	for i, a := range FormerHomes(last) {
		if f.doubts(a) {
			bits |= 1 << i
		}
	}
	return bits
}

// doubts is about its own disks, in the former home.
func (f *Failover) doubts(a *wire.FormerHome) bool {
	d := f.d
	if a.Home == d.t.DC() {
		_, unsurveyed := d.Unsurveyed()
		return unsurveyed || !f.intactSince(a.HomeLife)
	}
	return f.Upset(a.Home, a.HomeLife) || a.FailoverLease < f.of(a.Home).saved.CopiedFromLease
}

// intactSince reports whether this shard knows of no loss of its own data since it had a life.
func (f *Failover) intactSince(life uint32) bool {
	return life >= max(f.d.t.Progress.IntactSince, f.d.firstLife[f.d.t.DC()])
}

// MayYetVouch returns wire.Found.MayYetVouch for the actor of an adoption.
func (f *Failover) MayYetVouch(last *wire.Adoption) bool {
	_, unsurveyed := f.d.Unsurveyed()
	return unsurveyed && slices.ContainsFunc(FormerHomes(last), func(a *wire.FormerHome) bool { return a.Home == f.d.t.DC() && f.intactSince(a.HomeLife) })
}

// Upset reports whether copies may have gone missing since another home, in a given life or a later one, last had all of its state copied.
func (f *Failover) Upset(home wire.DC, life uint32) bool {
	saved := &f.of(home).saved
	return home != f.d.t.DC() && (saved.Upsets != f.upsets(home) || life < saved.CopiedFromLife)
}
