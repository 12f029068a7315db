package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	leastCapacity = 0.1
	// A host regains all of its capacity in regainTime, from none.
	regainTime = 5 * time.Minute
	// Steps that are closer together than this are for one spell of slowness.
	spellGap = 30 * time.Second
	// safePart is how much of the concurrency that made a host slow it may draw back.
	safePart = 0.5
)

// capacity is what a host has learned that it can do, beside a peer that has never been slow. Without it a host that is well
// again, or is only small, would look underused, and be given back the load that made it slow. The zero value is whole.
type capacity struct {
	lost      float64
	loweredAt time.Duration
	tooMuch   float64 // its concurrency as its last spell of slowness began
}

func (c *capacity) lower(now time.Duration, to float64, has *wire.Concurrency) {
	if c.lost == 0 || now-c.loweredAt > spellGap {
		c.tooMuch = has.GetMean()
	}
	c.lost, c.loweredAt = max(c.lost, 1-max(leastCapacity, to)), now
}

// regain returns the capacity after some more time. That grows only while the host surely has far less than made it slow,
// or bears more. If time alone gave it back, a host that is small for good would be filled and emptied for ever.
func (c *capacity) regain(elapsed time.Duration, has *wire.Concurrency) float64 {
	if has.GetMean()+2*has.GetError() < safePart*c.tooMuch || has.GetMean()-2*has.GetError() > c.tooMuch {
		c.lost = max(0, c.lost-float64(elapsed)/float64(regainTime))
	}
	return 1 - c.lost
}
