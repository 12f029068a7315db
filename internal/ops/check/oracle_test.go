package check

import (
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"
)

// These tests hold the fast checks against Porcupine on the plainest possible models, with nothing
// reduced. They disturb small correct histories, so that legal and illegal ones are both common.

// onlyKey prepares a history of one key as Check would.
func onlyKey(h *History) *key {
	ops := slices.Collect(h.Ops())
	for b := range h.buckets {
		for _, fact := range appendFacts(nil, &h.buckets[b]) {
			ops = append(ops, &fact)
		}
	}
	slices.SortFunc(ops, byKeyAndTime)
	return newKey(newWorld(h.Run, h.faults), ops, nil)
}

func disturbed(t *rapid.T, changes float64) *key {
	h := newModel(rapid.Uint64().Draw(t, "seed"), fiveDatacenters).
		play(0, traffic{ops: 14, over: 40, slack: 5, changes: changes, failures: 0.25}).history
	ops := slices.Collect(h.Ops())
	for range rapid.IntRange(1, 3).Draw(t, "disturbances") {
		op := ops[rapid.IntRange(0, len(ops)-1).Draw(t, "op")]
		switch rapid.IntRange(0, 4).Draw(t, "how") {
		case 0:
			op.Count = rapid.Uint32Range(0, 5).Draw(t, "count")
		case 1:
			op.Home = DC(rapid.IntRange(0, 4).Draw(t, "home"))
		case 2:
			op.Flags &^= Maybe
		default:
			shift := time.Duration(rapid.IntRange(-25, 25).Draw(t, "shift"))
			op.Sent, op.Answered = op.Sent+shift, op.Answered+shift
		}
	}
	return onlyKey(h)
}

// agree runs a comparison that returns the oracle's verdict, and makes sure that it met both.
func agree(t *testing.T, compare func(*rapid.T) bool) {
	seen := map[bool]int{}
	for range 10 {
		rapid.Check(t, func(t *rapid.T) { seen[compare(t)]++ })
	}
	if t.Logf("%d legal, %d illegal", seen[true], seen[false]); len(seen) < 2 {
		t.Error("the histories were all alike")
	}
}

func TestCounterAgreesWithPorcupine(t *testing.T) {
	agree(t, func(t *rapid.T) bool {
		k := disturbed(t, 0)
		if len(k.lives) == 0 {
			t.Skip("no actor")
		}
		e := k.epochs(k.lives[0])[0]
		pending := filter(k.ops, func(op *Op) bool { return op.Has(Write) && op.pending() })
		k.checkCounter(e, pending)

		var history []porcupine.Operation
		for _, op := range filter(k.lives[0].ops, isCall) {
			history = append(history, porcupine.Operation{Input: op, Call: int64(op.Sent), Return: int64(op.Answered)})
		}
		for _, op := range pending {
			history = append(history, porcupine.Operation{Input: op, Call: int64(op.Sent), Return: int64(Forever)})
		}
		legal := porcupine.CheckOperations(porcupine.Model{
			Init: func() any {
				if e.setup != nil {
					return e.setup.Count
				}
				return uint32(0)
			},
			Step: func(state, input, _ any) (bool, any) {
				count, op := state.(uint32), input.(*Op)
				if op.Has(Write) {
					count++
				}
				return op.pending() || op.Count == count, count
			},
		}, history)
		if legal != (len(k.findings) == 0) {
			t.Fatalf("Porcupine says legal=%v, but the findings are %v", legal, k.findings)
		}
		return legal
	})
}

func TestReducedRegisterAgreesWithPlainOne(t *testing.T) {
	agree(t, func(t *rapid.T) bool {
		steps, uncaused := disturbed(t, 0.3).steps()
		if uncaused != nil {
			t.Skip("nothing to search")
		}
		legal := plainRegisterAllows(steps)
		if got := search(reduce(steps), time.Now().Add(time.Hour)); legal != (got == porcupine.Ok) {
			t.Fatalf("the plain register says legal=%v, the reduced one %v: %v", legal, got, steps)
		}
		return legal
	})
}

// plainRegisterAllows knows no offers: what may happen lasts forever, and so may come after all else.
func plainRegisterAllows(steps []step) bool {
	var history []porcupine.Operation
	for _, s := range steps {
		if s.action >= mayDestroy {
			s.to = Forever
		}
		history = append(history, porcupine.Operation{Input: s, Call: int64(s.from), Return: int64(s.to)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return binding{} },
		Step: func(state, input, _ any) (bool, any) {
			b, s := state.(binding), input.(step)
			hits := b.id != 0 && (s.id == 0 || s.id == b.id)
			switch {
			case s.action == sawActor && s.home == anyHome:
				return hits, b
			case s.action == sawActor:
				return hits && (b.home == s.home || b.home == anyHome), binding{id: b.id, home: s.home}
			case s.action == sawNone:
				return b.id == 0, b
			case s.action == sawDead:
				return !hits, b
			case s.action == born:
				return b.id == 0, binding{id: s.id, home: anyHome}
			case !hits:
				return s.action >= mayDestroy, b
			case s.action == destroyed || s.action == mayDestroy:
				return true, binding{}
			default:
				return true, binding{id: b.id, home: s.home}
			}
		},
	}, history)
}
