package e2e

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.opentelemetry.io/otel/trace"
	export "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// collector is an OTLP/HTTP endpoint that keeps every span.
type collector struct {
	mu    sync.Mutex
	spans []collected
}

type collected struct {
	*otlp.Span
	from string // the service, and its datacenter
}

var memberSuffix = regexp.MustCompile(`-(node|host)-\d+$`)

func (c *collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var batch export.ExportTraceServiceRequest
	body, err := io.ReadAll(r.Body)
	if err != nil || r.URL.Path != "/v1/traces" || proto.Unmarshal(body, &batch) != nil {
		http.Error(w, "that is no batch of spans", http.StatusBadRequest)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, sent := range batch.ResourceSpans {
		about := map[string]string{}
		for _, a := range sent.Resource.GetAttributes() {
			about[a.Key] = a.Value.GetStringValue()
		}
		from := strings.TrimSpace(about["service.name"] + " " + memberSuffix.ReplaceAllString(about["service.instance.id"], ""))
		for _, scope := range sent.ScopeSpans {
			for _, span := range scope.Spans {
				c.spans = append(c.spans, collected{span, from})
			}
		}
	}
	w.Header().Set("Content-Type", "application/x-protobuf")
}

// draw indents each span of a trace under its parent. Siblings are in order of name, since two processes' clocks may differ.
func (c *collector) draw(id trace.TraceID) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.SortFunc(c.spans, func(a, b collected) int { return cmp.Compare(a.Name, b.Name) })
	var under func(parent []byte, indent string) string
	under = func(parent []byte, indent string) (lines string) {
		for _, s := range c.spans {
			if bytes.Equal(s.TraceId, id[:]) && bytes.Equal(s.ParentSpanId, parent) && s.Name != "ask" {
				lines += indent + s.from + ": " + s.Name + under(s.SpanId, indent+"  ")
			}
		}
		return lines
	}
	return under(nil, "\n")
}
