package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// checkGenerations checks that an actor's copies ran one after another, and none after its destroy.
func (c *checker) checkGenerations(l *life, homes stays) {
	restarts := slices.DeleteFunc(slices.Clone(l.sightings), func(o *op) bool { return o.Kind != reschedule })
	firstOf := map[uint64]*execution{}
	var newest *execution
	for _, e := range l.executions {
		c.judge(oneCopy, onlyCurrent)
		if first := firstOf[e.Generation]; first == nil {
			firstOf[e.Generation] = e
			c.checked["generations"]++
		} else if first.process() != e.process() {
			c.violate(oneCopy, first, e)
		}
		if l.dead != nil && e.after(l.dead.End) && !c.ranOn(e, l.dead.End) {
			c.violate(destroyFinal, "it ran after its actor was gone", l.dead, e, c.witness[e])
		}
		if newest == nil || e.Generation > newest.Generation {
			newest = e
		} else if e.Generation < newest.Generation && e.after(newest.At+newest.Blur) && !c.ranOn(e, newest.At+newest.Blur) {
			c.violate(onlyCurrent, newest, e, c.witness[e])
		}
		if c.timed && !homes.allow(e.DC, e.At-e.Blur, e.At+e.Blur) && !c.ranOn(e, e.At) && (e.Op == 0 || c.op(e.Op).Run != e.Run) { // an answer is checkHomes's
			c.violate(onlyCurrent, "it ran where the actor was no longer homed", e)
		}
		for _, o := range restarts {
			if e.after(o.End) && e.Generation < o.Generation && !c.ranOn(e, o.End) {
				c.violate(onlyCurrent, o, e, c.witness[e])
			}
		}
	}

	numbered := slices.DeleteFunc(slices.Clone(l.sightings), func(o *op) bool { return !o.call() && o.Kind != connect && o.Kind != reschedule })
	before(numbered, func(a, b *op) int { return cmp.Compare(a.Generation, b.Generation) }, func(earlier, o *op) {
		c.judge(rises)
		if o.Generation < earlier.Generation || o.Generation == earlier.Generation && (o.Kind == reschedule && earlier.call()) {
			c.violate(rises, earlier, o)
		}
	})
}

// checkRestart checks that repeating a reschedule did not raise the generation, where nothing else could have.
func (c *checker) checkRestart(first, repeat *op) {
	// A room's sockets and alarms wake it.
	if !first.ok() || in(first.Key, room) || c.disturbed(first, first.Home) || c.disturbed(repeat, first.Home) || slices.ContainsFunc(c.byKey[first.Key], func(o *op) bool {
		return o.first() != first.N && o.Start < repeat.End && (o.End > first.Start || o.Maybe)
	}) {
		return
	}
	c.judge(restartsOnce)
	if repeat.Generation > first.Generation {
		c.violate(restartsOnce, first, repeat)
	}
}

// ranOn reports whether a late execution is within the documented limit: it was admitted before its generation ended,
// then frozen or past its deadline, and nothing of it got out.
func (c *checker) ranOn(e *execution, ended moment) bool {
	const signalDelay = 100 * time.Millisecond
	var asked moment // the hook's request is not known
	if e.Op != 0 {
		asked = c.op(e.Op).Start
	}
	excused := c.witness[e] == nil && asked < ended && (e.Overdue || slices.ContainsFunc(c.Faults, func(f *fault) bool {
		return f.Kind == hostFroze && f.Process == e.Host && asked < f.Start+signalDelay && f.Start < ended && e.At < f.End+time.Second
	}))
	if excused {
		c.checked["handlers that ran on"]++
	}
	return excused
}

// A place says where a write is in its actor's history, which starts again whenever the hook runs.
type place struct {
	restart *execution // nil before any
	depth   int
}

func (p place) compare(q place) int {
	at := func(p place) moment {
		if p.restart == nil {
			return -1
		}
		return p.restart.At
	}
	return cmp.Or(cmp.Compare(at(p), at(q)), cmp.Compare(p.depth, q.depth))
}

// checkState checks that the writes that got out form one line, which every later call continues.
func (c *checker) checkState(l *life, homes stays) {
	type request struct {
		restart *execution
		first   int
		cause   string
		from    string // it is part of the body, and another body is another call
	}
	places, next, done := map[string]place{}, map[string]*execution{}, map[request]*execution{}
	restarts := 0
	var last, resumed *execution
	for _, e := range l.executions {
		c.judge(atomicSaves)
		if e.Torn || e.Older != nil && e.Older.Torn {
			c.violate(atomicSaves, e)
		}
		if c.witness[e] == nil {
			continue
		}
		if f := c.acceptedBetween(l, homes, last, e); f != nil {
			c.checkAcceptedState(l, f, e, places)
			resumed = e
			clear(next)
		}
		last = e
		p := places[e.Prev]
		if resumed != nil && e.Prev == resumed.Prev {
			p = place{restart: resumed}
		}
		switch e.Method {
		case get:
			places[e.Run] = p
			continue
		case restore:
			places[e.Run] = place{restart: e}
			c.judge(lossHasCause)
			if restarts++; restarts > c.losses(homes, e.At) || e.Prev != "" {
				c.violate(lossHasCause, l.first, e, c.witness[e])
			}
			continue
		}
		places[e.Run] = place{p.restart, p.depth + 1}
		if other := next[e.Prev]; other != nil {
			c.violate(noLostEdits, "two writes to one state both got out", other, c.witness[other], e, c.witness[e])
		}
		next[e.Prev] = e
		if prev := c.byRun[e.Prev]; prev != nil && !c.resumes[e] { // no socket hears across a loss
			c.next[prev] = e
		}
		c.judge(noLostEdits)
		if e.Op == 0 {
			if e.Failed && e.Method != connect {
				c.violate(noMeansNo, "a hook that failed was saved", e, c.witness[e])
			}
			continue
		}
		r, rule := request{p.restart, c.op(e.Op).first(), e.Cause, e.From}, atMostOnce
		if e.From != "" {
			rule = innerOnce
		}
		c.judge(rule)
		if other := done[r]; other != nil {
			c.violate(rule, c.op(other.Op), other, c.op(e.Op), e)
		}
		done[r] = e
	}

	calls := slices.DeleteFunc(slices.Clone(l.sightings), func(o *op) bool { return !o.call() })
	order := func(a, b *op) int { return places[a.Run].compare(places[b.Run]) }
	before(calls, order, func(earlier, o *op) {
		if order(o, earlier) < 0 {
			c.violate(noLostEdits, "a call found an older state than one before it", earlier, c.byRun[earlier.Run], o, c.byRun[o.Run])
		}
	})
	c.checkProofs(l, calls, places)
	c.checkOlderStates(l, homes, calls, places)
	for _, o := range c.byKey[l.key] {
		if o.Code == "state_lost" && o.target() == l.id && c.losses(homes, o.End) == 0 {
			c.violate(lossHasCause, l.first, o)
			break
		}
	}
}

// findResumptions marks the runs that must find the alarms of the state that they go on from, and none of its connections.
// An actor keeps its connections only if the loss may have spared it: it may have moved away in time, or be in a shard that lost nothing.
func (c *checker) findResumptions(l *life, homes stays) {
	for _, e := range l.executions {
		f := c.acceptedBetween(l, homes, c.byRun[e.Prev], e)
		if f == nil {
			continue
		}
		spared := f.Kind != lost || slices.ContainsFunc(c.changes[l.key], func(o *op) bool {
			return o.Kind == move && o.To != f.DC && o.Start < f.Accepted && (o.Maybe || o.ok() && o.End > c.byRun[e.Prev].At)
		}) || c.byRun[e.Prev].DC != f.DC
		c.resumes[e] = !spared || !c.keptAConnection(l, f.Accepted)
		if c.resumes[e] && c.witness[e] != nil {
			c.checked["runs on state that came through a loss, with no hook"]++
		}
	}
}

// keptAConnection reports whether an actor knew, after some moment, of a connection from before it.
func (c *checker) keptAConnection(l *life, at moment) bool {
	old := func(conn string) bool {
		return slices.ContainsFunc(c.hooksOf[conn], func(e *execution) bool { return e.Method == connect && e.At < at })
	}
	return slices.ContainsFunc(l.executions, func(e *execution) bool {
		return e.At > at && (old(e.Conn) || slices.ContainsFunc(slices.Collect(maps.Keys(e.Conns)), old))
	})
}

// acceptedBetween returns a loss that an operator accepted between two runs of an actor with no hook. The release stands in for the hook.
func (c *checker) acceptedBetween(l *life, homes stays, last, e *execution) *fault {
	if last == nil || !strings.HasPrefix(l.key, bare+"/") {
		return nil
	}
	for _, f := range c.Faults {
		if f.Accepted != 0 && last.At < min(f.End, f.Accepted) && f.Accepted < e.At && homes.allow(f.DC, f.Start, f.End) {
			return f
		}
	}
	return nil
}

// checkAcceptedState checks that accepted state has every write that the disks had kept.
func (c *checker) checkAcceptedState(l *life, f *fault, e *execution, places map[string]place) {
	c.judge(olderIsKept)
	for _, o := range l.sightings {
		if o.call() && o.End < f.Kept && places[o.Run].compare(places[e.Prev]) > 0 {
			c.violate(olderIsKept, "a disk still had this write, and the state that an operator accepted lacks it", o, e)
			return
		}
	}
}

// losses counts the times, up to a moment, that a datacenter lost everything while it may have been the actor's home.
func (c *checker) losses(homes stays, by moment) int {
	type loss struct {
		dc  string
		end moment // the same for all nodes that were struck together
	}
	found := map[loss]bool{}
	for _, f := range c.Faults {
		if (f.Kind == dataLoss || f.Kind == lost) && f.Start < by && homes.allow(f.DC, f.Start, f.End) {
			found[loss{f.DC, f.End}] = true
		}
	}
	return len(found)
}

// checkEffects checks each execution against the request that caused it.
func (c *checker) checkEffects() {
	savedOn := map[int]*execution{}
	for _, e := range c.Executions {
		c.checkInner(e)
		if e.Method == connect {
			c.checkAccepted(e)
		}
		if e.Op == 0 {
			continue
		}
		o := c.op(e.Op)
		c.checkDeadline(e, o)
		if e.Method == fail || !o.ok() && !o.Maybe {
			c.judge(noMeansNo)
		}
		if o.Pin != "" && e.ID != o.Pin || e.Key != o.Key {
			c.violate(pinHolds, o, e)
		}
		if c.witness[e] == nil || e.Method == get {
			continue
		}
		if e.Method == fail || e.Failed || !o.ok() && !o.Maybe {
			c.violate(noMeansNo, o, e, c.witness[e])
		}
		if o.Code == keyReused && o.Maybe && !o.displaced() { // an attempt went unanswered, but the key was another request's all along
			c.violate(reuseRefused, o, e, c.witness[e])
		}
		if o.Maybe && o.Code != unseen {
			c.checked["writes saved after maybe"]++
			if o.ID != "" && o.ID != e.ID {
				c.violate(atMostOnce, "the error named another actor, so a pinned repeat would not be safe", o, e)
			}
		}
		// A handler's second run may reach its target's next actor.
		if other := savedOn[o.N]; other != nil && other.ID != e.ID && other.From == e.From && e.From != anyRun {
			c.violate(atMostOnce, "one request took effect on two actors", o, other, e)
		}
		savedOn[o.N] = e
	}
}
