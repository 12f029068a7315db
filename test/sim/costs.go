package sim

import (
	"runtime"
	"time"

	"berth.dev/berth/internal/wire"
)

// costs counts what a whole cluster has done. Unlike times, these are the same on any machine: see TestCostsStayUnderTheirCeilings.
type costs struct {
	packets, sentBytes   int
	commits, loggedBytes int // of leaders' batches, each of which three nodes log
	syncs                int // of the real store's log

	lastPacket map[[2]int]time.Duration // by the machines at its ends
}

// countFrame lets the frames that one event sends to one peer share a packet, as a connection does. A lazy frame waits for another's.
func (c *costs) countFrame(from, to *process, f wire.Frame, length int) {
	if c == nil {
		return
	}
	c.sentBytes += length
	if ends, now := [2]int{from.machine, to.machine}, from.w.now; !f.Lazy && c.lastPacket[ends] != now {
		c.lastPacket[ends] = now
		c.packets++
	}
}

func (c *costs) countCommit(length int) {
	if c != nil {
		c.commits++
		c.loggedBytes += length
	}
}

func (c *costs) countSync() {
	if c != nil {
		c.syncs++
	}
}

// pauseProfile is for checks that read every key. To record each of their allocations would take most of a count's time.
func (c *costs) pauseProfile() (resume func()) {
	if c == nil {
		return func() {}
	}
	rate := runtime.MemProfileRate
	runtime.MemProfileRate = 0
	return func() { runtime.MemProfileRate = rate }
}
