package directory

import (
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// A datacenter that is added has no vote, so adding it changes no quorum. The first shard decides its place in the list, and
// the roster spreads that. The newcomer starts on empty disks, and rejoins as the replacement of a lost datacenter does. That
// takes an answer from every other, so all of them know of it before it serves. See journal/adding-a-datacenter.md.

// datacentersKey has the roster as of the last datacenter that was added. No actor can have it.
const datacentersKey = "/datacenters"

// Datacenters returns the last roster that was decided, or nil.
func (d *Directory) Datacenters() *wire.Roster { return d.Binding(datacentersKey).GetRoster() }

// ProposeDatacenters claims the next version of that, unless one is in flight. It refuses while the newcomer could not rejoin.
func (d *Directory) ProposeDatacenters(next *wire.Roster) *wire.Error {
	if err := d.needEveryone(); err != nil {
		return err
	}
	if !d.InFlight(datacentersKey) {
		d.Propose(&wire.Binding{Key: datacentersKey, Version: d.Binding(datacentersKey).GetVersion() + 1, Destroyed: true, Roster: next})
	}
	return nil
}

// needEveryone returns an error unless every datacenter that is not lost serves, and is in reach.
func (d *Directory) needEveryone() *wire.Error {
	if silent := d.silent(); silent != 0 {
		return wire.Errorf(wire.CodeUnavailable, "shard %d waits to hear from %s: start it, or declare it lost", d.t.Shard, d.t.Cluster.List(wire.Within(silent)))
	}
	return d.NeedMajority()
}

// Grow takes up a cluster that has more datacenters.
func (d *Directory) Grow(c *cluster.Cluster) {
	d.t.Note("met an added datacenter")
	known := len(d.peers)
	d.t.Grow(c)
	d.seatPeers()
	d.loadLosses()
	for _, p := range d.peers[known:] {
		p.seat.SurveyedLosses = sumOf(d.firstLife) // it knows only what the others have told it
		if !d.Serving() {
			d.mustSurvey(p)
		}
	}
	if !d.Serving() {
		d.restartSurveys() // the answers so far do not say which of its lives the others have met
	}
	d.shareLives()
	d.t.SaveProgress()
}

// seatPeers makes a peer of each other datacenter that is not one yet.
func (d *Directory) seatPeers() {
	d.consensus.Ranks = nil
	for i, datacenter := range d.t.Cluster.Datacenters {
		d.consensus.Ranks = append(d.consensus.Ranks, datacenter.Rank)
		if dc := wire.DC(i); dc != d.t.DC() && d.peer(dc) == nil {
			d.peers = append(d.peers, newPeer(dc, d.t.Progress.Seats[dc], d.t.PeerLists))
		}
	}
}

func (d *Directory) wasAdded(dc wire.DC) bool { return d.t.Cluster.Datacenters[dc].Added }

// isNewcomer reports whether this shard is empty only because it has never served, as far as anyone has shown.
// It then has no loss to report, and no actor to hold for a restore.
func (d *Directory) isNewcomer() bool {
	return !d.Serving() && d.own().Beat == 0 && d.wasAdded(d.t.DC()) && !d.t.Progress.LossWitnessed && !d.EverDeclared(d.t.DC())
}

// checkNewcomer takes a binding or a claim that names this home for a witness. A newcomer may have run an actor, and lost its
// disks, before any other datacenter had heard a beat of it.
func (d *Directory) checkNewcomer(b *wire.Binding) {
	if d.isNewcomer() && d.Owns(b) {
		d.WitnessLoss()
	}
}

// skipToFirstFeed spares this shard a survey of all the bindings of a newcomer. If that is in its first life, and has trimmed
// nothing, its feed has all that it ever decided.
func (d *Directory) skipToFirstFeed(p *peer, tail uint64) {
	if d.wasAdded(p.dc) && tail == 1<<lifeShift {
		p.seat.Applied = max(p.seat.Applied, tail)
	}
}
