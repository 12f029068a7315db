package client

import (
	"context"
	"errors"

	"go.opentelemetry.io/otel/trace"

	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/tracing"
)

// traced gives a request a span under the caller's, from the same provider. It returns what to send, and a done that ends it.
func traced(ctx context.Context, intent attempt.Intent, done func(Result, error)) (*wire.Trace, func(Result, error)) {
	parent := trace.SpanFromContext(ctx)
	if !parent.IsRecording() {
		return tracing.Encode(parent.SpanContext()), done
	}
	name, attributes := tracing.Describe(tracing.Verb(intent.Op), intent.Key, intent.Method)
	_, span := parent.TracerProvider().Tracer(tracing.Scope).Start(ctx, name, attributes, trace.WithSpanKind(trace.SpanKindClient))
	return tracing.Encode(span.SpanContext()), func(result Result, err error) {
		var failure *wire.Error
		if e, ok := errors.AsType[*Error](err); ok {
			failure = &wire.Error{Code: e.Code, Detail: e.Detail}
		}
		tracing.End(span, failure)
		done(result, err)
	}
}
