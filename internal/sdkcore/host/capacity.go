package host

import "time"

const (
	leastCapacity = 0.1
	// A host regains all of its capacity in regainTime, from none. Each relapse makes that four times as long, up to maxRelapses.
	regainTime, maxRelapses = 5 * time.Minute, 2
	// Steps that are closer together than this are for one spell of slowness.
	spellGap = 30 * time.Second
)

// capacity is what a host has learned that it can do, beside a peer that has never been slow. Without it a host that is well
// again, or is only small, would look underused, and be given back the load that made it slow. The zero value is whole.
type capacity struct {
	lost      float64
	loweredAt time.Duration
	relapses  int // spells of slowness that began before it was whole again
}

func (c *capacity) lower(now time.Duration, to float64) {
	if c.lost == 0 {
		c.relapses = 0
	} else if now-c.loweredAt > spellGap {
		c.relapses = min(c.relapses+1, maxRelapses)
	}
	c.lost, c.loweredAt = max(c.lost, 1-max(leastCapacity, to)), now
}

// regain returns the capacity after some more time.
func (c *capacity) regain(elapsed time.Duration) float64 {
	c.lost = max(0, c.lost-float64(elapsed)/float64(regainTime<<(2*c.relapses)))
	return 1 - c.lost
}
