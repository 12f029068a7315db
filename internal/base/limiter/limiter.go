// Package limiter tells overload from everything else that makes a request slow, and says how much to let through. It is pure.
//
// A count of waiting requests cannot tell: slow handlers, a dead host and an ocean all raise it. Nor can
// the usual wait. But while a queue stands, even the quickest request waits. So a limiter watches the
// least wait of each round, over the least that it has ever seen, and is open until that is well past its target.
//
// Then it limits the cost of the requests under way, which counts their bytes. By Little's law, the rate of answers
// times the wait over the target is how much is queued in excess, and each round moves the limit by a part of that.
// The queue stays long enough to keep the bottleneck busy. journal/admission-control.md has the measurements.
package limiter

import (
	"math"
	"time"
)

const (
	// A round is long enough that the answers which a stall held back do not fill it.
	roundTime, roundSamples = 100 * time.Millisecond, 4
	// Margin is how far over its target a limiter shuts, since a needless refusal is worse than a wait.
	Margin = 100 * time.Millisecond
	// It opens once no queue has stood, and its limit has not been reached, for this long.
	holdTime = time.Second
	// It opens this long after a queue last stood, whatever the load. Slow handlers give no answers to raise a limit by.
	longestHold = 2 * time.Second
	// An excess is worked off over at least this many targets. Any faster, and the limit would swing.
	damping  = 2
	minLimit = 4 * RequestCost
	// A wait is tolerated once it has outlasted this long at minLimit. Others who share the queue need time to cut too.
	floorTime = time.Second
	// What is tolerated fades over this many rounds in which a queue stands.
	fadeRounds = 30
	// A queue is draining if its wait falls by this part of the time that passes.
	leastDrain = 10
	// A wait under this part of the target is no queue at all.
	noQueuePart = 4
)

// RequestCost is what a request costs besides its body, in bytes that take about as long to carry.
const RequestCost = 4 << 10

// Cost is what a request with a body of the given size adds to a load.
func Cost(bodyBytes int) int { return RequestCost + bodyBytes }

// IsLarge reports whether a body of the given size takes so long to carry that a crowd of them can outlast their deadlines
// before any limiter has shut.
func IsLarge(bodyBytes int) bool { return bodyBytes >= 64<<10 }

// Limiter guards one queue. Its owner adds up the Cost of the requests under way, which is the load.
type Limiter struct {
	// Queued says that the owner queues a burst that is over the limit, so the limit need not be lifted for one.
	Queued bool

	target    time.Duration
	base      time.Duration // the least wait ever: distance, or a disk's own speed
	tolerated time.Duration // beyond that
	standing  time.Duration // the last round's least wait, over the base
	newest    time.Duration // when the latest request to be answered was sent

	// draining says that the queue has shrunk in every round since the limiter shut, with no cut. Only an owner that must
	// refuse the excess has that patience.
	draining bool

	limit   float64
	floored time.Duration // since when it has been minLimit
	opens   time.Duration
	latest  time.Duration // to which reaching the limit may put that off
	round
}

type round struct {
	began   time.Duration
	oldest  time.Duration // when its first sample was sent
	done    int           // the cost of the requests that have ended
	samples int
	least   time.Duration
	peak    int  // of the load
	asked   bool // for room
}

// New returns an open limiter that lets a queue of the given length stand.
func New(target time.Duration) Limiter {
	return Limiter{target: target, base: math.MaxInt64, opens: math.MinInt64, newest: math.MinInt64}
}

// Shut reports whether a queue has stood lately, and is moving.
func (v *Limiter) Shut(now time.Duration) bool { return now < v.opens }

// overtaken reports whether a request that was sent well after this one has been answered.
func (v *Limiter) overtaken(sent time.Duration) bool { return sent+roundTime < v.newest }

// Base is the least wait that has been observed.
func (v *Limiter) Base() time.Duration { return v.base }

// Standing is how long a queue has lately stood.
func (v *Limiter) Standing() time.Duration { return v.standing }

// Admits reports whether there is room for one more request.
func (v *Limiter) Admits(now time.Duration, load int) bool {
	v.asked = true
	return !v.Shut(now) || float64(load) < v.limit
}

// Limit is the load at which a limiter that is shut admits no more.
func (v *Limiter) Limit() int { return int(min(v.limit, math.MaxInt32)) }

// Done counts a request that has left the queue.
func (v *Limiter) Done(cost int) { v.done += cost }

// Observe takes a sample: when a request was sent, and how much of the time since it spent in the queue.
func (v *Limiter) Observe(now, sent, wait time.Duration, load int) {
	v.peak = max(v.peak, load)
	if v.overtaken(sent) {
		return // what it says of the queue is old news
	}
	wait = max(wait, 0) // it may be the difference of two clocks' readings
	if v.samples == 0 {
		v.began, v.oldest, v.least = now, sent, wait
	}
	v.samples++
	v.newest, v.base, v.least = max(v.newest, sent), min(v.base, wait), min(v.least, wait)
	if now-v.began < roundTime || v.samples < roundSamples {
		return
	}
	v.draining = v.draining && v.standing-(v.least-v.base) >= (now-v.began)/leastDrain
	v.standing = v.least - v.base
	v.tolerated = min(v.tolerated, v.standing)
	switch {
	case v.Shut(now):
		v.tolerate(now)
		v.adjust(now)
	case v.excess() > Margin:
		v.limit, v.floored = max(minLimit, float64(v.peak)), now
		v.draining = !v.Queued
		v.adjust(now)
	}
	if !v.asked && !v.Queued { // a burst is draining, and the limit would follow it down to nothing
		v.limit = math.Inf(1)
	}
	v.round = round{}
}

// excess is how far the round's least wait is over what the limiter aims at. It may be negative.
func (v *Limiter) excess() time.Duration { return v.least - v.base - v.tolerated - v.target }

// tolerate puts up with a wait that stays though next to nothing is let through: a disk has slowed, or a link.
// But it may be the work of others who share the queue, so it fades as the overload goes on.
func (v *Limiter) tolerate(now time.Duration) {
	if v.limit > minLimit {
		v.floored = now
	}
	switch {
	case v.excess() <= 0:
	case v.oldest > v.floored+floorTime:
		v.tolerated = min(v.tolerated+2*v.excess(), v.least-v.base)
	default:
		v.tolerated -= v.tolerated / fadeRounds
	}
}

// adjust moves the limit down by a part of the requests that are queued in excess, or up if the queue is short of its
// target.
func (v *Limiter) adjust(now time.Duration) {
	excess, span := v.excess(), max(roundTime, damping*v.target)
	if excess > 0 {
		v.opens, v.latest = now+holdTime+2*v.least, now+longestHold+2*v.least
	} else if float64(v.peak) >= v.limit {
		v.opens = max(v.opens, min(now+holdTime, v.latest))
	}
	if math.IsInf(v.limit, 1) {
		if excess <= 0 {
			return
		}
		v.limit = max(minLimit, float64(v.peak))
	}
	// Valves that share a queue all move by the same part of their limits, so one that had fallen behind would stay there.
	// This bonus is a larger part of a small limit, and so evens them out.
	bonus := math.Sqrt(v.limit * RequestCost)
	switch {
	case excess > 0 && v.draining: // a cut would refuse what a stall has only delayed
	case excess > 0:
		// A cut shows only a whole wait later, and the answers until then must not make it twice.
		cut := min(float64(v.done)*float64(excess)/float64(span+v.least), v.limit/2)
		cut = max(cut-bonus, cut/4)
		if excess > Margin && float64(v.done) < v.limit/4 { // a queue that hardly moves gives few answers to cut by
			cut = max(cut, v.limit/4)
		}
		v.limit = max(minLimit, v.limit-cut)
	case v.Queued && excess < v.target/noQueuePart-v.target && float64(v.peak) >= v.limit && float64(v.done) < v.limit:
		// No queue stands, and yet few are answered. What fills the limit waits for something else, such as a dead host's lease.
		v.limit *= 2
	case excess <= 0 && v.done > 0 && float64(v.peak) >= v.limit/2:
		v.limit += float64(v.done)*float64(-excess)/float64(span) + bonus
	}
}
