package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// surgeSeeds is the bit of the seeds in which the first datacenter is offered more than it can carry: once with no
// faults, when its throughput and its recovery are judged, and again amid the faults.
const surgeSeeds = 1 << 51

const (
	// A key takes only maxWaiting operations at a time, so this bounds what the surge can have under way.
	surgeKeys = 200
	// In a surge a node takes this long over a Save, and a tenth of that over any other frame.
	serviceTime = 8 * time.Millisecond

	// Throughput is judged after surgeOnset. Nothing may fail from surgeRecovery after the surge on.
	surgeLength, surgeOnset, surgeRecovery = 10 * time.Second, 4 * time.Second, 5 * time.Second
)

// surge is the state of a seed with surgeSeeds.
type surge struct {
	keys []*key
	slow bool // the first datacenter's nodes take serviceTime
	// lazyWork is the time that they have spent on pages and journals, which only a lazy kind's calls need.
	lazyWork time.Duration
	// callCost, if set, is the time that they spend on the average call, with its pages and journal.
	callCost time.Duration
}

func (w *world) planSurge() {
	w.surge = new(surge)
	w.plan.datacenters, w.plan.shards, w.plan.sleepAfter = 3, 1, 20*time.Second
	w.plan.callTimeout, w.plan.bigState, w.plan.bigSurvey = wire.MaxTimeout, false, false
}

// serve handles a frame once the node has worked through those before it.
func (n *node) serve(from *process, f wire.Frame) {
	w, handle := n.w, func() { n.onFrame(from, f) }
	if w.surge == nil || n.dc.index != 0 || !w.surge.slow && w.now >= n.busyUntil {
		handle()
		return
	}
	// After the surge a frame waits for the backlog, and adds nothing to it. Otherwise the node would be slow well into the part of the run that has no faults.
	cost := time.Nanosecond
	if _, save := f.Body.(*wire.Save); w.surge.slow && save {
		cost = serviceTime
	} else if w.surge.slow {
		cost = serviceTime / 10
	}
	save, _ := f.Body.(*wire.Save)
	if _, page := f.Body.(*wire.ReadPage); page || slices.ContainsFunc(save.GetEntries(), wire.IsJournalPart) {
		w.surge.lazyWork += cost
		if save != nil && w.plan.standby.kindsWait { // a replicated kind's Save brings an AwaitCopy and a DeltasAck
			w.surge.lazyWork += 2 * serviceTime / 10
		}
	}
	n.busyUntil = max(n.busyUntil, w.now) + cost
	// As on a real connection, a frame that has become too old is lost. It may have been held up on its way too.
	expires := w.network.expires
	w.after(n.busyUntil-w.now, func() {
		n.do(func() {
			if w.now < expires {
				handle()
			}
		})
	})
}

func (n *node) runWait(time.Duration) time.Duration { return max(0, n.busyUntil-n.w.now) }

// offerCalls makes calls in the first datacenter for a while, at a multiple of what the node that leads its one shard can carry.
func (w *world) offerCalls(times float64, length time.Duration, done func(*operation)) {
	dc, end := w.datacenters[0], w.now+length
	var next func()
	next = func() {
		if w.now >= end || dc.loss != nil {
			return
		}
		w.after(w.upTo(time.Duration(2*float64(serviceTime)/times)), next)
		k := pick(w, w.surge.keys...)
		if k.waiting[dc.index] >= maxWaiting {
			return
		}
		op := w.newOperation(dc, k, wire.Op_CALL)
		op.plain = w.oneIn(3) && times <= 4 // at ten times, refusing callers who have no window takes a third of a node
		if !w.oneIn(3) {
			op.Flags |= check.Write
		}
		w.perform(op, func(*wire.Reply) { done(op) })
	}
	next()
}

// prepareSurge wakes the surge's actors, and makes the nodes slow.
func (w *world) prepareSurge() {
	for range surgeKeys {
		w.surge.keys = append(w.surge.keys, w.newKey())
	}
	w.require(func(e errands) {
		for _, k := range w.surge.keys {
			e.do(w.datacenters[0], k, wire.Op_CALL)
		}
	})
	w.surge.slow = true
}

// runSurge requires that the datacenter keeps answering, lets nothing time out, and is soon back to normal.
func (w *world) runSurge() {
	w.prepareSurge()
	start, answered := w.now, 0
	w.offerCalls(pick(w, 2.0, 4.0, 10.0), surgeLength, func(op *operation) {
		switch {
		case op.Code == check.OK && w.now > start+surgeOnset && w.now <= start+surgeLength:
			answered++
		case op.Failed() && (op.Code != check.Overloaded || op.Has(check.Maybe)):
			w.failf("in a surge, operation %d was neither answered nor refused: %v", op.Number, op.Code)
		}
	})
	w.runFor(surgeOnset)
	rung := w.alarms.runs
	w.surge.lazyWork = 0
	w.runFor(surgeLength - surgeOnset)
	answered += w.alarms.runs - rung // each costs a Save, as a call does
	callCost := w.surge.callCost
	if callCost == 0 {
		// Two calls in three write, and each has other frames too, so a call takes about serviceTime.
		callCost = serviceTime
		answered += min(answered, int(w.surge.lazyWork/serviceTime))
	}
	if carried := int((surgeLength - surgeOnset) / callCost); answered < carried*4/5 {
		w.failf("in a surge, %d calls and alarms were served of the %d that a node can carry", answered, carried)
	}

	w.runLightLoad(callCost)
}

// runLightLoad offers 0.3 of what the node can carry, and requires that it is soon served promptly.
func (w *world) runLightLoad(callCost time.Duration) {
	start := w.now
	w.offerCalls(0.3*(float64(serviceTime)/float64(callCost)), surgeRecovery+2*time.Second, func(op *operation) {
		if op.Sent >= start+surgeRecovery && (op.Failed() || op.Answered-op.Sent > time.Second/2) {
			w.failf("after a surge, operation %d ended as %v after %v", op.Number, op.Code, op.Answered-op.Sent)
		}
	})
	w.runFor(surgeRecovery + 3*time.Second)
	w.surge.slow = false
}

// surgeAmidFaults counts as trouble on the datacenter's machines, so its refusals break no promise about cuts.
func (w *world) surgeAmidFaults() {
	w.surge.slow = true
	w.inflict(check.Fault{Kind: check.Pause, In: w.everyone()}, func() { w.surge.slow = false })
	w.offerCalls(2, w.plan.length, func(*operation) {})
}
