package host

import "time"

// cloggedAfter gives handlers that only wait for a slow service time to return.
const cloggedAfter = time.Minute

// Clog tells when a host should end: it has hung handlers, and so little memory that it serves nobody.
// Only the end of its process frees what they hold. The zero value is ready for use.
type Clog struct {
	since       time.Duration // or 0
	hung, awake bool
}

// AddClog adds the shard to the next Check.
func (s *Shard) AddClog(c *Clog) {
	c.hung, c.awake = c.hung || s.hung.Len() > 0, c.awake || s.Awake() > 0 && !s.outOfMemory()
}

// Check reports whether the host should end. A full one takes no new actors.
func (c *Clog) Check(now time.Duration, full bool) bool {
	if !full || !c.hung || c.awake {
		c.since = 0
	} else if c.since == 0 {
		c.since = now
	}
	c.hung, c.awake = false, false
	return c.since != 0 && now-c.since >= cloggedAfter
}
