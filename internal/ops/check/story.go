package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxStory bounds the operations that a story tells. The last ones hold the contradiction.
const maxStory = 24

// span is from the first sending to the last answer of a finding's evidence.
func (f finding) span() (from, to time.Duration) {
	from, to = Forever, -Forever
	for _, op := range f.evidence {
		from, to = min(from, op.Sent), max(to, op.Answered)
	}
	return from, to
}

// tell writes a finding out for a person, with the retries behind its evidence and the faults around it.
func (k *key) tell(f finding) Violation {
	type line struct {
		from, to time.Duration
		text     string
	}
	evidence := slices.Compact(slices.SortedFunc(slices.Values(f.evidence), byKeyAndTime))
	var lines []line
	for _, op := range evidence[max(0, len(evidence)-maxStory):] {
		lines = append(lines, line{op.Sent, op.Answered, k.describe(op)})
		for _, a := range k.attempts {
			if a.Op == op.Number && op.Kind < setUp {
				lines = append(lines, line{a.Sent, a.Answered, fmt.Sprintf("  an attempt at #%d: %s", a.Op, outcome(a.Code, a.Flags, a.ID))})
			}
		}
	}
	from, to := f.span()
	for _, fault := range k.faults {
		if fault.during(from, to, healing) {
			lines = append(lines, line{fault.Start, fault.End, "FAULT " + k.describeFault(fault)})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.from, b.from) })

	v := Violation{Promise: f.promise, Key: k.key, Kind: f.kind, Summary: f.summary, at: to}
	for _, l := range lines {
		v.Story = append(v.Story, interval(l.from, l.to)+"  "+l.text)
	}
	return v
}

func (w *world) describe(op *Op) string {
	where := fmt.Sprintf("generation %d on host %d in %s", op.Generation, op.Host, w.name(op.Home))
	switch op.Kind {
	case setUp:
		return fmt.Sprintf("setup left %v in %s, count %d", op.ID, w.name(op.Home), op.Count)
	case admitted, released:
		return fmt.Sprintf("#%d %v: %v, %s", op.Number, op.Kind, op.ID, where)
	}

	var s strings.Builder
	say := func(when bool, format string, args ...any) {
		if when {
			fmt.Fprintf(&s, format, args...)
		}
	}
	say(true, "#%d %v", op.Number, op.Kind)
	say(op.Has(Write), " (write)")
	say(op.Has(WantsReplicated), " (replicated)")
	say(op.Has(Sweep), " (final sweep)")
	say(op.Pin != 0, " of %v", op.Pin)
	say(op.Kind == Move, " to %s", w.name(op.To))
	say(true, " from %s: %s", w.name(op.Origin), outcome(op.Code, op.Flags, op.ID))
	say(op.Has(Created), ", created")
	say(op.ran(), ", count %d, %s", op.Count, where)
	say(op.located() && !op.ran(), " in %s", w.name(op.Home))
	say(op.Has(Lost), ", state once lost")
	return s.String()
}

func outcome(code Code, flags Flags, id ID) string {
	s := code.String()
	if id != 0 {
		s += " " + id.String()
	}
	if flags&Maybe != 0 {
		s += ", maybe executed"
	}
	return s
}

func (w *world) describeFault(f Fault) string {
	if f.Kind == Hold {
		return "hold for a restore"
	}
	if f.Kind == NoStandby {
		return "the standby is off"
	}
	s := fmt.Sprintf("%s in %s", f.Kind, w.names(f.In))
	if f.cuts() {
		s += " to " + w.names(f.To)
	}
	if f.Nodes > 0 {
		s += fmt.Sprintf(", %d of %d nodes", f.Nodes, w.NodesPerDC)
	}
	return s
}

func (w *world) name(dc DC) string {
	if int(dc) < len(w.Datacenters) {
		return w.Datacenters[dc]
	}
	return fmt.Sprintf("datacenter %d", dc)
}

func (w *world) names(set DCs) string {
	var names []string
	for dc := range set.all() {
		names = append(names, w.name(dc))
	}
	return strings.Join(names, "+")
}

func interval(from, to time.Duration) string {
	switch {
	case from == -Forever:
		return fmt.Sprintf("%-25s", "before the run")
	case from == to:
		return fmt.Sprintf("%10.6fs%14s", from.Seconds(), "")
	case to >= Forever:
		return fmt.Sprintf("%10.6fs - %11s", from.Seconds(), "for good")
	}
	return fmt.Sprintf("%10.6fs - %10.6fs", from.Seconds(), to.Seconds())
}

func (id ID) String() string { return fmt.Sprintf("<%x>", uint64(id)) }
