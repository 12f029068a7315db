package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	recoveryBound = 10 * time.Second
	noLeader      = 4 * time.Second        // the documents say that refusals begin after 3 s; and a process takes time to start
	atOnce        = time.Second            // a refusal takes no longer, where requests used to hang for 9.5 s
	toldEarlyBy   = 500 * time.Millisecond // than the date of the disks, at most
)

// checkExpectations checks how soon datacenters served, and how they refused.
func (c *checker) checkExpectations() {
	for _, e := range c.Expectations {
		if e.Refuses {
			c.checkRefusals(e)
			c.checkReason(e)
		} else {
			c.checkRecovery(e)
		}
	}
}

func (c *checker) checkRecovery(e *expectation) {
	var took time.Duration
	var slowest *op
	for _, key := range e.Keys {
		var first *op
		for _, o := range c.byKey[key] {
			if o.Kind == add && o.ok() && o.Start >= e.From && (first == nil || o.End < first.End) {
				first = o
			}
		}
		if first == nil {
			c.violate(servesAgain, e, "no write ever succeeded to", key)
			return
		}
		if after := first.End - e.From - e.Waited; after > took {
			took, slowest = after, first
		}
	}
	c.measured = append(c.measured, fmt.Sprintf("%s %.1f s (load %s)", e.Row, took.Seconds(), e.Load))
	if c.timed {
		c.judge(servesAgain)
		if took > recoveryBound {
			c.violate(servesAgain, e, "the last actor to take a write", slowest)
		}
	}
}

// checkRefusals judges the requests for a datacenter's own actors while nothing can vouch for its disks.
func (c *checker) checkRefusals(e *expectation) {
	var slowest time.Duration
	for _, o := range c.Ops {
		if o.Start < e.From || o.End > e.Until && o.Start > e.Until-atOnce {
			continue
		}
		if o.End < e.Until && o.authoritative() && (o.DC == e.DC || o.Home == e.DC) {
			c.judge(waitsForVoucher)
			if o.ok() && o.Home == e.DC && (o.call() || o.Kind == connect) && !c.readBefore(o, e.LeasesEnd) {
				c.violate(waitsForVoucher, e, o)
			}
		}
		// The Go client retries by itself, so only HTTP shows how soon a node refuses.
		if !c.timed || o.Start < e.From+noLeader || residence(o.Key) != e.DC || !slices.Contains(e.Nodes, o.Node) {
			continue
		}
		c.judge(refusesAtOnce)
		slowest = max(slowest, o.End-o.Start)
		if o.End-o.Start > atOnce || !o.ok() && (!o.Retryable || o.Maybe) {
			c.violate(refusesAtOnce, e, o)
		}
	}
	if c.timed {
		c.measured = append(c.measured, fmt.Sprintf("slowest refusal %.2f s (load %s)", slowest.Seconds(), e.Load))
	}
}

// readBefore reports whether a call only read, and ran before some moment. A host answers such a call on its lease alone.
// The answer needs the lease too, so it may come later only by its time on the way. Otherwise a host could let it out at any time in the wait.
func (c *checker) readBefore(o *op, end moment) bool {
	run := c.byRun[o.Run]
	return o.Kind == get && run != nil && run.At < end && (!c.timed || o.End < end+atOnce)
}

func (c *checker) checkReason(e *expectation) {
	for _, s := range c.Statuses {
		if s.Asked != e.DC || s.At < e.From || s.At > e.Until {
			continue
		}
		c.judge(saysWhy)
		explains := func(p problem) bool {
			return p.DC == e.DC && p.Severity == "error" && strings.Contains(p.Summary, "wait") && strings.Contains(p.Summary, e.Why) && p.Advice != ""
		}
		if s.Exit != 7 || !slices.ContainsFunc(s.Problems, explains) {
			c.violate(saysWhy, e, "an error should mention: "+e.Why, s)
		}
	}
}

// checkReports checks that the status reports the losses that were witnessed, and no others.
func (c *checker) checkReports() {
	for _, s := range c.Statuses {
		for _, p := range s.Problems {
			if p.reportsLoss() && !c.during(0, s.At, func(f *fault) bool { return (f.Kind == dataLoss || f.Kind == lost) && f.DC == p.DC }) {
				c.violate(noFalseReport, s)
			}
		}
		c.judge(noFalseReport)
		for _, f := range c.Faults {
			if !s.Final || f.Kind != dataLoss || !f.Witnessed && !c.toldOf(f) {
				continue
			}
			c.judge(lossIsReported)
			if !slices.ContainsFunc(s.Problems, func(p problem) bool { return p.DC == f.DC && p.reportsLoss() }) {
				c.violate(lossIsReported, f, s)
			}
		}
	}
}

// checkHolds checks that no hook for lost state ran before the release, where every reported loss holds its actors. Its write would shut a backup out.
func (c *checker) checkHolds() {
	for _, f := range c.Faults {
		if !f.MustHold {
			continue
		}
		for _, e := range c.Executions {
			if e.Method == restore && e.DC == f.DC && e.At > f.Start && (f.Accepted == 0 || e.At < f.Accepted) {
				c.violate(heldUntilReleased, f, e)
			}
		}
	}
}

// toldOf reports whether a resident was told of a loss after this fault.
func (c *checker) toldOf(f *fault) bool {
	return slices.ContainsFunc(c.Executions, func(e *execution) bool { return e.Method == restore && residence(e.Key) == f.DC && e.At > f.Start })
}

// keptUntil returns a moment before which the disk faults up to another have left every acknowledged write, or 0.
func (c *checker) keptUntil(homes stays, by moment) moment {
	kept := never
	for _, f := range c.Faults {
		if (f.Kind == dataLoss || f.Kind == lost) && f.Start < by && homes.allow(f.DC, f.Start, f.End) {
			kept = min(kept, f.Kept)
		}
	}
	return kept
}

// checkOlderStates checks what each run of the hook for lost state found, and the time that it was given.
func (c *checker) checkOlderStates(l *life, homes stays, calls []*op, places map[string]place) {
	moved := slices.ContainsFunc(c.changes[l.key], func(o *op) bool { return o.Kind == move })
	for _, e := range l.executions {
		if e.Method != restore {
			continue
		}
		// A move takes the state off its old home's disks, so only an actor that never moved is sure to have some left.
		if kept := c.keptUntil(homes, e.At); !moved && kept != never && !c.void(e) {
			i := slices.IndexFunc(calls, func(o *op) bool { return o.Kind == add && o.End < kept })
			if i >= 0 {
				c.checkOlderIsKept(e, calls[i], kept)
			}
		}
		if e.Older != nil {
			c.checkToldTime(e, calls, places)
		}
	}
}

func (c *checker) checkOlderIsKept(hook *execution, write *op, kept moment) {
	c.judge(olderIsKept)
	if hook.Older == nil || hook.Older.Last == "" {
		c.violate(olderIsKept, "a disk still had this write, and the hook found nothing", write, hook)
		return
	}
	// A time that is far too early would be true, and of no use.
	late := c.during(0, hook.At, func(f *fault) bool { return f.LateWitness })
	if c.timed && !late && hook.Older.AsOf < kept-toldEarlyBy {
		c.violate(toldTimeIsTrue, "the time is too far before the date of the disks, which is after", kept, hook)
	}
}

// checkToldTime checks that older state had every write that was answered before the time that its hook was given.
func (c *checker) checkToldTime(hook *execution, calls []*op, places map[string]place) {
	if slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.Kind == badClock }) {
		return
	}
	c.judge(toldTimeIsTrue)
	last := c.byRun[hook.Older.Last]
	for last != nil && c.witness[last] == nil && last.Method != restore { // no caller saw these, so they have no place
		last = c.byRun[last.Prev]
	}
	var found place
	if last != nil && last.Method == restore {
		found = place{restart: last}
	} else if last != nil {
		found = places[last.Run]
	}
	asOf := hook.Older.AsOf - hook.Ahead.Abs() - hook.Blur
	for _, o := range calls {
		if o.End < asOf && places[o.Run].compare(found) > 0 {
			c.violate(toldTimeIsTrue, "older state lacked a write from before its time", o, hook)
			return
		}
	}
}

// checkSleepers checks that actors which slept through every fault still have their state, with or without a hook.
func (c *checker) checkSleepers() {
	for _, found := range c.Inspections {
		write := c.op(found.Write)
		if write.End > c.keptUntil(stays{{home: write.Home, end: never}}, never) {
			continue
		}
		c.judge(olderIsKept)
		e := c.byRun[found.Last]
		for e != nil && e.Run != write.Run { // the hook for sleep writes too
			e = c.byRun[e.Prev]
		}
		if e == nil {
			c.violate(olderIsKept, "a sleeper's state lacks its write", write, found.Last)
		}
	}
}

// lostUnwitnessed reports whether an actor ran on, untold, without writes that were all within the window which P6 says that nobody witnesses.
// Its history then has a fork, so its state, sockets and alarms cannot be judged. But it must be told once a witness is back.
func (c *checker) lostUnwitnessed(l *life) bool {
	for _, f := range c.Faults {
		if f.Unwitnessed == 0 {
			continue
		}
		gone := c.droppedAt(l, f)
		if len(gone) == 0 || slices.ContainsFunc(gone, func(e *execution) bool { return e.DC != f.DC || c.answeredAt(e) < f.Unwitnessed }) {
			continue
		}
		c.checked["actors that lost writes which nobody had witnessed"]++
		c.checkToldLate(l, f, gone[0])
		return true
	}
	return false
}

// droppedAt returns the writes that got out before a fault had stopped the nodes, and that the first later run neither found nor was told of.
func (c *checker) droppedAt(l *life, f *fault) (gone []*execution) {
	var last *execution
	for _, e := range l.executions {
		if c.witness[e] == nil {
			continue
		}
		if e.At < f.Down || last != nil && e.Generation == last.Generation {
			if e.Method != get {
				last = e
			}
			continue
		}
		if e.Method == restore {
			return nil
		}
		for ; last != nil && last.Run != e.Prev; last = c.byRun[last.Prev] {
			gone = append(gone, last)
		}
		if last == nil && e.Prev != "" {
			return nil
		}
		return gone
	}
	return nil
}

func (c *checker) indexHeard() {
	c.firstHeard = map[string]moment{}
	for _, ops := range c.byKey {
		for _, o := range ops {
			if o.Socket == nil {
				continue
			}
			for _, h := range o.Socket.Heard {
				if first, ok := c.firstHeard[h.Run]; !ok || h.At < first {
					c.firstHeard[h.Run] = h.At
				}
			}
		}
	}
}

// answeredAt is when a write got out, as far as the record shows.
func (c *checker) answeredAt(e *execution) moment {
	if e.Op != 0 && c.op(e.Op).Run == e.Run {
		return c.op(e.Op).End
	}
	// A handler that calls other actors may take seconds, and its write is saved when it returns.
	// Hearing from it can only make the date earlier, or a slow delivery would excuse the loss of an older write.
	saved := e.At + e.Lasted
	if heard, ok := c.firstHeard[e.Run]; ok {
		return min(saved, heard)
	}
	return saved
}

func (c *checker) checkToldLate(l *life, loss *fault, write *execution) {
	i := slices.IndexFunc(c.Faults, func(f *fault) bool { return f.LateWitness && f.DC == loss.DC && f.Start > loss.Start })
	if i < 0 {
		return
	}
	for _, o := range l.sightings {
		if !o.call() || o.Start < c.Faults[i].End || o.Home != loss.DC {
			continue
		}
		c.judge(toldLate)
		if !slices.ContainsFunc(l.executions, func(e *execution) bool { return e.Method == restore && e.At > loss.Start && e.At < o.End }) {
			c.violate(toldLate, "this write was lost, its witness is back, and the actor has not been told", write, c.Faults[i], o)
		}
		return
	}
}
