package standby

import (
	"cmp"
	"time"
)

// A holder that is short of CPU answers in lumps, and the more it is sent, the longer the gaps between them. A gap of stallAfter
// lets the writers go, as a cut must, and their Saves then make the next gap longer. So the sender remembers across silences that
// its writers outrun the holder. It then sends only what is soon answered, and hosts refuse the rest.
//
// The evidence is a second of late answers. A cut makes just one lump of them late. See journal/bugs/overload-starves-the-copy.md.
const (
	// An answer is late if it takes this much longer than the shortest round trip.
	lateBy = sendEvery
	// A strained holder's window may add this much to the time that its answers take.
	strainedQueue = 3 * sendEvery / 2
	// Writers wait for so long at most for a holder that takes nothing, though its node is heard.
	slowSilence = 2500 * time.Millisecond
	// A strain ends once nothing has waited for this long, or no answer has been late for slowSilence.
	calmAfter = time.Second
)

// strain is the evidence that writers outrun an outbound's holder.
type strain struct {
	quickest time.Duration // of the answers to frames of deltas since the last tick, or 0
	late     bool          // the last answer was late
	since    time.Duration // earlier frames do not count: they were sent under another window, or a cut may have held them up
	lateAt   time.Duration // when one last was late, or there were arrears
	waitedAt time.Duration // when a Save last waited for the steady stream, or there were arrears

	lateSince time.Duration // every answer has been late from then on, and the holder has not gained on its arrears; or 0
	arrears   int           // their number then

	window   int           // how many bytes may be unanswered, or 0 until the strain is proven
	base     time.Duration // the quickest answer since then. No window would shorten what the holder's other work adds
	inTimeAt time.Duration // when one last took at most strainedQueue longer
	wasSlow  bool          // one has taken longer than that
}

func (k *strain) proven() bool { return k.window > 0 }

// pressing reports whether the holder is strained and still late. Once it is prompt again, the usual limits apply.
func (k *strain) pressing(now time.Duration) bool {
	return k.proven() && (k.late || now-k.lateAt < calmAfter)
}

// onlySlow reports whether a silence of the holder is no cut, nor an election: it was slow already, and its node is still heard.
// Writers then go on waiting.
func (o *outbound) onlySlow() bool {
	t, k := o.s.t, &o.strain
	if !k.proven() && !k.late || t.Linked == nil {
		return false
	}
	return t.Now-cmp.Or(o.steady.unansweredSince, o.answeredAt) < slowSilence && o.reachable() && t.Linked(o.to)
}

// observe takes the answer to a frame.
func (k *strain) observe(now, trip time.Duration, f *flight) {
	if len(f.items) == 0 {
		return
	}
	took := max(1, now-f.sentAt)
	if k.late = took > trip+lateBy; k.late {
		k.lateAt = now
	}
	if f.sentAt >= k.since {
		k.quickest = min(cmp.Or(k.quickest, took), took)
	}
}

// reviewStrain runs at each tick, after reviewArrears.
func (o *outbound) reviewStrain() {
	k, now, least := &o.strain, o.s.t.Now, 2*max(o.leastLimit(), minWindow)
	if o.arrears.actors > 0 {
		k.waitedAt, k.lateAt = now, now
	}
	switch {
	case o.arrears.cut:
		*k = strain{}
	case now-k.waitedAt >= calmAfter && o.flowing(), now-k.lateAt >= slowSilence && !k.late:
		*k = strain{late: k.late}
	case k.quickest == 0 || o.s.succeeding: // nobody waits for a successor
	case k.proven():
		k.resize(now, least, o.highestLimit())
	case o.arrears.actors == 0 && o.backlogBytes > 0: // background work gives way first
		k.lateSince = 0
	case k.weigh(now, k.quickest > o.s.trip(o.to)+lateBy, o.arrears.actors):
		o.s.t.Note("found that writers outrun a standby")
		k.window, k.since = least, now
		o.oweYoungBacklog()
	}
	if k.quickest = 0; !o.answering() && k.lateSince == 0 {
		k.since = now
	}
}

// weigh takes a tick that has had answers, and reports whether that proves the strain.
func (k *strain) weigh(now time.Duration, late bool, arrears int) bool {
	switch {
	case !late:
		k.lateSince = 0
	case k.lateSince == 0 || arrears < k.arrears: // it may be about to catch up
		k.lateSince, k.arrears = now, arrears
	}
	return late && now-k.lateSince >= refuseAfter
}

// resize takes one step for each round trip. The holder also stands still whatever it is sent. If that shrank the window, writers
// would get a tenth of what it can take. So the window shrinks only once no answer has been in time for longer than such a silence.
func (k *strain) resize(now time.Duration, least, most int) {
	k.base = min(cmp.Or(k.base, k.quickest), k.quickest)
	inTime := k.quickest <= k.base+strainedQueue
	switch {
	case inTime && k.wasSlow:
		k.window, k.inTimeAt = k.window+k.window/4, now
	case inTime:
		k.window, k.inTimeAt = 2*k.window, now
	case now-k.inTimeAt > slowSilence:
		k.window = k.window * 2 / 3
	default:
		k.wasSlow = true
		return
	}
	k.window, k.since = max(least, min(k.window, most)), now
}

// strainedLimit takes the place of the steady stream's own. Arrears have two thirds of the holder's time.
func (o *outbound) strainedLimit() int {
	if o.arrears.pending() {
		return o.strain.window / 2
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
