package limiter

import (
	"cmp"
	"time"
)

const (
	// A machine that is short of processors can still serve this much well within a call's deadline.
	minLargeLimit = 4 << 20
	// A ping that is sent behind the last calls has been echoed in this long, unless it is in a queue.
	largeRound = 500 * time.Millisecond
	// A node that keeps a ping waiting for this long is behind.
	maxLag = 100 * time.Millisecond
)

// LargeLimit bounds the bytes of large calls, for a client or a gateway. A Limiter limits nothing until replies have come, and by then
// a crowd of large calls is more than a slow machine can carry before their deadlines: each would time out, in doubt.
//
// Calls that wait for slow handlers, or for another datacenter, burden nobody. So the limit doubles after each round in which
// it was reached and nothing lagged. After a round with lag, or in which it was half unused, it halves.
// The zero value is ready to use. It is not safe for concurrent use.
type LargeLimit struct {
	// Least is where the limit starts, and the lowest that it falls. 0 picks what suits a client.
	Least int

	load      int
	doublings int
	lagged    bool // in the round before this one

	began time.Duration // the round
	peak  int           // of the load in it
	lag   time.Duration // the worst in it
}

func (l *LargeLimit) limit() int { return cmp.Or(l.Least, minLargeLimit) << l.doublings }

// Take reports whether there is room for a call, and if so counts it until Release.
func (l *LargeLimit) Take(now time.Duration, bodyBytes int) bool {
	if l.load >= l.limit() {
		return false
	}
	l.load += bodyBytes
	if l.peak < l.limit() && l.load >= l.limit() {
		l.began = now // pings from before the limit was reached do not show that the nodes can carry so much
	}
	l.peak = max(l.peak, l.load)
	return true
}

// Release takes a call that has ended out of the load.
func (l *LargeLimit) Release(bodyBytes int) { l.load -= bodyBytes }

// Lags reports whether the given lag, or any in this round or the last, keeps the limit from growing.
func (l *LargeLimit) Lags(lag time.Duration) bool { return l.lagged || max(l.lag, lag) >= maxLag }

// Review is called many times in a round, with the lag: how long a ping or a call has lately waited in queues on its way.
func (l *LargeLimit) Review(now, lag time.Duration) {
	l.lag = max(l.lag, lag)
	if now-l.began < largeRound {
		return
	}
	switch {
	case l.lag >= maxLag || l.peak < l.limit()/2:
		l.doublings = max(l.doublings-1, 0)
	case l.peak >= l.limit() && !l.lagged: // a starved machine has a prompt round now and then
		l.doublings++
	}
	l.lagged = l.lag >= maxLag
	l.began, l.peak, l.lag = now, l.load, 0
}
