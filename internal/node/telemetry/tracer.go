package telemetry

import (
	"context"
	"sync/atomic"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/tracing"
)

// maxSteps bounds the children and events of one request's span. In an outage it may make a hundred attempts.
const maxSteps = 16

// Tracer makes the spans of a node's gateways. It starts no trace, and follows only those that their callers have sampled.
// Anyone may say so, and therefore it takes only so many a second. It passes the rest on as not sampled, which spares the hosts too.
type Tracer struct {
	tracer trace.Tracer
	// Calls from abroad have passed another node's limit. With one of their own, callers here cannot cut their traces short.
	local, forwarded *rate.Limiter
	declined         atomic.Uint64
}

// NewTracer returns a Tracer that records at most perSecond requests of its own callers, and as many from abroad.
func NewTracer(provider trace.TracerProvider, perSecond int) *Tracer {
	limiter := func() *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), perSecond) }
	return &Tracer{tracer: provider.Tracer(tracing.Scope), local: limiter(), forwarded: limiter()}
}

// Declined counts the sampled requests that were over the limit.
func (t *Tracer) Declined() uint64 { return t.declined.Load() }

// Start is gateway.Config.Trace.
func (t *Tracer) Start(m *wire.Request) gateway.Span {
	parent, limit := tracing.Decode(m.Trace), t.local
	if m.Op == wire.Op_CALL && m.Version != 0 {
		limit = t.forwarded
	}
	if !parent.IsSampled() {
		return nil
	}
	if !limit.Allow() {
		t.declined.Add(1)
		m.Trace = tracing.Encode(parent.WithTraceFlags(parent.TraceFlags().WithSampled(false)))
		return nil
	}
	name, attributes := tracing.Describe(tracing.Verb(m.Op), m.Key, m.Method)
	s := &span{tracer: t.tracer}
	s.ctx, s.whole = t.tracer.Start(trace.ContextWithRemoteSpanContext(context.Background(), parent), name, attributes,
		trace.WithSpanKind(trace.SpanKindServer))
	m.Trace = tracing.Encode(s.whole.SpanContext())
	return s
}

// span is a request at one gateway. Each question to a shard is a child, named for what came of it.
type span struct {
	tracer   trace.Tracer
	ctx      context.Context
	whole    trace.Span
	question trace.Span // nil unless one awaits its answer
	steps    int
}

var errUnanswered = wire.Errorf(wire.CodeTimeout, "the shard did not answer")

func (s *span) Asked(datacenter string) {
	s.endQuestion(errUnanswered)
	if s.steps++; s.steps <= maxSteps {
		_, s.question = s.tracer.Start(s.ctx, "ask", trace.WithAttributes(attribute.String("berth.shard.dc", datacenter)))
	}
}

func (s *span) Answered(m *wire.Answer) {
	switch {
	case s.question == nil:
	case m.Created && m.Woke:
		s.question.SetName("create and wake")
	case m.Created:
		s.question.SetName("create")
	case m.Woke:
		s.question.SetName("wake")
	}
	s.endQuestion(m.Error)
}

func (s *span) Retried(why *wire.Error) {
	if s.steps++; s.steps <= maxSteps {
		s.whole.AddEvent("went on", trace.WithAttributes(attribute.String("berth.after", why.GetDetail())))
	}
}

func (s *span) End(reply *wire.Reply) {
	s.endQuestion(errUnanswered)
	if reply.Id != "" {
		s.whole.SetAttributes(tracing.ActorID.String(reply.Id), tracing.Home.String(reply.Home))
	}
	tracing.End(s.whole, reply.Error)
}

func (s *span) endQuestion(err *wire.Error) {
	if s.question != nil {
		tracing.End(s.question, err)
		s.question = nil
	}
}
