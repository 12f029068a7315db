package standby

import (
	"slices"
	"time"
)

// Writers are let go once the standby has been silent for stallAfter, since that may be a cut. But a home or a holder that is short
// of CPU causes such silences too. Had the writes of each silence to wait for spare time there, they would never be copied.
//
// So unless it turns out to have been a cut, they are arrears: they lie in the backlog's memory, but are sent at once, outside the
// budget. If that slows the steady stream, new writers wait. See journal/bugs/overload-starves-the-copy.md.

const (
	// A silence is a cut once it has lasted for so many ticks, which do not pass while the home itself is paused.
	// One that writers are known to outrun has twice as many. Lost frames prove nothing: a starved node loses some too.
	cutAfterTicks = int(2500 * time.Millisecond / sendEvery)
	// youngBacklog outlasts an election. The last leader's unsent Saves are of the busiest actors, which soon write again.
	youngBacklog = 5 * time.Second
)

// arrears is the part of a backlog that is not background work. Its queued actors are marked as owed.
type arrears struct {
	stale  int       // how many of the stale actors count, whichever are queued next
	due    []*queued // those that are to be sent, in turn
	actors int       // that have yet to be acknowledged, at the last tick

	silentTicks int    // since the holder last answered, and took copies
	answered    uint64 // the beat of that answer
	cut         bool
}

// owesSaves reports whether a namespace's Saves that now go to the backlog are arrears. Those of a seeding never are, and nor are
// those that join an old backlog, such as a recovery's, while the holder answers.
func (o *outbound) owesSaves(ns *namespace) bool {
	counted := o == o.s.main && !o.s.succeeding && ns.mark.beat != 0
	return counted && !o.arrears.cut && (!o.flowing() || ns.lag < youngBacklog)
}

// inBackground reports whether an actor is slowed as the backlog's are. One that goes in pages always is.
func (a *queued) inBackground() bool {
	return a.behind && (!a.owed || a.whole && a.large || a.upload != nil)
}

// awaitsAnswer reports whether an actor of the arrears keeps its place in the queue, though there may be no room.
// The holder would otherwise be sent again what it is about to acknowledge, just when it has no time for that.
func (a *queued) awaitsAnswer() bool { return a.owed && a.inFlight > 0 }

// reviewArrears runs at each tick.
func (o *outbound) reviewArrears() {
	k := &o.arrears
	if o.backlog.stale.keys == 0 {
		k.stale = 0
	}
	becameCut := false
	if o.flowing() && o.answered > k.answered {
		k.silentTicks, k.answered, k.cut = 0, o.answered, false
	} else if k.silentTicks++; k.silentTicks >= cutAfterTicks && (!o.strain.proven() || k.silentTicks >= 2*cutAfterTicks) {
		k.stale, k.cut, becameCut = 0, true, !k.cut
	}
	k.actors = k.stale
	for i := 0; i < len(o.all) && o.backlog.actors > 0; i++ {
		// Every shard has a backlog after a cut, and to send them all at once would fail calls.
		a := o.all[i]
		if a.owed = a.owed && !becameCut; a.owed && !a.pressed && !a.inBackground() && (a.inFlight > 0 || a.listed != nil) {
			k.actors++
		}
	}
}

// oweYoungBacklog follows the proof that writers outrun the holder. What passed for a cut just now was probably its slowness,
// and it will have no spare time. An older backlog may be of any size, and writers must not wait for that.
func (o *outbound) oweYoungBacklog() {
	if slices.ContainsFunc(o.s.ordered, func(ns *namespace) bool { return ns.mark.beat == 0 || ns.lag >= soonestDue }) {
		return
	}
	for _, a := range o.all {
		a.owed = a.behind
	}
	o.arrears.stale = o.s.backlogActors() - o.backlog.actors
}

// pending reports whether some of the arrears have yet to be sent.
func (k *arrears) pending() bool { return k.stale > 0 || len(k.due) > 0 }

// sendArrears keeps to the backlog's full window, and reads the store only while the step has effort left.
func (o *outbound) sendArrears() {
	k := &o.arrears
	if !k.pending() || !o.open() || o.noRoom {
		return
	}
	if k.stale > 0 {
		o.s.queueStale(o.s.effort / 2)
	}
	for n := len(k.due); n > 0 && o.backlogBytes < o.arrearsWindow() && (o.s.effort > 0 || !k.due[0].whole); n-- {
		switch a := o.takeTurn(&k.due); {
		case a == nil:
		case a.whole:
			o.sendWhole(a)
		default:
			o.sendDeltas(a, true)
		}
	}
}
