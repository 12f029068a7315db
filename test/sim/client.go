package sim

import (
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

const (
	watchEvery = 100 * time.Millisecond
	maxSilence = 750 * time.Millisecond
	maxShards  = 12
)

// client is all the callers of one datacenter. It never fails, since it keeps the record.
type client struct {
	*process
	lastSeq  uint64
	awaiting map[uint64]func(*wire.Reply)
	readers  map[uint64]*stream.Reader
	retries  throttle.Budget
	windows  [maxShards]throttle.Window
}

func (w *world) newClient(dc *datacenter) *client {
	c := &client{process: w.newProcess(dc, clientMachine, 0, dc.name+".client"), awaiting: map[uint64]func(*wire.Reply){}}
	c.readers = map[uint64]*stream.Reader{}
	c.receive = func(from *process, f wire.Frame) {
		if part, ok := f.Body.(*wire.Part); ok {
			if reader := c.readers[part.Seq]; reader != nil {
				reader.Receive(c.clock(), part)
			}
			return
		}
		reply := f.Body.(*wire.Reply)
		if reply.Opened {
			c.open(from, f, reply.Seq)
		}
		if done := c.awaiting[reply.Seq]; done != nil {
			delete(c.awaiting, reply.Seq)
			done(reply)
		}
	}
	return c
}

// healthy returns a node that is being heard, or nil.
func (c *client) healthy() *node {
	first := c.w.IntN(len(c.dc.nodes))
	for i := range c.dc.nodes {
		if n := c.dc.nodes[(first+i)%len(c.dc.nodes)]; c.silence(n.process) < maxSilence {
			return n
		}
	}
	return nil
}

// exchange sends one request, and reports whether it left. If so, done gets the reply, or else
// nil: at the deadline, or when the connection breaks, or when a client that can fail over should.
func (c *client) exchange(shard wire.Shard, request *wire.Request, deadline time.Duration, done func(*wire.Reply)) bool {
	c.lastSeq++
	n, seq := c.healthy(), c.lastSeq
	if request.Seq = seq; n == nil || !c.send(n.process, wire.Frame{Shard: shard, Body: request}) {
		return false
	}
	if w := c.w; w.plan.impatient && w.turmoil && w.oneIn(6) { // the connection breaks behind the request
		c.after(min(w.spread(wire.MaxFrameAge), deadline-c.clock()), func() { done(nil) })
		return true
	}
	c.awaiting[seq] = done
	var watch func()
	watch = func() {
		switch {
		case c.awaiting[seq] == nil:
		case c.clock() >= deadline, !c.connected(n.process), c.w.suffers(), c.silence(n.process) > maxSilence && c.healthy() != nil:
			delete(c.awaiting, seq)
			done(nil)
		default:
			c.after(min(watchEvery, deadline-c.clock()), watch)
		}
	}
	c.after(min(c.w.upTo(watchEvery), deadline-c.clock()), watch)
	return true
}

// once makes one attempt with no idempotency key, as a caller over HTTP does.
func (c *client) once(shard wire.Shard, in attempt.Intent, timeout time.Duration, done func(*wire.Reply)) {
	request := &wire.Request{Op: in.Op, Key: in.Key, Id: in.Pin, Home: in.Home, Method: in.Method, Body: in.Body, NoCreate: in.NoCreate}
	request.Replicated = in.Replicated
	c.submitOnce(shard, request, timeout, done)
}

func (c *client) submitOnce(shard wire.Shard, request *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	sent := c.exchange(shard, request, c.clock()+timeout, func(reply *wire.Reply) {
		if reply == nil {
			reply = &wire.Reply{Error: &wire.Error{Code: wire.CodeTimeout, Maybe: true}}
		}
		done(reply)
	})
	if !sent {
		c.after(localDelay, func() { done(&wire.Reply{Error: wire.Errorf(wire.CodeUnavailable, "connection refused")}) })
	}
}

// persist follows a plan, as package client does.
func (c *client) persist(op *operation, done func(*wire.Reply)) {
	intent := op.intent
	if attempt.NeedsIdempotencyKey(intent.Op) {
		intent.IdempotencyKey, intent.KeepReceipt = op.ownKey(), op.keepsReceipt()
	}
	p := &pursuit{client: c, op: op, done: done, plan: attempt.New(intent, c.clock(), op.timeout, c.w.Uint64)}
	c.retries.Earn(c.clock())
	p.attempt()
}

// pursuit is one operation over all of its attempts.
type pursuit struct {
	*client
	op   *operation
	plan attempt.Plan
	done func(*wire.Reply)
}

func (p *pursuit) attempt() {
	if p.clock() >= p.plan.Deadline() {
		p.done(p.plan.Abandon(wire.CodeTimeout, "no answer came in time"))
		return
	}
	request, sent := new(wire.Request), p.w.now
	p.plan.Next(request, p.clock())
	window := &p.windows[p.op.key.shard]
	room := p.plan.Admitted() || window.Admits(p.clock())
	if !room {
		p.w.note("sim: a client refused for overload")
		p.follow(p.plan.AnsweredWithin(&p.retries, &wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded}}, p.clock()))
		return
	}
	request.Throttled = window.Limited(p.clock())
	left := p.exchange(p.op.key.shard, request, p.plan.Deadline(), func(reply *wire.Reply) {
		if reply == nil {
			p.w.note("sim: a client lost touch with its node")
			reply = &wire.Reply{Error: p.plan.Unanswered(wire.CodeUnavailable, "lost touch with the node")}
			if p.clock() >= p.plan.Deadline() {
				reply.Error.Code = wire.CodeTimeout // as a real client says
			}
		}
		window.Ended(p.clock(), p.plan.BodySize(), reply)
		a := check.Attempt{Op: p.op.Number, Key: p.op.Key, Sent: sent, Answered: p.w.now, ID: check.IDOf(reply.Id)}
		a.Code, a.Flags = outcome(reply.Error)
		if request.Op == wire.Op_INQUEST {
			p.w.note("sim: a client asked for an inquest")
			a.Flags |= check.OutcomeQuery
		}
		p.op.held = p.op.held || reply.Error.GetCode() == wire.CodeHeld
		p.w.inspectRefusal(p.op, reply.Error)
		p.w.history.AddAttempt(a)
		p.follow(p.plan.AnsweredWithin(&p.retries, reply, p.clock()))
	})
	if !left {
		p.follow(p.plan.Unsent(p.clock()))
		return
	}
	window.Sent(p.plan.BodySize())
}

func (p *pursuit) follow(step attempt.Step) {
	if step.Result != nil {
		p.done(step.Result)
	} else {
		p.after(step.Wait, p.attempt)
	}
}

func outcome(err *wire.Error) (check.Code, check.Flags) {
	if err.GetMaybe() {
		return check.CodeOf(err.Code), check.Maybe
	}
	return check.CodeOf(err.GetCode()), 0
}
