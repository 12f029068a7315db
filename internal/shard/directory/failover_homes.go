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
// It may leave some namespaces out of that word, so that one which cannot be copied keeps no other from failing over.

// partlySuffix names a record apart, since that may be long, and the other is saved with each binding.
const partlySuffix = "/partly"

func (f *Failover) load(l *failoverLease) {
	f.d.t.Get(lead.Progress, l.key, &l.saved)
	if partly := new(wire.PartlyCopied); f.d.t.Get(lead.Progress, l.key+partlySuffix, partly) {
		l.partly = partly
	}
}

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

// namesPerRenew is how many namespaces a Renew leaves out, on average. A longer list goes in only some.
const namesPerRenew = 64

// timeToName reports whether a Renew may now have a list of so many namespaces. Shards take turns.
func (f *Failover) timeToName(namespaces int) bool {
	return namespaces <= wire.MaxNamespaces && (int(f.d.t.Now/renewEvery)+int(f.d.t.Shard))%(1+(namespaces-1)/namesPerRenew) == 0
}

// copiedState is how far this home has come with copying its state since the last upset anywhere.
type copiedState struct {
	upsets, beat uint64
	known        bool
	uncopied     []string // it only shrinks; replaced, and never changed
}

// uncopied lists the namespaces whose state it has yet to copy since then.
func (f *Failover) uncopied() (_ []string, known bool) {
	c := &f.copied
	if upsets := 1 + sumOf(f.d.firstLife) + sumOf(f.d.consensus.Lives); upsets != c.upsets { // never 0, so a new leader starts over
		*c = copiedState{upsets: upsets, beat: f.d.t.OwnBeat()}
	}
	if f.d.t.StandbySettings().Known() && (!c.known || len(c.uncopied) > 0) {
		c.uncopied, c.known = slices.DeleteFunc(f.behind(c.beat), func(namespace string) bool { return c.known && !has(c.uncopied, namespace) }), true
	}
	return c.uncopied, c.known
}

// behind lists, in order, the namespaces that may have state here from up to a beat which their standbys lack.
func (f *Failover) behind(beat uint64) []string {
	all := slices.DeleteFunc(append(f.Behind(beat), f.d.t.UnknownNamespaces()...), func(namespace string) bool { return !f.mayHaveActors(namespace) })
	slices.Sort(all)
	return all
}

// mayHaveActors is false only if a search of a namespace would find no actor of this home's, of any kind. A standby would then be
// seeded at once, so it makes no difference whether there is one.
func (f *Failover) mayHaveActors(namespace string) bool {
	d, here := f.d, f.d.t.DC()
	list := d.t.Residency(namespace)
	keptOut := list.GetMet() && !wire.Within(list.Datacenters).Allows(here) && f.Orphans(here) == 0 // release 0.2.0 passed over orphans
	_, unsurveyed := d.Unsurveyed()
	return d.t.Usage(namespace).GetActors() > 0 && !keptOut || unsurveyed || d.MayRegainActors()
}

// noteCopied takes a Renew that was admitted, and whose sender therefore knew of this shard's life.
func (f *Failover) noteCopied(home wire.DC, m *wire.Renew) {
	l, upsets := f.of(home), f.upsets(home)
	switch partly := l.partly; {
	case l.saved.Upsets == upsets || sumOf(m.FirstLives) != sumOf(f.d.firstLife):
	case m.CopiedUnder != 0:
		l.saved.Upsets, l.saved.CopiedFromLease, l.saved.CopiedFromLife = upsets, max(m.CopiedUnder, l.number()), f.d.firstLife[home]
		f.save(l)
	case m.PartlyCopiedUnder != 0 && (partly.GetUpsets() != upsets || fewerOf(partly.UncopiedNamespaces, m.UncopiedNamespaces)):
		l.partly = &wire.PartlyCopied{
			Upsets: upsets, FromLease: max(m.PartlyCopiedUnder, l.number()), FromLife: f.d.firstLife[home], UncopiedNamespaces: m.UncopiedNamespaces,
		}
		f.d.t.Put(lead.Progress, l.key+partlySuffix, l.partly)
	}
}

// fewerOf reports whether some of one sorted list is missing from another.
func fewerOf(was, now []string) bool {
	return slices.ContainsFunc(was, func(namespace string) bool { return !has(now, namespace) })
}

// copiedFrom returns the lease and the life from which a home's word holds that it has copied a namespace since the last upset.
func (f *Failover) copiedFrom(home wire.DC, namespace string) (lease uint64, life uint32, copied bool) {
	saved, upsets := &f.of(home).saved, f.upsets(home)
	if partly := f.of(home).partly; namespace != "" && partly != nil && partly.Upsets == upsets && !has(partly.UncopiedNamespaces, namespace) {
		return partly.FromLease, partly.FromLife, true
	}
	return saved.CopiedFromLease, saved.CopiedFromLife, saved.Upsets == upsets
}

func (f *Failover) inDoubt(home wire.DC, namespace string) bool {
	_, _, copied := f.copiedFrom(home, namespace)
	return !copied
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
func (f *Failover) Doubts(key string, last *wire.Adoption) (bits uint32) {
	for i, a := range FormerHomes(last) {
		if f.doubts(key, a) {
			bits |= 1 << i
		}
	}
	return bits
}

// doubts is about its own disks, in the former home.
func (f *Failover) doubts(key string, a *wire.FormerHome) bool {
	d := f.d
	if a.Home == d.t.DC() {
		_, unsurveyed := d.Unsurveyed()
		return unsurveyed || !f.intactSince(a.HomeLife)
	}
	fromLease, _, _ := f.copiedFrom(a.Home, wire.NamespaceOf(key))
	return f.Upset(key, a.Home, a.HomeLife) || a.FailoverLease < fromLease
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

// Upset reports whether copies may have gone missing since another home, in a given life or a later one, last had all of a key's namespace copied.
func (f *Failover) Upset(key string, home wire.DC, life uint32) bool {
	_, fromLife, copied := f.copiedFrom(home, wire.NamespaceOf(key))
	return home != f.d.t.DC() && (!copied || life < fromLife)
}
