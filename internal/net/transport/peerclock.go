package transport

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// peerClock translates readings of the peer's clock into ours, so that a deadline keeps running while its frame waits in
// a send queue, on a broken link, or in the socket of a frozen process.
//
// A ping's time less the time at which we read it is the offset between the clocks, less however long the ping took.
// The highest such sample comes from the quickest ping, and is short by little more than the link's one-way latency.
//
// Clocks drift, so samples must expire. But a process that thaws reads only delayed pings, and needs a sample from before it
// froze. A connection does not outlive a freeze of wire.MaxFrameAge, so each sample is kept for one to two such periods.
type peerClock struct {
	known             bool
	current, previous time.Duration // the highest sample of this period, and of the one before
	periodStart       time.Duration
	inStepSince       time.Duration // our reading at the first sample, or at the last leap
}

// minLeap is more than clocks drift between two pings, and less than a lease's margin for drift.
const minLeap = 50 * time.Millisecond

// watch notes a reading that lies ahead of what the samples allow, as it does once our machine has been paused with its clocks.
func (p *peerClock) watch(theirs int64, ours time.Duration) {
	if theirs != 0 && time.Duration(p.translate(theirs)) > ours+minLeap {
		p.inStepSince = max(p.inStepSince, ours)
	}
}

// observe takes a reading that the peer made when it sent a frame, and ours from after we had read that frame.
func (p *peerClock) observe(theirs int64, ours time.Duration) {
	p.watch(theirs, ours)
	sample := time.Duration(theirs) - ours
	switch {
	case theirs == 0:
	case !p.known:
		*p = peerClock{known: true, current: sample, previous: sample, periodStart: ours, inStepSince: ours}
	case ours-p.periodStart >= wire.MaxFrameAge:
		p.current, p.previous, p.periodStart = sample, p.current, ours
	default:
		p.current = max(p.current, sample)
	}
}

// translate returns our reading for one of the peer's. Zero stands for none, in both.
func (p *peerClock) translate(theirs int64) int64 {
	if theirs == 0 || !p.known {
		return 0
	}
	return max(1, theirs-int64(max(p.current, p.previous)))
}
