package directory

import (
	"strings"

	"berth.dev/berth/internal/wire"
)

// A lost datacenter looks like one that is cut off, so only an operator can say that it is lost.
// That is decided like anything else, as the next version of a key that no actor can have. The
// decision names the first life in that seat that is not lost, which a new datacenter may take up.
// Actors that came to an earlier life are orphans, and go to whoever next needs them.

const (
	lossPrefix = "/lost/"
	// unmetLives is how far a declaration reaches past the last life that its maker has met. A datacenter
	// that is cut off may have met later ones, which never served, and would wait for them for ever.
	unmetLives = 64
)

func (d *Directory) lossKey(dc wire.DC) string { return lossPrefix + d.name(dc) }

func isLoss(b *wire.Binding) bool { return strings.HasPrefix(b.Key, lossPrefix) }

func (d *Directory) loadLosses() {
	d.ownLossKey = d.lossKey(d.t.DC())
	for dc := range d.t.Cluster.Datacenters {
		d.firstLife = append(d.firstLife, d.Binding(d.lossKey(wire.DC(dc))).GetHomeLife())
	}
	d.countLosses()
}

func (d *Directory) noteLoss(b *wire.Binding) {
	if isLoss(b) {
		d.firstLife[b.Home] = b.HomeLife
		d.countLosses()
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

// tellLosses is for a peer that has finished its survey and still waits, perhaps for a datacenter that has been lost since;
// or one that asks for a life that is lost.
func (d *Directory) tellLosses(to *peer) {
	for _, dc := range d.consensus.Lost {
		d.tellLoss(to, dc)
	}
}

func (d *Directory) tellLoss(to *peer, dc wire.DC) {
	d.t.Send(to.addr(), &wire.Decided{Binding: d.Binding(d.lossKey(dc))})
}

// inQuestion reports whether this seat's own loss is being decided, and with it whose its older actors are.
// It must then answer no caller and grant no lease. It does vote, since the decision may need everyone.
func (d *Directory) inQuestion() bool { return d.InFlight(d.ownLossKey) }

func (d *Directory) lost(p *peer) bool { return p.seat.Life < d.firstLife[p.dc] }

// buried reports whether a disk with this beat last served in a life that has been declared lost.
// It may never take another, since that would take the seat from its replacement.
func (d *Directory) buried(dc wire.DC, beat uint64) bool {
	return beat > 0 && beat>>lifeShift < uint64(d.firstLife[dc])
}

// gone reports whether this shard's own data is buried. It then says nothing more to other datacenters.
func (d *Directory) gone() bool { return d.buried(d.t.DC(), d.own().Beat) }

func (d *Directory) orphan(b *wire.Binding) bool { return b.Live() && b.HomeLife < d.firstLife[b.Home] }

// hearing has a bit for each datacenter that has really spoken of late, if only to rejoin. Unlike Hears, it assumes nothing.
func (d *Directory) hearing() (bits uint32) {
	for _, p := range d.peers {
		if !d.lost(p) && d.t.Now-max(p.heardAt, p.surveyedAt) < silence {
			bits |= 1 << p.dc
		}
	}
	return bits
}

// DeclareLost returns nil once a datacenter has been declared lost. Until then it sets that
// going, if nobody hears the datacenter, and returns a retryable error.
func (d *Directory) DeclareLost(dc wire.DC) *wire.Error {
	p, key := d.peer(dc), d.lossKey(dc)
	if p == nil || d.hearing()&(1<<dc) != 0 {
		return wire.Errorf(wire.CodeStillHeard, "%s still hears %s", d.name(d.t.DC()), d.name(dc))
	}
	if err := d.NeedMajority(); err != nil {
		return err
	}
	for _, other := range d.peers {
		switch {
		case !d.Hears(other.dc):
		case d.t.Now-other.renewedAt > 2*renewEvery:
			return wire.Errorf(wire.CodeUnavailable, "still listening for %s", d.name(other.dc))
		case other.hears&(1<<dc) != 0:
			return wire.Errorf(wire.CodeStillHeard, "%s still hears %s", d.name(other.dc), d.name(dc))
		}
	}
	if d.lost(p) { // only now, since the others may have met a later life
		return nil
	}
	if !d.InFlight(key) {
		d.Propose(&wire.Binding{
			Key: key, Version: d.Binding(key).GetVersion() + 1, Destroyed: true, Home: dc, HomeLife: p.seat.Life + unmetLives,
		})
	}
	return &wire.Error{Code: wire.CodeUnavailable, Detail: "the datacenters have yet to agree", Maybe: true}
}

// adopts reports whether a query needs an orphan to have a home.
func (d *Directory) adopts(q *Query, b *wire.Binding) bool {
	return d.orphan(b) && (q.Need == Current || q.Need == Routable && (q.ID == "" || q.ID == b.Id))
}

// adopt claims an orphan for this datacenter, with its ID and without its state.
func (d *Directory) adopt(q *Query, record *wire.Record) {
	if err := d.mayClaim(q.Key, d.t.DC(), ""); err != nil {
		q.fail(err)
		return
	}
	d.t.Note("adopted an orphan")
	b := record.Binding
	claim := Successor(b)
	claim.Home, claim.HomeLife, claim.StateLost = d.t.DC(), d.own().Life, true
	claim.Generation = GenerationFloor(b, d.firstLife[b.Home])
	d.propose(record, claim, []*Query{q})
}
