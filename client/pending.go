package client

import (
	"context"
	"errors"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.opentelemetry.io/otel/trace"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

const (
	stripes = 64
	// maxPending bounds the requests that one client has under way.
	maxPending = 1 << 20
	// attemptBits is how much of a Seq counts attempts. The rest is the request's number.
	attemptBits = 16
)

// stripe holds a share of the requests under way. Its lock guards them too.
type stripe struct {
	mu      sync.Mutex
	pending map[uint64]*request // by number
	resting map[uint64]*request // between attempts, where no sweep need look at them: in a cut they are most
	sweeps  int                 // how many are looking at its requests
	scratch wire.Request        // the attempt being sent
	batch   *transport.Batch    // of which that is a part, if any
}

// request is one request under way, from its first attempt until its result.
type request struct {
	client  *Client
	ctx     context.Context
	done    func(Result, error)
	awaited bool
	over    chan struct{} // tells the caller that awaits it
	number  uint64
	shard   wire.Shard
	window  *throttle.Window
	timer   wire.CallTimer // nil unless the call is timed

	plan     attempt.Plan
	attempts uint16
	detours  int     // how many nodes to pass over, after the one that leads the shard
	link     *link   // that the attempt in flight was sent on, if there is one
	traced   Attempt // that attempt, if anyone is watching

	datacenters uint64          // a bit for each that has been sent a get-or-create
	keyScope    bearer.KeyScope // of the last attempt

	// Of a large call. The lock of largeCalls guards these.
	hasRoom bool
	sendBy  time.Duration // when it is refused, if it is still waiting

	hasRested, reusable bool // see isReusable

	result *wire.Reply
	cause  error // of giving up, if it was not Berth's doing
}

func (c *Client) stripe(number uint64) *stripe { return &c.stripes[number%stripes] }

func (r *request) seq() uint64 { return r.number<<attemptBits | uint64(r.attempts) }

// start makes a request's first attempt. If done is nil the caller must await the request, and otherwise must not use it.
func (c *Client) start(ctx context.Context, intent attempt.Intent, done func(Result, error)) *request {
	r := c.newRequest()
	r.ctx, r.done, r.awaited = ctx, done, done == nil
	r.number, r.shard = c.requests.Add(1), wire.ShardOf(intent.Key, c.shards)
	if intent.IdempotencyKey == "" && attempt.NeedsIdempotencyKey(intent.Op) {
		var key [32]byte
		intent.IdempotencyKey = string(strconv.AppendUint(append(key[:0], c.keyPrefix...), r.number, 36))
	}
	if r.awaited {
		r.done = func(Result, error) {}
	}
	if trace.SpanContextFromContext(ctx).IsValid() {
		intent.Trace, r.done = traced(ctx, intent, r.done)
	}
	if timer, ok := ctx.(wire.CallTimer); ok && timer.TimesBerthCall() {
		r.timer = timer
	}
	now := clock.Now()
	c.retries.Earn(now)
	r.window = c.window(intent.Key, r.shard)
	r.plan = attempt.New(intent, now, timeLeft(ctx), rand.Uint64)

	r.update(func() {
		s := c.stripe(r.number)
		if len(s.pending)+len(s.resting) >= maxPending/stripes {
			r.abandon(wire.CodeOverloaded, "this client has too many requests under way", nil)
			return
		}
		s.pending[r.number] = r
		mayGo := c.large.enter(r, now)
		if mayGo {
			if batcher, ok := ctx.(transport.Batcher); ok {
				s.batch = batcher.Batch()
			}
			r.attempt(now)
			s.batch = nil
		}
	})
	return r
}

func timeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return wire.MaxTimeout
}

// update changes a request unless it is over, and tells the caller if that ends it.
func (r *request) update(change func()) {
	s := r.client.stripe(r.number)
	s.mu.Lock()
	if r.result != nil {
		s.mu.Unlock()
		return
	}
	change()
	over := r.result != nil
	s.mu.Unlock()
	if over {
		r.report()
	}
}

// receive hands a reply to the attempt that awaits it, if one still does.
func (c *Client) receive(from *link, shard wire.Shard, reply *wire.Reply) {
	now := clock.Now()
	number := reply.Seq >> attemptBits
	s := c.stripe(number)
	s.mu.Lock()
	r := s.pending[number]
	if r == nil || r.link == nil || r.seq() != reply.Seq {
		s.mu.Unlock()
		if reply.Opened {
			from.conn.Send(wire.Frame{Shard: shard, Body: &wire.Flow{Seq: reply.Seq, Cancel: true}})
		}
		return
	}
	if reply.Opened {
		c.streams.add(from, shard, reply.Seq)
	}
	r.answered(reply, now)
	over := r.result != nil
	r.reusable = over && r.isReusable(s)
	s.mu.Unlock()
	if !over {
		return
	}
	awaited, ctx := r.awaited, r.ctx
	r.report()
	if !awaited {
		recycle(ctx, reply)
	}
}

// sweep ends the requests that are overdue. If a link is in trouble, it also fails over those that were sent on it.
//
// It looks at them without the stripe's lock. Requests take the stripes in turn, so a long hold on one stops every sender and reader.
func (c *Client) sweep(trouble bool) {
	now, closed := clock.Now(), c.life.Err() != nil
	elsewhere := c.anyHealthy() // if not, a silent node is still the best hope
	var requests []*request
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		if requests = slices.AppendSeq(requests[:0], maps.Values(s.pending)); closed {
			requests = slices.AppendSeq(requests, maps.Values(s.resting))
		}
		s.sweeps++
		s.mu.Unlock()
		for _, r := range requests {
			if !trouble && !closed && now < r.plan.Deadline() && r.ctx.Err() == nil {
				continue
			}
			r.update(func() {
				if l := r.link; !r.expire(now) && l != nil && l.lost(elsewhere) {
					r.answered(&wire.Reply{Error: r.plan.Unanswered(wire.CodeUnavailable, "lost touch with "+l.address)}, clock.Now())
				}
			})
		}
		s.mu.Lock()
		s.sweeps--
		s.mu.Unlock()
	}
}

// report runs the caller's code, so no lock may be held.
func (r *request) report() {
	r.client.large.leave(r)
	r.done(outcome(r.result, r.cause))
	if r.awaited {
		r.over <- struct{}{}
	} else {
		r.release()
	}
}

// The methods below need the stripe's lock.

func (r *request) attempt(now time.Duration) {
	if r.expire(now) {
		return
	}
	req := &r.client.stripe(r.number).scratch
	r.plan.Next(req, now)
	room := r.plan.Admitted() || r.window.Admits(now)
	if !room {
		req.Body = nil
		r.heed(overloaded("the key's shard is full"), now)
		return
	}
	r.attempts++
	req.Seq, req.Throttled = r.seq(), r.window.Limited(now)
	if r.timer != nil {
		req.Timing = wire.NewTiming()
	}
	r.describe(req)
	// Sending each shard to the node that leads it saves a hop, and keeps each route in one cache.
	first := int(r.client.leaders[r.shard].Load()) + r.detours
	var scope *bearer.KeyScope
	if r.plan.ReliesOnKey() {
		scope = &r.keyScope // in any other, it would pass for a new request
	}
	r.link = r.client.send(wire.Frame{Shard: r.shard, Body: req}, first, scope, r.client.stripe(r.number).batch)
	req.Body = nil
	if r.link == nil {
		r.unsent(now)
		return
	}
	r.keyScope = r.link.conn.KeyScope()
	if req.Op == wire.Op_GET_OR_CREATE {
		r.datacenters |= 1 << r.link.dc
	}
	r.window.Sent(r.plan.BodySize())
	r.traceSent()
}

// unsent waits for a node to send to, unless an operator has stopped this client, or the request needs a token that it has
// given up. No retry could get past either.
func (r *request) unsent(now time.Duration) {
	if r.plan.ReliesOnKey() && r.client.tokens.KeyScope() != r.keyScope {
		r.abandon(wire.CodeUnauthenticated, "the token changed its subject or narrowing, so a repeat could take effect twice", nil)
		return
	}
	refusal := r.client.refusal.Load()
	if refusal != nil && wire.Blocked(refusal.Code) {
		r.abandon(refusal.Code, refusal.Detail, nil)
		return
	}
	r.follow(r.plan.Unsent(now), now)
}

func overloaded(why string) *wire.Reply {
	return &wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded, Detail: why}}
}

func (r *request) answered(reply *wire.Reply, now time.Duration) {
	r.land(reply, now)
	// A fence against creates holds only in its own datacenter, and an attempt that went to another may still create.
	if reply.Error.GetEndsDoubt() && bits.OnesCount64(r.datacenters) > 1 {
		reply.Error.EndsDoubt = false
	}
	// A fence is not the node's doing, and the next node may be in another datacenter, whose fence has another number.
	if reply.Error.GetCode() == wire.CodeUnavailable && !reply.Error.CutOff && reply.Error.Fence == 0 {
		r.detours++ // the trouble may be that node's alone
	}
	r.heed(reply, now)
}

func (r *request) heed(reply *wire.Reply, now time.Duration) {
	r.follow(r.plan.AnsweredWithin(&r.client.retries, reply, now), now)
}

// land ends the attempt in flight.
func (r *request) land(reply *wire.Reply, now time.Duration) {
	if r.timer != nil {
		r.timer.BerthAttemptTimed(reply.Timing)
	}
	r.traceAnswered(reply)
	r.window.Ended(now, r.plan.BodySize(), reply)
	r.link = nil
}

func (r *request) follow(step attempt.Step, now time.Duration) {
	switch {
	case step.Result != nil:
		r.finish(step.Result)
	case step.Wait == 0:
		r.attempt(now)
	default:
		r.rest(step.Wait)
	}
}

// rest makes the next attempt after a wait, which never outlasts the deadline, or ends the request with its context.
func (r *request) rest(wait time.Duration) {
	s := r.client.stripe(r.number)
	delete(s.pending, r.number)
	s.resting[r.number], r.hasRested = r, true
	unwatch := context.AfterFunc(r.ctx, func() { r.update(func() { r.expire(clock.Now()) }) })
	time.AfterFunc(wait, func() {
		unwatch()
		r.update(func() {
			delete(s.resting, r.number)
			s.pending[r.number] = r
			r.attempt(clock.Now())
		})
	})
}

// expire ends the request if there is a reason to, and reports whether it did.
func (r *request) expire(now time.Duration) bool {
	switch err := r.ctx.Err(); {
	case errors.Is(err, context.Canceled):
		r.abandon(ErrCanceled.Code, "the context was canceled", err)
	case err != nil || now >= r.plan.Deadline():
		r.abandon(wire.CodeTimeout, "no answer came in time", context.DeadlineExceeded)
	case r.client.life.Err() != nil:
		r.abandon(ErrClosed.Code, "the client is closed", nil)
	}
	return r.result != nil
}

func (r *request) abandon(code, detail string, cause error) {
	if r.link != nil {
		r.land(&wire.Reply{Error: r.plan.Unanswered(code, detail)}, clock.Now())
	}
	r.cause = cause
	r.finish(r.plan.Abandon(code, detail))
}

// finish leaves the result final, since it is read without the lock.
func (r *request) finish(result *wire.Reply) {
	if err := result.Error; err.Retryable() && !r.client.anyHealthy() {
		if refusal := r.client.standingRefusal(); refusal != nil { // which is why there was no node to ask
			err.Code, err.Detail = refusal.Code, refusal.Detail
		}
	}
	s := r.client.stripe(r.number)
	r.result = result
	delete(s.pending, r.number)
	delete(s.resting, r.number)
}
