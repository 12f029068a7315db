package host

import (
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// maxStall is how long in all a slow reader may keep its actor's other calls waiting.
const maxStall = time.Second

// outflow is the writing end of a call's stream. Once it is open, its call expires when the reader falls silent.
//
// The stream opens first, and the handler starts only when its reader answers. A run that fails leaves no receipt,
// so nothing else would keep an attempt that was given up on from running the handler again, with nobody listening.
type outflow struct {
	to      attempt // the last that asked for the stream, if it is still waiting
	due     bool    // its turn has come
	opened  bool
	started bool          // its handler has
	startBy time.Duration // the call's deadline, from when the stream opened

	unsent         [][]byte
	sent           uint64 // a count
	emitted, taken uint64 // costs
	emittedAt      time.Duration
	stalled        time.Duration
	waiters        []func() // for room
}

func (o *outflow) full() bool { return o.emitted-o.taken >= stream.Window }

func (o *outflow) wakeWaiters() {
	for _, wake := range o.waiters {
		wake()
	}
	o.waiters = nil
}

// streamKey is how a Flow names its stream.
type streamKey struct {
	node wire.Addr
	seq  uint64
}

func (o *outflow) key() streamKey { return streamKey{o.to.node, o.to.seq} }

// Streaming reports whether the call's caller takes what it emits.
func (c *Call) Streaming() bool { return c.stream != nil }

// Emit takes a part, which must not be changed afterwards. If the window is full it does not,
// and calls retry, which must not block, when it is worth trying again. An error means that the call has failed.
func (s *Shard) Emit(now time.Duration, c *Call, part []byte, retry func()) (taken bool, _ *wire.Error) {
	s.setTime(now)
	switch o := c.stream; {
	case !c.active():
		return false, errTurnOver()
	case c.err != nil:
	case len(part) > stream.MaxPart:
		c.err = wire.Errorf(wire.CodeTooLarge, "a part of %d bytes is over the limit of %d", len(part), stream.MaxPart)
	case o == nil:
	case o.full():
		o.waiters = append(o.waiters, retry)
		return false, nil
	default:
		o.unsent, o.emitted, o.emittedAt = append(o.unsent, part), o.emitted+stream.Cost(part), now
		s.load.countPart()
		s.pour(c)
	}
	return c.err == nil, cloneError(c.err)
}

func errTurnOver() *wire.Error { return wire.Errorf(wire.CodeTimeout, "the handler's turn is over") }

// offerStream gives a call whose turn has come a stream's limits in place of a call's. It is opened by pour.
func (s *Shard) offerStream(c *Call) {
	c.Deadline, c.hurried, c.stream.due = s.now+min(c.Kind().StreamTimeout, never-s.now), false, true
}

// mayAct reports whether a running handler's parts and calls may leave. Its own writes are
// not yet the actor's, so any that are unsaved are earlier calls'.
func (s *Shard) mayAct(a *actor) bool {
	if a.tasks != nil { // which may never stop writing
		return s.leasedFor(a) && a.saved >= a.tasks.turnsIn
	}
	return s.leasedFor(a) && a.saved == a.latestSave()
}

// pour sends what a running handler has emitted, if it may.
func (s *Shard) pour(c *Call) {
	if c.stream.to.node != 0 && s.mayAct(c.actor) {
		s.sendParts(c)
	}
}

func (s *Shard) sendParts(c *Call) {
	o := c.stream
	if !o.opened {
		o.startBy = c.expires
		// The other attempts are most likely this caller's own, and an error could overtake the opening.
		o.opened, c.attempts, c.expires = true, append(c.attempts[:0], o.to), s.now+stream.MaxWait
		s.streams[o.key()] = c
		opening := s.answer(o.to, c.Request, nil, nil)
		opening.Opened, opening.Replicated = true, c.Kind().Replicated
		s.send(o.to.node, opening)
	}
	for _, body := range o.unsent {
		s.send(o.to.node, &wire.Part{Seq: o.to.seq, Index: o.sent, Body: body})
		o.sent++
	}
	o.unsent = nil
}

// releaseStream sends the rest of a stream whose result may leave, if the call has one.
func (s *Shard) releaseStream(c *Call) {
	if o := c.stream; o != nil && o.due && o.to.node != 0 {
		s.sendParts(c)
		s.endStream(c, c.reply, c.err)
	}
}

// endStream answers the one attempt of an open stream. One that is not open is left for a later attempt to claim.
func (s *Shard) endStream(c *Call, reply []byte, err *wire.Error) {
	o := c.stream
	if o.opened && o.to.node != 0 {
		if err = cloneError(err); err.Retryable() && err.Code != wire.CodeOverloaded {
			err.Code = wire.CodeStreamBroken
		}
		s.send(o.to.node, &wire.Part{Seq: o.to.seq, Kind: wire.Part_END, Index: o.sent, Body: reply, Error: err})
		delete(s.streams, o.key())
		c.attempts = c.attempts[:0]
	}
	o.to = attempt{}
}

// joinStream is join for a call that streams. An open stream has one reader, who has had parts that a newcomer would lack.
func (c *Call) joinStream(at attempt, m *wire.Request, expires time.Duration) *wire.Error {
	switch {
	case c.stream.opened && m.Stream:
		return &wire.Error{Code: wire.CodeStreamBroken, Detail: "the call's stream has gone to an earlier attempt", Maybe: true}
	case c.stream.opened:
		return &wire.Error{Code: wire.CodeUnavailable, Detail: "the call is still streaming to an earlier attempt", Maybe: true}
	}
	err := c.join(at, m, expires)
	if err == nil && m.Stream {
		c.stream.to = at
	}
	return err
}

func (s *Shard) onFlow(from wire.Addr, m *wire.Flow) {
	c := s.streams[streamKey{from, m.Seq}]
	switch {
	case c == nil:
	case m.Cancel && c.running():
		s.interrupt(c, wire.Errorf(wire.CodeStreamBroken, "the caller has gone"))
	case !c.stream.started && c.running() && s.now >= c.stream.startBy:
		// The opening or this answer to it may have waited in a frozen process until long after the caller gave up.
		s.interrupt(c, wire.Errorf(wire.CodeTimeout, "the call's deadline passed before its caller answered the opening"))
	case !m.Cancel:
		o := c.stream
		o.taken, c.expires = max(o.taken, min(m.Taken, o.emitted)), s.now+stream.MaxWait
		if o.wakeWaiters(); !o.started {
			o.stalled = 0 // the way there and back was not the reader's doing
		}
		if !s.leasedFor(c.actor) {
			return
		}
		if !o.started && c.running() {
			o.started, o.emittedAt = true, s.now
			s.driver.Run(c)
		} else {
			s.send(from, &wire.Part{Seq: m.Seq, Kind: wire.Part_PULSE, Index: o.sent})
		}
	}
}

// watchStream interrupts a running handler whose stream has broken one of its limits. It is called at each tick.
func (s *Shard) watchStream(c *Call) {
	o := c.stream
	blocked := o.full() && len(o.unsent) == 0
	unanswered := o.opened && !o.started && s.leasedFor(c.actor)
	if (blocked || unanswered) && c.actor.work.queued.head != nil {
		o.stalled += TickEvery
	}
	switch idle := o.started && s.now-o.emittedAt >= c.Kind().StreamIdle; {
	case s.now >= c.expires:
		s.interrupt(c, wire.Errorf(wire.CodeTimeout, "the actor's host lost touch with the caller"))
	case o.stalled >= maxStall || blocked && idle:
		s.interrupt(c, wire.Errorf(wire.CodeStreamBroken, "the caller read too slowly"))
	case idle:
		err := wire.Errorf(wire.CodeActorTimeout, "the handler emitted nothing for %v", c.Kind().StreamIdle)
		s.reportOverrun(c, err)
		s.interrupt(c, err)
	}
}

// interrupt gives up on a running handler. An error that tells nothing of the actor need not wait to be released.
func (s *Shard) interrupt(c *Call, err *wire.Error) {
	if err.Retryable() {
		s.fail(c, err)
	}
	s.abandon(c)
	s.settle(c, nil, err)
}
