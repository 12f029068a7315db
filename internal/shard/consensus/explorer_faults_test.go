package consensus

import (
	"iter"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A fault ends a datacenter's life. It serves again, if ever, after a survey.
type fault string

const (
	suspect   fault = "restarts, and cannot tell that it lost nothing"
	wipe      fault = "loses its disk"
	rollback  fault = "goes back to an earlier disk" // of any of its lives, or an empty one
	unnoticed fault = "goes back to an earlier disk, and nobody notices"
	lost      fault = "is declared lost"
	replaced  fault = "is declared lost, and an empty one takes its seat"
)

// faults lists what may befall each datacenter, in that order and at any times.
type faults map[wire.DC][]fault

func (all faults) loseData() bool {
	for _, list := range all {
		if slices.ContainsFunc(list, func(f fault) bool { return f != suspect }) {
			return true
		}
	}
	return false
}

func (f fault) goesBack() bool { return f == rollback || f == unnoticed }

// disks lists the Votes that a datacenter has ever saved.
type disks struct {
	vote   *wire.Vote
	before *disks
}

func (d *disks) has(v *wire.Vote) bool { return d != nil && (d.vote == v || d.before.has(v)) }

// history adds the present disk to the earlier ones, if a fault to come has a use for them.
func (e *explorer) history(s site) *disks {
	if !slices.ContainsFunc(e.faults[s.in.cfg.Self][s.faults:], fault.goesBack) {
		return nil
	}
	if s.earlier.has(s.saved) {
		return s.earlier
	}
	return intern(e.disks, disks{s.saved, s.earlier}, &disks{s.saved, s.earlier})
}

// from returns what a datacenter is when it starts from a disk.
func (l *local) from(disk *wire.Vote) local { return local{in: *New(l.in.cfg, disk), saved: disk} }

// appendFault adds every way in which a datacenter's next fault can strike now.
// If it is about to lose data it first makes any decision that is on offer.
func (e *explorer) appendFault(turns []turn, w world, dc wire.DC, decisions []*wire.Binding) []turn {
	s := e.sites[w[dc]]
	if s.faults == len(e.faults[dc]) {
		return turns
	}
	f := e.faults[dc][s.faults]
	if s.survey != nil {
		if f != lost || !e.lostInRejoin {
			return turns
		}
		e.reached[markLostInRejoin] = true
	}
	left := &disks{}
	switch {
	case f == suspect && s.decided != nil:
		return turns
	case f == suspect:
		left.vote = s.saved
	case f.goesBack():
		left = e.history(s)
	}
	if f != suspect && len(decisions) > 0 {
		s.forgotten, e.reached[markForgot] = decisions[0], true
	}
	s.faults++
	for ; left != nil; left = left.before {
		turns = e.appendTurns(turns, w, turn{dc: dc, what: string(f)}, e.newLife(s, f, left.vote))
	}
	return turns
}

func (e *explorer) newLife(s site, f fault, disk *wire.Vote) siteID {
	s.earlier, s.local = e.history(s), e.local(s.from(disk))
	if e.quorum {
		s.local, s.unsurveyed = e.nextLife(s.local, f), 0
	}
	s.survey = e.survey(survey{disk: s.local, fault: f})
	return e.siteID(s)
}

func (e *explorer) appendPowerCut(turns []turn, w world) []turn {
	if !e.powerCut || e.sites[w[0]].cut {
		return turns
	}
	for dc := range wire.DC(e.datacenters) {
		s := e.sites[w[dc]]
		s.cut = true
		if w[dc] = e.siteID(s); s.survey == nil && s.decided == nil {
			w[dc] = e.newLife(s, suspect, s.saved)
		}
		w = e.withoutSpent(w, dc)
	}
	return append(turns, turn{what: "loses power, and so do all the others", after: w})
}

// declared returns who has been declared lost and is not back. The others hear
// of that at different times, so each step is tried with every part of the news.
func (e *explorer) declared(w world) (all quorum.Set) {
	for dc := range wire.DC(e.datacenters) {
		if v := e.sites[w[dc]].survey; v != nil && (v.fault == lost || v.fault == replaced) {
			all = all.With(dc)
		}
	}
	return all
}

func (c *Config) knowing(lost quorum.Set) *Config {
	known := *c
	for dc := range wire.DC(len(c.Ranks)) {
		if lost.Has(dc) {
			known.Lost = append(known.Lost, dc)
		}
	}
	return &known
}

func subsetsOf(s quorum.Set) iter.Seq[quorum.Set] {
	return func(yield func(quorum.Set) bool) {
		for sub := s; yield(sub) && sub != 0; {
			sub = (sub - 1) & s
		}
	}
}
