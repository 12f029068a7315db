package actor

import (
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/tracing"
)

// startSpan starts the handler's span, or returns nil if its caller does not trace. The handler must not have started.
// In a program with no provider the span is the caller's own, so the trace still goes on through the handler's calls.
func (c *Context) startSpan() (span trace.Span) {
	request := c.call.Request
	if request.Trace == nil {
		return nil
	}
	parent := tracing.Decode(request.Trace)
	if !parent.IsValid() {
		return nil
	}
	name, attributes := tracing.Describe("handle", request.Key, request.Method)
	c.ctx, span = otel.Tracer(tracing.Scope).Start(trace.ContextWithRemoteSpanContext(c.shard.server.values, parent), name, attributes,
		trace.WithSpanKind(trace.SpanKindServer),
		trace.WithAttributes(tracing.ActorID.String(request.Id), tracing.Generation.Int64(int64(request.Generation)), tracing.Host.String(c.Host())))
	return span
}

// trace returns what the handler's calls to other actors carry.
func (c *Context) trace() *wire.Trace {
	if c.call.Request.Trace == nil {
		return nil
	}
	return tracing.Encode(trace.SpanContextFromContext(c))
}
