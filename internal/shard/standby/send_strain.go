package standby

import (
	"cmp"
	"time"
)

// A holder that is short of CPU answers in lumps, and the more it is sent, the longer the gaps between them. A gap of stallAfter
// lets the writers go, as a cut must, and their Saves then make the next gap longer. So the sender remembers across silences that
// its writers outrun the holder. It then sends only what is soon answered, arrears first, and hosts refuse the rest.
//
// Only answers count as evidence, and a cut makes just one lump of them late. See journal/bugs/overload-starves-the-copy.md.
const (
	// An answer is late if it takes this much longer than the shortest round trip.
	lateBy = sendEvery
	// Time in which the holder answers promptly counts for only this part, since it may be about to catch up after short cuts.
	promptPart = 5
	// Writers wait for so long at most for a holder that takes nothing, though its node is heard.
	slowSilence = 2500 * time.Millisecond
	// A strain ends once nothing has waited for this long.
	calmAfter = time.Second
)

// strain is the evidence that writers outrun an outbound's holder.
type strain struct {
	// The quickest and the slowest answer to a frame of deltas since the last tick, or 0.
	quickest, slowest time.Duration
	waitedAt          time.Duration // when a Save last waited for the steady stream, or there were arrears

	evidence time.Duration // for how long the holder has answered without gaining on its arrears
	arrears  int           // their number when that began
	lateAt   time.Duration // the last tick that had answers, if all of those were late

	window int           // how many bytes may be unanswered, or 0 until the strain is proven
	since  time.Duration // earlier frames say nothing: they were sent before the window shrank, or a cut may have held them up
}

func (k *strain) proven() bool { return k.window > 0 }

// onlySlow reports whether a silence of the holder is sure to be no cut, and likely to end: writers were waiting for its late answers
// already, and its node is still heard. They then go on waiting.
func (o *outbound) onlySlow() bool {
	t, k := o.s.t, &o.strain
	if !k.proven() && k.lateAt == 0 || t.Linked == nil {
		return false
	}
	return t.Now-cmp.Or(o.steady.unansweredSince, o.answeredAt) < slowSilence && o.reachable() && t.Linked(o.to)
}

// observe takes the answer to a frame.
func (k *strain) observe(now time.Duration, f *flight) {
	if took := max(1, now-f.sentAt); len(f.items) > 0 && f.sentAt >= k.since {
		if k.quickest == 0 || took < k.quickest {
			k.quickest = took
		}
		k.slowest = max(k.slowest, took)
	}
}

// reviewStrain runs at each tick, after reviewArrears.
func (o *outbound) reviewStrain() {
	k, now := &o.strain, o.s.t.Now
	if o.arrears.actors > 0 {
		k.waitedAt = now
	}
	switch {
	case o.arrears.cut || now-k.waitedAt >= calmAfter && o.flowing():
		*k = strain{}
	case k.slowest == 0 || o.s.succeeding: // nobody waits for a successor
	case k.proven():
		o.resizeStrained()
	case o.arrears.actors == 0 && o.backlogBytes > 0: // background work gives way first
		k.evidence, k.lateAt = 0, 0
	case k.weigh(now, k.quickest > o.s.trip(o.to)+lateBy, o.arrears.actors):
		o.s.t.Note("found that writers outrun a standby")
		k.window = o.steadyLimit()
		o.oweYoungBacklog()
		o.resizeStrained()
	}
	if k.quickest, k.slowest = 0, 0; !o.flowing() && k.evidence == 0 && !k.proven() {
		k.since = now
	}
}

// weigh takes a tick that has had answers, and reports whether that proves the strain.
func (k *strain) weigh(now time.Duration, late bool, arrears int) bool {
	if k.evidence == 0 {
		k.arrears = arrears
	}
	if late && k.lateAt != 0 {
		k.evidence += now - k.lateAt
	} else {
		k.evidence += sendEvery / promptPart
	}
	if k.lateAt = 0; late {
		k.lateAt = now
	}
	if k.evidence < refuseAfter {
		return false
	}
	k.evidence = 0
	return arrears >= k.arrears
}

// resizeStrained keeps the answers well within stallAfter.
func (o *outbound) resizeStrained() {
	k := &o.strain
	if aim := min(targetLag, o.s.trip(o.to)+2*lateBy); k.slowest > aim {
		k.window, k.since = int(float64(k.window)*float64(aim)/float64(k.slowest)), o.s.t.Now
	} else {
		k.window += k.window / 8
	}
	k.window = min(max(k.window, 2*o.leastLimit()), o.steadyRoom())
}

// strainedLimit bounds the steady stream. While there are arrears, it has only enough to keep its line moving.
func (o *outbound) strainedLimit() int {
	switch {
	case !o.strain.proven():
		return o.steadyRoom()
	case o.arrears.pending():
		return o.leastLimit()
	}
	return o.strain.window
}

// arrearsWindow is for the backlog, while arrears are being sent.
func (o *outbound) arrearsWindow() int {
	if o.strain.proven() {
		return min(o.strain.window, o.wholeWindow())
	}
	return o.wholeWindow()
}
