package main

import (
	"context"
	"encoding/binary"
	"time"

	"go.opentelemetry.io/otel/trace"
)

// A repeat must have the method and body of the first call, or Berth refuses it as a reuse of its idempotency key.
// But the checker must know which of the two a handler ran for, and a repeat may ask its handler to behave differently.
// So a repeat carries those differences in its trace ID, which reaches the handler and is no part of the request.
type variation struct {
	Op   uint32
	Fail bool
	Gap  time.Duration
}

// original returns the op whose method and body this one sends.
func (o *op) original() *op {
	if o.repeated != nil {
		return o.repeated
	}
	return o
}

// traced adds the variation of a repeat to the context of its request.
func (o *op) traced(ctx context.Context) context.Context {
	if o.repeated == nil {
		return ctx
	}
	config := trace.SpanContextConfig{SpanID: trace.SpanID{1}}
	if _, err := binary.Encode(config.TraceID[:], binary.BigEndian, variation{uint32(o.N), o.Kind == fail, o.Deeds.Gap}); err != nil {
		panic(err)
	}
	return trace.ContextWithSpanContext(ctx, trace.NewSpanContext(config))
}

// vary returns the method and input that a handler is to act on.
func vary(ctx context.Context, method string, in input) (string, input) {
	id := trace.SpanContextFromContext(ctx).TraceID()
	if !id.IsValid() || in.From != "" { // an actor's own call inherits the trace of the outer one
		return method, in
	}
	var v variation
	if _, err := binary.Decode(id[:], binary.BigEndian, &v); err != nil {
		panic(err)
	}
	in.Op, in.Fail, in.Deeds.Gap = int(v.Op), v.Fail, v.Gap
	if method == fail && !v.Fail {
		method = add
	}
	return method, in
}
