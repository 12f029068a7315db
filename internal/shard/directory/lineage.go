package directory

import (
	"errors"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// lineageKey is where, in the table Rosters, a sole voter lists the lives that it has ended, and any other
	// datacenter those from which it has learned.
	lineageKey = "lineage"
	// maxLineage bounds that list. A disk from before all of them is taken for forked.
	maxLineage = 256
)

var (
	errForked = errors.New("has disks on which it served as the whole cluster, in a history that the other datacenters do not share: " +
		"stop this datacenter's nodes, move their data folders aside, and start them again; `berth backup salvage` reads what was saved there")
	errAbandoned = errors.New("has never served, and has bindings from a history that the first datacenter has abandoned: " +
		"empty the disks of this datacenter, and start its nodes again")
)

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

// own returns the lives in which this disk has served as the sole voter, or has learned from it.
func (l *lineage) own() *wire.Lineage {
	d, own := l.d, new(wire.Lineage)
	d.t.Get(lead.Rosters, lineageKey, own)
	if progress := &d.t.Progress; d.consensus.Alone() && d.Serving() && hasServed(progress, d.t.DC()) {
		id := d.own().Nonce ^ wire.HashKey(string(progress.Secret)) // the first life has no nonce, and a cluster may be created twice
		life := &wire.Lineage_Life{Id: id, LogHead: progress.LogHead}
		for _, p := range d.peers {
			life.LivesMet += uint64(p.seat.Life)
		}
		own.Lives = append(own.Lives, life)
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

// forSurvey returns the list for the first page of a survey.
func (l *lineage) forSurvey() *wire.Lineage {
	if l.undecided() {
		return l.own()
	}
	return l.decided
}

// undecided reports whether the founder is the sole voter, as far as this shard knows.
func (l *lineage) undecided() bool {
	return l.decided == nil && l.d.t.Cluster.FoundingVoters().Present.Len() == 1
}

func (l *lineage) isFounder(dc wire.DC) bool {
	return l.d.t.Cluster.FoundingVoters().Present == quorum.Of(dc)
}

// admits reports whether a page of a survey is known to be from this shard's history. A shard that finds that it has left
// the cluster's history stops.
func (l *lineage) admits(from *peer, page *wire.Surveyed) bool {
	d := l.d
	if d.consensus.Alone() && page.Lineage != nil {
		return l.admitsAtFounder(from, page)
	}
	if page.VotersKnown > 0 || !l.isFounder(from.dc) || !hasServed(page.Progress, from.dc) {
		return true
	}
	return l.knowsNoBetter() && (page.Lineage == nil || l.inherit(page))
}

// knowsNoBetter is for a founder that takes itself for the sole voter. If anyone knows better, it has yet to check its disks,
// and will then know too. An empty shard must hear from all the others to find that out, as it must anyway to rejoin.
func (l *lineage) knowsNoBetter() bool {
	d := l.d
	return l.decided == nil && (d.own().Beat > 0 || len(d.unanswered()) == 1)
}

func (l *lineage) admitsAtFounder(from *peer, first *wire.Surveyed) bool {
	own, decided := l.own(), first.VotersKnown > 0
	switch {
	case leadsTo(own, first.Lineage), !decided && leadsTo(first.Lineage, own):
		return true
	case decided || hasServed(first.Progress, from.dc): // otherwise the peer has confirmed nothing, and is the one to stop
		l.stop()
	}
	return false
}

// inherit saves which history this shard's bindings are from, before it learns any. Until there is a record of the voters,
// nothing else would show that the founder has since changed to another.
func (l *lineage) inherit(first *wire.Surveyed) bool {
	d, inherited := l.d, l.own()
	switch {
	case leadsTo(inherited, first.Lineage) && !first.Progress.Rejoining:
		d.t.Put(lead.Rosters, lineageKey, first.Lineage)
		return true
	case first.Progress.Rejoining && (leadsTo(inherited, first.Lineage) || leadsTo(first.Lineage, inherited)):
		// Its list will have its new life once it serves.
	case !hasServed(&d.t.Progress, d.t.DC()):
		l.stop()
	}
	return false
}

// mayBeOutgrown reports whether a sole voter would rejoin with no answer, on disks that are known to have been put back.
// It cannot tell whether the cluster has grown since they were copied.
func (l *lineage) mayBeOutgrown() bool {
	d := l.d
	return d.consensus.Alone() && len(d.surveyed()) == 0 && d.t.OnCopiedDisks != nil && d.t.OnCopiedDisks()
}

// onLifeMet keeps a shard from learning anything from the sole voter's new life, until it has that life in its list.
func (l *lineage) onLifeMet(p *peer) {
	if l.undecided() && l.isFounder(p.dc) {
		l.d.mustSurvey(p)
	}
}

// onRejoined has a sole voter on old disks take up the history that it has just learned from a peer.
func (l *lineage) onRejoined() {
	for _, first := range l.d.surveyed() {
		if l.d.consensus.Alone() && first.Lineage != nil && leadsTo(l.own(), first.Lineage) {
			l.d.t.Put(lead.Rosters, lineageKey, first.Lineage)
		}
	}
}

func (l *lineage) stop() {
	l.d.t.Progress.Forked = true
	l.d.t.SaveProgress()
}

// whyStopped tells the operator what to do about a shard that has stopped.
func (l *lineage) whyStopped() error {
	if l.isFounder(l.d.t.DC()) {
		return errForked
	}
	return errAbandoned
}

// leadsTo reports whether one history is the beginning of another.
func leadsTo(earlier, later *wire.Lineage) bool {
	if len(earlier.Lives) == 0 {
		return true
	}
	last := earlier.Lives[len(earlier.Lives)-1]
	return slices.ContainsFunc(later.Lives, func(life *wire.Lineage_Life) bool {
		// A peer goes on learning after it has saved the list. So a disk from just before they met must not pass for the same.
		return life.Id == last.Id && life.LogHead >= last.LogHead && life.LivesMet >= last.LivesMet
	})
}
