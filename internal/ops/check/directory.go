package check

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// linearization is the verdict on a key's answers, taken as the history of a register.
type linearization struct {
	inconclusive bool
	uncaused     *Op   // names an actor that nobody had yet asked for
	wrongActor   []*Op // no order explains these
	wrongHome    []*Op // no order explains these, though one explains their IDs
}

func (k *key) linearize(timeout time.Duration) linearization {
	steps, uncaused := k.steps()
	if uncaused != nil || uneventful(steps) {
		return linearization{uncaused: uncaused}
	}
	deadline := time.Now().Add(timeout)
	steps = reduce(steps)
	if verdict := search(steps, deadline); verdict != porcupine.Illegal {
		return linearization{inconclusive: verdict == porcupine.Unknown}
	}
	if homeless := reduce(withoutHomes(steps)); search(homeless, deadline) == porcupine.Illegal {
		return linearization{wrongActor: shrink(homeless, deadline)}
	}
	return linearization{wrongHome: shrink(steps, deadline)}
}

// uneventful reports whether one actor was born and then only ever seen in one home, as with most keys.
func uneventful(steps []step) bool {
	for i := 1; i < len(steps); i++ {
		if s := steps[i]; steps[0].action != born || s.action != sawActor || s.home != steps[1].home {
			return false
		}
	}
	return true
}

func withoutHomes(steps []step) []step {
	steps = slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.action == mayMove })
	for i, s := range steps {
		if s.action == sawActor || s.action == moved {
			steps[i].action, steps[i].home = sawActor, anyHome
		}
	}
	return steps
}

// steps translates the key's operations for the register, or finds an actor that came from nowhere.
func (k *key) steps() (steps []step, uncaused *Op) {
	steps = make([]step, 0, len(k.ops)+len(k.lives))
	creations := k.creations()
	for _, l := range k.lives {
		birth, ok := k.birth(l, creations)
		if !ok {
			return nil, l.first
		}
		steps = k.appendLife(append(steps, birth), l)
	}
	steps = k.appendErrors(steps)
	if !uneventful(steps) {
		steps = k.appendOffers(steps)
	}
	return steps, nil
}

func (k *key) step(a action, id ID, home DC, op *Op) step {
	return step{a, id, home, op.Sent, op.Answered + k.Skew, op}
}

// creations is when an actor may have been created: during any operation that would create one, whichever
// actor it ended up with, and at any time after one that failed, since anyone may finish its claim.
// One that succeeded creates nothing afterwards, however many attempts it took. A get-or-create that was told
// "no" creates nothing at all, but a call's "no" speaks only of the call.
func (k *key) creations() spans {
	var s spans
	for _, op := range k.ops {
		refused := op.Kind == GetOrCreate && op.Code != OK && !op.pending()
		if op.creates() && !refused || op.Kind == setUp {
			s.add(op.Sent, k.effectiveUntil(op, op.Code != OK))
		}
	}
	return s
}

// birth is the creation of an actor, which no one operation need own.
func (k *key) birth(l *life, creations spans) (step, bool) {
	by := l.first.Answered + k.Skew
	end, ok := creations.lastEnd(by)
	if !ok {
		return step{}, false
	}
	birth := step{born, l.id, anyHome, creations[0].from, min(by, end), l.first}
	// It does no harm to be born as late as possible, and it narrows the search.
	if i := slices.IndexFunc(l.ops, func(op *Op) bool { return op.Kind != Lookup }); i >= 0 {
		birth.from = max(birth.from, min(l.ops[i].Sent, birth.to))
	}
	return birth, true
}

// appendLife appends what the successful operations on one actor did and saw. A call reads the register
// because an actor starts only after its binding is decided, and stops before the next one is proposed.
func (k *key) appendLife(steps []step, l *life) []step {
	var reschedules []*Op
	for _, op := range l.ops {
		switch {
		case k.outlives(op, l): // P4 reports it
		case op.located():
			steps = append(steps, k.step(sawActor, l.id, op.Home, op))
		case op.Kind == Destroy:
			steps = append(steps, k.step(destroyed, l.id, anyHome, op))
		case op.Kind == Move:
			steps = append(steps, k.step(moved, l.id, op.To, op))
		case op.Kind == Reschedule:
			reschedules = append(reschedules, op)
		}
	}
	if len(reschedules) > 0 { // a life has no gaps, so the outermost two speak for all
		first, last := slices.MinFunc(reschedules, byAnswered), reschedules[len(reschedules)-1]
		steps = append(steps, k.step(sawActor, l.id, anyHome, first), k.step(sawActor, l.id, anyHome, last))
	}
	return steps
}

// appendErrors appends the errors that are answers.
func (k *key) appendErrors(steps []step) []step {
	refusals := map[ID]*Op{} // death is for good, so the first speaks for all
	for _, op := range k.ops {
		switch {
		case op.Code == OK || op.Failed() || op.Kind == Lookup:
		case op.Code == NotFound:
			steps = append(steps, k.step(sawNone, 0, anyHome, op))
		default:
			refusals[op.Pin] = firstAnswered(refusals[op.Pin], op)
		}
	}
	for _, l := range k.lives {
		if op := refusals[l.id]; op != nil {
			end := op.Answered + k.Skew // and it was still dead then
			steps = append(steps, step{sawDead, l.id, anyHome, end, end, op})
		}
	}
	return steps
}

// appendOffers appends what may have happened unseen.
func (k *key) appendOffers(steps []step) []step {
	for _, op := range k.changes {
		switch {
		case op.Kind == Destroy && op.pending():
			steps = append(steps, step{mayDestroy, op.Pin, anyHome, op.Sent, op.Sent, op})
		case op.Kind == Move && (op.pending() || op.Code == OK && op.actor() == 0):
			steps = append(steps, step{mayMove, op.Pin, op.To, op.Sent, op.Sent, op})
		}
	}
	if k.failsOver {
		return k.appendFailovers(steps)
	}
	for _, f := range k.faults {
		if f.Kind == Lose {
			for dc := range f.In.all() {
				steps = append(steps, step{mayRehome, 0, dc, f.Start, f.Start, nil})
			}
		}
	}
	return steps
}
