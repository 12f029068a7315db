package check

import (
	"slices"
	"time"
)

// noticing is how long a home may go on believing in a copy that its standby has lost.
const noticing = 10 * time.Second

// replicatedSurvives checks P9: a call that asks to be replicated is never answered with less, and no later call finds the
// count below what it showed, though a datacenter has lost all its data in between.
func (k *key) replicatedSurvives() {
	for _, l := range k.lives {
		if !slices.ContainsFunc(l.ops, func(op *Op) bool { return op.Has(WantsReplicated | Replicated) }) {
			continue
		}
		calls := filter(l.ops, isCall)
		var answers []*Op
		for _, op := range calls {
			if op.Has(Replicated) {
				answers = append(answers, op)
			} else if op.Has(WantsReplicated) {
				k.violate(P9, proof(op), "a call that asked to be replicated was answered as local")
			}
		}
		slices.SortFunc(answers, byAnswered)
		// A fault that frees Berth of the last promise frees it of the earlier ones too, so the last is the one to hold it to.
		var promised *Op
		for _, op := range calls {
			for ; len(answers) > 0 && k.before(answers[0], op); answers = answers[1:] {
				if promised == nil || answers[0].Count >= promised.Count || !k.withinOneLoss(promised, answers[0]) {
					promised = answers[0]
				}
			}
			if promised != nil && found(op) < int64(promised.Count) && k.withinOneLoss(promised, op) {
				k.violate(P9, proof(promised, op), "a replicated answer showed a count of %d, and a later call found %d", promised.Count, found(op))
				return
			}
		}
	}
}

// withinOneLoss reports whether P9 covers all that happened from one call to a later one. It does not if the standby was off,
// or if two datacenters lost data.
func (k *key) withinOneLoss(from, to *Op) bool {
	var losers DCs
	for i := range k.faults {
		f := &k.faults[i]
		if !f.during(from.Sent, to.Answered, noticing) {
			continue
		}
		if losers |= k.stateLosers(f); f.Kind == NoStandby {
			return false
		}
	}
	return losers.len() <= 1
}
