package directory

// surveyAfterLosses surveys each peer that has not been surveyed since the last declaration, or repeats an unanswered question.
//
// A decision is in the feed of the datacenter that made it, so it may have reached only some survivors before that feed was
// lost. Without this the target of a move might never learn that it is the home, and the actor's alarms would never ring.
// The survey tells the peer of the declaration, so the peer takes nothing more from the lost datacenter after answering.
func (d *Directory) surveyAfterLosses() {
	for _, p := range d.peers {
		if d.Hears(p.dc) && p.seat.SurveyedLosses < sumOf(d.firstLife) {
			d.t.Note("surveyed after a declared loss")
			if p.survey == nil {
				p.survey = d.newSurvey(0) // the peer may have learned the decision before the part of its log that we lack
			}
			d.askSurvey(p)
		}
	}
}

// sumOf adds up first lives. They only rise, so each declaration raises the sum.
func sumOf(firstLives []uint32) (sum uint64) {
	for _, first := range firstLives {
		sum += uint64(first)
	}
	return sum
}
