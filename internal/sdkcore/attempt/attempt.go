// Package attempt decides how a client gets one request done: what to send
// next, when, and what to tell the caller in the end. It is pure.
//
// An idempotency key makes it safe to repeat a request to the same actor. The
// danger is the key's next actor, which has never heard of the request. So a
// Plan keeps one rule: once an attempt may have taken effect, every later one
// is pinned to the only actor that it can have reached, or there is no later one.
// A call is freed from an actor that has been destroyed only by an outcome query, which shows that it saved nothing there.
// A move is pinned to a version as well, or its repeat could undo someone else's.
// And an attempt creates only after a tombstone that it names, so one that was given
// up on cannot bring a key back once the request has been answered.
//
// A call that is repeated says so. If it then succeeds without writing, its actor saves a fence, so that an
// earlier attempt cannot write after the answer. A Plan that meets a fence has had no answer, and so may pass it.
package attempt

import (
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
	maxMargin  = 100 * time.Millisecond
	// relinkTime is how long nodes may take to find each other after a heal.
	relinkTime = 1500 * time.Millisecond
	// The caller must have its answer within wire.MaxTimeout, and a deadline is always noticed late.
	maxTimeout = wire.MaxTimeout - 300*time.Millisecond
)

// Intent is what the caller asked for. Its fields mean what they do in wire.Request.
type Intent struct {
	Op             wire.Op
	Key            string
	Pin            string
	Home           string
	Method         string
	Body           []byte
	IdempotencyKey string
	KeepReceipt    bool
	NoCreate       bool
	Stream         bool
	Replicated     bool
	Repeat         bool // an earlier Plan for the same call may have left an attempt on its way
	Trace          *wire.Trace
}

// Step is what to do after an attempt: return Result if there is one, or else wait and make the next.
type Step struct {
	Result *wire.Reply
	Wait   time.Duration
}

// Plan is the course of one request. Each Next is followed by Answered or Unsent, until
// one of those gives a Result. Abandon may end it at any point.
type Plan struct {
	intent   Intent
	random   func() uint64
	deadline time.Duration
	margin   time.Duration // what a gateway's last word is allowed for the way back
	lastTry  time.Duration // what is kept for a last attempt, after waiting out a cut or a hold
	half     time.Duration // of the time that it had at the start

	op        wire.Op // of the next attempt: the intent's, or a lookup or outcome query that will find the pin
	pin       string
	version   uint64        // of the binding that a move replaces; 0 until a gateway has named one
	tombstone uint64        // the version of the last tombstone that a gateway has shown
	fence     uint64        // the last that an attempt has met
	maybe     bool          // some attempt may have taken effect
	doubted   bool          // some attempt at a move of that version may have
	inFlight  bool          // an attempt awaits its outcome
	sentAt    time.Duration // of the last attempt at the intent itself, or the first that may have taken effect
	admitted  bool          // some attempt got past a gateway's admission, or may have
	failures  int
	waitedOut bool // it has waited for a cut once
}

// New plans a request that may take as long as timeout, or nearly wire.MaxTimeout if that is less.
func New(intent Intent, now, timeout time.Duration, random func() uint64) Plan {
	timeout = min(timeout, maxTimeout)
	p := Plan{
		intent:   intent,
		random:   random,
		deadline: now + timeout,
		margin:   min(timeout/20, maxMargin),
		lastTry:  timeout / 5,
		half:     timeout / 2,
		op:       intent.Op,
		pin:      intent.Pin,
	}
	if p.pin == "" && changesActor(intent.Op) {
		p.op = wire.Op_LOOKUP
	}
	return p
}

// changesActor reports whether op is one of those that are only ever sent pinned.
func changesActor(op wire.Op) bool {
	return op == wire.Op_DESTROY || op == wire.Op_MOVE || op == wire.Op_RESCHEDULE
}

// NeedsIdempotencyKey reports whether doing op twice differs from doing it once.
func NeedsIdempotencyKey(op wire.Op) bool { return op == wire.Op_CALL || changesActor(op) }

// Deadline is when to Abandon the plan. It never changes, so any goroutine may ask.
func (p *Plan) Deadline() time.Duration { return p.deadline }

// InDoubt reports whether an earlier attempt may have taken effect.
func (p *Plan) InDoubt() bool { return p.maybe }

// ReliesOnKey reports whether only its idempotency key keeps the request from taking effect twice.
func (p *Plan) ReliesOnKey() bool { return p.maybe && NeedsIdempotencyKey(p.intent.Op) }

// Admitted reports whether a gateway may have started on the request. Its later attempts then come before new requests.
func (p *Plan) Admitted() bool { return p.admitted }

// BodySize is that of the intent's body.
func (p *Plan) BodySize() int { return len(p.intent.Body) }

// Next fills req, but for its Seq, with the attempt to send now.
func (p *Plan) Next(req *wire.Request, now time.Duration) {
	in := &p.intent
	*req = wire.Request{Op: p.op, Key: in.Key, TimeoutMs: uint32(max((p.deadline - p.margin - now).Milliseconds(), 1))}
	req.TimeoutFrom, req.Resumed = int64(now), p.admitted
	req.FailsOver, req.Tombstone, req.Trace = true, p.tombstone, in.Trace
	p.inFlight = true
	switch p.op {
	case wire.Op_GET_OR_CREATE:
		req.Home = in.Home
	case wire.Op_INQUEST:
		req.IdempotencyKey, req.KeepReceipt = in.IdempotencyKey, in.KeepReceipt
		req.Method, req.Body = in.Method, in.Body // the node fingerprints them, as it did for the call
		req.DoubtedMs = uint32((now - p.sentAt).Milliseconds() + 1)
	}
	if p.op != in.Op {
		return
	}
	if p.maybe && p.pin == "" && NeedsIdempotencyKey(p.op) {
		panic("attempt: repeating unpinned what may have taken effect")
	}
	if !p.maybe {
		p.sentAt = now
	}
	req.Id, req.Home, req.Method, req.Body = p.pin, in.Home, in.Method, in.Body
	req.IdempotencyKey, req.KeepReceipt, req.NoCreate = in.IdempotencyKey, in.KeepReceipt, in.NoCreate
	req.Version, req.Stream, req.PassesFences = p.version, in.Stream, p.op == wire.Op_GET_OR_CREATE
	req.Replicated = in.Replicated
	req.Repeat, req.Fence = (p.op == wire.Op_CALL || p.op == wire.Op_GET_OR_CREATE) && (p.maybe || in.Repeat), p.fence
	req.Repeat = req.Repeat || p.op == wire.Op_MOVE && p.maybe
}

// Answered takes the gateway's reply to the last attempt. If the gateway is
// lost, pass a reply that holds Unanswered's error with a retryable code.
func (p *Plan) Answered(reply *wire.Reply, now time.Duration) Step {
	p.inFlight = false
	p.admitted = p.admitted || reply.Error.GetCode() != wire.CodeOverloaded || reply.Error.GetMaybe()
	switch {
	case reply.Error.GetCode() == wire.CodeConfirmActor && reply.Binding.GetDestroyed():
		p.tombstone, p.maybe = reply.Binding.Version, p.maybe || reply.Error.Maybe && p.op == p.intent.Op
		if p.op != p.intent.Op || p.op == wire.Op_CALL && p.maybe && p.pin == "" {
			p.op = wire.Op_INQUEST // a call that the last actor saved must not create the next
		}
		return p.proceed(now)
	case p.op == wire.Op_INQUEST && reply.Generation != 0 && reply.Error == nil:
		if p.intent.Stream {
			stream.Unopened(reply)
		}
		return p.succeed(reply)
	case p.op == wire.Op_INQUEST && reply.Error.GetCode() == wire.CodeStaleActor:
		return p.fail(reply.Error)
	case p.op == p.intent.Op:
		return p.acted(reply, now)
	case reply.Error != nil && reply.Error.Code != wire.CodeNotFound:
		return p.retry(reply.Error, now)
	case reply.Error == nil && reply.Id == "": // going on would mean going on unpinned
		return p.retry(wire.Errorf(wire.CodeUnavailable, "a lookup named no actor"), now)
	case p.intent.Op == wire.Op_CALL:
		return p.settled(reply, now)
	default:
		return p.resolved(reply, now)
	}
}

// Unsent says that the last attempt never left.
func (p *Plan) Unsent(now time.Duration) Step {
	p.inFlight = false
	return p.retry(wire.Errorf(wire.CodeUnavailable, "no node can be reached"), now)
}

// Abandon ends the plan for a reason of the caller's, and returns its result.
func (p *Plan) Abandon(code, detail string) *wire.Reply {
	return p.fail(p.Unanswered(code, detail)).Result
}

// Unanswered makes the error of giving up on the attempt in flight, if there is one.
func (p *Plan) Unanswered(code, detail string) *wire.Error {
	reads := p.op == wire.Op_LOOKUP || p.op == wire.Op_LOOKUP_AUTHORITATIVE || p.op == wire.Op_INQUEST || p.op == wire.Op_LIST
	return &wire.Error{Code: code, Detail: detail, Maybe: p.inFlight && !reads}
}

// Budget decides whether a client can afford to retry a request that was refused as overloaded.
type Budget interface{ Spend(now time.Duration) bool }

// AnsweredWithin is Answered, except that it gives up on overload if the budget allows no retry.
// A request that may have taken effect is owed its answer, and is always retried.
func (p *Plan) AnsweredWithin(budget Budget, reply *wire.Reply, now time.Duration) Step {
	step := p.Answered(reply, now)
	if step.Result != nil || reply.Error.GetCode() != wire.CodeOverloaded || p.maybe {
		return step
	}
	affordable := budget.Spend(now)
	if affordable {
		return step
	}
	return p.fail(reply.Error)
}
