package directory

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/consensus"
	"berth.dev/berth/internal/wire"
)

// begin makes this datacenter's claim on a version. One that does not vote has no fast path of its own, so it offers the claim
// to a voter. If that does not answer, the version hangs, and is finished with an ordinary ballot.
func (d *Directory) begin(v *version, claim *wire.Binding) {
	var out consensus.Output
	if voter := d.quickestVoter(); voter != nil {
		d.t.Note("offered a claim to a voter")
		out = v.instance.Offer(voter.dc, claim)
	} else {
		out = v.instance.Propose(claim)
	}
	d.carryOut(v, out)
}

// quickestVoter returns the one by way of which a claim is decided soonest. The nearest may be far from the other voters.
// It returns nil if an offer would be no faster than this datacenter's own ballot, or no voter has answered yet.
func (d *Directory) quickestVoter() (quickest *peer) {
	voters := d.consensus.Voters
	if voters.Changing() || voters.Present.Has(d.t.DC()) {
		return nil
	}
	for _, p := range d.peers {
		usable := voters.Present.Has(p.dc) && d.hears(p) && p.trip.samples > 0
		if usable && (quickest == nil || p.trip.time+p.majorityTrip < quickest.trip.time+quickest.majorityTrip) {
			quickest = p
		}
	}
	return quickest
}

// majorityTripFor returns this datacenter's round trip to the nearest majority in reach, if a peer has any use for that.
func (d *Directory) majorityTripFor(asker *peer) (trip time.Duration) {
	voters, reached := d.consensus.Voters, quorum.Of(d.t.DC())
	if voters.Present.Has(asker.dc) || !voters.Present.Has(d.t.DC()) {
		return 0
	}
	for _, p := range slices.SortedFunc(slices.Values(d.peers), func(a, b *peer) int { return cmp.Compare(a.trip.time, b.trip.time) }) {
		if !voters.Quorum(reached) && d.hears(p) {
			trip, reached = p.trip.time, reached.With(p.dc)
		}
	}
	if !voters.Quorum(reached) {
		return silence
	}
	return trip
}
