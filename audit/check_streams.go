package main

import (
	"cmp"
	"slices"
	"time"
)

// checkStream checks what the caller of a stream got.
func (c *checker) checkStream(o *op) {
	parts := o.Stream.Parts
	if o.Code == "parts_lost" {
		c.checkPartsLost(o)
	}
	c.checkStarts(o)
	if len(parts) == 0 && !o.ok() {
		return
	}
	c.judge(partsInOrder)
	if o.ok() && (len(parts) != o.Deeds.Parts || parts[0].Run != o.Run) {
		c.violate(partsInOrder, "a result came without all of its run's parts", o, parts)
		return
	}
	run := c.byRun[parts[0].Run]
	for i, part := range parts {
		// A repeat may join a call that has yet to start.
		if run == nil || run.Op == 0 || c.op(run.Op).first() != o.first() || part.Run != run.Run || part.Index != i || part.Size != o.Deeds.Size {
			c.violate(partsInOrder, o, parts[:i+1])
			return
		}
	}
	if c.timed && run.Op == o.N && o.Deeds.Parts == longStream && o.Deeds.Gap > 0 {
		c.checkCancel(o, run)
	}
}

// checkStarts checks that a stream's handler started at most once, whether or not its caller heard anything.
// Until its first part, a repeat may join the call, and so explain one more run of its body.
func (c *checker) checkStarts(o *op) {
	c.judge(notRetried)
	runs := slices.DeleteFunc(slices.Clone(c.runsOf[o.first()]), func(e *execution) bool { return e.Op != o.N })
	slices.SortFunc(runs, func(a, b *execution) int { return cmp.Compare(a.At, b.At) })
	for i, e := range runs {
		late := len(o.Stream.Parts) > 0 && e.Run != o.Stream.Parts[0].Run && e.after(o.Stream.Parts[0].At)
		if late || i > 0 && i > c.repeatsBy(o, e.At+e.Blur) {
			c.violate(notRetried, o, runs[0], e)
			return
		}
	}
}

// repeatsBy counts the other requests with o's idempotency key that had begun by some moment.
func (c *checker) repeatsBy(o *op, by moment) (n int) {
	for _, other := range c.byKey[o.Key] {
		if other != o && other.first() == o.first() && other.Start < by {
			n++
		}
	}
	return n
}

// checkPartsLost checks that the call had indeed written, so that no later repeat runs it again.
func (c *checker) checkPartsLost(o *op) {
	c.judge(partsLostIsTrue)
	runs := c.runsOf[o.first()]
	if !slices.ContainsFunc(runs, func(e *execution) bool { return !e.Failed && !e.after(o.End) }) {
		c.violate(partsLostIsTrue, "no run of the call had succeeded", o)
		return
	}
	for _, e := range runs {
		if c.op(e.Op).Start > o.End && e.ID == o.target() && !c.during(c.op(o.first()).Start, e.At, func(f *fault) bool { return f.Kind == dataLoss || f.Kind == lost }) {
			c.violate(partsLostIsTrue, "a later repeat ran it again", o, c.op(e.Op), e)
		}
	}
}

// checkCancel checks that the handler of a long stream did not go on after its caller left, or its actor was to stop.
func (c *checker) checkCancel(o *op, run *execution) {
	reason := o
	if len(o.Stream.Parts) != o.Stream.Leave {
		i := slices.IndexFunc(c.byKey[o.Key], func(change *op) bool { return !change.call() && !change.Final })
		if i < 0 {
			return
		}
		if reason = c.byKey[o.Key][i]; !reason.ok() || reason.To == run.DC { // a move to its own home stops nothing
			return
		}
	}
	from, limit := reason.End, 5*time.Second+time.Second
	if reason != o {
		from = reason.Start
	}
	switch {
	case c.tranquil(from, from+briefly):
		limit = briefly // a change may wait 2 s
	case reason != o || c.during(run.At, from+limit, func(f *fault) bool { return f.Process == run.Host }):
		return
	}
	c.judge(streamsCancel)
	// A host that is killed logs no end, and an outage may kill it.
	killed := c.during(run.At, from+limit, func(f *fault) bool { return f.Process == run.Host || f.stops() && f.DC == run.DC })
	if run.Lasted == 0 && !killed || run.At-run.Blur+run.Lasted > from+limit {
		c.violate(streamsCancel, o, reason, run)
	}
}

// checkInner checks the answers that a handler got from other actors. That their writes count once is checkState's.
func (c *checker) checkInner(outer *execution) {
	for _, a := range outer.Inner {
		o := c.op(a.Op)
		c.judge(innerReply)
		if e := c.byRun[a.Run]; a.Code == "" && (e == nil || e.Op != a.Op || e.Cause != outer.Cause || e.From != outer.Run && e.From != anyRun) {
			c.violate(innerReply, "the reply is another call's", outer, e)
		}
		for _, e := range c.runsOf[a.Op] {
			if a.Code != "" && !a.Maybe && e.From == outer.Run && c.witness[e] != nil {
				c.violate(noMeansNo, outer, e, c.witness[e])
			}
		}
		origin := c.byRun[outer.From]
		cycle := origin != nil && origin.Key == o.Key
		if cycle {
			c.checkCycle(origin, outer, a)
		}
		proper := a.Code == "call_cycle" && cycle && !a.Retryable || a.Code == noAnswer || a.Code == canceled ||
			!a.Retryable && c.refusedForItsPlace(outer, a) ||
			c.proper(&op{Kind: add, Start: outer.At, End: outer.At + outer.Lasted, answer: a.answer})
		if !proper {
			c.violate(properError, outer)
		}
	}
}

// checkCycle checks a call by which an actor's callee calls it back.
func (c *checker) checkCycle(origin, outer *execution, a innerAnswer) {
	c.judge(cycleFails)
	for _, e := range c.runsOf[a.Op] {
		if e.From == outer.Run && e.ID == origin.ID {
			c.violate(cycleFails, "it ran", origin, outer, e)
			return
		}
	}
	if a.Code == "call_cycle" {
		c.checked["cycles refused"]++
	} else if start, end := origin.At-origin.Blur, outer.At+outer.Lasted; c.timed && c.tranquil(start, end) &&
		outer.Lasted > time.Second &&
		!slices.ContainsFunc(c.byKey[origin.Key], func(o *op) bool { return !o.call() && o.Start < end && (o.Maybe || start < o.End+briefly) }) {
		c.violate(cycleFails, "it did not fail at once", origin, outer)
	}
}

// checkAccepted checks a run of the hook for a connect against its request.
func (c *checker) checkAccepted(e *execution) {
	o := c.op(e.Socket)
	if o.Pin != "" && e.ID != o.Pin || e.Key != o.Key {
		c.violate(pinHolds, o, e)
	}
	if c.witness[e] != nil && (e.Failed || !o.ok() && !o.Maybe) {
		c.violate(noMeansNo, o, e, c.witness[e])
	}
}
