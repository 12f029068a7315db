package directory

import (
	"math"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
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

	heardAt    time.Duration    // when it last sent anything as a serving shard
	spokeAt    time.Duration    // when it last sent anything, even while it or this shard was rejoining
	report     *wire.LossReport // its latest, if any
	answeredAt time.Duration    // when it last answered a Survey

	// What its last Renew said.
	methods      heardList[string] // its catalog, sorted
	newest       heardList[*wire.Newest]
	sentMethods  sentList[string]
	sentNewest   sentList[*wire.Newest]
	majorityTrip time.Duration

	votersKnown, votersPassed uint64 // the highest that its present life has said

	surveysSince uint64 // the position in our change log at which its next survey would start
	echoed       bool   // it has told this leader the highest beat that it has heard

	trip shortestTrip

	savedMarks *wire.Grant // its record in lead.PeerMarks, once that has been read

	confirmedFounding bool // see founding.go

	survey  *survey // of its bindings, if one is under way
	feed    peerFeed
	held    heldLease // from it
	granted grants    // to it
}

func newPeer(dc wire.DC, seat *wire.Seat, lists *lead.PeerLists) *peer {
	return &peer{
		dc: dc, seat: seat, heardAt: never, spokeAt: never, answeredAt: never,
		methods: heardList[string]{cache: &lists.Methods, from: dc}, newest: heardList[*wire.Newest]{cache: &lists.Newest, from: dc},
	}
}

func (p *peer) addr() wire.Addr { return wire.LeaderAddr(p.dc) }

// unsurveyed reports whether the peer has yet to answer the survey of this shard's last rejoin.
func (p *peer) unsurveyed() bool { return p.seat.Unsurveyed != nil }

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
	return p != nil && d.hears(p)
}

func (d *Directory) hears(p *peer) bool {
	return !d.lost(p) && !p.unsurveyed() && d.t.Now-max(p.heardAt, d.listeningSince) < silence
}

// HeardEveryone reports whether each datacenter that is not lost has been heard to serve, and more lately than any can
// have been that is declared lost by now.
func (d *Directory) HeardEveryone() bool {
	return d.peersThat(func(p *peer) bool { return !d.lost(p) && (p.heardAt == 0 || d.t.Now-p.heardAt >= silence/2) }) == 0
}

// HeardMajorityLately is stricter than NeedMajority: it is false once a majority has missed two renewals.
func (d *Directory) HeardMajorityLately() bool {
	lately := func(p *peer) bool { return d.hears(p) && d.t.Now-p.heardAt < silence/2 }
	return d.consensus.Voters.Quorum(d.peersThat(lately).With(d.t.DC()))
}

// silent returns the datacenters that are not lost, and have not been heard to serve of late. Unlike Hears, it assumes nothing.
func (d *Directory) silent() quorum.Set {
	return d.peersThat(func(p *peer) bool { return !d.lost(p) && d.t.Now-p.heardAt >= silence })
}

// upToDateUntil returns a position in the peer's change log before which this shard lacks nothing. The peer keeps the rest.
func (p *peer) upToDateUntil() uint64 {
	return min(p.seat.SurveySince, p.seat.Followed, p.seat.FollowedBeforeLoss)
}

// Unsurveyed returns a datacenter that has yet to answer this shard's last rejoin, and has not been declared lost.
func (d *Directory) Unsurveyed() (_ wire.DC, found bool) {
	for _, p := range d.peers {
		if p.unsurveyed() && !d.lost(p) {
			return p.dc, true
		}
	}
	return 0, false
}

// NeedMajority returns an error if this datacenter knows that it cannot reach a majority.
func (d *Directory) NeedMajority() *wire.Error {
	if !d.Serving() {
		return wire.Errorf(wire.CodeNoMajority, "%s serves only its own actors until it has rejoined the other datacenters", d.name(d.t.DC()))
	}
	heard := d.peersThat(d.hears).With(d.t.DC())
	if d.consensus.Voters.Quorum(heard) {
		return nil
	}
	return d.noMajority(heard)
}

func (d *Directory) noMajority(heard quorum.Set) *wire.Error {
	return wire.Errorf(wire.CodeNoMajority, "%s reaches %s", d.name(d.t.DC()), d.t.Cluster.Tally(d.consensus.Voters, heard, "itself"))
}

func (d *Directory) peersThat(match func(*peer) bool) (s quorum.Set) {
	for _, p := range d.peers {
		if match(p) {
			s = s.With(p.dc)
		}
	}
	return s
}

func (d *Directory) name(dc wire.DC) string { return d.t.NameOf(dc) }

// broadcast sends to every other datacenter, once everything written so far is durable.
// It leaves out those that have yet to be surveyed, so as not to overwrite what they remember of the last life.
func (d *Directory) broadcast(m wire.Message) { d.sendTo(d.t.Cluster.Everyone(), m) }

// sendTo is broadcast to only some datacenters.
func (d *Directory) sendTo(some quorum.Set, m wire.Message) {
	for _, p := range d.peers {
		if some.Has(p.dc) && !p.unsurveyed() {
			d.t.Send(p.addr(), m)
		}
	}
}
