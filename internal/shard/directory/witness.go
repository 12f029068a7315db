package directory

import (
	"cmp"
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A disk cannot tell that it is old, but others can: they remember how far the shard had come when they last heard from it.
// Whoever remembers more than the shard does is a witness of a loss.

// thisRejoin stands for the life in which a loss is reported.
const thisRejoin = math.MaxUint32

// gap is what a witness shows of a loss.
type gap struct {
	since uint64 // writes may be missing from this time on
	// The first life that lacked them is between these two. Only the actors that lived through its rejoin are affected.
	earliest, latest uint32
}

// gapAfter describes the loss of writes that were made in the given life.
func (d *Directory) gapAfter(life uint32, since uint64) gap {
	if life >= d.servedLife() {
		return gap{since, thisRejoin, thisRejoin}
	}
	return gap{since, life + 1, life + 1}
}

// gapSince is gapAfter for writes that were made in the given life or any later one.
func (d *Directory) gapSince(life uint32, since uint64) gap {
	g := d.gapAfter(life, since)
	g.latest = thisRejoin
	return g
}

// WitnessLoss saves that data of the present life has been lost. The shard reports that at the end of its next rejoin.
func (d *Directory) WitnessLoss() {
	if d.Serving() { // the writes may have been lost before some earlier rejoin, however new the disks are now
		d.witnessGap(d.gapAfter(d.servedLife(), d.t.Progress.FirstGap))
	} else {
		d.witnessGap(d.gapAfter(d.servedLife(), d.t.Progress.CompleteUntil))
	}
}

// NoteLostCopy saves that the shard lacks the state of an actor that moved here.
func (d *Directory) NoteLostCopy(b *wire.Binding) {
	d.witnessGap(d.gapAfter(b.HomeLife, d.dateOfUndatedLoss()))
}

// dateOfUndatedLoss is for a witness that shows no time. The loss is dated at the first rejoin, unless another witness has dated it.
func (d *Directory) dateOfUndatedLoss() uint64 {
	progress := &d.t.Progress
	if progress.LossWitnessed {
		return progress.MissingSince
	}
	return cmp.Or(progress.FirstGap, progress.CompleteUntil)
}

// witnessGap saves that data has been lost. The report covers all that the witnesses have shown until then.
func (d *Directory) witnessGap(g gap) {
	progress := &d.t.Progress
	g.since = max(1, g.since)
	if progress.LossWitnessed {
		known := gap{progress.MissingSince, progress.MissingEarliestLife, progress.MissingLatestLife}
		g = gap{min(g.since, known.since), min(g.earliest, known.earliest), max(g.latest, known.latest)}
		if g == known {
			return
		}
	}
	progress.LossWitnessed = true
	progress.MissingSince, progress.MissingEarliestLife, progress.MissingLatestLife = g.since, g.earliest, g.latest
	if !d.Serving() { // or else it is about to be opened again
		d.forgetBeatsIfEmpty()
	}
	d.t.SaveProgress()
}

// maxRejoins bounds Progress.Rejoins.
const maxRejoins = 32

// noteRejoin remembers the first rejoin of each epoch, for a replica that returns from an earlier one.
func (d *Directory) noteRejoin() {
	rejoins := d.t.Progress.Rejoins
	if len(rejoins) > 0 && rejoins[len(rejoins)-1].Epoch == d.t.Epoch {
		return
	}
	rejoins = append(rejoins, &wire.Rejoin{Epoch: d.t.Epoch, Life: d.own().Life, CompleteUntil: d.t.Progress.CompleteUntil})
	d.t.Progress.Rejoins = rejoins[max(0, len(rejoins)-maxRejoins):]
}

// gapOfReplica describes the commits with which a replica has returned, and reports whether it is known which rejoin lost them.
func (d *Directory) gapOfReplica() (g gap, exact bool) {
	rejoins := d.t.Progress.Rejoins
	i := slices.IndexFunc(rejoins, func(r *wire.Rejoin) bool { return r.Epoch >= d.t.LostEpochEnd })
	switch {
	case d.t.LostEpochEnd == 0 || i == 0 && len(rejoins) == maxRejoins:
		return d.gapSince(0, cmp.Or(d.t.Progress.FirstGap, d.t.Progress.CompleteUntil)), false
	case i < 0:
		return gap{d.t.Progress.CompleteUntil, thisRejoin, thisRejoin}, true
	}
	return gap{rejoins[i].CompleteUntil, rejoins[i].Life, rejoins[i].Life}, true
}

// checkReplica takes the store's word that a replica has returned with commits that the shard went on without.
//
// Another witness may have shown the same loss already. A report counts for that only if it began the present life, in the
// store's present epoch: the first leader after a takeover is still in the life before it.
func (d *Directory) checkReplica() {
	progress := &d.t.Progress
	g, exact := d.gapOfReplica()
	reported := d.own().Life > 0 && progress.LossReportedIn == d.own().Life && progress.LossReportedEpoch == d.t.Epoch
	earliest := g.earliest
	if !exact && len(progress.Rejoins) > 0 && len(progress.Rejoins) < maxRejoins {
		earliest = progress.Rejoins[0].Life // any takeover on record may have left the replica out, and not only the one reported
	}
	covered := progress.MissingLatestLife >= min(g.latest, d.own().Life) && progress.MissingEarliestLife <= earliest
	if !reported || !covered {
		d.witnessGap(g)
	}
}

// lostData reports whether this shard is empty, or a witness has shown that it lost data.
func (d *Directory) lostData() bool { return d.own().Beat == 0 || d.t.Progress.LossWitnessed }

// Outdated reports that a shard which serves has turned out to have lost data, or to have been declared lost, or cannot
// finish its rejoin while its actors run. It must stop, and be opened again as suspect.
func (d *Directory) Outdated() bool {
	return d.ServingAsHome() && (d.t.Progress.LossWitnessed || d.mustReopen || d.gone())
}

// UnreportedSkips returns the beats that this shard has left out at rejoins and vouches for which no loss has been reported.
// A host that has one of those was away at the time, and is a witness of a loss.
func (d *Directory) UnreportedSkips(losses []*wire.Loss) []*wire.SkippedBeats {
	// The oldest skips are merged, and an older build merged the oldest losses too. That must neither make a beat seem lost, nor a loss unreported.
	if len(losses) > 0 && losses[0].Number > 1 {
		losses = append([]*wire.Loss{{Life: losses[0].Life}}, losses...)
	}
	skips := d.t.SkippedBeats()
	if len(skips) == lead.MaxSkips {
		skips = skips[1:]
	}
	// An empty disk needs no witness.
	return slices.DeleteFunc(unexplained(skips, losses), func(s *wire.SkippedBeats) bool { return s.From == 0 })
}

// Witness takes in the highest of this shard's beats that a host has heard.
func (d *Directory) Witness(beat uint64) {
	if beat > d.own().Beat {
		d.WitnessLoss()
	}
	// No other datacenter can refuse a lone one a life that it has had before, whose generations it would then give out again.
	if len(d.peers) == len(d.consensus.Lost) && !d.Serving() && lifeOf(beat) >= d.own().Life {
		d.tryLife(lifeOf(beat) + 1)
	}
}

// WitnessLate is Witness for a host that was away while the shard went on. The skips are those of UnreportedSkips.
func (d *Directory) WitnessLate(beat uint64, skips []*wire.SkippedBeats) {
	for _, s := range skips {
		if s.From < beat && beat < s.To {
			since, rejoins := d.dateOfUndatedLoss(), d.t.Progress.Rejoins
			i := slices.IndexFunc(rejoins, func(r *wire.Rejoin) bool { return uint64(r.Life)<<lifeShift == s.To })
			if i >= 0 {
				since = rejoins[i].CompleteUntil
			}
			d.witnessGap(d.gapAfter(lifeOf(beat), since))
		}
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
		d.WitnessLoss()
		return
	}
	if m.HolderTerm == d.t.NumberInLife() {
		from.echoed = true
		from.trip.add(d.t.Now, d.t.Now-time.Duration(m.AskedAt))
		d.advanceFounding(from, m.Beat)
	}
}

// checkWitness compares what a peer remembers, by the first page of its answer to a survey, with what this shard's disk
// said when the rejoin began.
func (d *Directory) checkWitness(p *peer, first *wire.Surveyed) {
	if !p.unsurveyed() {
		return
	}
	heard, had := first.Progress.Seats[d.t.DC()], p.seat.Unsurveyed
	if heard.Beat > p.seat.Told {
		d.witnessGap(d.gapAfter(lifeOf(heard.Beat), had.CompleteUntil))
	}
	// A position in a later life's feed proves nothing, since the peer may have surveyed this shard meanwhile.
	if heard.Applied > had.Head && lifeOf(heard.Applied) == lifeOf(had.Head) {
		d.witnessGap(d.gapAfter(lifeOf(heard.Applied), had.CompleteUntil))
	}
	if marked := first.Marked.GetLogHead(); marked > had.LogHead {
		d.witnessGap(d.gapAfter(lifeOf(marked), had.CompleteUntil))
	}
}

// checkForgottenChange is for a version that is in flight at a peer, and of which this shard knows nothing. Only the home
// proposes the successor of a live binding, and it saves its vote first. So if the actor is homed here, that vote was lost.
// But anyone may propose it once the actor's failover lease has ended.
func (d *Directory) checkForgottenChange(key string) {
	if b := d.Binding(key); !d.Owns(b) || d.Failover.Ended(b) {
		return
	}
	life := d.servedLife() // the earliest about which some peer has yet to be asked
	for _, p := range d.peers {
		if p.unsurveyed() {
			life = min(life, lifeOf(p.seat.Unsurveyed.Head))
		}
	}
	d.witnessGap(d.gapSince(life, d.dateOfUndatedLoss()))
}
