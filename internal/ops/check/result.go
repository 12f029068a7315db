package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Promise names one of Berth's promises.
type Promise string

// The promises.
const (
	P1 Promise = "P1"
	P2 Promise = "P2"
	P3 Promise = "P3"
	P4 Promise = "P4"
	P5 Promise = "P5"
	P6 Promise = "P6"
	P7 Promise = "P7"
	P9 Promise = "P9" // P8 is about sockets, which a history does not record
)

// Promises lists them in order.
var Promises = []Promise{P1, P2, P3, P4, P5, P6, P7, P9}

var titles = map[Promise]string{
	P1: "one actor per key",
	P2: "acknowledged is saved",
	P3: "only the current generation runs",
	P4: "destroy is final",
	P5: "a cut-off datacenter serves its own",
	P6: "no lost edits",
	P7: "faults cost time, never a right answer",
	P9: "a replicated answer outlives its home",
}

// Title is the promise in a few words.
func (p Promise) Title() string { return titles[p] }

// Result is the verdict on a history. The same history always gets the same one, but for Inconclusive.
type Result struct {
	Ops  int `json:"ops"`
	Keys int `json:"keys"`
	// Violations counts a promise once for each key that broke it.
	Violations int             `json:"violations"`
	ByPromise  map[Promise]int `json:"by_promise"`
	// ByKind counts them by promise and Violation.Kind.
	ByKind map[string]int `json:"by_kind,omitempty"`
	// All has every violation, in the order of Examples, with no story.
	All []Violation `json:"all,omitempty"`
	// Examples tells the earliest few violations of each kind.
	Examples []Violation `json:"examples,omitempty"`
	// Inconclusive lists the keys on which the search for a linearization ran out of time.
	Inconclusive []Key    `json:"inconclusive,omitempty"`
	Failures     Failures `json:"failures"`
}

// Failures sorts the operations that Failed.
type Failures struct {
	Excused   int `json:"excused"`   // a fault made them unavoidable, or P5 allows them
	Unexcused int `json:"unexcused"` // they break no promise, but Berth should have hidden them
	Forbidden int `json:"forbidden"` // they break P5
	// Reasons counts them all by verdict and reason.
	Reasons map[string]int `json:"reasons,omitempty"`
}

// Unverified counts the reads of the final sweep that failed with no excuse. What they were to read may be lost.
func (f Failures) Unverified() int { return f.Reasons[string(inSweep)] }

// Violation is a broken promise, with the evidence.
type Violation struct {
	Promise Promise  `json:"promise"`
	Key     Key      `json:"key"`
	Kind    string   `json:"kind"` // the summary, without its particulars
	Summary string   `json:"summary"`
	Story   []string `json:"story,omitempty"` // the operations and faults involved, one a line, in order of time

	at time.Duration // when it came to light
}

func (v Violation) String() string {
	head := fmt.Sprintf("%s (%s), key %d: %s", v.Promise, v.Promise.Title(), v.Key, v.Summary)
	return strings.Join(append([]string{head}, v.Story...), "\n    ")
}

// OK reports whether every promise was shown to hold. An inconclusive check is not a pass.
func (r Result) OK() bool { return r.Violations == 0 && len(r.Inconclusive) == 0 }

// String is the report for a terminal.
func (r Result) String() string {
	lines := []string{fmt.Sprintf("checked %d operations on %d keys", r.Ops, r.Keys)}
	for _, p := range Promises {
		verdict := "held"
		if n := r.ByPromise[p]; n > 0 {
			verdict = fmt.Sprintf("VIOLATED (%d)", n)
		} else if p == P1 && len(r.Inconclusive) > 0 {
			verdict = fmt.Sprintf("INCONCLUSIVE on %d keys, first %d", len(r.Inconclusive), r.Inconclusive[0])
		} else if n := r.Failures.Unverified(); n > 0 && (p == P2 || p == P6) {
			verdict = fmt.Sprintf("UNVERIFIED: %d reads of the sweep failed", n)
		}
		lines = append(lines, fmt.Sprintf("  %s %-40s %s", p, p.Title(), verdict))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.ByKind)) {
		lines = append(lines, fmt.Sprintf("  %9d %s", r.ByKind[kind], kind))
	}
	f := r.Failures
	lines = append(lines, fmt.Sprintf("failures: %d excused, %d unexcused, %d forbidden", f.Excused, f.Unexcused, f.Forbidden))
	for _, reason := range slices.Sorted(maps.Keys(f.Reasons)) {
		lines = append(lines, fmt.Sprintf("  %9d %s", f.Reasons[reason], reason))
	}
	for _, v := range r.Examples {
		lines = append(lines, v.String())
	}
	return strings.Join(lines, "\n") + "\n"
}

// examplesPerKind keeps the report readable when one bug breaks a million keys.
const examplesPerKind = 3

func newResult() Result {
	return Result{ByPromise: map[Promise]int{}, ByKind: map[string]int{}, Failures: Failures{Reasons: map[string]int{}}}
}

func (r *Result) addViolation(v Violation) {
	r.addExample(v)
	r.count(v)
}

func (r *Result) count(v Violation) {
	r.Violations++
	r.ByPromise[v.Promise]++
	r.ByKind[fmt.Sprint(v.Promise, ": ", v.Kind)]++
	v.Story = nil
	r.All = append(r.All, v)
}

func compareViolations(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.at, b.at), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Summary, b.Summary))
}

func (r *Result) addExample(v Violation) {
	r.Examples = append(r.Examples, v)
	slices.SortFunc(r.Examples, compareViolations)
	alike := 0
	r.Examples = slices.DeleteFunc(r.Examples, func(e Violation) bool {
		if e.Promise != v.Promise || e.Kind != v.Kind {
			return false
		}
		alike++
		return alike > examplesPerKind
	})
}

func (r *Result) merge(o Result) {
	r.Ops += o.Ops
	r.Keys += o.Keys
	for _, v := range o.All {
		r.count(v)
	}
	for _, v := range o.Examples {
		r.addExample(v)
	}
	r.Inconclusive = append(r.Inconclusive, o.Inconclusive...)
	r.Failures.Excused += o.Failures.Excused
	r.Failures.Unexcused += o.Failures.Unexcused
	r.Failures.Forbidden += o.Failures.Forbidden
	for reason, n := range o.Failures.Reasons {
		r.Failures.Reasons[reason] += n
	}
}
