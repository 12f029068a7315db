package directory

import (
	"berth.dev/berth/internal/shard/consensus"
	"berth.dev/berth/internal/wire"
)

// begin makes this datacenter's claim on a version. One that does not vote has no fast path of its own, so it offers the claim
// to the nearest voter. If that does not answer, the version hangs, and is finished with an ordinary ballot.
func (d *Directory) begin(v *version, claim *wire.Binding) {
	var out consensus.Output
	if voter := d.nearestVoter(); voter != nil {
		d.t.Note("offered a claim to a voter")
		out = v.instance.Offer(voter.dc, claim)
	} else {
		out = v.instance.Propose(claim)
	}
	d.carryOut(v, out)
}

// nearestVoter returns nil if an offer would be no faster than this datacenter's own ballot, or no voter has answered yet.
func (d *Directory) nearestVoter() (nearest *peer) {
	voters := d.consensus.Voters
	if voters.Changing() || voters.Present.Has(d.t.DC()) {
		return nil
	}
	for _, p := range d.peers {
		if voters.Present.Has(p.dc) && d.Hears(p.dc) && p.trip.samples > 0 && (nearest == nil || p.trip.time < nearest.trip.time) {
			nearest = p
		}
	}
	return nearest
}
