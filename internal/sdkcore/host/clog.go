package host

import (
	"cmp"
	"time"
)

// cloggedAfter gives handlers that only wait for a slow service time to return.
const cloggedAfter = time.Minute

// Clog tells when a host should end: it has hung handlers and is full, and either serves nobody or has little of its memory in actors.
// Only the end of its process frees what they hold. The zero value is ready for use.
type Clog struct {
	fullSince, uselessSince time.Duration // or 0
	hung, awake             bool
}

// AddClog adds the shard to the next Check.
func (s *Shard) AddClog(c *Clog) {
	c.hung, c.awake = c.hung || s.hung.Len() > 0, c.awake || s.Awake() > 0 && !s.outOfMemory()
}

// Check reports whether the host should end. A full one takes no new actors.
// It asks for the actors' share of the live memory once a minute at most.
func (c *Clog) Check(now time.Duration, full bool, actorsShare func() float64) bool {
	stuck, useless := full && c.hung, !c.awake
	if c.hung, c.awake = false, false; !stuck {
		c.fullSince, c.uselessSince = 0, 0
		return false
	}
	if c.fullSince, c.uselessSince = cmp.Or(c.fullSince, now), cmp.Or(c.uselessSince, now); !useless {
		c.uselessSince = 0
	} else if now-c.uselessSince >= cloggedAfter {
		return true
	}
	if now-c.fullSince < cloggedAfter {
		return false
	}
	c.fullSince = now
	return actorsShare() < littleShare
}

// littleShare allows for a state that takes several times its saved size.
const littleShare = 0.1
