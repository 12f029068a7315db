package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// maxInstanceBytes bounds the messages that an instance has queued. Past maxEphemeralWaiting it takes no ephemeral ones.
	maxInstanceBytes = MaxLargeSends
	// Neighbouring sends share a turn up to this many bytes, which keeps that within the limits of a call.
	maxBatchBytes = 512 << 10
	// sendOverhead is more than a post takes besides its data, or than one of its exceptions does.
	sendOverhead = 128
)

// Instance is an actor of a kind with bound sockets, as its program has it in memory: its locals, and the sockets that those know.
// Through it, code that runs outside any handler queues sends and transactions.
//
// It ends with its generation, or when something that it queued fails, or when the locals are dropped. Memory may then be ahead of
// what is saved or sent. So nothing more that it has queued runs, and its sockets close before anything else is sent.
// The next handler begins another. See journal/instances.md.
type Instance struct {
	// Driver is the driver's own. OnEnd, if it is set, must not block or call the Shard.
	Driver any
	OnEnd  func()

	shard   *Shard
	actor   *actor
	local   local
	ended   bool
	open    *batch   // the last thing that it queued, if that has yet to run
	queued  int      // bytes
	unbound []string // the connections from before the kind bound its sockets
}

// Send is one send, broadcast or close from outside a handler.
type Send struct {
	// Do makes it, as a handler would.
	Do                func(*Call)
	Bytes, Exceptions int
	Ephemeral         bool
}

// batch is neighbouring sends. The core runs it with no handler.
type batch struct {
	sends    []func(*Call)
	bytes    int
	reliable bool // some are not ephemeral
}

// sentToNobody reports whether a call is a batch of an actor with no socket. That is not use, or a library's timer would keep an empty room awake for ever.
func (c *Call) sentToNobody() bool {
	if c.submitted == nil {
		return false
	}
	_, isBatch := c.submitted.Handler.(*batch)
	return isBatch && !c.actor.sleepEndsSockets()
}

// bindInstance gives a call that is about to run its actor's instance.
func (c *Call) bindInstance(s *Shard) {
	a := c.actor
	own := a.withSockets()
	if own.instance == nil {
		i := &Instance{shard: s, actor: a}
		i.local = local{key: i, drop: i.end}
		for id, entry := range own.connections.all() {
			if parseConnection(entry).BoundTo == 0 {
				i.unbound = append(i.unbound, id)
			}
		}
		own.instance, s.locals[a] = i, append(s.locals[a], &i.local)
	}
	if c.socket == nil {
		c.socket = new(socketCall)
	}
	c.socket.instance = own.instance
}

// Instance returns the one in which the call has run, or nil if its kind does not bind sockets.
func (c *Call) Instance() *Instance {
	if c.socket == nil {
		return nil
	}
	return c.socket.instance
}

// UsedBy has the instance end if a call fails, as a local that the call had got would be dropped.
func (i *Instance) UsedBy(c *Call) { i.local.used = i.local.used || c.running() }

// Queuing hears that something is about to be queued. If a handler does that, it must not outlive that handler's failure.
func (i *Instance) Queuing(now time.Duration, inHandler func() bool) {
	running := i.actor.work != nil && i.actor.work.running != nil
	switch {
	case i.ended:
	case running:
		i.local.used = i.local.used || inHandler()
	case i.shard.runaways[i.actor.key] != nil && inHandler(): // it has failed already
		i.end()
		i.advance(now)
	}
}

// Ended reports whether the instance takes nothing more.
func (i *Instance) Ended() bool { return i.ended }

func errInstanceEnded() *wire.Error {
	return wire.Errorf(wire.CodeUnavailable, "the actor's instance has ended")
}

// Submit is Shard.Submit, for a transaction whose failure ends the instance.
func (i *Instance) Submit(now time.Duration, t *Transaction) {
	i.open = nil
	i.noteWrite()
	done := t.Done
	t.Done = func(reply []byte, err *wire.Error) {
		if err != nil {
			i.fail(err)
		}
		done(reply, err)
	}
	i.submit(now, t)
}

// Send queues a send behind the actor's calls. It does nothing once the instance has ended.
func (i *Instance) Send(now time.Duration, send Send) {
	// A socket that is not bound would outlive a send that never ran. For it, any such send is late.
	for ; !send.Ephemeral && len(i.unbound) > 0; i.unbound = i.unbound[1:] {
		i.shard.LoseSend(now, &Call{actor: i.actor}, i.unbound[0])
	}
	size := send.Bytes + sendOverhead*(1+send.Exceptions)
	switch {
	case i.ended, send.Ephemeral && i.queued >= maxEphemeralWaiting:
		return
	case i.queued >= maxInstanceBytes:
		i.fail(wire.Errorf(wire.CodeOverloaded, "too many messages are waiting for their turn"))
		i.advance(now)
		return
	}
	if !send.Ephemeral {
		i.noteWrite()
	}
	b, isNew := i.open, i.open == nil || i.open.bytes+size > maxBatchBytes
	if isNew {
		b = new(batch)
	}
	b.sends, b.bytes, b.reliable = append(b.sends, send.Do), b.bytes+size, b.reliable || !send.Ephemeral
	i.open, i.queued = b, i.queued+size
	if isNew {
		i.submit(now, &Transaction{Handler: b, Done: func(_ []byte, err *wire.Error) { i.settle(b, err) }})
	}
}

// noteWrite earns the running call a receipt if it may be what queues a write, or its repeat would queue another.
func (i *Instance) noteWrite() {
	if w := i.actor.work; w != nil && w.running != nil && w.running.Request.IdempotencyKey != "" && !i.ended && i.shard.usesLocals(i.actor) {
		w.running.queuedWrites = true
	}
}

func (i *Instance) submit(now time.Duration, t *Transaction) {
	if i.ended {
		t.finish(nil, errInstanceEnded())
		return
	}
	t.instance = i
	i.shard.Submit(now, Generation{i.actor}, t)
	if i.ended {
		i.advance(now)
	}
}

// advance has an actor that may be at rest close the sockets of an instance that has just ended.
func (i *Instance) advance(now time.Duration) {
	if s, a := i.shard, i.actor; a.phase == serving || a.phase == stopping {
		s.setTime(now)
		s.engage(a)
		s.advance(a)
	}
}

// settle hears that a batch has run or has been refused, and again when its result is released.
func (i *Instance) settle(b *batch, err *wire.Error) {
	if i.open == b {
		i.open = nil
	}
	i.queued, b.bytes, b.sends = i.queued-b.bytes, 0, nil
	if err != nil && b.reliable {
		i.fail(err)
	}
}

// answer settles the first queued call, which is the instance's, if it needs no handler. It reports whether it did.
func (i *Instance) answer(c *Call) bool {
	s, a := i.shard, i.actor
	b, isBatch := c.submitted.Handler.(*batch)
	switch {
	case i.ended:
		s.hold(a.work.queued.pop(), nil, errInstanceEnded())
		return true
	case !isBatch:
		i.local.used = true
		return false
	}
	for _, send := range b.sends {
		send(c)
	}
	err := c.err
	if err == nil {
		err = s.chargeGrowth(c, nil)
	}
	if err == nil {
		s.commit(c, nil)
	} else {
		i.fail(err)
	}
	i.settle(b, err)
	s.hold(a.work.queued.pop(), nil, err)
	a.sockets.advance(s, a)
	s.flush(a)
	return true
}

// fail ends the instance because of something that it queued, for which nobody may be waiting.
func (i *Instance) fail(err *wire.Error) {
	if report := i.shard.cfg.InstanceFailed; report != nil && !i.ended && err.Code != wire.CodeStaleRoute {
		report(i.actor.key, err)
	}
	i.end()
}

func (i *Instance) end() {
	if !i.ended && i.OnEnd != nil {
		i.OnEnd()
	}
	i.ended = true
}

// retireInstance closes the sockets of an instance that has ended. It waits for a running handler, which may be accepting one more.
// A generation that stops ends its instance after its hook for sleep. A destroy has a close of its own.
func (own *sockets) retireInstance(s *Shard, a *actor) {
	if own.instance == nil || a.work.running != nil {
		return
	}
	if own.instance.ended || a.phase == stopping && a.work.farewell == nothingOwed {
		own.instance = nil
		own.instances++
		s.dropLocals(a)
		if a.work.farewell < destroyOwed { // if a destroy fails, the next generation closes them
			a.closeInherited()
		}
	}
}
