package check

import "slices"

// onlyCurrentGenerationRuns checks P3: each generation runs in one place, and never after a newer
// one has or after it was told to stop, or on an older host than the last; and a call that does not run may be retried.
func (k *key) onlyCurrentGenerationRuns(directory linearization) {
	for _, l := range k.lives {
		k.checkPlaces(l)
		k.checkSuccession(l)
		k.checkStops(l)
		k.checkHostVersions(l)
	}
	if directory.wrongHome != nil {
		k.violate(P3, directory.wrongHome, "no order of these answers has one home at a time, changed only by a move")
	}
	for _, op := range k.ops {
		if op.Kind == Call && op.Failed() && (op.Code == Other || op.Code == NotFound) {
			k.violate(P3, []*Op{op}, "a call failed with an error that is not retryable")
		}
	}
}

func (k *key) checkPlaces(l *life) {
	for _, g := range l.generations {
		for _, op := range g.ops {
			if op.Host != g.first.Host || op.Home != g.first.Home {
				k.violate(P3, []*Op{g.first, op}, "generation %d of %v ran in two places", op.Generation, l.id)
				return
			}
		}
	}
}

func (k *key) checkSuccession(l *life) {
	var newer *Op // the first sign of any newer generation
	for _, g := range slices.Backward(l.generations) {
		if old := g.last(); newer != nil && k.before(newer, old) {
			k.violate(P3, []*Op{newer, old}, "generation %d of %v ran after generation %d", old.Generation, l.id, newer.Generation)
		}
		newer = firstAnswered(newer, g.first)
	}
}

func (k *key) checkStops(l *life) {
	for _, op := range l.ops {
		if op.Kind != Reschedule && op.Kind != Move {
			continue
		}
		for _, g := range l.generations {
			alreadyThere := op.Kind == Move && op.To == g.first.Home
			if !alreadyThere && k.before(g.first, op) && k.before(op, g.last()) {
				k.violate(P3, []*Op{g.first, op, g.last()}, "generation %d of %v ran on after a %v", g.first.Generation, l.id, op.Kind)
			}
		}
	}
}

// checkHostVersions leaves out an actor that has lost its state, and with it the reason for the rule.
func (k *key) checkHostVersions(l *life) {
	var newest *Op // of the generations so far
	hasWritten := false
	for _, g := range l.generations {
		if newest != nil && !hasWritten && k.mayFollowFailover(newest, g.first) { // it may have no copy to show its version
			newest = nil
		}
		earlier := newest
		for _, op := range g.ops {
			switch {
			case op.Kind != Call || op.Has(Lost):
			case earlier != nil && op.HostVersion < earlier.HostVersion:
				k.violate(P3, []*Op{earlier, op}, "%v ran on a host of version %d after one of version %d", l.id, op.HostVersion, earlier.HostVersion)
				return
			default:
				newest, hasWritten = op, hasWritten || op.Has(Write)
			}
		}
	}
}
