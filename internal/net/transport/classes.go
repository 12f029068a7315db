package transport

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// A link between two nodes has a queue for each wire.Class. With one queue, statuses and leases would wait behind large replies,
// a full link would be taken for a dead one, and every call on it would be repeated. See journal/classes-on-a-link.md.
//
// Calls use the connection's own queue. The driver takes a little at a time (allowance), and a frame that does not
// fit goes in fragments, so another class or a ping never waits for more than that.

const (
	// Background frames get at least this part of a busy link.
	backgroundShare = 4
	// A frame that has less than this left of its MaxAge is not begun, since it would probably arrive too late.
	leastLife = time.Second
	// noticeAfter is how long one waits before its gateway is told.
	noticeAfter = 300 * time.Millisecond
)

// classQueues has the frames that are not calls. It is under Conn.mu.
type classQueues struct {
	control    []byte
	controlDue time.Duration // when that passes the calls
	background []*backgroundFrame
}

type backgroundFrame struct {
	bytes          []byte
	queued, maxAge time.Duration
	notice         wire.Frame
	sent           int // belongs to the driver
}

// OnDelay names who is given each wire.Frame.Notice, at least once a second while its frame waits. It must precede any Send.
func (c *Conn) OnDelay(tell func(notice wire.Frame)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onDelay = tell
}

// enqueue puts a frame in the queue of its class, and reports whether that had room. The caller has the lock.
func (c *Conn) enqueue(f wire.Frame, length int) bool {
	switch q, class := &c.classes, c.classOf(f); {
	case class == wire.Calls:
		return c.queueCall(f, length)
	case class == wire.Background:
		if c.account.apart >= maxQueue || !c.account.affordApart(length, cap(c.queue), f) {
			return false
		}
		q.background = append(q.background, &backgroundFrame{bytes: f.AppendMeasured(nil, length), queued: clock.Now(), maxAge: f.MaxAge(), notice: f.Notice()})
	case len(q.control) >= maxQueue:
		return false
	default:
		if len(q.control) == 0 {
			q.controlDue = clock.Now() + wire.ControlPatience
		}
		q.control = f.AppendMeasured(q.control, length)
	}
	return true
}

// joinControl puts the control frames at the end of the calls that are about to be taken, if all can leave together.
// The caller has the lock.
func (c *Conn) joinControl(room int) {
	switch q := &c.classes; {
	case len(q.control) == 0:
	case len(c.queue)+len(q.control) <= room:
		c.queue, q.control = append(c.queue, q.control...), q.control[:0]
	case c.closed.Load(), len(c.queue) <= room:
		q.controlDue = 0
	}
}

// sealClasses writes about the allowance, and reports whether any frame is left.
func (c *Conn) sealClasses(write func([]byte), began time.Duration) (more bool) {
	q, room := &c.classes, min(c.allowance.bytes(), maxSealed)
	c.mu.Lock()
	if len(c.unsealed) == 0 {
		c.joinControl(room)
		c.takeQueue()
	}
	pings := c.appendPings(nil, began)
	// This follows the taking of any echo, so that a pause in between cannot make a frame seem younger than it is.
	now := clock.Now()
	var control []byte
	if len(q.control) > 0 && (now >= q.controlDue || len(pings) > 0) { // they do not say their age, so no echo may pass them
		control, q.control = q.control, nil
	}
	more, hasBackground, untaken := len(q.control) > 0, len(q.background) > 0, len(c.queue)
	c.mu.Unlock()

	write(control)
	sent := 0
	if hasBackground {
		sent = c.sealCalls(write, room-room/backgroundShare, now)
		sent += c.sealBackground(write, room-sent, now)
		more = more || c.nextBackground(now) != nil
	} else {
		sent = c.sealCalls(write, room, now)
	}
	if len(pings) > 0 {
		write(pings)
		c.overtaken.pass(began, len(c.unsealed)+untaken)
	}
	c.allowance.note(now, sent)
	return more || len(c.unsealed) > 0
}

// sealCalls writes up to so many bytes of the calls that have been taken, and returns how many.
func (c *Conn) sealCalls(write func([]byte), room int, now time.Duration) (sent int) {
	for sent < room && len(c.unsealed) > 0 {
		part := c.unsealed[:min(len(c.unsealed), room-sent)]
		age, passed := c.overtaken.age(now)
		switch {
		case c.cut > 0:
			part = part[:min(len(part), c.cut)]
			c.cut -= len(part)
			write(wire.Fragment{Class: wire.Calls, Age: age, Data: part}.AppendHeader(nil))
		case passed && age >= wire.MaxAgeOf(c.unsealed)-leastLife: // to send it would only keep the link behind
			c.leave(frameLength(c.unsealed))
			continue
		case passed || frameLength(c.unsealed) > len(part):
			c.cut = frameLength(c.unsealed)
			continue
		case len(part) < len(c.unsealed):
			part = wholeFrames(part)
		}
		write(part)
		c.leave(len(part))
		sent += len(part)
	}
	return sent
}

// leave is done with the next bytes of the calls.
func (c *Conn) leave(bytes int) {
	c.unsealed = c.unsealed[bytes:]
	c.overtaken.advance(bytes)
}

func frameLength(frames []byte) int { return wire.LengthSize + int(binary.BigEndian.Uint32(frames)) }

// wholeFrames leaves out a last frame that is incomplete.
func wholeFrames(frames []byte) []byte {
	end := 0
	for end+wire.LengthSize <= len(frames) && end+frameLength(frames[end:]) <= len(frames) {
		end += frameLength(frames[end:])
	}
	return frames[:end]
}

// sealBackground is sealCalls for background frames. Even a small one goes as a fragment, which has its age.
func (c *Conn) sealBackground(write func([]byte), room int, now time.Duration) (sent int) {
	for f := c.nextBackground(now); f != nil && sent < room; f = c.nextBackground(now) {
		fragment := wire.Fragment{Class: wire.Background, Age: max(0, now-f.queued), Data: f.bytes[f.sent:min(len(f.bytes), f.sent+room-sent)]}
		write(fragment.AppendHeader(nil))
		write(fragment.Data)
		f.sent, sent = f.sent+len(fragment.Data), sent+len(fragment.Data)
	}
	return sent
}

// nextBackground drops the frames that have left or are too old, and returns the next, or nil.
func (c *Conn) nextBackground(now time.Duration) *backgroundFrame {
	c.mu.Lock()
	defer c.mu.Unlock()
	for q := &c.classes; len(q.background) > 0; {
		f := q.background[0]
		if f.sent < len(f.bytes) && (f.sent > 0 || now < f.queued+f.maxAge-leastLife) {
			return f
		}
		q.background[0], q.background = nil, q.background[1:]
		c.account.releaseApart(len(f.bytes), cap(c.queue))
	}
	return nil
}

// tellOfDelays keeps gateways from repeating the calls whose frames are only waiting their turn.
func (c *Conn) tellOfDelays(now time.Duration) {
	c.mu.Lock()
	tell, waiting := c.onDelay, slices.Clone(c.classes.background)
	c.mu.Unlock()
	for _, f := range waiting {
		if age := now - f.queued; tell != nil && f.notice.Body != nil && age >= noticeAfter && age < f.maxAge-leastLife {
			tell(f.notice)
		}
	}
}

// allowance is how many bytes may be beyond the reach of the classes, in the driver and again unsent in the kernel.
// It is what the link has lately carried in 12 to 50 ms. The kernel alone would take megabytes, which on a narrow link is seconds.
type allowance struct {
	periodEnd    time.Duration
	sent, before int // in this period, and the last
}

const (
	allowancePeriod = 100 * time.Millisecond
	leastAllowance  = 32 << 10
)

func (a *allowance) note(now time.Duration, sent int) {
	if now >= a.periodEnd+allowancePeriod {
		a.sent = 0
	}
	if now >= a.periodEnd {
		a.periodEnd, a.sent, a.before = now+allowancePeriod, 0, a.sent
	}
	a.sent += sent
}

// bytes is a power of two, so that the kernel seldom has to be told.
func (a *allowance) bytes() int {
	return 1 << (bits.Len(uint(max(leastAllowance, (a.sent+a.before)/4))) - 1)
}
