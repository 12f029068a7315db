// Package check decides whether the record of a run kept Berth's promises, P1 to P7 and P9.
//
// It knows nothing of how Berth works inside. It sees what callers sent and were told, which faults were
// injected, and, from a simulator, what handlers ran. The load generator and the simulator share it, so that
// a promise means the same thing to both.
//
// A violation is a proof: no correct system could have given those answers in that order. Where the record
// leaves room for doubt, as when a failed operation may have taken effect, the doubt goes to Berth.
// A search that runs out of time is reported as inconclusive, never as a pass.
//
// Keys are independent, so each is checked alone, by one function for each promise.
package check

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Check judges a history against every promise, on all cores.
func Check(h *History) Result { return check(h, time.Minute) }

// check gives the search for each key's linearization that much patience.
func check(h *History, timeout time.Duration) Result {
	world := newWorld(h.Run, h.faults)
	workers := make([]worker, runtime.GOMAXPROCS(0))
	var next atomic.Int32
	var wg sync.WaitGroup
	for i := range workers {
		w := &workers[i]
		*w = worker{world: world, timeout: timeout, result: newResult()}
		wg.Go(func() {
			for b := next.Add(1) - 1; b < buckets; b = next.Add(1) - 1 {
				w.checkBucket(&h.buckets[b])
			}
		})
	}
	wg.Wait()

	result := newResult()
	var uses []use
	for i := range workers {
		result.merge(workers[i].result)
		uses = append(uses, workers[i].uses...)
	}
	for _, v := range world.sharedIDs(uses) {
		result.addViolation(v)
	}
	slices.SortFunc(result.All, compareViolations)
	slices.Sort(result.Inconclusive)
	return result
}

// worker checks one bucket after another.
type worker struct {
	world   *world
	timeout time.Duration
	result  Result
	uses    []use
	ops     []Op     // of the bucket in hand
	places  []uint64 // the key and the index of each of those
}

func (w *worker) checkBucket(b *bucket) {
	w.ops = w.ops[:0]
	for _, chunk := range b.ops {
		w.ops = append(w.ops, chunk...)
	}
	w.result.Ops += len(w.ops)
	w.ops = appendFacts(w.ops, b)

	attempts := map[Key][]Attempt{}
	for _, a := range slices.Concat(b.attempts...) {
		attempts[a.Key] = append(attempts[a.Key], a)
	}
	for ops := range w.byKey {
		slices.SortFunc(ops, byKeyAndTime)
		ops = slices.CompactFunc(ops, func(a, b *Op) bool { return a.Kind == setUp && *a == *b }) // told by several generators
		w.checkKey(newKey(w.world, ops, attempts[ops[0].Key]))
	}
}

// byKey yields each key's operations. It sorts plain numbers, since comparing operations would wait for memory at every step.
func (w *worker) byKey(yield func([]*Op) bool) {
	w.places = w.places[:0]
	for i := range w.ops {
		w.places = append(w.places, uint64(w.ops[i].Key)<<32|uint64(i))
	}
	slices.Sort(w.places)
	for places := range runs(w.places, func(a, b uint64) bool { return a>>32 == b>>32 }) {
		ops := make([]*Op, len(places))
		for i, place := range places {
			ops[i] = &w.ops[uint32(place)]
		}
		if !yield(ops) {
			return
		}
	}
}

func (w *worker) checkKey(k *key) {
	directory := k.linearize(w.timeout)
	k.oneActorPerKey(directory)
	k.onlyCurrentGenerationRuns(directory)
	k.destroyIsFinal()
	k.noLostEdits()
	k.acknowledgedIsSaved()
	k.faultsCostOnlyTime()
	k.replicatedSurvives()
	k.cutOffServesItsOwn(&w.result.Failures)

	w.result.Keys++
	if directory.inconclusive {
		w.result.Inconclusive = append(w.result.Inconclusive, k.key)
	}
	for _, f := range k.findings {
		w.result.addViolation(k.tell(f))
	}
	for _, l := range k.lives {
		w.uses = append(w.uses, use{l.id, k.key, l.first.Answered})
	}
}

// appendFacts appends a bucket's actors and executions, as operations that take no time.
func appendFacts(ops []Op, b *bucket) []Op {
	for _, a := range slices.Concat(b.actors...) {
		ops = append(ops, Op{
			Kind: setUp, Sent: -Forever, Answered: -Forever,
			Key: a.Key, ID: a.ID, Origin: a.Home, Home: a.Home, Count: a.Count, Flags: Created,
		})
	}
	for _, e := range slices.Concat(b.executions...) {
		op := Op{
			Kind: admitted, Number: e.Op, Sent: e.Start, Answered: e.Start,
			Key: e.Key, ID: e.ID, Origin: e.Home, Home: e.Home, Generation: e.Generation, Host: e.Host, Count: e.Wrote,
		}
		ops = append(ops, op)
		if e.Released {
			op.Kind, op.Sent, op.Answered = released, e.End, e.End
			ops = append(ops, op)
		}
	}
	return ops
}

// byKeyAndTime breaks ties too, so that the verdict does not depend on the order of recording.
func byKeyAndTime(a, b *Op) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	if a.Sent != b.Sent {
		return cmp.Compare(a.Sent, b.Sent)
	}
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Kind, b.Kind))
}

// use is an ID's first appearance under a key.
type use struct {
	id  ID
	key Key
	at  time.Duration
}

// sharedIDs is the one rule, of P1, that looks at more than one key.
func (w *world) sharedIDs(uses []use) []Violation {
	slices.SortFunc(uses, func(a, b use) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.at, b.at), cmp.Compare(a.key, b.key))
	})
	var found []Violation
	for same := range runs(uses, func(a, b use) bool { return a.id == b.id }) {
		for _, u := range same[1:] {
			const kind = "actor %v belongs to two keys"
			v := Violation{Promise: P1, Key: u.key, Kind: verbs.Replace(kind), Summary: fmt.Sprintf(kind, u.id), at: u.at}
			for _, u := range []use{same[0], u} {
				v.Story = append(v.Story, fmt.Sprintf("%s  first answered for key %d", interval(u.at, u.at), u.key))
			}
			found = append(found, v)
		}
	}
	return found
}
