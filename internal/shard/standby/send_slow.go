package standby

import "time"

// A home can answer writes faster than a window in each round trip carries them away, above all when its own commits are slow,
// since a frame waits for one. All that the copy lacks would be lost with the home, so Saves then wait for their turn (send_line.go).
//
// That must never make a fault elsewhere stop a healthy home. So whatever else holds a copy back excuses its lag, until the
// watermark has passed that moment, and a wait ends within silentAfter of the last Save that the standby acknowledged.
const (
	// Writers are slowed once the lag has been over slowAbove for slowAfter. That is time enough to make up for a short cut.
	slowAbove, slowAfter = 1500 * time.Millisecond, time.Second
	// A Save weighs this much beside its bytes, so that many small ones count too.
	saveWeight = 4 << 10
	// These bound slowing.price.
	lowestPrice, highestPrice = 0.5, 8
)

// amount counts Saves and their bytes apart, or a scan's probes would pay for large Saves.
type amount struct{ saves, bytes float64 }

func oneSave(bytes int) amount { return amount{1, float64(bytes)} }

func (a amount) plus(b amount) amount { return amount{a.saves + b.saves, a.bytes + b.bytes} }

func (a amount) times(n float64) amount { return amount{a.saves * n, a.bytes * n} }

func (a amount) minus(b amount) amount { return a.plus(b.times(-1)) }

func (a amount) atLeast(b amount) amount { return amount{max(a.saves, b.saves), max(a.bytes, b.bytes)} }

func (a amount) exceeds(b amount) bool { return a.saves > b.saves || a.bytes > b.bytes }

// slowing is what decides how fast one namespace may write.
type slowing struct {
	excusedAt time.Duration // when something other than load last held its copy back
	lateSince time.Duration // or 0
	weight    int           // of its recent Saves
	copied    amount        // in about the last second
	excess    amount        // by how much its writes have outrun a stream that kept advancing, since a Save was first overdue

	// While it is on, each Save is paid for by the acknowledgement of price times as much.
	on       bool
	price    float64
	owed     amount        // negative if acknowledgements have paid in advance
	waitedAt time.Duration // when a Save last had to wait

	bulkyUntil time.Duration // see noteBulk
}

func (w *slowing) wrote(bytes int) {
	w.excess = w.excess.plus(oneSave(bytes))
	if w.weight += saveWeight + bytes; w.on {
		w.owed = w.owed.plus(oneSave(bytes).times(w.price))
	}
}

func (w *slowing) inDebt() bool { return w.owed.exceeds(amount{}) }

// reprice runs at each tick. Writers get the rate that is copied at a lag of slowAbove, more below that, and less above it.
func (w *slowing) reprice(lag time.Duration) {
	behind := float64(lag) / float64(slowAbove)
	w.price = min(max(behind*behind, lowestPrice), highestPrice)
	w.owed = w.owed.atLeast(w.copied.times(-1))
	if lag < slowAbove { // there may be too little left to copy to pay a debt
		w.owed = amount{min(w.owed.saves, 0), min(w.owed.bytes, 0)}
	}
	if !w.on {
		w.owed = amount{}
	}
	w.weight, w.copied = w.weight*15/16, w.copied.times(1-sendEvery.Seconds())
}

// noteCopied follows the standby's acknowledgement of a delta of some size, which covers an actor's first Saves.
func (s *sender) noteCopied(a *queued, saves, sent int) {
	written := 0
	for _, save := range a.saves[:saves] {
		written += save.bytes
	}
	s.noteAdvance(a.namespace, max(1, saves+a.dropped), max(sent, written))
}

// noteAdvance lets bytes pay for Saves too, or small writers would all but stop while a large state has the stream.
func (s *sender) noteAdvance(ns *namespace, saves, bytes int) {
	s.main.advancedAt = s.t.Now
	w, paid := &ns.slowing, amount{float64(max(saves, bytes/saveWeight)), float64(bytes)}
	w.copied, w.owed, w.excess = w.copied.plus(paid), w.owed.minus(paid), w.excess.minus(paid).atLeast(amount{})
}

// reviewSlowing runs at each tick, once the lags are known.
func (s *sender) reviewSlowing() {
	now, o := s.t.Now, s.main
	for _, a := range o.all {
		if w := &a.namespace.slowing; w.excusedAt != now && now-a.oldest.at >= slowAbove && !a.caughtUp() && s.heldBack(a) {
			w.excusedAt = now
		}
	}
	all, writers := 0, 0
	for _, ns := range s.ordered {
		if ns.slowing.weight > 0 {
			all, writers = all+ns.slowing.weight, writers+1
		}
	}
	stopped := !o.reachable() || o.noRoom || now-o.answeredAt >= doubtAfter
	for _, ns := range s.ordered {
		w := &ns.slowing
		if recovering := ns.scan != nil && (ns.scan.withheld != nil || ns.scan.patient); stopped || recovering || ns.mark.beat == 0 {
			w.excusedAt = now
		}
		if ns.lag < slowAbove || ns.mark.at <= w.excusedAt {
			w.lateSince = 0
		} else if w.lateSince == 0 && o.advancing() > 0 {
			w.lateSince = now
		}
		heavy := w.weight > 0 && 2*w.weight*writers >= all
		if ns.lag < overdueAfter || ns.mark.at <= w.excusedAt || now-o.advancedAt > 2*sendEvery {
			w.excess = amount{}
		}
		late := w.lateSince != 0 && o.advancedAt >= w.lateSince+slowAfter
		// At ten times the copy's rate, the seconds that it takes to be late would leave ten times as many of lag.
		boundToBeLate := w.excess.exceeds(w.copied.times(slowAbove.Seconds())) || w.excess.exceeds(amount{}) && o.crowded()
		// Writers that it still holds back would otherwise run free, each time that the copy had caught up.
		needed := w.on && ns.mark.at > w.excusedAt && now-w.waitedAt < slowAfter
		w.on = heavy && (late || boundToBeLate || needed)
		w.reprice(ns.lag)
	}
}

// heldBack reports whether an actor's copy waits for something that fewer writes would not hasten: a recovery, a decision,
// a holder that refuses it, or the whole of a large state whose Saves have all found room.
func (s *sender) heldBack(a *queued) bool {
	refused := a.notBefore > a.oldest.at
	// Asking reads the store. After a loss a queue may be full of recovered actors, and to ask about each would stop the leader.
	a.withheld = a.withheld && s.Withheld(a.binding)
	return refused || a.upload != nil && a.upload.changes == nil && a.dropped == 0 || s.dir.InFlight(a.binding.Key) || a.withheld
}

// advancing returns for how much longer the stream counts as advancing, if nothing more is acknowledged.
func (o *outbound) advancing() time.Duration {
	if !o.open() || o.noRoom {
		return 0
	}
	return max(0, o.advancedAt+silentAfter-o.s.t.Now)
}
