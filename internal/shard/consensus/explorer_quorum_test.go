package consensus

import (
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// In a scope with quorum set, a rejoin may end without every answer. Lives then matter, so they are modelled as the directory
// keeps them: each datacenter's are in its Config, and every answer to a survey is a turn of its own, in which the peer meets
// the asker's life. A datacenter that has gone on without a peer surveys it at any later time, or never.
//
// Nobody meets a life by hearsay, which would only make it refuse more. Acceptances stay deliverable from any life to any other.

// A shortcut leaves out one part of the rule, to show that the part is needed.
type shortcut int

const (
	noShortcut shortcut = iota
	oneAnswerFewer
	countsRejoiningPeers
	hidesLives
	keepsFastPath
	ignoresLateVotes
)

type lives [maxDatacenters]uint32

func (l lives) max(other lives) lives {
	for dc := range l {
		l[dc] = max(l[dc], other[dc])
	}
	return l
}

func (l *local) lives() (met lives) {
	copy(met[:], l.in.cfg.Lives)
	return met
}

// answers is what a survey has learned of its peers' lives.
type answers struct {
	serving quorum.Set
	own     lives // the life in which each answered
	least   lives // the earliest life of each that any answer has shown
}

type configKey struct {
	self          wire.DC
	lives         lives
	skipsFastPath bool
}

// reconfigured returns a datacenter's memory and disk with other lives, or another use of the fast path.
func (e *explorer) reconfigured(l local, met lives, skipsFastPath bool) *local {
	cfg := *l.in.cfg
	cfg.Lives, cfg.SkipsFastPath = met[:e.datacenters], skipsFastPath && e.shortcut != keepsFastPath
	l.in.cfg = intern(e.configs, configKey{cfg.Self, met, cfg.SkipsFastPath}, &cfg)
	return e.local(l)
}

// nextLife returns a restarted datacenter in its next life. One that has lost data has forgotten the others' lives too.
func (e *explorer) nextLife(l *local, f fault) *local {
	self, met := l.in.cfg.Self, l.lives()
	next := met[self] + 1
	if f != suspect {
		met = lives{}
	}
	met[self] = next
	return e.reconfigured(*l, met, false)
}

func (e *explorer) meet(s site, others lives) site {
	s.local = e.reconfigured(*s.local, s.lives().max(others), s.in.cfg.SkipsFastPath)
	return s
}

// admits is the directory's Admits, but for acceptances.
func (s site) admits(l *letter) bool {
	self, met := s.in.cfg.Self, s.lives()
	switch {
	case l.isRequest():
		return l.lives[l.from] >= met[l.from] && !s.unsurveyed.Has(l.from)
	case l.To == self:
		return l.lives[l.from] >= met[l.from] && !s.unsurveyed.Has(l.from) && l.lives[self] == met[self]
	}
	return true
}

func (e *explorer) appendQuorumTurns(turns []turn, w world, dc wire.DC) []turn {
	s := e.sites[w[dc]]
	for peer := range wire.DC(e.datacenters) {
		switch {
		case e.sites[w[peer]].decided != nil || s.decided != nil:
		case e.waiting(w, peer).Has(dc):
			turns = append(turns, e.answerTurn(w, dc, peer))
		case s.survey == nil && s.unsurveyed.Has(peer):
			turns = append(turns, e.lateAnswerTurn(w, dc, peer))
		}
	}
	if s.survey != nil && s.survey.fault != lost && e.surveyedEnough(s) {
		turns = append(turns, e.rejoinTurn(w, dc))
	}
	return turns
}

// exchangeLives has a peer meet the asker's life, and the asker meet all that the peer has.
func (e *explorer) exchangeLives(w world, dc, peer wire.DC) (asker, answerer site) {
	asker, answerer = e.sites[w[dc]], e.sites[w[peer]]
	var announced lives
	announced[dc] = asker.lives()[dc]
	answerer = e.meet(answerer, announced)
	return e.meet(asker, answerer.lives()), answerer
}

func (e *explorer) answerTurn(w world, dc, peer wire.DC) turn {
	asker, answerer := e.exchangeLives(w, dc, peer)
	v, shown := *asker.survey, answerer.lives()
	for other := range wire.DC(e.datacenters) {
		if v.answered.Has(other) && shown[other] > v.answers.own[other] { // the survey is torn, and starts again
			v = survey{disk: v.disk, fault: v.fault}
		}
	}
	for other := range shown {
		if v.answered == 0 || shown[other] < v.answers.least[other] {
			v.answers.least[other] = shown[other]
		}
	}
	v.answered, v.answers.own[peer] = v.answered.With(peer), shown[peer]
	if answerer.survey == nil || e.shortcut == countsRejoiningPeers {
		v.answers.serving = v.answers.serving.With(peer)
	}
	if answerer.saved != nil {
		v.votes = append([]*wire.Vote{answerer.saved}, v.votes...)
	}
	asker.survey = e.survey(v)
	w[dc], w[peer] = e.siteID(asker), e.siteID(answerer)
	return turn{dc: peer, what: "answers the survey of " + names[dc], after: w}
}

func (e *explorer) surveyedEnough(s site) bool {
	v, needed := s.survey, s.in.cfg.Voters.Present.Blocking()
	if e.shortcut == oneAnswerFewer {
		needed--
	}
	noticed := v.fault != suspect && v.fault != unnoticed
	if !noticed && v.answers.serving.Len() >= needed {
		return true
	}
	for peer := range wire.DC(e.datacenters) {
		if peer != s.in.cfg.Self && (!v.answered.Has(peer) || v.answers.least[peer] != v.answers.own[peer]) {
			return false
		}
	}
	return true
}

func (e *explorer) rejoinTurn(w world, dc wire.DC) turn {
	s := e.sites[w[dc]]
	everyone := quorum.Set(1<<e.datacenters - 1)
	s.unsurveyed = everyone &^ s.survey.answered.With(dc)
	s.local, s.survey = e.reconfigured(*s.survey.outcome, s.lives(), s.unsurveyed != 0), nil
	if s.saved != nil {
		e.reached[markRejoined] = true
	}
	if s.unsurveyed != 0 {
		e.reached[markQuorum] = true
	}
	w[dc] = e.siteID(s)
	return turn{dc: dc, what: "rejoins", after: w}
}

// lateAnswerTurn saves what the directory's recovery would. The recovery's messages are left to the scope's own recoveries.
func (e *explorer) lateAnswerTurn(w world, dc, peer wire.DC) turn {
	asker, answerer := e.exchangeLives(w, dc, peer)
	l := *asker.local
	if answerer.saved != nil && l.in.promised == noBallot && e.shortcut != ignoresLateVotes {
		l.in.hearOf(answerer.saved.Claim)
		saved := l.in.Recover().Save
		l = l.from(intern(e.votes, string(wire.Marshal(saved)), saved))
	}
	asker.earlier = e.history(asker)
	asker.unsurveyed &^= quorum.Set(0).With(peer)
	asker.local = e.reconfigured(l, l.lives(), asker.unsurveyed != 0)
	w[dc], w[peer] = e.siteID(asker), e.siteID(answerer)
	return turn{dc: dc, what: "has a late answer from " + names[peer], after: w}
}

func (e *explorer) admitted(s site, inbox []*letter) []*letter {
	if !e.quorum {
		return inbox
	}
	return slices.DeleteFunc(inbox, func(l *letter) bool { return !s.admits(l) })
}
