package transport

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A packet costs both ends, and whatever lies between them, more than the frames in it. So while packets queue anywhere on a
// connection's way, time is cut into slots, and the connection is written at most once in each. A slot is at most half of the time
// for which its pings queue. A caller who waits for each answer therefore never waits for a slot, and a clear way has none.
// See journal/coalescing.md.

// Slots are powers of two, so that all connections of a process fall due together.
const (
	shortestSlot = 1 << 18 * time.Nanosecond // a quarter of a millisecond, below which the timer costs more than it saves
	longestSlot  = 1 << 22 * time.Nanosecond
)

// slotPhase keeps processes on one machine out of step. In step, each hop would have just missed the next one's slot.
var slotPhase = rand.N(longestSlot)

// coalescer says when a connection may next be written.
type coalescer struct {
	// The last few pings' waits belong to the reader. The least counts, since one ping may have met a pause.
	waits    [4]time.Duration
	nextWait int
	// There a ping waits only for cores. The loop's interval answers that, and a slot would only add to it.
	withinMachine bool

	slot    atomic.Int64
	hurried atomic.Bool   // the next write waits for no slot
	wroteAt time.Duration // belongs to the writer
}

// observe takes how much longer a round trip was than the connection's best.
func (c *coalescer) observe(wait time.Duration) {
	if c.withinMachine {
		return
	}
	c.waits[c.nextWait], c.nextWait = wait, (c.nextWait+1)%len(c.waits)
	slot := time.Duration(0)
	if half := slices.Min(c.waits[:]) / 2; half >= shortestSlot {
		slot = min(time.Duration(1)<<(bits.Len64(uint64(half))-1), longestSlot)
	}
	c.slot.Store(int64(slot))
}

// wait returns how long the next write must be put off. If that is nothing, the caller must write now.
func (c *coalescer) wait(now time.Duration) time.Duration {
	slot := time.Duration(c.slot.Load())
	if slot == 0 || c.hurried.Swap(false) {
		return 0
	}
	return min(max(0, (c.wroteAt+slotPhase).Truncate(slot)+slot-slotPhase-now), slot)
}

// untilWrite is coalescer.wait, unless the connection has a backlog or has closed.
func (c *Conn) untilWrite(now time.Duration) time.Duration {
	if c.tookInParts || c.closed.Load() {
		return 0
	}
	return c.coalescer.wait(now)
}
