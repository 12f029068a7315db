package client

import (
	"context"
	"fmt"
	"strings"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

// Op is what a request does. Each has a method of [Ref] that describes it.
type Op uint8

// The operations.
const (
	OpCall                = Op(wire.Op_CALL)
	OpGetOrCreate         = Op(wire.Op_GET_OR_CREATE)
	OpLookup              = Op(wire.Op_LOOKUP)
	OpLookupAuthoritative = Op(wire.Op_LOOKUP_AUTHORITATIVE)
	OpDestroy             = Op(wire.Op_DESTROY)
	OpReschedule          = Op(wire.Op_RESCHEDULE)
	OpMove                = Op(wire.Op_MOVE)
)

func (op Op) String() string { return strings.ToLower(wire.Op(op).String()) }

// Request is any operation, for [Ref.Start] and [Ref.Do].
type Request struct {
	Op     Op
	Method string
	// Body must not change until the request is over.
	Body []byte
	// Home is the datacenter to move to, or to create in.
	Home           string
	NoCreate       bool   // see the option
	IdempotencyKey string // see the option
	Replicated     bool   // see the option
}

// Result is the answer to a request. Beside an error, it holds whatever was learned.
type Result struct {
	ID      string
	Home    string
	Created bool // by this request; it may be false if an attempt whose answer was lost did it

	// After a call: who ran it, and the actor's reply.
	Generation uint64
	Host       string
	Body       []byte
	// Durability is what a call that has succeeded got.
	Durability Durability
}

// Durability says where the state that an answer shows was on disk when the answer was given.
type Durability string

const (
	// DurabilityLocal is two disks of the actor's home. It normally reaches a second datacenter within a second.
	DurabilityLocal Durability = wire.DurabilityLocal
	// DurabilityReplicated is two datacenters, so the state survives the loss of either.
	DurabilityReplicated Durability = wire.DurabilityReplicated
)

// Option adjusts a request.
type Option func(*Request)

// Home says where to create the actor, if there is none. The default is the client's datacenter.
// The token must allow moves.
func Home(datacenter string) Option { return func(r *Request) { r.Home = datacenter } }

// NoCreate makes a call fail with [ErrNotFound] if the key has no actor.
func NoCreate() Option { return func(r *Request) { r.NoCreate = true } }

// IdempotencyKey lets the caller repeat a request later, even from another
// process, and get the first answer. The client's own retries do not need it.
// A repeated destroy spares the key's later actors, but any other request is new to them unless it is pinned.
// The key belongs to the token's subject, and a different request under it fails with [ErrKeyReused].
func IdempotencyKey(key string) Option { return func(r *Request) { r.IdempotencyKey = key } }

// Replicated has a call answered only once the state that its answer shows is in a second datacenter too, which takes one more
// round trip. The calls that its handler makes do the same. Otherwise it fails with [ErrNotReplicated], as it does
// while the actor's home is cut off. A stream cannot ask for it.
// Those costs are why it is off by default. Ask for it if the answer must outlive its datacenter. See journal/replicated-calls.md.
func Replicated() Option { return func(r *Request) { r.Replicated = true } }

// Start begins a request without waiting for it, and calls done exactly once with its outcome.
//
// done must not block: it usually runs on the goroutine that reads a connection,
// and may run before Start returns. The end of ctx is noticed within 50 ms.
func (r Ref) Start(ctx context.Context, req Request, done func(Result, error)) {
	intent, err := r.intent(req)
	if err != nil {
		done(Result{}, err)
		return
	}
	r.client.start(ctx, intent, done)
}

// Do makes a request and waits for its outcome.
func (r Ref) Do(ctx context.Context, req Request) (Result, error) {
	intent, err := r.intent(req)
	if err != nil {
		return Result{}, err
	}
	pending := r.client.await(ctx, intent)
	defer pending.release()
	return outcome(pending.result, pending.cause)
}

// await returns a request that is over, and that no other goroutine still reads.
func (c *Client) await(ctx context.Context, intent attempt.Intent) *request {
	pending := c.start(ctx, intent, nil)
	select {
	case <-pending.over:
	case <-ctx.Done():
		pending.update(func() { pending.expire(clock.Now()) })
		<-pending.over // another goroutine may have ended it first, and be reporting a result that a Stream goes on to change
	}
	return pending
}

// intent refuses what could not be sent or would be misread. The gateway checks the rest.
func (r Ref) intent(req Request) (attempt.Intent, error) {
	intent := attempt.Intent{
		Op:             wire.Op(req.Op),
		Key:            r.key,
		Pin:            r.pin,
		Home:           req.Home,
		Method:         req.Method,
		Body:           req.Body,
		IdempotencyKey: req.IdempotencyKey,
		KeepReceipt:    req.IdempotencyKey != "",
		NoCreate:       req.NoCreate,
		Replicated:     req.Replicated,
	}
	switch {
	case r.key == "":
		return intent, &Error{Code: wire.CodeBadRequest, Detail: fmt.Sprintf(
			"a namespace or actor name is 1 to %d letters, digits, '-', '_' or '.'", wire.MaxName)}
	case len(req.Body) > wire.MaxBody:
		return intent, &Error{Code: wire.CodeTooLarge, Detail: fmt.Sprintf("the body exceeds %d bytes", wire.MaxBody)}
	case req.Replicated && req.Op != OpCall:
		return intent, &Error{Code: wire.CodeBadRequest, Detail: "only a call can ask to be replicated"}
	case req.Op == OpGetOrCreate && r.pin != "":
		return intent, &Error{Code: wire.CodeBadRequest, Detail: "a pinned request never creates"}
	case req.Op == OpLookup || req.Op == OpLookupAuthoritative:
		intent.Pin = ""
	}
	return intent, nil
}
