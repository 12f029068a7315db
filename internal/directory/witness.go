package directory

import (
	"cmp"
	"slices"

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
	if beat <= d.own().Beat {
		return
	}
	d.witnessLoss()
	// A life that served on an operator's word is known only to its hosts. To take it again would repeat its terms and generations.
	if life := uint32(beat >> lifeShift); !d.Serving() && life >= d.own().Life {
		d.tryLife(life + 1)
	}
}

// A host's hint makes a shard skip hintLeap lives, once in a term. It keeps hints of at most maxHints different lives.
const hintLeap, maxHints = 16, 256

// Hint takes in a beat that a host cannot prove, as none can once the shard's secret has gone with its disks. The host may be
// lying, so that shows no loss. But if a loss is certain, it costs little to avoid the life that the host names.
func (d *Directory) Hint(beat uint64) {
	life := uint32(beat >> lifeShift)
	if len(d.hintedLives) < maxHints && !slices.Contains(d.hintedLives, life) {
		d.hintedLives = append(d.hintedLives, life)
	}
}

func (d *Directory) mayRepeatHintedLife() bool {
	own := d.own().Life
	return d.lostData() && !d.leapt && slices.ContainsFunc(d.hintedLives, func(life uint32) bool { return life >= own && life-own < hintLeap })
}

// FirstBeat returns the beat at which the present life starts, which is above every beat of an earlier one.
func (d *Directory) FirstBeat() uint64 { return uint64(d.own().Life) << lifeShift }

// raiseBeat raises this shard's beat, for the next Renews to tell. A peer is told nothing new until it has shown this leader
// what it has heard. Otherwise a shard on old disks could count past its witnesses while it is cut off from them.
func (d *Directory) raiseBeat() {
	d.t.Beat()
	for _, p := range d.peers {
		if p.echoed {
			p.seat.Told = d.own().Beat
		}
	}
	d.t.SaveProgress()
}

// BeatFor raises this shard's beat, and returns it for another datacenter to remember. It must be durable before it is sent.
func (d *Directory) BeatFor(dc wire.DC) uint64 {
	d.t.Beat()
	d.peer(dc).seat.Told = d.own().Beat
	d.t.SaveProgress()
	return d.own().Beat
}

// onEcho takes from a Grant the highest beat that a peer has heard.
func (d *Directory) onEcho(from *peer, m *wire.Grant) {
	if m.Beat > from.seat.Told {
		d.witnessLoss()
	} else if m.HolderTerm == d.t.Number() {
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
