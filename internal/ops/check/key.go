package check

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
)

// key is all that the record says of one key, and what the checkers have found wrong with it.
type key struct {
	*world
	key      Key
	ops      []*Op // by Sent
	attempts []Attempt
	lives    []*life
	changes  []*Op // every destroy and move, whatever came of it
	findings []finding

	failsOver bool // see failover.go

	past *whereabouts // see whereabouts()
}

// life is what the record says of one actor.
type life struct {
	id          ID
	ops         []*Op // those that succeeded, by Sent
	first       *Op   // the first of them to be answered
	destroy     *Op   // the first destroy to be acknowledged, if any
	generations []generation
}

// generation is the calls and executions that one generation of an actor is known to have run.
type generation struct {
	ops   []*Op // by Sent
	first *Op   // the first to be answered
}

// last is the last to be sent.
func (g generation) last() *Op { return g.ops[len(g.ops)-1] }

// finding is a violation before it is told.
type finding struct {
	promise  Promise
	kind     string // the summary, without its particulars
	summary  string
	evidence []*Op
}

func newKey(w *world, ops []*Op, attempts []Attempt) *key {
	k := &key{world: w, key: ops[0].Key, ops: ops, attempts: attempts}
	for _, op := range ops {
		k.failsOver = k.failsOver || op.Has(FailsOver)
		if op.Kind == Destroy || op.Kind == Move {
			k.changes = append(k.changes, op)
		}
		if op.Code != OK || op.actor() == 0 {
			continue
		}
		l := k.life(op.actor())
		if l == nil {
			l = &life{id: op.actor()}
			k.lives = append(k.lives, l)
		}
		l.ops = append(l.ops, op)
		l.first = firstAnswered(l.first, op)
		if op.Kind == Destroy {
			l.destroy = firstAnswered(l.destroy, op)
		}
	}
	for _, l := range k.lives {
		l.generations = generationsOf(l.ops)
	}
	return k
}

// life finds an actor that some successful operation named, or returns nil.
func (k *key) life(id ID) *life {
	for _, l := range slices.Backward(k.lives) {
		if l.id == id {
			return l
		}
	}
	return nil
}

// generationsOf groups an actor's calls and executions, oldest generation first.
func generationsOf(ops []*Op) []generation {
	ran := filter(ops, (*Op).ran)
	slices.SortStableFunc(ran, func(a, b *Op) int { return cmp.Compare(a.Generation, b.Generation) })
	var all []generation
	for ops := range runs(ran, func(a, b *Op) bool { return a.Generation == b.Generation }) {
		all = append(all, generation{ops: ops, first: slices.MinFunc(ops, byAnswered)})
	}
	return all
}

// violate notes a broken promise. One proof for a key is enough.
func (k *key) violate(p Promise, evidence []*Op, format string, args ...any) {
	k.find(finding{p, verbs.Replace(format), fmt.Sprintf(format, args...), evidence})
}

var verbs = strings.NewReplacer("%v", "_", "%s", "_", "%d", "_")

func (k *key) find(next finding) {
	if !slices.ContainsFunc(k.findings, func(f finding) bool { return f.promise == next.promise }) {
		k.findings = append(k.findings, next)
	}
}

func byAnswered(a, b *Op) int { return cmp.Compare(a.Answered, b.Answered) }

// firstAnswered returns b if a is nil.
func firstAnswered(a, b *Op) *Op {
	if a == nil || b.Answered < a.Answered {
		return b
	}
	return a
}

func filter(ops []*Op, keep func(*Op) bool) []*Op {
	kept := make([]*Op, 0, len(ops))
	for _, op := range ops {
		if keep(op) {
			kept = append(kept, op)
		}
	}
	return kept
}

// runs yields the longest stretches of s whose elements belong together.
func runs[T any](s []T, together func(a, b T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 1; start < len(s); end++ {
			if end < len(s) && together(s[start], s[end]) {
				continue
			}
			if !yield(s[start:end]) {
				return
			}
			start = end
		}
	}
}
