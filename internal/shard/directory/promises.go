package directory

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A shard may rejoin without its standby. If its disks have gone back, that one may be the only witness, and have writes that were
// answered as replicated. Old disks cannot know what they promised. So before an actor's first such answer the home names its key,
// and the holder of the copy, to a majority. A rejoin learns the names, and those actors then wait for those holders.
// See journal/bugs/rollback-drops-replicated-write.md.
const (
	// The whole list is sent for each change. So past maxPromisedKeys a name stands for a kind, and past maxPromisedKinds one for all.
	maxPromisedKeys    = 512
	maxPromisedKinds   = maxPromisedKeys + 1024
	maxAwaitedPromises = 16 << 10

	// In the table Progress, each datacenter's are under this prefix and its number.
	promisesPrefix, agreedPromisesKey = "promises/", "promised"
)

// Promises keeps those names: this home's, and the other homes' on their behalf. It replaces its records, and never changes them.
type Promises struct {
	// CopiedPast reports whether the standbys have all that was saved up to a beat. It must be set before the first Name.
	CopiedPast func(beat uint64) bool

	d      *Directory
	byHome [quorum.MaxDatacenters]*wire.Promises
	agreed *wire.Promises // the last of its own that a majority has saved
	// proposed is the next to be agreed, or nil. If that were always the latest, a stream of new names would keep any from being agreed.
	proposed *wire.Promises
	saved    [quorum.MaxDatacenters]uint64 // the version of its own that each has
	// spareSince is a beat after which it has counted on none but its standbys, or 0 if it has yet to look.
	spareSince uint64
	waiting    []awaitedPromise
	telling    timer.Timer
}

type awaitedPromise struct {
	key    string
	holder wire.DC
	done   func(named bool)
}

func newPromises(d *Directory) *Promises {
	p := &Promises{d: d, agreed: new(wire.Promises)}
	d.t.Get(lead.Progress, agreedPromisesKey, p.agreed)
	p.telling.Fire = func() {
		d.t.SaveProgress()
		d.renewEach()
	}
	return p
}

func (p *Promises) of(home wire.DC) *wire.Promises {
	if p.byHome[home] == nil {
		p.byHome[home] = new(wire.Promises)
		p.d.t.Get(lead.Progress, promisesPrefix+lead.Number(uint64(home)), p.byHome[home])
	}
	return p.byHome[home]
}

func (p *Promises) own() *wire.Promises { return p.of(p.d.t.DC()) }

func (p *Promises) save(home wire.DC, next *wire.Promises) {
	p.byHome[home] = next
	p.d.t.Put(lead.Progress, promisesPrefix+lead.Number(uint64(home)), next)
}

// firstVersion is above all that the shard may have given out and forgotten.
func (p *Promises) firstVersion() uint64 { return uint64(p.d.own().Life)<<32 + 1 }

func (p *Promises) change(edit func(next *wire.Promises)) {
	next := p.own().CloneVT()
	if edit(next); next.AllKinds || len(next.Kinds) > maxPromisedKinds {
		next.AllKinds, next.Kinds = true, nil
	}
	next.Version = max(next.Version+1, p.firstVersion())
	p.save(p.d.t.DC(), next)
	p.proposed = cmp.Or(p.proposed, next)
}

func (p *Promises) add(more *wire.Promises) {
	p.change(func(next *wire.Promises) {
		next.Kinds = slices.Compact(slices.Sorted(slices.Values(append(next.Kinds, more.Kinds...))))
		next.AllKinds, next.Holders = next.AllKinds || more.AllKinds, next.Holders|more.Holders
	})
}

func hashKind(key string) uint32 { return uint32(wire.HashKey(wire.KindOf(key))) }

func hashKey(key string) uint32 { return uint32(wire.HashKey(key) >> 32) }

func namesBoth(p *wire.Promises, key string, holder wire.DC) bool {
	return (hasName(p, hashKey(key)) || hasName(p, hashKind(key))) && quorum.Set(p.Holders).Has(holder)
}

// named does not trust what an earlier life agreed. That may have taken a name back, and these disks have forgotten it.
func (p *Promises) named(key string, holder wire.DC) bool {
	return p.d.t.ClusterVersion() < wire.Version3 || p.agreed.Version >= p.firstVersion() && namesBoth(p.agreed, key, holder)
}

// Expect begins what Name waits for, so that it can go on while the copy is made.
func (p *Promises) Expect(key string, holder wire.DC) {
	if own := p.own(); p.d.t.ClusterVersion() >= wire.Version3 && p.d.Serving() && !namesBoth(own, key, holder) {
		name := hashKey(key)
		if len(own.Kinds) >= maxPromisedKeys && !hasName(own, name) {
			name = hashKind(key)
		}
		p.add(&wire.Promises{Kinds: []uint32{name}, Holders: uint32(quorum.Of(holder))})
		p.d.t.Timers.Set(&p.telling, p.d.t.Now)
	}
}

// hashWaitingKind names a kind that always waits. It stands for every holder, so that no change of standby needs a majority.
func hashWaitingKind(kind string) uint32 {
	return uint32(wire.HashKey(kind + "/" + wire.MethodReplicated))
}

func hasName(p *wire.Promises, name uint32) bool {
	_, listed := slices.BinarySearch(p.Kinds, name)
	return listed || p.AllKinds
}

// NameWaitingKind reports whether a majority knows that a kind has always waited, and otherwise begins to tell it. Hosts say so too,
// but those that come back with old disks may have a program in which it does not. Such a name is never taken back.
func (p *Promises) NameWaitingKind(kind string) (named bool) {
	t, hash := p.d.t, hashWaitingKind(kind)
	if t.ClusterVersion() < wire.Version3 || hasName(p.agreed, hash) {
		return true
	}
	if p.d.Serving() && !hasName(p.own(), hash) {
		p.add(&wire.Promises{Kinds: []uint32{hash}})
		t.Timers.Set(&p.telling, t.Now)
	}
	return false
}

// Name calls done once a majority has saved the names of a key and a holder, which is usually at once, or with false if it is out of reach.
func (p *Promises) Name(key string, holder wire.DC, done func(named bool)) {
	if !p.standbys().Has(holder) {
		p.spareSince = 0
	}
	if named := p.named(key, holder); named || len(p.waiting) == maxAwaitedPromises {
		done(named)
		return
	}
	p.Expect(key, holder)
	p.waiting = append(p.waiting, awaitedPromise{key, holder, done})
}

func (p *Promises) standbys() (all quorum.Set) {
	for _, stream := range p.d.t.Progress.Streams {
		all = all.With(stream.Standby)
	}
	return all
}

// advance comes before each round of Renews. It takes back the names of former holders, once the standbys have all that those had.
func (p *Promises) advance() {
	own, standbys := p.own(), p.standbys()
	_, unsurveyed := p.d.Unsurveyed()
	switch {
	case own.Version == 0:
	case own.Version < p.firstVersion():
		p.add(own)
	case unsurveyed || quorum.Set(own.Holders)&^standbys == 0 || len(p.waiting) > 0:
		p.spareSince = 0
	case p.spareSince == 0:
		p.spareSince = p.d.t.OwnBeat()
	case p.CopiedPast(p.spareSince):
		p.change(func(next *wire.Promises) { next.Holders = uint32(standbys) })
		left := p.agreed.CloneVT()
		left.Holders, p.spareSince = left.Holders&uint32(standbys), 0
		p.agree(left)
	}
	p.answer()
}

func (p *Promises) agree(agreed *wire.Promises) {
	p.agreed, p.proposed = agreed, nil
	p.d.t.Put(lead.Progress, agreedPromisesKey, agreed)
}

// answer ends the waits that are over, or hopeless.
func (p *Promises) answer() {
	waiting := p.waiting
	p.waiting = nil
	for _, w := range waiting {
		if named := p.named(w.key, w.holder); named || p.d.NeedMajority() != nil {
			w.done(named)
		} else {
			p.waiting = append(p.waiting, w)
		}
	}
}

// newerThan returns a home's record for a message, or nil if the receiver has that version.
func (p *Promises) newerThan(home wire.DC, version uint64) *wire.Promises {
	if record := p.of(home); record.Version > version {
		return record
	}
	return nil
}

func (p *Promises) onRenew(from wire.DC, m *wire.Renew, answer *wire.Grant) {
	if m.Promises.GetVersion() > p.of(from).Version {
		p.save(from, m.Promises)
	}
	answer.PromisesVersion = p.of(from).Version
}

func (p *Promises) onGrant(from wire.DC, m *wire.Grant) {
	own, here := p.own(), p.d.t.DC()
	p.saved[from] = m.PromisesVersion
	for _, next := range [...]*wire.Promises{own, p.proposed} { // every version since the second has all of its names
		has := func(dc wire.DC) bool { return dc == here || next.Version <= p.saved[dc] && p.saved[dc] <= own.Version }
		if p.agreed.Version < next.GetVersion() && p.d.consensus.Voters.Quorum(p.d.t.Cluster.Those(has)) {
			if p.agree(next); next != own {
				p.proposed = own
			}
			p.answer()
		}
	}
}

func (p *Promises) onSurveyed(m *wire.Surveyed) {
	if m.Promises != nil && !p.d.Serving() {
		p.add(m.Promises)
	}
}

// AwaitedHolders are the datacenters that have yet to answer the rejoin, as of one moment. It may be used aside.
type AwaitedHolders struct {
	silent quorum.Set
	names  *wire.Promises
	life   uint32
}

// Awaited returns those of the present. There are none while the shard serves on an operator's word that its disks are current.
func (p *Promises) Awaited() AwaitedHolders {
	d := p.d
	return AwaitedHolders{d.peersThat(func(peer *peer) bool { return peer.unsurveyed() && !d.lost(peer) && d.Serving() }), p.own(), d.own().Life}
}

// For returns one that may have replicated writes which one of this home's actors lacks.
func (a AwaitedHolders) For(b *wire.Binding) (_ wire.DC, found bool) {
	for dc := range a.silent.All() {
		if b.HomeLife < a.life && (namesBoth(a.names, b.Key, dc) || hasName(a.names, hashWaitingKind(wire.KindOf(b.Key)))) {
			return dc, true
		}
	}
	return 0, false
}
