package directory

import "slices"

// surveyAfterLosses surveys each peer that has not been surveyed since the last declaration, or repeats an unanswered question.
//
// A decision is in the feed of the datacenter that made it, so it may have reached only some survivors before that feed was
// lost. Without this the target of a move might never learn that it is the home, and the actor's alarms would never ring.
// The survey tells the peer of the declaration, so the peer takes nothing more from the lost datacenter after answering.
//
// It reads only the end of the peer's change log, since followLogs has seen to all that came before the declaration.
// From then on followLogs no longer waits for the lost feed, and may pass over one of its decisions. So the position is kept
// apart, and stands still until every peer has been surveyed: one may yet tell another of such a decision, and then be lost too.
func (d *Directory) surveyAfterLosses() {
	settled := !slices.ContainsFunc(d.peers, d.owedSurvey)
	for _, p := range d.peers {
		switch {
		case settled:
			p.seat.FollowedBeforeLoss = p.seat.Followed
		case d.Hears(p.dc) && d.owedSurvey(p):
			d.t.Note("surveyed after a declared loss")
			if p.survey == nil {
				p.survey = d.newSurvey(p.seat.FollowedBeforeLoss)
			}
			d.askSurvey(p)
		}
	}
}

// owedSurvey reports whether a peer has yet to be surveyed for the last declaration.
func (d *Directory) owedSurvey(p *peer) bool {
	return !d.lost(p) && p.seat.SurveyedLosses < sumOf(d.firstLife)
}

// sumOf adds up first lives. They only rise, so each declaration raises the sum.
func sumOf(firstLives []uint32) (sum uint64) {
	for _, first := range firstLives {
		sum += uint64(first)
	}
	return sum
}
