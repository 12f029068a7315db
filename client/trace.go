package client

import (
	"context"
	"time"

	"berth.dev/berth/internal/wire"
)

// Trace watches a client's attempts, including the lookups that it makes on its own account.
// Either hook may be nil. They get the request's context, run concurrently, and must neither block nor use the client.
type Trace struct {
	// Sent is called when an attempt has been handed to a node.
	Sent func(context.Context, Attempt)
	// Answered is called once for each attempt that was sent, with its own
	// outcome. That is an error too if the client stopped waiting for it.
	Answered func(context.Context, Attempt, Result, error)
}

// Attempt is one message to a node on behalf of a request.
type Attempt struct {
	Request        uint64 // the same in all attempts of one request, and in no other of this client
	Number         int    // from 1
	Node           string // host:port
	Op             Op
	Key            string // namespace/name/key
	Pin            string
	Method         string
	IdempotencyKey string
	Sent           time.Time // just before it left
}

// describe notes the attempt that is about to be sent, if anyone is watching.
func (r *request) describe(req *wire.Request) {
	if t := r.client.trace; t.Sent == nil && t.Answered == nil {
		return
	}
	r.traced = Attempt{
		Request:        r.number,
		Number:         int(r.attempts),
		Op:             Op(req.Op),
		Key:            req.Key,
		Pin:            req.Id,
		Method:         req.Method,
		IdempotencyKey: req.IdempotencyKey,
		Sent:           time.Now(),
	}
}

func (r *request) traceSent() {
	r.traced.Node = r.link.address
	if sent := r.client.trace.Sent; sent != nil {
		sent(r.ctx, r.traced)
	}
}

func (r *request) traceAnswered(reply *wire.Reply) {
	if answered := r.client.trace.Answered; answered != nil {
		result, err := outcome(reply, nil)
		answered(r.ctx, r.traced, result, err)
	}
}
