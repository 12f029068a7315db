package directory

import (
	"math"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// silence is how long a datacenter goes unheard before it is counted out. It outlasts an election there.
	silence = 2500 * time.Millisecond
	// never is the time of what has not happened in this term.
	never = time.Duration(math.MinInt64 / 2)
)

// peer is this shard in another datacenter.
type peer struct {
	dc   wire.DC
	seat *wire.Seat // its part of Progress, which is on disk

	heardAt time.Duration    // when it last sent anything as a serving shard
	spokeAt time.Duration    // when it last sent anything, even while it or this shard was rejoining
	report  *wire.LossReport // its latest, if any

	// What its last Renew said.
	methods    []string // its catalog, sorted
	methodsSum uint64   // the checksum of that
	hasMethods uint64   // the checksum of this datacenter's catalog, as it has it
	newest     []*wire.Newest

	survey  *survey // of its bindings, if one is under way
	feed    peerFeed
	held    heldLease // from it
	granted grants    // to it
}

func newPeer(dc wire.DC, seat *wire.Seat) *peer {
	return &peer{dc: dc, seat: seat, heardAt: never, spokeAt: never}
}

func (p *peer) addr() wire.Addr { return wire.LeaderAddr(p.dc) }

func (d *Directory) peer(dc wire.DC) *peer {
	for _, p := range d.peers {
		if p.dc == dc {
			return p
		}
	}
	return nil
}

// Hears reports whether another datacenter has been heard of late. One that has had no time to speak yet counts as heard.
func (d *Directory) Hears(dc wire.DC) bool {
	p := d.peer(dc)
	return p != nil && !d.lost(p) && d.t.Now-max(p.heardAt, d.listeningSince) < silence
}

// NeedMajority returns an error if this datacenter knows that it cannot reach a majority.
func (d *Directory) NeedMajority() *wire.Error {
	heard := 1
	for _, p := range d.peers {
		if d.Hears(p.dc) {
			heard++
		}
	}
	if heard >= d.t.Cluster.Majority() {
		return nil
	}
	return d.noMajority(heard)
}

func (d *Directory) noMajority(heard int) *wire.Error {
	return wire.Errorf(wire.CodeNoMajority, "%s reaches %d of %d datacenters, itself included",
		d.name(d.t.DC()), heard, len(d.peers)+1)
}

func (d *Directory) name(dc wire.DC) string { return d.t.Cluster.Datacenters[dc].Name }

// broadcast sends to every other datacenter, once everything written so far is durable.
func (d *Directory) broadcast(m wire.Message) {
	for _, p := range d.peers {
		d.t.Send(p.addr(), m)
	}
}
