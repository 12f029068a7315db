package bench

import "time"

const (
	// maxDrift bounds how fast two machines' clocks move apart. Ordinary clocks stay within 50 parts in a million.
	maxDrift = 100e-6
	// maxSlew bounds how fast a correction is applied once the run has begun, so that no latency changes by more than that share.
	maxSlew = 500e-6
	// asymmetry is allowed for on top of what a round trip shows: its two ways need not take equally long.
	asymmetry = 2 * time.Millisecond
)

// clockFollower estimates the coordinator's clock from round trips to it, as NTP does. Its own times are
// readings of this machine's monotonic clock, so a wall clock that is wrong or is reset does not matter.
//
// The coordinator read its clock at some point of each round trip, and the estimate is the middle. The planned
// wide-area delay is taken to be equal both ways, and only the rest of the trip counts as uncertain. Without that,
// generators 150 ms apart could not order any two operations that were closer than 150 ms.
type clockFollower struct {
	plannedTrip time.Duration // to the coordinator's datacenter

	readings int
	best     clockSample
	offset   time.Duration // what to add to this machine's clock
	last     time.Duration // when offset was last changed

	running bool          // the offset is in use, and so may only change slowly
	worst   time.Duration // the most that it may have been wrong by since then
}

type clockSample struct{ at, offset, uncertainty time.Duration }

// uncertaintyAt grows with the sample's age, so that a fresh sample wins in the end even if the network is congested.
func (s clockSample) uncertaintyAt(now time.Duration) time.Duration {
	return s.uncertainty + time.Duration(maxDrift*float64(now-s.at))
}

// observe takes in one round trip, in which the coordinator's clock read remote.
func (c *clockFollower) observe(sent, remote, received time.Duration) {
	c.readings++
	trip := received - sent
	sample := clockSample{at: received, offset: remote - sent - trip/2, uncertainty: min(trip, (trip-c.plannedTrip).Abs())/2 + asymmetry}
	if c.running {
		c.worst = max(c.worst, c.errorBound(received))
	}
	if c.readings == 1 || sample.uncertainty <= c.best.uncertaintyAt(received) {
		c.best = sample
	}
	step := c.best.offset - c.offset
	if c.running {
		limit := time.Duration(maxSlew * float64(received-c.last))
		step = min(max(step, -limit), limit)
	}
	c.offset, c.last = c.offset+step, received
}

func (c *clockFollower) errorBound(now time.Duration) time.Duration {
	return c.best.uncertaintyAt(now) + (c.best.offset - c.offset).Abs()
}
