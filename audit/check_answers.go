package main

import (
	"slices"
	"strings"
	"time"
)

const (
	bound     = 10*time.Second + 250*time.Millisecond // the promise, and a little for the measuring
	failover  = 5 * time.Second                       // the documents say 1 s for a node and 4.2 s for a host
	rerouting = 3 * time.Second                       // they say 2 s after a datacenter becomes unreachable
	briefly   = 3 * time.Second
	firstWord = 6 * time.Second // these handlers emit at once, and an open stream that hears nothing breaks after 5 s
)

// checkAnswers checks each answer by itself, given the faults of its time.
func (c *checker) checkAnswers() {
	for _, o := range c.Ops {
		if o.Pin != "" {
			c.judge(pinHolds)
		}
		if !o.ok() && o.Code != unseen {
			c.judge(properError)
		}
		if o.Stream != nil {
			c.checkStream(o)
		}
		if o.Borrows != 0 {
			c.checkBorrowedKey(o)
		}
		if o.Expires {
			c.judge(startsInTime)
			if o.ok() {
				c.violate(startsInTime, o)
			}
		}
		if o.ok() && o.Pin != "" && o.ID != o.Pin {
			c.violate(pinHolds, o)
		}
		if !c.proper(o) {
			c.violate(properError, o)
		}
		if cut := c.within(isolate, o, 0); cut != nil && cut.DC == o.DC && o.authoritative() {
			if o.Kind == create || o.Kind == destroy || o.Kind == move {
				c.judge(minorityWaits)
			}
			if o.ok() && (o.Created || o.Kind == destroy || o.Kind == move && (o.To != o.DC || o.Keyed)) {
				c.violate(minorityWaits, cut, o)
			}
		}
		if o.Kind == reschedule && o.ok() && o.Repeats != 0 {
			c.checkRestart(c.op(o.Repeats), o)
		}
		if c.timed {
			c.checkTime(o)
			c.checkService(o)
		}
	}
	for _, cut := range c.Faults {
		if cut.Kind == isolate && !c.during(cut.Start, cut.End, func(f *fault) bool { return f.DC == cut.DC && f.stops() }) &&
			!slices.ContainsFunc(c.Ops, func(o *op) bool {
				return o.Kind == add && o.ok() && o.DC == cut.DC && o.Start > (cut.Start+cut.End)/2 && o.End < cut.End
			}) {
			c.violate(servesOwn, "no write succeeded in the second half of a cut", cut)
		}
	}
}

// proper reports whether an answer is one that the documents allow for the request.
func (c *checker) proper(o *op) bool {
	switch o.Code {
	case "":
		return o.Kind != fail && !o.Refuse
	case unseen:
		return true
	case canceled:
		return o.Stream != nil && o.Stream.Leave != 0 && len(o.Stream.Parts) == o.Stream.Leave
	case "stream_broken":
		return o.Retryable && o.Stream != nil
	case "parts_lost":
		return !o.Retryable && o.Stream != nil
	case "unavailable", "no_majority", "no_host", "overloaded", "timeout", "stale_actor":
		return o.Retryable
	case held:
		return o.Retryable && slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.holds(o) })
	case "unknown_home":
		return !o.Retryable && c.lostBy(o.To, o.End)
	case "not_found":
		return !o.Retryable && o.Kind != create && o.Kind != connect && (!o.call() || o.NoCreate)
	case "actor_error":
		// A repeat may join the first, whatever its own method.
		return !o.Retryable && (o.Kind == fail || o.Refuse || o.Repeats != 0 && c.op(o.Repeats).Kind == fail && c.op(o.Repeats).Maybe)
	case keyReused:
		return !o.Retryable && (o.Borrows != 0 || o.displaced() && c.anyBodyChanged(o.Deeds.Calls))
	case "state_lost":
		return !o.Retryable
	case "actor_timeout": // no handler here overruns
		return !c.timed
	case "unknown_actor_name": // true only until the first hosts have registered
		return c.during(o.Start, o.End, func(f *fault) bool { return f.Kind == outage && f.Process == "" })
	case notSent, noAnswer:
		return !c.timed || c.during(o.Start, o.End, func(f *fault) bool { return f.strikes(o) })
	}
	return false
}

// displaced reports whether a call has failed because a second run of a handler sent another body than the first.
func (a answer) displaced() bool {
	return a.Code == keyReused && a.Maybe && strings.Contains(a.Detail, "another body in its place")
}

// anyBodyChanged reports whether one of some inner calls, or of those that they lead to, has been run with two bodies.
func (c *checker) anyBodyChanged(calls []callOrder) bool {
	return slices.ContainsFunc(calls, func(call callOrder) bool { return c.bodyChanged(call.Op) || c.anyBodyChanged(call.Then.Calls) })
}

func (c *checker) bodyChanged(op int) bool {
	runs := c.runsOf[op]
	return slices.ContainsFunc(runs, func(e *execution) bool { return e.From != runs[0].From })
}

// refusedForItsPlace reports whether a handler's call was rightly refused: its body has changed, or that of a call which it made.
// If the handler's own body has changed, all its calls may only read.
func (c *checker) refusedForItsPlace(outer *execution, a innerAnswer) bool {
	passesOn := func(e *execution) bool {
		return slices.ContainsFunc(e.Inner, func(next innerAnswer) bool { return next.displaced() && c.bodyChanged(next.Op) })
	}
	return a.displaced() && (c.bodyChanged(a.Op) || slices.ContainsFunc(c.runsOf[a.Op], passesOn)) ||
		a.Code == keyReused && strings.Contains(a.Detail, "may change nothing") && c.bodyChanged(outer.Op)
}

func (c *checker) checkTime(o *op) {
	if !c.during(o.Start, o.End, func(f *fault) bool { return f.Kind == nodeFroze && f.strikes(o) }) {
		answered, silent := o.End, time.Duration(0)
		if s := o.Stream; s != nil {
			if len(s.Parts) > 0 {
				answered = s.Parts[0].At
			}
			if s.Opened != 0 {
				answered, silent = s.Opened, answered-s.Opened
			}
		}
		took := answered - o.Start
		c.slowest = max(c.slowest, took)
		c.judge(tenSeconds)
		if took > bound || silent > firstWord {
			c.violate(tenSeconds, o)
		}
	}
	if o.Final && o.Kind == lookup && !c.during(0, never, func(f *fault) bool { return f.Kind == lost }) {
		c.judge(brieflyStale)
		for _, later := range c.byKey[o.Key] {
			if later.Final && later.Kind == consistent && !later.Retryable && !o.Retryable && (later.ID != o.ID || later.Home != o.Home) {
				c.violate(brieflyStale, o, later)
			}
		}
	}
}

// checkService checks the requests that must succeed in spite of what has happened to the links.
func (c *checker) checkService(o *op) {
	home := residence(o.Key)
	rule, situation := othersGoOn, ""
	switch cut := c.within(isolate, o, rerouting); {
	case o.Timeout != 0: // Berth did not have the time that it is promised
		return
	case home == o.DC && !c.disturbed(o, home):
		rule, situation = servesOwn, "own actors"
		if cut != nil && cut.DC == home {
			situation = "own actors while cut off"
		}
	case stormKey(o.Key) && o.Kind == create && cut != nil && cut.DC != o.DC && !c.disturbed(o, ""):
		situation = "creates beside a cut"
	case home != "" && c.within(oneLink, o, rerouting) != nil && !c.disturbed(o, home) && !c.disturbed(o, o.DC):
		situation = "requests with one link down"
	default:
		return
	}
	c.checked[situation]++
	c.judge(rule)
	if !o.ok() {
		c.violate(rule, situation, o)
	}
}

// disturbed reports whether a fault of a process in dc, or anywhere if that is empty, may have made o fail.
func (c *checker) disturbed(o *op, dc string) bool {
	return slices.ContainsFunc(c.Faults, func(f *fault) bool {
		switch {
		case f.Kind == isolate || f.Kind == oneLink || f.Kind == links || f.Kind == churn || f.Kind == badClock || dc != "" && f.DC != dc:
			return false
		case f.stops() || f.strikes(o):
			return f.overlaps(o.Start-failover, o.End)
		}
		return f.Start < o.End && o.Start < f.Start+failover
	})
}

func (f *fault) stops() bool { return f.Kind == outage || f.Kind == dataLoss || f.Kind == lost }

// holds reports whether the fault may have held an actor, which no operator had released when o was sent.
func (f *fault) holds(o *op) bool {
	if home := residence(o.Key); home != "" && home != f.DC || f.Kind == lost && f.Kept != 0 {
		return false
	}
	if f.Kind == lost || f.Released != 0 {
		return f.Start < o.End && (f.Released == 0 || o.Start < f.Released+failover)
	}
	return f.Kind == dataLoss && f.Kept == 0 && f.overlaps(o.Start-failover, o.End)
}

// strikes reports whether the fault is of the node that o was sent to.
func (f *fault) strikes(o *op) bool {
	return o.Node != "" && (f.Process == o.Node || f.Kind == lost && f.DC == o.DC)
}

func (c *checker) during(start, end moment, is func(*fault) bool) bool {
	return slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.overlaps(start, end) && is(f) })
}

// within returns a fault of that kind which lasted from grace before o to its end.
func (c *checker) within(kind string, o *op, grace time.Duration) *fault {
	for _, f := range c.Faults {
		if f.Kind == kind && f.Start+grace < o.Start && o.End < f.End {
			return f
		}
	}
	return nil
}
