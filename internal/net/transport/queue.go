package transport

import (
	"errors"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// A node has thousands of connections, so a bound on each one's queue would bound nothing. The capacity of a connection's
// two send buffers is therefore charged to a share of a pool. That changes only when a buffer grows or is given up, so an
// ordinary frame costs no accounting.

var errSlowReader = errors.New("the peer reads too slowly, and the node is short of room for that")

// queueAccount is what a connection's send buffers are charged to. It is under Conn.mu.
type queueAccount struct {
	share   *limit.Share // nil if they are charged to nothing
	charged int
	spare   int // the capacity of the buffer that the driver is writing, or last wrote
	apart   int // the bytes of background frames, which have buffers of their own
	// overdrawn means that the queue grew for a frame that may not be refused. Other frames must not use the room that this
	// made, or the two kinds together could make it grow for ever.
	overdrawn bool
}

// ChargeQueueTo names the share that pays for what waits to be sent. While that is used up, Send refuses payloads.
func (c *Conn) ChargeQueueTo(share *limit.Share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed.Load() {
		c.account.share = share
		c.account.settle(cap(c.queue))
	}
}

// owed is the charge for a queue of the given capacity. Buffers that any connection needs are free.
func (a *queueAccount) owed(capacity int) int { return max(0, capacity+a.spare+a.apart-limit.Small) }

// grown is the capacity that follows one which has become too small. Doubling keeps a large backlog from being copied
// many times over, but room that is charged for is added more sparingly.
func (a *queueAccount) grown(capacity int) int {
	if a.share != nil && capacity >= limit.Small/4 {
		return capacity + capacity/4
	}
	return 2 * capacity
}

// mostKept is the capacity of the largest buffer that is kept for use again. It needs a share.
func (a *queueAccount) mostKept() int64 { return a.share.PoolSize() / 16 }

// afford reports whether a queue may grow to the given capacity for a frame, and if so charges for it.
func (a *queueAccount) afford(capacity int, f wire.Frame) bool {
	more := a.owed(capacity) - a.charged
	switch {
	case a.share == nil || more <= 0:
	// One connection gets a quarter of the pool at most, so that a single slow host cannot use up its namespace's share.
	// One that holds no more than it would keep while idle may pass that by a frame, or a large one would be refused for ever.
	case (int64(a.charged) <= 2*a.mostKept() || int64(a.charged+more) <= a.share.PoolSize()/4) && a.share.Take(more):
		a.charged += more
	case f.Payload():
		return false
	default:
		a.overdrawn = true
		a.settle(capacity)
	}
	return true
}

// affordApart is afford for a background frame of some length.
func (a *queueAccount) affordApart(length, capacity int, f wire.Frame) bool {
	a.apart += length
	if !a.afford(capacity, f) {
		a.apart -= length
		return false
	}
	return true
}

func (a *queueAccount) releaseApart(length, capacity int) {
	a.apart -= length
	a.settle(capacity)
}

// settle makes the charge what is owed for a queue of the given capacity.
func (a *queueAccount) settle(capacity int) {
	if owed := a.owed(capacity); a.share != nil && owed != a.charged {
		a.share.Add(owed - a.charged)
		a.charged = owed
	}
}

func (a *queueAccount) close() {
	if a.share != nil {
		a.share.Return(a.charged)
	}
	*a = queueAccount{}
}

// recycle is called by the driver once it has written all that seal gave it. It gives up a buffer that has outlived its
// burst, and while memory is short any large one.
func (c *Conn) recycle() {
	if len(c.unsealed) > 0 {
		return
	}
	wasteful := c.used.wasteful(len(c.spare), cap(c.spare))
	if !wasteful && cap(c.spare) <= limit.Small {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if a := &c.account; wasteful || a.share != nil && (a.share.Tight() || int64(a.spare) > a.mostKept()) {
		c.spare, a.spare = nil, 0
		a.settle(cap(c.queue))
	}
}

// hoards reports whether to close a client or a host that has stopped reading, because others need the memory that
// waits for it. A driver that has missed a ping is stuck in a write.
func (c *Conn) hoards(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.externalConn.is && now-c.lastPing > c.quiet+pingEvery && c.account.charged > 0 && c.account.share.Tight()
}
