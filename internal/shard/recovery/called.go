package recovery

import (
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/wire"
)

const (
	// Just after a loss nearly every call to the lost home's actors needs an adoption and a recovery, which cost as much as twenty calls.
	// Most of that falls on other datacenters, above all the holder, whose gateways could make room only by refusing their own callers.
	// So callers have windows too. They are more patient than the sweep's, but shrink before a queue is long enough for a gateway to refuse.
	calledWindow, calledQueueing = 128, 200 * time.Millisecond

	// These are about what a called actor costs a busy node, with the calls that it lets in: its heir's, and one that only passes those on.
	inheritCost, passOnCost = 3 * time.Millisecond, 500 * time.Microsecond
	// inheritAhead is how far an heir may run ahead of its budget. Calls come in bursts, and one that is turned away loses half a second.
	inheritAhead = 200 * time.Millisecond
	// After inheritDue, called actors count as overdue.
	inheritDue = 10 * time.Second

	// The rush that follows a loss is over once no called orphan has been adopted for rushGap. It ends after longestRush in any case,
	// since rarely used actors go on being called for hours.
	rushGap, longestRush = time.Second, 10 * time.Second
)

// called has the orphans that callers have had adopted, until their copies are found.
type called struct {
	// The actors that fail over have been promised a time. With a window of their own, a declaration's flood can neither fill nor shrink it.
	failingOver, others window

	orphanedAt time.Duration // when actors last became orphans
	rushUntil  time.Duration
	// crowdedUntil is rushGap after a caller last had to wait its turn. The sweep takes no place meanwhile, however long that lasts.
	crowdedUntil time.Duration

	// These count the actors that are inherited while there is no room.
	account   budget.Account
	inheritAt time.Duration
}

func newCalled() called {
	return called{failingOver: newWindow(calledWindow, calledQueueing), others: newWindow(calledWindow, calledQueueing)}
}

func (c *called) windows() [2]*window { return [...]*window{&c.failingOver, &c.others} }

func (c *called) underWay() int { return len(c.failingOver.begun) + len(c.others.begun) }

// expectFlood is called when actors become orphans. The trickle since the last loss has grown the windows, and says nothing of a flood.
func (c *called) expectFlood(now time.Duration) {
	c.orphanedAt = now
	for _, w := range c.windows() {
		w.size = min(w.size, calledWindow)
	}
}

// noteAdoption is told of each that the sweep did not begin, whichever datacenter it is for.
func (c *called) noteAdoption(now time.Duration) { c.rushUntil = now + rushGap }

// found makes room at once, or large states would keep small ones waiting. Fetching has a limit of its own.
func (c *called) found(key string, now time.Duration) {
	for _, w := range c.windows() {
		w.found(key, now)
	}
	c.ended(key)
}

func (c *called) ended(key string) {
	for _, w := range c.windows() {
		w.ended(key)
	}
}

// expire frees the places of adoptions that have hung, and of recoveries that wait for a datacenter.
func (c *called) expire(now time.Duration) {
	for _, w := range c.windows() {
		for key, work := range w.begun {
			if now-work.since > adoptionTimeout {
				w.ended(key)
			}
		}
	}
}

// Rush reports whether callers are waiting for actors that have just become orphans, or are about to. Other work after a loss makes way meanwhile.
func (r *Recoverer) Rush() bool {
	return r.t.Now < min(r.called.rushUntil, r.called.orphanedAt+longestRush) || r.dir.Failover.Beginning()
}

// MayAdopt implements directory.AdoptionLimit.
//
// Headroom does not hold back an actor that fails over. At its floor it would adopt them more slowly than they are called,
// so a queue that lasted a second would cost the failover as long as the calls went on.
func (r *Recoverer) MayAdopt(b *wire.Binding) bool {
	w, room := &r.called.failingOver, !r.called.failingOver.full()
	if b.FailoverLease == 0 {
		w, room = &r.called.others, r.called.underWay() < min(r.called.others.size, int(r.headroom.limit))
	}
	r.called.noteAdoption(r.t.Now)
	if _, begun := w.begun[b.Key]; !begun && !room {
		r.called.crowdedUntil = r.t.Now + rushGap
		r.counts[PutOffAdoptions]++
		return false
	}
	r.counts[Adopted]++
	w.begun[b.Key] = work{since: r.t.Now, orphan: true}
	return true
}

// MayInherit implements directory.AdoptionLimit.
//
// A call for an inherited actor has been admitted by a gateway, as one that wakes an actor is. But gateways refuse all calls alike,
// and the survivors' own come first. So one that is short of room says so, and the actor then goes by the node's budget. That has
// a floor, which rises with the wait, since the shortage may have another cause.
func (r *Recoverer) MayInherit(crowded, heir bool) bool {
	c, now, cost := &r.called, r.t.Now, passOnCost
	if c.noteAdoption(now); heir {
		cost = inheritCost
	}
	switch {
	case !crowded:
	case c.inheritAt <= now+inheritAhead:
		r.t.Budget.Observe(now, r.t.Queueing, fullQueueing) // it sees only the queues of leaders by itself
		c.inheritAt = r.t.Budget.Charge(now, &c.account, cost, budget.DebtAfter(now-c.orphanedAt, inheritDue))
	default:
		c.crowdedUntil = now + rushGap
		r.counts[PutOffBusy]++
		return false
	}
	if heir {
		r.counts[Inherited]++
	}
	return true
}

// AwaitsTakeover implements directory.AdoptionLimit.
func (r *Recoverer) AwaitsTakeover() { r.counts[PutOffPending]++ }

// LacksTurn implements directory.AdoptionLimit.
func (r *Recoverer) LacksTurn() { r.counts[PutOffTurn]++ }

func (r *Recoverer) noteQueueing(queueing time.Duration) {
	r.headroom.observe(r.t.Now, queueing, r.called.underWay())
}

// watchLoad runs at each tick, so that it is known before a loss whether this leader has room.
func (r *Recoverer) watchLoad() {
	r.noteQueueing(r.t.Queueing)
	if r.t.CoresAreShort() {
		r.headroom.busyUntil = r.t.Now + waryFor
	}
}

// ended makes room in the window that began the work on an actor, if one did.
func (r *Recoverer) ended(key string) {
	r.sweep.ended(key)
	r.called.ended(key)
}
