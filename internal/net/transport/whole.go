package transport

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Hosts, clients and nodes of earlier releases take no fragments, so a frame can pass others only at the end of the one that is leaving.
// Nor can a frame tell them its age. So a ping passes only replies, which are harmless however late (wire/class.go: MaxAge).
//
// On a host's connection, leases and heartbeats go first. To a client, a backlog of large replies takes turns with all else.

// classOf returns the class that a frame has on this connection. The caller has the lock.
func (c *Conn) classOf(f wire.Frame) wire.Class {
	if c.hasClasses {
		return f.Class()
	}
	_, isReply := f.Body.(*wire.Reply)
	switch {
	case c.ofHost && f.Class() == wire.Control:
		return wire.Control
	// A large reply that meets no backlog is spared a buffer of its own.
	case c.toClient && isReply && (len(c.queue) >= fullWrite || len(c.classes.background) > 0):
		return f.Class()
	}
	return wire.Calls
}

// passedWait is how long the large replies have waited that an echo to a client would now pass. The echo counts that into its
// round trip, by which the client limits its large calls (Conn.Lag). The caller has the lock.
func (c *Conn) passedWait(now time.Duration) time.Duration {
	if !c.toClient || len(c.classes.background) == 0 {
		return 0
	}
	return max(0, now-c.classes.background[0].queued)
}

// sealWhole is sealClasses for a peer that takes no fragments.
func (c *Conn) sealWhole(write func([]byte), now time.Duration) (more bool) {
	if len(c.unsealed) == 0 && c.backgroundsTurn {
		c.backgroundsTurn = false
		if f := c.nextBackground(now); f != nil {
			c.unsealed, f.sent = f.bytes, len(f.bytes)
		}
	}
	var control []byte
	c.mu.Lock()
	if len(c.unsealed) == 0 {
		c.queue = c.appendPings(c.queue, now)
		c.takeQueue()
		c.backgroundsTurn = len(c.classes.background) > 0
	}
	if c.cut == 0 {
		control, c.classes.control = c.classes.control, nil
	}
	more = len(c.classes.control)+len(c.classes.background) > 0
	c.mu.Unlock()

	write(control)
	part := c.unsealed[:min(len(c.unsealed), max(maxRecord, maxSealed-len(control)))]
	if c.cut == 0 && len(part) < len(c.unsealed) {
		if whole := wholeFrames(part); len(whole) > 0 {
			part = whole
		} else {
			c.cut = frameLength(c.unsealed)
		}
	}
	if c.cut > 0 {
		part = part[:min(len(part), c.cut)]
		c.cut -= len(part)
	}
	write(part)
	c.unsealed = c.unsealed[len(part):]
	return more || len(c.unsealed) > 0
}
