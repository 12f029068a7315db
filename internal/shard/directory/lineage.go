package directory

import (
	"errors"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// lineageKey is where, in the table Rosters, a sole voter lists the lives that it has ended.
	lineageKey = "lineage"
	// maxLineage bounds that list. A disk from before all of them is taken for forked.
	maxLineage = 256
)

var errForked = errors.New("has disks on which it served as the whole cluster, in a history that the other datacenters do not share: " +
	"empty the disks of this datacenter, and start its nodes again")

// lineage keeps apart the histories of a founder that was the only datacenter.
//
// A sole voter whose disks go back has nobody to say what it decided, and decides those versions again. So two copies of its
// disks can differ on a version, which no rejoin would notice or could undo. Each copy therefore lists the lives that led to
// it, and the record that ends the sole vote has the list of the history that the cluster inherited.
// See journal/bugs/founder-goes-back-to-being-alone.md.
type lineage struct {
	d       *Directory
	decided *wire.Lineage // as in the voters' record; never changed
}

// own returns the lives in which this disk has served as the sole voter.
func (l *lineage) own() *wire.Lineage {
	d, own := l.d, new(wire.Lineage)
	d.t.Get(lead.Rosters, lineageKey, own)
	if progress := &d.t.Progress; d.Serving() && hasServed(progress, d.t.DC()) {
		id := d.own().Nonce ^ wire.HashKey(string(progress.Secret)) // the first life has no nonce, and a cluster may be created twice
		own.Lives = append(own.Lives, &wire.Lineage_Life{Id: id, LogHead: progress.LogHead})
		own.Lives = own.Lives[max(0, len(own.Lives)-maxLineage):]
	}
	return own
}

// endLife is part of the batch that begins a rejoin.
func (l *lineage) endLife() {
	if d := l.d; d.consensus.Alone() && d.Serving() {
		d.t.Put(lead.Rosters, lineageKey, l.own())
	}
}

// forRecord returns the list for the next version of the voters' record.
func (l *lineage) forRecord() *wire.Lineage {
	if l.d.consensus.Alone() {
		return l.own()
	}
	return l.decided
}

// checkSender stops a sole voter that serves, if a peer has served in a life that it has not met. No peer can rejoin without
// the sole voter, so these disks are from before that, and have since gone on with nobody to correct them.
func (l *lineage) checkSender(p *peer, f wire.Frame) {
	if f.FromLife <= p.seat.Life || !l.d.consensus.Alone() || !l.d.Serving() {
		return
	}
	if survey, _ := f.Body.(*wire.Survey); exchangesBeats(f.Body) || lifeOf(survey.GetBeat()) > p.seat.Life {
		l.stop()
	}
}

// admits reports whether a page of a survey is known to be from this shard's history. A founder that finds that it has left
// the cluster's history stops.
func (l *lineage) admits(from *peer, page *wire.Surveyed) bool {
	d := l.d
	if d.consensus.Alone() && page.Lineage != nil && !leadsTo(l.own(), page.Lineage) {
		l.stop()
		return false
	}
	if page.VotersKnown > 0 || d.t.Cluster.FoundingVoters().Present != quorum.Of(from.dc) || !hasServed(page.Progress, from.dc) {
		return true
	}
	// The founder takes itself for the sole voter. If anyone knows better, it has yet to check its disks, and will then know too.
	// An empty shard must hear from all the others to find that out, as it must anyway to rejoin.
	return l.decided == nil && (d.own().Beat > 0 || len(d.unanswered()) == 1)
}

func (l *lineage) stop() {
	l.d.t.Progress.Forked = true
	l.d.t.SaveProgress()
}

// leadsTo reports whether one history is the beginning of another.
func leadsTo(earlier, later *wire.Lineage) bool {
	if len(earlier.Lives) == 0 {
		return true
	}
	last := earlier.Lives[len(earlier.Lives)-1]
	return slices.ContainsFunc(later.Lives, func(life *wire.Lineage_Life) bool { return life.Id == last.Id && life.LogHead >= last.LogHead })
}
