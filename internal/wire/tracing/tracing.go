// Package tracing is what clients, nodes and hosts share to make one OpenTelemetry trace: how a span
// crosses the wire, and how it is named. It uses only OpenTelemetry's API, so the SDKs link no exporter.
package tracing

import (
	"context"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"berth.dev/berth/internal/wire"
)

// Scope names Berth as the maker of a span.
const Scope = "berth.dev/berth"

// Attributes of spans, besides those of Describe.
const (
	ActorID    = attribute.Key("berth.actor.id")
	Generation = attribute.Key("berth.generation")
	Home       = attribute.Key("berth.home")
	Host       = attribute.Key("berth.host")
)

// Encode returns a span's place in its trace, or nil if it has none.
func Encode(span trace.SpanContext) *wire.Trace {
	if !span.IsValid() {
		return nil
	}
	headers := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(trace.ContextWithSpanContext(context.Background(), span), headers)
	return &wire.Trace{Parent: headers["traceparent"], State: headers["tracestate"]}
}

// Decode undoes Encode. The result is not valid if t is malformed.
func Decode(t *wire.Trace) trace.SpanContext {
	headers := propagation.MapCarrier{"traceparent": t.Parent, "tracestate": t.State}
	return trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), headers))
}

// Verb names an operation, as spans and metrics do.
func Verb(op wire.Op) string { return strings.ToLower(op.String()) }

// Describe names a span, such as "call counter.add". The key is only an attribute, so that there are few names.
func Describe(verb, joinedKey, method string) (string, trace.SpanStartOption) {
	namespace, name, key := wire.SplitKey(joinedKey)
	title, attributes := verb+" "+name, []attribute.KeyValue{
		attribute.String("berth.namespace", namespace), attribute.String("berth.actor.name", name), attribute.String("berth.actor.key", key),
	}
	if method != "" {
		title, attributes = title+"."+method, append(attributes, attribute.String("berth.method", method))
	}
	return title, trace.WithAttributes(attributes...)
}

// End ends a span. An error that is an answer like any other does not mark it as failed.
func End(span trace.Span, err *wire.Error) {
	if err != nil && err.Code != wire.CodeNotFound && err.Code != wire.CodeConfirmActor {
		span.SetAttributes(attribute.String("error.type", err.Code))
		span.SetStatus(codes.Error, err.Detail)
	}
	span.End()
}
