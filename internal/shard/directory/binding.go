package directory

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Binding returns the last version of a key that is known here to be decided, or nil.
func (d *Directory) Binding(key string) *wire.Binding { return d.record(key).Binding }

// Owns reports whether b is a live actor of this datacenter. One whose failover lease has ended still is, though it may not run.
func (d *Directory) Owns(b *wire.Binding) bool { return b.Live() && b.Home == d.t.DC() && !d.orphan(b) }

// record returns a key's record, whose Binding is nil if it has none.
func (d *Directory) record(key string) *wire.Record {
	if v := d.open[key]; v != nil {
		return v.record
	}
	r := new(wire.Record)
	if value := d.stored(key); value != nil {
		lead.Decode(value, r)
		r.Binding.Key = key
	} else if d.Deletions.covers(key) {
		r.Binding = wire.ErasedBinding(key)
	}
	return r
}

// Expect is lead.Term.Want for a key's binding.
func (d *Directory) Expect(key string) (atHand bool) {
	return d.open[key] != nil || d.cache.Get(key) != nil || d.filter.rulesOut(key) || d.t.Want(lead.Bindings, key)
}

// stored returns a key's encoded record, or nil, from the cheapest place that knows.
func (d *Directory) stored(key string) []byte {
	if value := d.cache.Get(key); value != nil || d.filter.rulesOut(key) {
		return value
	}
	value, ok := d.t.Read(lead.Bindings, key)
	if ok {
		d.cache.Put(key, value)
	} else {
		d.filter.extend(d.t)
	}
	return value
}

// Learn takes in a decision that was made durable elsewhere. An old or nil one is ignored.
func (d *Directory) Learn(b *wire.Binding) {
	if b.Erased() {
		d.Deletions.erase(b.Key)
	} else if b != nil {
		d.learn(b, false)
	}
}

// learn is the only place where a binding is written. It then tells the feed, the home, and the queries that waited for it.
// Those may end the batch, so the caller must have written all that belongs together.
func (d *Directory) learn(b *wire.Binding, decidedHere bool) {
	record := d.record(b.Key)
	old := record.Binding
	if b.Version <= old.GetVersion() {
		return
	}
	// A lost home that still runs may hear of an adoption before the declaration. If it went on without that actor,
	// it would tell its standby that the copies are complete up to a time after the actor's last writes.
	if a := Adoption(b); a != nil && !a.Undeclared {
		d.learnLoss(a.Home, a.FirstLife)
	}
	stored := &wire.Record{Binding: b.CloneVT(), VacatedAt: record.VacatedAt}
	stored.Binding.Key = ""
	// Note the time if an actor has ended, or may have in a version that was skipped. See Result.SettledMs.
	firstAfterVacancy := !old.Live() && b.Version == old.GetVersion()+1
	if b.Destroyed || b.Id != old.GetId() && !firstAfterVacancy {
		stored.VacatedAt = uint64(d.t.Age().Milliseconds())
	}
	value := wire.Marshal(stored)
	d.t.PutValue(lead.Bindings, b.Key, value)
	d.countBinding(old, b)
	d.logChange(b)
	d.cache.Drop(b.Key)       // Put ignores a record that is too long, and the old one must not outlive it
	d.cache.Put(b.Key, value) // a key that has just been created or moved is likely to be used soon
	if old == nil {
		d.filter.add(wire.HashKey(b.Key))
	}

	// A decision goes in the feed of whoever made it. A home's feed also has every change to its actors, whoever decided it: its
	// leases rest on that. Namespaces, holds, voters, failovers and takeovers go in every feed, since nobody ever asks a majority for them, and they
	// would otherwise be lost with the datacenter that decided them.
	if d.Serving() && (decidedHere || d.Owns(old) || b.Namespace != nil || b.Key == holdKey || b.Key == closedKey || b.Roster != nil || b.Failover != nil || b.Takeovers != nil) {
		d.publish(b)
	}
	switch {
	case b.Namespace != nil:
		d.namespaces.put(b.Namespace)
	case b.Key == holdKey:
		d.hold = b.CloneVT()
	case b.Key == closedKey:
		d.Closure.adopt(b.Closure)
	case b.Key == votersKey:
		d.Voters.adopt(b.Roster)
	case b.Key == takeoversKey:
		d.Takeovers.adopt(b)
	}
	d.checkNewcomer(b)
	d.announce(record, b)
}

// announce tells the home, and the queries that waited, of the version that follows a record.
func (d *Directory) announce(record *wire.Record, b *wire.Binding) {
	waiting := d.closeVersion(b.Key)
	d.dropMark(b.Key)
	d.Changed(record, b)
	for _, q := range waiting {
		d.t.FlushIfFull() // each is a request of its own, and may write
		d.advance(q)
	}
}

// Successor returns a claim on the version after b that changes nothing yet.
func Successor(b *wire.Binding) *wire.Binding {
	next := b.CloneVT()
	next.Version, next.Token = b.Version+1, 0
	return next
}
