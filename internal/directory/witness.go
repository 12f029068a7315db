package directory

import (
	"cmp"

	"berth.dev/berth/internal/wire"
)

// A disk cannot tell that it is old, but others can: they remember how far the shard had come when they last heard from it.
// Whoever remembers more than the shard does is a witness of a loss.

// witnessLoss saves that data has been lost. The shard reports that at the end of its next rejoin.
func (d *Directory) witnessLoss() {
	if d.Serving() { // the writes were lost before some earlier rejoin, however new the disks are now
		d.witnessLossSince(d.t.Progress.FirstGap)
	} else {
		d.witnessLossSince(d.t.Progress.CompleteUntil)
	}
}

// NoteForgottenWrite saves that the shard lacks a write which it must once have committed. That does not show which rejoin
// lost it, so the loss is dated at the first, unless a witness has given a date.
func (d *Directory) NoteForgottenWrite() {
	if progress := &d.t.Progress; !progress.LossWitnessed {
		d.witnessLossSince(cmp.Or(progress.FirstGap, progress.CompleteUntil))
	}
}

// witnessLossSince is witnessLoss for writes that may be missing from a time on. Actors are told the earliest such time.
func (d *Directory) witnessLossSince(since uint64) {
	progress, since := &d.t.Progress, max(1, since)
	if !progress.LossWitnessed || since < progress.MissingSince {
		progress.LossWitnessed, progress.MissingSince = true, since
		d.t.SaveProgress()
	}
}

// lostData reports whether this shard is empty, or a witness has shown that it lost data.
func (d *Directory) lostData() bool { return d.own().Beat == 0 || d.t.Progress.LossWitnessed }

// lossAlreadyReported reports whether the present life began, in the store's present epoch, with a report of lost data.
// That report covers whatever a replica that returns later has. One from an earlier epoch does not: the first leader after
// a takeover is still in the life before it.
func (d *Directory) lossAlreadyReported() bool {
	progress := &d.t.Progress
	return d.own().Life > 0 && progress.LossReportedIn == d.own().Life && progress.LossReportedEpoch == d.t.Epoch
}

// Outdated reports that a shard which serves has turned out to have lost data, or to have been declared lost, or cannot
// finish its rejoin while its actors run. It must stop, and be opened again as suspect.
func (d *Directory) Outdated() bool {
	return d.ServingAsHome() && (d.t.Progress.LossWitnessed || d.mustReopen || d.gone())
}

// Witness takes in the highest of this shard's beats that a host has heard.
func (d *Directory) Witness(beat uint64) {
	if beat > d.own().Beat {
		d.witnessLoss()
	}
}

// lifeStart returns the beat and the position at which the present life starts, which are above all those of an earlier one.
func (d *Directory) lifeStart() uint64 { return uint64(d.own().Life) << lifeShift }

// lifeOf returns the life to which a beat or a position belongs.
func lifeOf(beat uint64) uint32 { return uint32(beat >> lifeShift) }

// servedLife returns the last life in which this shard finished a rejoin, as far as its disk knows.
func (d *Directory) servedLife() uint32 { return lifeOf(d.own().Beat) }

// raiseBeat raises this shard's beat, for the next Renews to tell. A peer is told nothing new until it has shown this leader
// what it has heard. Otherwise a shard on old disks could count past its witnesses while it is cut off from them.
func (d *Directory) raiseBeat() {
	d.own().Beat++
	for _, p := range d.peers {
		if p.echoed {
			p.seat.Told = d.own().Beat
		}
	}
	d.t.SaveProgress()
}

// BeatFor raises this shard's beat, and returns it for another datacenter to remember. It must be durable before it is sent.
func (d *Directory) BeatFor(dc wire.DC) uint64 {
	d.own().Beat++
	d.peer(dc).seat.Told = d.own().Beat
	d.t.SaveProgress()
	return d.own().Beat
}

// onEcho takes from a Grant the highest beat that a peer has heard.
func (d *Directory) onEcho(from *peer, m *wire.Grant) {
	if m.Beat > from.seat.Told {
		d.witnessLoss()
	} else if m.HolderTerm == d.t.NumberInLife() {
		from.echoed = true
	}
}

// checkWitness compares what a peer remembers, by the first page of its answer to a survey, with what this shard's disk
// said when the rejoin began.
func (d *Directory) checkWitness(p *peer, first *wire.Surveyed) {
	if !p.unsurveyed() {
		return
	}
	heard, had := first.Progress.Seats[d.t.DC()], p.seat.Unsurveyed
	// A position in a later life's feed proves nothing, since the peer may have surveyed this shard meanwhile.
	aheadInFeed := heard.Applied > had.Head && heard.Applied>>lifeShift == had.Head>>lifeShift
	if heard.Beat > p.seat.Told || aheadInFeed || first.Marked.GetLogHead() > had.LogHead {
		d.witnessLossSince(had.CompleteUntil)
	}
}

// checkForgottenChange is for a version that is in flight at a peer, and of which this shard knows nothing. Only the home
// proposes the successor of a live binding, and it saves its vote first. So if the actor is homed here, that vote was lost.
func (d *Directory) checkForgottenChange(key string) {
	if d.Owns(d.Binding(key)) {
		d.NoteForgottenWrite()
	}
}
