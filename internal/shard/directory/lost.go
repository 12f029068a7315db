package directory

import (
	"errors"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A declaration of loss (see declare.go) names the first life in a seat that is not lost, which a new datacenter may take up.
// Earlier lives are ignored, and stop once they learn of it. Actors that came to an earlier life are orphans, and get a new
// home when they are next needed.

var errDeclaredLost = errors.New("has data from before its datacenter was declared lost: stop all of that datacenter's old nodes, " +
	"and keep their disks, from which `berth backup salvage` reads the writes that were never copied")

func (d *Directory) loadLosses() {
	for len(d.t.Progress.FirstLives) < len(d.t.Cluster.Datacenters) {
		d.t.Progress.FirstLives = append(d.t.Progress.FirstLives, 0)
	}
	d.firstLife = d.t.Progress.FirstLives
	d.countLosses()
}

// declarations returns a copy of the first lives, for a message.
func (d *Directory) declarations() []uint32 { return slices.Clone(d.firstLife) }

// declarationsIn returns the first lives that a message carries, if any, and the lives that its sender has met.
//
// Every message by which a shard can meet a life carries them. Otherwise a shard could meet a replacement without knowing
// of the declaration, take the lost datacenter's old disks for the replacement's next life, and drop the replacement.
func declarationsIn(m wire.Message) (firstLives []uint32, met []*wire.Seat) {
	switch m := m.(type) {
	case *wire.Renew:
		return m.FirstLives, m.Seats
	case *wire.Survey:
		return m.FirstLives, m.Seats
	case *wire.Surveyed:
		return m.Progress.GetFirstLives(), m.Progress.GetSeats()
	case *wire.LossPoll:
		return m.FirstLives, m.Seats
	case *wire.LossReport:
		return m.FirstLives, m.Seats
	}
	return nil, nil
}

// fromLostLife reports whether a frame's sender has been declared lost. Its declarations are ignored: one that succeeded is on
// a majority anyway, and one that only its own disk has could stop a datacenter that has long been serving again.
func (d *Directory) fromLostLife(f wire.Frame) bool {
	survey, _ := f.Body.(*wire.Survey)
	return f.FromLife < d.firstLife[f.From.DC()] || d.buried(f.From.DC(), survey.GetBeat())
}

// learnLosses takes in the declarations that another datacenter knows of, and the replacements that it has met.
// Without those, a shard that has lost its data would take a running replacement for lost, and rejoin without asking it.
func (d *Directory) learnLosses(firstLives []uint32, met []*wire.Seat) {
	for dc, first := range firstLives[:min(len(firstLives), len(d.firstLife))] { // either may have yet to hear of a datacenter
		d.learnLoss(wire.DC(dc), first)
	}
	for dc, seat := range met {
		if p := d.peer(wire.DC(dc)); p != nil && d.lost(p) && seat.Life >= d.firstLife[p.dc] {
			d.meet(p, seat.Life, seat.Nonce)
		}
	}
}

func (d *Directory) learnLoss(dc wire.DC, firstLife uint32) {
	if firstLife > d.firstLife[dc] {
		d.firstLife[dc] = firstLife
		d.t.SaveProgress()
		d.countLosses()
		if p := d.peer(dc); p != nil && d.lost(p) {
			d.dropSurvey(p)
		}
		d.Voters.onLifeEnded()
		d.Takeovers.onDeclared()
		d.Declared()
	}
}

func (d *Directory) countLosses() {
	d.consensus.Lost = nil
	for _, p := range d.peers {
		if d.lost(p) {
			d.consensus.Lost = append(d.consensus.Lost, p.dc)
		}
	}
}

func (d *Directory) lost(p *peer) bool {
	return p.seat.Life < d.firstLife[p.dc] || d.Closure.Retired(p.dc)
}

// buried reports whether a disk with this beat last served in a life that has been declared lost.
// It may never take another, since that would take the seat from its replacement.
func (d *Directory) buried(dc wire.DC, beat uint64) bool {
	return beat > 0 && beat>>lifeShift < uint64(d.firstLife[dc])
}

// gone reports whether this shard's own data is buried, has forked, or is retired. It then says nothing more to other datacenters.
func (d *Directory) gone() bool {
	return d.t.Progress.Forked || d.buried(d.t.DC(), d.own().Beat) || d.Closure.Retired(d.t.DC())
}

func (d *Directory) orphan(b *wire.Binding) bool { return b.Live() && b.HomeLife < d.firstLife[b.Home] }

// HomeIsLost reports whether b is a live actor whose home has been declared lost.
func (d *Directory) HomeIsLost(b *wire.Binding) bool { return d.orphan(b) }

// Orphan reports whether b is a live actor whose home has been declared lost, or whose failover lease has ended.
func (d *Directory) Orphan(b *wire.Binding) bool { return d.orphan(b) || d.Failover.Ended(b) }

// DeclaredSince reports whether the former home of an adoption has been declared lost by now.
func (d *Directory) DeclaredSince(a *wire.Adoption) bool { return a.HomeLife < d.firstLife[a.Home] }

// EverDeclared reports whether any datacenter that has had a seat has been declared lost.
func (d *Directory) EverDeclared(dc wire.DC) bool { return d.firstLife[dc] > 0 }

// Declarations returns a number that rises with each declaration of loss, and is 0 before the first.
func (d *Directory) Declarations() uint64 { return sumOf(d.firstLife) }

// Adoption describes the binding that b took an orphan from, or returns nil if the actor came to its home in another way.
// A move by an older release leaves the field set, but gives another generation.
func Adoption(b *wire.Binding) *wire.Adoption {
	a := b.GetAdoption()
	if a == nil || b.Generation != GenerationFloor(&wire.Binding{Generation: a.Generation, HomeLife: a.HomeLife}, a.FirstLife) {
		return nil
	}
	return a
}

// adopts reports whether a query needs an orphan to have a home.
func (d *Directory) adopts(q *Query, b *wire.Binding) bool {
	return d.Orphan(b) && (q.Need == Current || q.Need == Routable && (q.ID == "" || q.ID == b.Id))
}

// adopt proposes a new home for an orphan, with its ID. That home recovers the state, if any datacenter has a copy.
func (d *Directory) adopt(q *Query, record *wire.Record) {
	if err := d.NeedMajority(); err != nil {
		q.fail(err)
		return
	}
	b := record.Binding
	if !d.orphan(b) {
		if d.Failover.staysHome(b) {
			d.renewInPlace(q, record)
			return
		}
		if err := d.Failover.needCopies(b); err != nil {
			q.fail(err)
			return
		}
	}
	if err := d.NeedAllowed(d.t.DC(), q.Key); err != nil && (q.AdoptHere || err.Retryable()) {
		q.fail(err)
		return
	}
	if err := d.NeedMethod(d.t.DC(), q.Key, ""); err != nil && q.AdoptHere {
		q.fail(wire.Errorf(err.Code, "%s: start one there first, or name a datacenter that has one", err.Detail))
		return
	}
	home, err := d.homeForOrphan(q, b)
	if err != nil {
		// The actor exists, so its name is not unknown. The call can succeed once a host for it starts.
		q.fail(wire.Errorf(wire.CodeNoHost, "the actor's home is gone, and no datacenter in reach that may hold it runs %s: %s", wire.KindOf(q.Key), err.Detail))
		return
	}
	if err := d.MayPropose(q.Key); err != nil {
		q.fail(err)
		return
	}
	if d.Takeovers.awaited(b) || q.Adoptions != nil && !q.Adoptions.MayAdopt(b) {
		q.waitsItsTurn(b)
		return
	}
	firstLife := d.firstLife[b.Home]
	if !d.orphan(b) {
		d.t.Note("adopted an actor whose failover lease had ended")
		firstLife = d.Failover.firstLifeAfter(b)
	}
	d.t.Note("adopted an orphan")
	setting := d.t.StandbyOf(wire.NamespaceOf(b.Key))
	claim := adoption{
		home: home, life: d.t.Life(home), firstLife: firstLife, holds: d.Holds(), at: d.t.Wall(), copiedSince: setting.CopiedSince(),
	}.of(b)
	// A copy may lack writes that an earlier home has yet to find that it lost. A backup brings its own stays.
	if setting.Known && !setting.EverOn() {
		claim.Stays = nil
	}
	claim.FailoverLease = d.Failover.LeaseAfter(b, home)
	claim.Adoption.SeededUntil, claim.Adoption.Undeclared = d.Copies.SeededUntil(b), !d.orphan(b)
	d.propose(record, claim, []*Query{q})
}

// adoption is all that an orphan's next version depends on, beside the orphan.
type adoption struct {
	home        wire.DC
	life        uint32 // of that home
	firstLife   uint32 // of the former home: one in which it has never run the actor
	holds       Holds
	at          time.Time
	copiedSince uint64
}

// of returns the version that gives an orphan its next home.
//
// Every shard works out a takeover's versions with this for itself, and all must agree to the byte. So no change to it may alter
// what it gives for a takeover that an earlier release has decided.
func (a adoption) of(b *wire.Binding) *wire.Binding {
	next := Successor(b)
	next.Home, next.HomeLife, next.StateLost = a.home, a.life, true
	next.LostLives = a.holds.Losses(b)
	next.NoteDeparture(b.Home, a.at) // or the replacement's next backup would lack it, and yet be whole
	next.Generation = GenerationFloor(b, a.firstLife)
	next.Adoption = &wire.Adoption{
		Home: b.Home, HomeLife: b.HomeLife, Generation: b.Generation, StateLost: b.StateLost, FirstLife: a.firstLife,
		FailoverLease: b.FailoverLease, Earlier: earlierAdoptions(b), CopiedSince: a.copiedSince,
	}
	return next
}

// waitsItsTurn answers a query for an orphan that cannot have its next home just yet. Its gateway asks again.
func (q *Query) waitsItsTurn(b *wire.Binding) {
	q.Done(Result{Binding: b, Err: &wire.Error{
		Code: wire.CodeUnavailable, Detail: "the actor's home is gone, and the actor waits its turn for another", Maybe: q.claimed != "",
	}})
}

// renewInPlace leaves an actor whose failover lease has ended with its home and its state, under that home's next lease.
func (d *Directory) renewInPlace(q *Query, record *wire.Record) {
	if err := d.MayPropose(q.Key); err != nil {
		q.fail(err)
		return
	}
	d.t.Note("left an orphan with a home that came back during its failover")
	claim := Successor(record.Binding)
	claim.FailoverLease = d.Failover.LeaseAfter(claim, claim.Home)
	d.propose(record, claim, []*Query{q})
}
