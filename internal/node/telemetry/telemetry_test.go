package telemetry

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/tracing"
)

const sampled = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

func call(parent string) *wire.Request {
	return &wire.Request{Op: wire.Op_CALL, Key: "default/counter/k", Method: "add", Trace: &wire.Trace{Parent: parent, State: "a=b"}}
}

func newTracer(perSecond int) (*Tracer, *tracetest.SpanRecorder) {
	spans := tracetest.NewSpanRecorder()
	return NewTracer(sdk.NewTracerProvider(sdk.WithSpanProcessor(spans), sdk.WithSampler(sdk.AlwaysSample())), perSecond), spans
}

func TestCallersCannotMakeANodeTraceWithoutBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracer, spans := newTracer(10)
		onward := 0
		for range 1000 {
			m := call(sampled)
			if span := tracer.Start(m); span != nil {
				for range 1000 {
					span.Asked("us-east")
					span.Retried(errUnanswered)
				}
				span.End(new(wire.Reply))
			}
			next := tracing.Decode(m.Trace)
			if next.TraceID().String() != sampled[3:35] || m.Trace.State != "a=b" {
				t.Fatalf("it went on as %v", m.Trace)
			}
			if next.IsSampled() {
				onward++
			}
		}
		if got := len(spans.Ended()); got > 10*(1+maxSteps) || got != len(spans.Started()) || onward != 10 || tracer.Declined() != 990 {
			t.Errorf("%d spans of %d ended, %d requests went on as sampled, and %d were declined", got, len(spans.Started()), onward, tracer.Declined())
		}
		fromRemote := call(sampled)
		if fromRemote.Version = 1; tracer.Start(fromRemote) == nil {
			t.Error("the callers here have cut short a trace from abroad")
		}
	})
}

func TestANodeStartsNoTrace(t *testing.T) {
	tracer, _ := newTracer(10)
	for _, parent := range []string{"", "nonsense", strings.TrimSuffix(sampled, "1") + "0"} {
		if m := call(parent); tracer.Start(m) != nil || m.Trace.Parent != parent {
			t.Errorf("%q was traced, or went on as %q", parent, m.Trace.Parent)
		}
	}
}

func TestExportFollowsTheEnvironment(t *testing.T) {
	for settings, want := range map[string]string{
		"": "none",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:1":                                         "some",
		"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT=http://127.0.0.1:1 OTEL_EXPORTER_OTLP_PROTOCOL=grpc": "some",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:1 OTEL_SDK_DISABLED=true":                  "none",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:1 OTEL_TRACES_EXPORTER=none":               "none",
		"OTEL_TRACES_EXPORTER=otlp OTEL_EXPORTER_OTLP_PROTOCOL=http/json":                        "error",
		"OTEL_TRACES_EXPORTER=zipkin":                                                            "error",
	} {
		t.Run(settings, func(t *testing.T) {
			for setting := range strings.FieldsSeq(settings) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv(name, value)
			}
			got := "none"
			if exporter, err := newExporter(t.Context()); err != nil {
				got = "error"
			} else if exporter != nil {
				got, _ = "some", exporter.Shutdown(t.Context())
			}
			if got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestAFloodOfOneMessageHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		log, _ := NewLog(&out, false, slog.LevelInfo)
		for i := range linesAtOnce + 100 {
			log.With("i", i).Warn("flood")
		}
		log.Info("other")
		time.Sleep(time.Second)
		log.Warn("flood")
		if text := out.String(); strings.Count(text, "flood") != linesAtOnce+1 || !strings.Contains(text, "other") || !strings.HasSuffix(text, "dropped=100\n") {
			t.Errorf("the log is:\n%s", text)
		}
	})
}

func TestMessagesThatAllDifferAreLimitedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		log, _ := NewLog(&out, true, slog.LevelInfo)
		for i := range 10_000 {
			log.Info(fmt.Sprint("handshake error from port ", i))
		}
		if lines := strings.Count(out.String(), "\n"); lines != maxMessages+linesAtOnce {
			t.Errorf("%d lines were written", lines)
		}
	})
}

func BenchmarkTracedRequest(b *testing.B) {
	tracer := NewTracer(sdk.NewTracerProvider(), 1<<30)
	for b.Loop() {
		tracer.Start(call(sampled)).End(new(wire.Reply))
	}
}
