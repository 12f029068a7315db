package check

import (
	"iter"
	"slices"
	"sync"
	"time"
)

// Run says what a history was recorded on.
type Run struct {
	Datacenters []string // names, in the order of their indexes
	NodesPerDC  int
	// Added says when each datacenter was added that the cluster did not begin with.
	Added map[DC]time.Duration
	// Voters has each set of voters that the cluster has had. It is empty if all datacenters vote.
	Voters []Voters
	// Lists has each list of datacenters that the namespace has had. A create from outside one may pick any home inside.
	Lists []List
	// Evacuations has the datacenters that were open during each. It differs from a list in that a create which names another gets one of those.
	Evacuations []List
	// Skew is the most by which the clocks of any two recorders differ; 0 if one process recorded everything.
	// One event counts as before another only if it is earlier by more than this.
	Skew time.Duration
	// Replacements are known only to a simulator.
	Replacements []Replacement
}

// Replacement is a moment at which a restore took the place of a state that an actor still had.
type Replacement struct {
	Key Key
	At  time.Duration
}

// Voters are datacenters of which a quorum may have needed a majority for a time. While the voters change, two sets overlap.
type Voters struct {
	Are         DCs
	From, Until time.Duration
}

// Always describes voters that never change.
func Always(voters DCs) []Voters { return []Voters{{Are: voters, From: -Forever, Until: Forever}} }

// History is the record of a run. Any number of goroutines may add to it at once, and must
// have finished before it is read, checked, merged or written.
type History struct {
	Run Run

	mu      sync.Mutex
	faults  []Fault
	buckets [buckets]bucket
}

// Records are filed by key as they arrive. That spreads the locking, and lets Check sort a small part at a time.
const buckets = 256

type bucket struct {
	mu         sync.Mutex
	ops        list[Op]
	attempts   list[Attempt]
	executions list[Execution]
	actors     list[Actor]
}

// NewHistory starts an empty history.
func NewHistory(run Run) *History { return &History{Run: run} }

// Reserve makes room for about so many operations, and touches it, so that adding them takes no page faults.
func (h *History) Reserve(ops int) {
	for i := range h.buckets {
		room := make([]Op, ops/buckets)
		clear(room)
		b := &h.buckets[i]
		b.mu.Lock()
		b.ops = append(b.ops, room[:0])
		b.mu.Unlock()
	}
}

// lock locks and returns a key's bucket.
func (h *History) lock(k Key) *bucket {
	b := &h.buckets[uint32(k)*0x9e3779b1>>24] // Fibonacci hashing: keys may be numbered in strides
	b.mu.Lock()
	return b
}

// Add records a finished operation.
func (h *History) Add(op Op) {
	b := h.lock(op.Key)
	b.ops.add(op)
	b.mu.Unlock()
}

// AddAttempt records one try at an operation.
func (h *History) AddAttempt(a Attempt) {
	b := h.lock(a.Key)
	b.attempts.add(a)
	b.mu.Unlock()
}

// AddExecution records one run of a handler.
func (h *History) AddExecution(e Execution) {
	b := h.lock(e.Key)
	b.executions.add(e)
	b.mu.Unlock()
}

// AddActor records an actor that setup made. Actors that the run never touches may be left out.
func (h *History) AddActor(a Actor) {
	b := h.lock(a.Key)
	b.actors.add(a)
	b.mu.Unlock()
}

// AddFault records a fault, once its end is known.
func (h *History) AddFault(f Fault) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.faults = append(h.faults, f)
}

// Ops yields every operation, in no useful order.
func (h *History) Ops() iter.Seq[*Op] {
	return func(yield func(*Op) bool) {
		for b := range h.buckets {
			for op := range h.buckets[b].ops.all {
				if !yield(op) {
					return
				}
			}
		}
	}
}

// Parts yields the operations in parts that fit a processor's cache better. All of a key's are in one part.
func (h *History) Parts() iter.Seq[iter.Seq[*Op]] {
	return func(yield func(iter.Seq[*Op]) bool) {
		for b := range h.buckets {
			if !yield(h.buckets[b].ops.all) {
				return
			}
		}
	}
}

// Actors yields every actor that setup recorded, in no useful order.
func (h *History) Actors() iter.Seq[Actor] {
	return func(yield func(Actor) bool) {
		for b := range h.buckets {
			for _, actor := range slices.Concat(h.buckets[b].actors...) {
				if !yield(actor) {
					return
				}
			}
		}
	}
}

// Merge takes in the records of another generator of the same run, which must not be used again.
// The larger of the two skews holds.
func (h *History) Merge(other *History) {
	h.Run.Skew = max(h.Run.Skew, other.Run.Skew)
	for _, f := range other.faults {
		if !slices.Contains(h.faults, f) {
			h.faults = append(h.faults, f)
		}
	}
	for i := range h.buckets {
		b, o := &h.buckets[i], &other.buckets[i]
		b.ops = append(b.ops, o.ops...)
		b.attempts = append(b.attempts, o.attempts...)
		b.executions = append(b.executions, o.executions...)
		b.actors = append(b.actors, o.actors...)
	}
}

// list grows in chunks, so that adding never copies what is there and stalls the generator.
type list[T any] [][]T

func (l *list[T]) add(v T) {
	n := len(*l)
	if n == 0 || len((*l)[n-1]) == cap((*l)[n-1]) {
		*l = append(*l, make([]T, 0, 8<<min(n, 7)))
		n++
	}
	(*l)[n-1] = append((*l)[n-1], v)
}

func (l *list[T]) all(yield func(*T) bool) {
	for _, chunk := range *l {
		for i := range chunk {
			if !yield(&chunk[i]) {
				return
			}
		}
	}
}
