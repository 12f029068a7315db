package consensus

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A survey is the directory's part in a rejoin. Each peer answers at a time of its
// own, from its disk, even while it rejoins too. One that has decided would only
// end the asker's part, so it is left silent.
//
// The network here is worse than the real one. Of all that an earlier life sent
// or was sent, it stops only requests to a peer that has answered, and votes and
// promises to the earlier life. The rest stays deliverable: that covers whatever
// a peer still holds in memory, and keeps the explorer's reductions sound.
type survey struct {
	disk     *local
	fault    fault
	answered quorum.Set
	votes    []*wire.Vote
	outcome  *local // if no more were found
	answers  answers
}

// Surveys that would end alike are taken to go on alike.
type surveyKey struct {
	disk, outcome *local
	fault         fault
	answered      quorum.Set
	answers       answers
}

func (e *explorer) survey(v survey) *survey {
	l := v.disk.rejoined(v.votes, v.fault != suspect && v.fault != unnoticed)
	if l.saved != nil {
		l = l.from(intern(e.votes, string(wire.Marshal(l.saved)), l.saved))
	}
	v.outcome = e.local(l)
	return intern(e.surveys, surveyKey{v.disk, v.outcome, v.fault, v.answered, v.answers}, &v)
}

// rejoined does as the directory does, which knows of a version only if it finds a Vote.
func (l *local) rejoined(found []*wire.Vote, forgot bool) local {
	if l.saved == nil && len(found) == 0 {
		return l.from(nil)
	}
	return l.from(Rejoin(l.in.cfg, l.saved, found, forgot))
}

type answer struct {
	asker siteID
	peer  wire.DC
	vote  *wire.Vote
}

// answer returns the asker once it has the answer.
func (e *explorer) answer(a answer) siteID {
	id, ok := e.answers[a]
	if !ok {
		s := e.sites[a.asker]
		v := *s.survey
		v.answered = v.answered.With(a.peer)
		if a.vote != nil {
			v.votes = append([]*wire.Vote{a.vote}, v.votes...)
		}
		s.survey = e.survey(v)
		id = e.siteID(s)
		e.answers[a] = id
	}
	return id
}

// waiting returns who has yet to hear from a peer.
func (e *explorer) waiting(w world, peer wire.DC) (askers quorum.Set) {
	for dc := range wire.DC(e.datacenters) {
		if v := e.sites[w[dc]].survey; v != nil && v.fault != lost && dc != peer && !v.answered.Has(peer) {
			askers = askers.With(dc)
		}
	}
	return askers
}

// appendTurns adds a datacenter's change to another site, after each choice of surveys to
// answer first. An answer can wait for as long as waiting would not change what it tells.
func (e *explorer) appendTurns(turns []turn, w world, t turn, to siteID) []turn {
	if e.quorum { // its answers are turns of their own
		t.after = w
		t.after[t.dc] = to
		t.after = e.withoutSpent(t.after, t.dc)
		return append(turns, t)
	}
	now, then := e.sites[w[t.dc]], e.sites[to]
	loses := then.survey != nil && then.survey.fault != suspect
	waiting, early := e.waiting(w, t.dc), quorum.Set(0)
	for dc := range wire.DC(e.datacenters) {
		if waiting.Has(dc) && now.decided == nil && (loses || then.decided != nil ||
			e.answer(answer{w[dc], t.dc, now.saved}) != e.answer(answer{w[dc], t.dc, then.saved})) {
			early = early.With(dc)
		}
	}
	for t.answered = range subsetsOf(early) {
		t.after = w
		for dc := range wire.DC(e.datacenters) {
			if t.answered.Has(dc) {
				t.after[dc] = e.answer(answer{w[dc], t.dc, now.saved})
			}
		}
		if e.refuses(t) || loses && e.tearsSurvey(t) && !e.tornSurveys {
			continue
		}
		if t.after[t.dc] = to; e.dropSpent {
			t.after = e.withoutSpent(t.after, t.dc)
		}
		turns = append(turns, t)
	}
	return turns
}

func (l *letter) isRequest() bool {
	return l.Body.Kind == wire.Consensus_CLAIM || l.Body.Kind == wire.Consensus_PREPARE
}

// refuses reports whether a turn takes a request from a life that its datacenter knows to be over.
func (e *explorer) refuses(t turn) bool {
	if t.move == nil || t.move.deliver == nil || !t.move.deliver.isRequest() {
		return false
	}
	v := e.sites[t.after[t.move.deliver.from]].survey
	return v != nil && v.answered.Has(t.dc)
}

// tearsSurvey reports whether a loss would fall after some answers to a survey and before the loser's own.
// Rejoin's caller must then ask again, and it is as if those answers had not been given yet.
func (e *explorer) tearsSurvey(t turn) bool {
	waiting := e.waiting(t.after, t.dc)
	for dc := range wire.DC(e.datacenters) {
		if waiting.Has(dc) && e.sites[t.after[dc]].survey.answered != 0 {
			return true
		}
	}
	return false
}

// appendRejoin ends a survey, with answers now from all who have given none.
func (e *explorer) appendRejoin(turns []turn, w world, dc wire.DC) []turn {
	id := w[dc]
	if v := e.sites[id].survey; v == nil || v.fault == lost {
		return turns
	}
	for peer := range wire.DC(e.datacenters) {
		if !e.waiting(w, peer).Has(dc) {
			continue
		}
		if e.sites[w[peer]].decided != nil {
			return turns
		}
		id = e.answer(answer{id, peer, e.sites[w[peer]].saved})
	}
	s := e.sites[id]
	s.local, s.survey = s.survey.outcome, nil
	s.sent = e.without(s.sent, (*letter).isRequest)
	if s.saved != nil {
		e.reached[markRejoined] = true
	}
	return e.appendTurns(turns, w, turn{dc: dc, what: "rejoins"}, e.siteID(s))
}
