package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A proof is something that got out, and may do so only once a run's writes are saved.
type proof struct {
	rule     string
	saved    *execution
	by       moment
	evidence []any
}

// prove takes it as shown that a run was saved by some moment, and so all that it built on.
func (c *checker) prove(rule string, run string, by moment, o *op, evidence any) {
	e := c.byRun[run]
	if e == nil {
		return
	}
	c.judge(rule)
	if e.Failed {
		c.violate(rule, "its handler had failed", o, evidence, e)
		return
	}
	c.lives[e.ID].proofs = append(c.lives[e.ID].proofs, proof{rule, e, by, []any{o, evidence}})
	c.testify(e, o)
}

func (c *checker) indexLive() {
	for _, o := range c.Ops {
		if o.Kind == move || o.Kind == destroy {
			c.changes[o.Key] = append(c.changes[o.Key], o)
		}
		if o.Socket != nil {
			for _, h := range o.Socket.Heard {
				c.prove(sentIsSaved, h.Run, h.At, o, h)
			}
			if o.Socket.Code == kicked {
				c.prove(sentIsSaved, o.Socket.Reason, o.Socket.Ended, o, "its close")
			}
		}
		if o.Stream != nil && len(o.Stream.Parts) > 0 {
			if part := o.Stream.Parts[0]; c.byRun[part.Run] != nil {
				c.prove(partsAfterSaves, c.byRun[part.Run].Prev, part.At, o, part)
			}
		}
	}
	for _, e := range c.Executions {
		if e.Op != 0 {
			c.runsOf[c.op(e.Op).first()] = append(c.runsOf[c.op(e.Op).first()], e)
		}
		if e.Conn != "" {
			c.hooksOf[e.Conn] = append(c.hooksOf[e.Conn], e)
		}
		if e.Rang != nil {
			c.ringsOf[e.Rang.setting] = append(c.ringsOf[e.Rang.setting], e)
		}
		if outer := c.byRun[e.From]; outer != nil {
			c.prove(callsAfterSaves, outer.Prev, e.At+e.Blur, c.op(e.Op), e)
		}
		for _, a := range e.Inner {
			c.prove(innerStays, a.Run, e.At+e.Lasted+e.Blur, c.op(a.Op), e)
		}
	}
}

// checkProofs checks that calls which began after something had got out find what it depended on.
// A write that does not is also caught as a fork.
func (c *checker) checkProofs(l *life, calls []*op, places map[string]place) {
	proofs := slices.SortedFunc(slices.Values(l.proofs), func(a, b proof) int { return cmp.Compare(a.by, b.by) })
	var latest *proof
	for _, o := range calls {
		for ; len(proofs) > 0 && proofs[0].by < o.Start; proofs = proofs[1:] {
			if latest == nil || places[proofs[0].saved.Run].compare(places[latest.saved.Run]) > 0 {
				latest = &proofs[0]
			}
		}
		if latest != nil && places[o.Run].compare(places[latest.saved.Run]) < 0 {
			c.violate(latest.rule, append(latest.evidence, "that needed this to be saved, which a later call did not find", latest.saved, o, c.byRun[o.Run])...)
			return
		}
	}
}

// A world is what an actor's connections and alarms must be, given the runs that its state descends from.
type world struct {
	conns  map[string]connection
	alarms map[string]setting
}

type connection struct {
	attachment string
	received   int
	closing    bool
}

// left returns the world that a run leaves, and checks once that it found the world which the run before it left.
// That holds for every run, even one that is never saved.
func (c *checker) left(run string) world {
	e := c.byRun[run]
	w, known := c.worlds[e]
	if known || e == nil {
		return w
	}
	found := c.left(e.Prev)
	w = world{map[string]connection{}, map[string]setting{}}
	if !c.resumes[e] {
		maps.Copy(w.conns, found.conns)
	}
	maps.Copy(w.alarms, found.alarms)
	c.replayConns(e, w.conns)
	c.replayAlarms(e, w.alarms)
	if len(w.conns)+len(w.alarms) == 0 {
		w = world{}
	}
	c.worlds[e] = w
	return w
}

// void reports whether a handler had been given up on, and nothing came of it. Then what it found does not count.
func (c *checker) void(e *execution) bool { return e.Void && c.witness[e] == nil }

// accuse is violate, for what a handler says that it found.
func (c *checker) accuse(rule string, e *execution, story ...any) {
	if !c.void(e) {
		c.violate(rule, append(story, c.byRun[e.Prev], e)...)
	}
}

// checkLive checks an actor's sockets and alarms.
func (c *checker) checkLive(l *life, homes stays) {
	for _, e := range l.executions {
		c.left(e.Run)
	}
	for _, o := range l.sightings {
		if o.Socket != nil {
			c.checkSocket(o, l, homes)
		}
	}
	c.checkAlarms(l, homes)
	var last *op
	for _, o := range l.sightings {
		if o.Final && o.Kind == get {
			last = o
		}
	}
	if last != nil && c.byRun[last.Run] != nil {
		c.checkNothingIsOwed(c.byRun[last.Run])
	}
}

// checkNothingIsOwed checks the last reading of an actor, which waits for as long as anything is.
func (c *checker) checkNothingIsOwed(last *execution) {
	w := c.left(last.Run)
	for id, conn := range w.conns {
		if !conn.closing || !c.closeHookOverran(id) {
			c.violate(closeHookRuns, "a connection is still there at the end", c.hooksOf[id][0], last)
		}
	}
	for _, s := range w.alarms {
		c.violate(alarmRings, "an alarm is still there at the end", c.byRun[s.By], last)
	}
	for e := c.byRun[last.Prev]; e != nil; e = c.byRun[e.Prev] {
		switch e.Method {
		case connect:
			c.judge(closeHookRuns)
		case ring:
			c.judge(alarmRings)
		}
	}
}

// quiet reports whether nothing can have kept the actor from running between two moments.
func (c *checker) quiet(l *life, homes stays, start, end moment) bool {
	return !slices.ContainsFunc(c.changes[l.key], func(o *op) bool { return o.Start < end && start < c.resumed(o, homes) }) &&
		!slices.ContainsFunc(c.dcs, func(dc string) bool {
			misled := c.during(start-backOff, end, func(f *fault) bool { return f.Kind == badClock && f.DC == dc })
			return (misled || c.disturbed(&op{Start: start, End: end}, dc)) && homes.allow(dc, start-failover, end)
		})
}

// resumed is when an actor must run again, that may have been stopped for a move or a destroy.
// If its home was cut off before it learned the decision, that is only after the heal.
func (c *checker) resumed(change *op, homes stays) moment {
	if change.Maybe {
		return never
	}
	at := change.End + briefly
	involved := func(cut *fault) bool {
		return cut.Kind == isolate && (cut.DC == change.DC || cut.DC == change.To || homes.allow(cut.DC, change.Start-failover, change.End))
	}
	for _, f := range c.Faults {
		if f.Kind != links || !f.overlaps(change.Start, change.End+briefly) {
			continue
		}
		// One link's loss is no excuse, nor is the cut of a datacenter that had no part in the change.
		known := slices.ContainsFunc(c.Faults, func(exact *fault) bool {
			return (exact.Kind == isolate || exact.Kind == oneLink) && (exact.Start-f.Start).Abs() < time.Second
		})
		if !known || c.during(f.Start, f.End, involved) {
			at = max(at, f.End+afterHeal)
		}
	}
	return at
}

// tranquil reports whether nothing at all was wrong, anywhere, between two moments.
func (c *checker) tranquil(start, end moment) bool {
	return !c.disturbed(&op{Start: start, End: end}, "") && !c.during(start-rerouting, end, func(f *fault) bool { return f.Kind == links })
}
