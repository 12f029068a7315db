package host

import (
	"container/list"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

const (
	// While a handler runs, its shard is ticked. So a longer gap between two events means that the host was not running.
	longestGap = TickEvery * 3 / 2
	// An actor is reported once handlers of its that were given up on have run on for this long.
	hungAfter = 5 * time.Second
	// While memory is short, such an actor waits after each further handler that is given up on, for twice as long each time.
	firstHungWait, longestHungWait = time.Second, 10 * time.Minute
)

// setTime starts every event. It gives running handlers back the time in which the host did not run,
// or a pause would give their callers a final error, close their sockets, and drop the writes of their close hooks.
func (s *Shard) setTime(now time.Duration) {
	if gap := now - s.now; gap > longestGap {
		for _, a := range s.busy {
			// One whose deadline had passed may have been told so, and have stopped halfway.
			if c := a.work.running; c != nil && s.now < c.Deadline {
				c.extend(gap)
			}
		}
	}
	s.now = now
}

func (c *Call) extend(pause time.Duration) {
	latest := c.expires
	if c.stream != nil {
		latest = never
		c.stream.emittedAt += pause
	}
	extra := min(pause, latest-c.Deadline)
	c.Deadline, c.extended = c.Deadline+extra, c.extended+extra
	c.hurried = c.hurried || extra < pause
}

// setDeadline is for a handler that is about to start.
func (s *Shard) setDeadline(c *Call) {
	limit := c.Kind().CallTimeout
	switch {
	case c.closes():
		limit = min(limit, maxCloseHook)
	case c.Request.Method == HookDestroy:
		limit = min(limit, destroyLimit)
	case c.Request.Method == HookSleep:
		limit = min(limit, sleepLimit)
	}
	// No caller waits for these, and their requests are repeated. If a request's time cut one short,
	// a handler that always overruns would never be found at fault, and would run again and again.
	if c.Request.Method == AlarmMethod || c.Event().GetKind() > wire.SocketEvent_CONNECT {
		c.expires = s.now + limit + wire.MaxTimeout
	}
	c.Deadline = min(c.expires, s.now+limit)
	c.hurried = c.Deadline < s.now+limit
}

// StartBy returns when the lease ends under which the call was given its turn. It is for Driver.Run.
// A handler that has not started by then must ask MayStart, since the actor may be running elsewhere.
func (s *Shard) StartBy(c *Call) time.Duration {
	if c.actor.failoverLease != 0 {
		return min(s.leasedUntil, s.failover.until)
	}
	return s.leasedUntil
}

// MayStart reports whether a handler may start now, and if not whether it may yet. It is given back the time that it has waited since it last asked.
func (s *Shard) MayStart(now time.Duration, c *Call, waited time.Duration) (yes, later bool) {
	if s.setTime(now); !c.running() {
		return false, false
	}
	c.extend(waited)
	return s.leasedFor(c.actor), !s.leasedFor(c.actor)
}

// TimeLeft returns how long a handler has until its deadline. Once that is not positive, the call cannot succeed.
func (s *Shard) TimeLeft(now time.Duration, c *Call) time.Duration {
	s.setTime(now)
	return c.Deadline - now
}

// overrun returns the error of a call whose handler is out of time, or may have failed for want of it, or else nil.
func (s *Shard) overrun(c *Call, failed bool) *wire.Error {
	switch {
	case c.heldUp && (failed || s.now >= c.Deadline):
		// A final error would close its socket, or drop a close hook's writes. If it is at fault, its next run will show that.
		return wire.Errorf(wire.CodeTimeout, "the handler's call to another actor was held up while its host was out of touch")
	case s.now >= c.Deadline && c.hurried:
		return wire.Errorf(wire.CodeTimeout, "the call ran out of time in its handler")
	case s.now >= c.Deadline:
		return wire.Errorf(wire.CodeActorTimeout, "the handler overran its deadline")
	case failed && s.now >= c.Deadline-c.extended:
		// It may have passed its first deadline on to something that knows nothing of the pause.
		return wire.Errorf(wire.CodeTimeout, "the handler failed after a pause of its host had used up its time")
	}
	return nil
}

func (s *Shard) reportOverrun(c *Call, err *wire.Error) {
	if s.cfg.Overran != nil {
		s.cfg.Overran(c, err)
	}
}

// runaways are the handlers of one key, in any generation, that were given up on and have not returned.
//
// They are reported, and no limit is set on them: they may never return, and only running the next handler can show
// whether what they wait for works again. But each keeps memory. So that other actors are not refused for that,
// they lose their state while memory is short, and their own actor runs its next ones ever more seldom.
type runaways struct {
	key     string
	count   int
	readers []reader // those that can still read their state
	timer   timer.Timer
	hung    *list.Element // in Shard.hung, once the timer has fired

	wait, waitUntil time.Duration
}

type reader struct {
	call      *Call
	givenUpAt time.Duration
}

// abandon counts a handler that is given up on until it returns.
func (s *Shard) abandon(c *Call) {
	if c.stream != nil && !c.stream.started {
		return
	}
	c.runaway = true
	c.detach()
	r := s.runaways[c.actor.key]
	if r == nil {
		r = &runaways{key: c.actor.key}
		r.timer.Fire = func() {
			r.hung = s.hung.PushBack(r)
			if s.cfg.Hung != nil {
				s.cfg.Hung(r.key, r.count)
			}
		}
		s.runaways[r.key] = r
		s.timers.Set(&r.timer, s.now+hungAfter)
	}
	r.count++
	r.readers = append(r.readers, reader{c, s.now})
	if r.hung == nil || !s.shortOfMemory() {
		r.wait, r.waitUntil = 0, 0
	} else if s.now >= r.waitUntil { // calls that were queued before the wait must not lengthen it
		r.wait = min(max(2*r.wait, firstHungWait), longestHungWait)
		r.waitUntil = s.now + r.wait
	}
}

// waitsForHung reports whether an actor must take no call for now.
func (s *Shard) waitsForHung(a *actor) bool {
	r := s.runaways[a.key]
	return r != nil && s.now < r.waitUntil && s.shortOfMemory()
}

// leaveToRunaways is called as a generation ends. Its handlers that run on must not find its alarms and connections gone.
func (s *Shard) leaveToRunaways(a *actor) {
	if r := s.runaways[a.key]; r != nil {
		for _, reader := range r.readers {
			if reader.call.actor == a {
				reader.call.view.ended = &endedState{s.alarms[a], a.sockets}
			}
		}
	}
}

// dropHungState frees the state of ended generations that only hung handlers keep, if memory is short.
func (s *Shard) dropHungState() {
	if s.hung.Len() == 0 || !s.shortOfMemory() {
		return
	}
	for e := s.hung.Front(); e != nil; e = e.Next() {
		r := e.Value.(*runaways)
		r.readers = slices.DeleteFunc(r.readers, func(reader reader) bool {
			drop := reader.call.actor.phase == over && s.now >= reader.givenUpAt+hungAfter
			if drop {
				reader.call.dropState()
			}
			return drop
		})
	}
}

func (s *Shard) runawayReturned(c *Call) {
	c.runaway = false
	r := s.runaways[c.actor.key]
	r.readers = slices.DeleteFunc(r.readers, func(reader reader) bool { return reader.call == c })
	if r.count--; r.count > 0 {
		return
	}
	delete(s.runaways, r.key)
	s.timers.Stop(&r.timer)
	if r.hung != nil {
		s.hung.Remove(r.hung)
	}
}
