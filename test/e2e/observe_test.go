package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

func TestWhatAnOperatorSees(t *testing.T) {
	spans := &collector{}
	endpoint := httptest.NewServer(spans)
	t.Cleanup(endpoint.Close)
	w := start(t, 3, "OTEL_EXPORTER_OTLP_ENDPOINT="+endpoint.URL, "OTEL_BSP_SCHEDULE_DELAY=50", "BERTH_LOG_FORMAT=json")
	w.oneWholeTrace(endpoint.URL, spans)
	w.metricsAsDeployed()
	w.aCutShows()
}

// wholeTrace goes from the Go client to a Go actor abroad, which calls a TypeScript one, which calls a counter both as an actor and as a client.
// Its questions to shards are left out, but for those that made something: how many there are depends on what was cached.
const wholeTrace = `
test: the caller's own
  test: call first.pass
    berth-node us-east: call first.pass
      berth-node eu-west: call first.pass
        test: handle first.$wake
        test: handle first.pass
          berth-node eu-west: call second.pass
            berth-node eu-west: create and wake
            typescript: handle second.pass
              berth-node eu-west: call counter.add
                berth-host eu-west: handle counter.add
                berth-node eu-west: wake
              berth-node eu-west: get_or_create counter
                berth-node eu-west: create
              typescript: own work in TypeScript
                berth-node eu-west: call counter.get
                  berth-host eu-west: handle counter.get
          test: own work in Go
        berth-node eu-west: wake`

func (w *world) oneWholeTrace(endpoint string, spans *collector) {
	exporter, err := otlptracehttp.New(w.ctx, otlptracehttp.WithEndpointURL(endpoint+"/v1/traces"))
	w.must(err)
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "test"))))
	defer func() { w.must(provider.Shutdown(w.ctx)) }()
	otel.SetTracerProvider(provider)
	tracer := provider.Tracer("test")

	hosting, stop := context.WithCancel(w.ctx)
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer stop()
	hosts.Go(func() {
		err := actor.Serve(hosting, actor.Config{Name: "go", Nodes: w.addresses(euWest), CAFile: w.cluster.Manifest().CA}, actor.Spec[actor.NoState]{
			Name:   "first",
			OnWake: func(*actor.Context, *actor.NoState) error { return nil },
			Methods: actor.Methods[actor.NoState]{"pass": func(c *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
				_, own := tracer.Start(c, "own work in Go")
				own.End()
				return c.Call("second", c.Key(), "pass", nil)
			}},
		})
		if err != nil {
			w.Error(err)
		}
	})
	second := exec.Command("node", filepath.Join(typescript(w.T), "dist/e2e/traced.js"))
	second.Env = slices.Concat(os.Environ(), w.options.Env, dev.HostEnvironment(w.cluster.Manifest(), euWest, "typescript"), []string{"OTEL_SERVICE_NAME=typescript"})
	second.Stderr = w.Output()
	w.must(second.Start())
	defer func() { _, _ = second.Process.Kill(), second.Wait() }()

	// Until the hosts serve, a call fails. And on a slow machine one may be retried, which its trace rightly shows.
	c, got := w.client(usEast), ""
	defer func() {
		if w.Failed() {
			w.Logf("the last trace was:%s", got)
		}
	}()
	var made []trace.TraceID
	w.until("a whole trace has arrived", func() bool {
		ref := c.Actor("default", "first", unique())
		if _, err := ref.GetOrCreate(w.ctx, client.Home(euWest)); err != nil {
			return false
		}
		ctx, root := tracer.Start(w.ctx, "the caller's own")
		_, err := ref.Call(ctx, "pass", nil)
		if root.End(); err == nil {
			made = append(made, root.SpanContext().TraceID())
		}
		w.must(provider.ForceFlush(w.ctx))
		return slices.ContainsFunc(made, func(id trace.TraceID) bool { got = spans.draw(id); return got == wholeTrace })
	})
}

// metricsAsDeployed holds the alerts, the dashboard and the page about them to what a node serves.
func (w *world) metricsAsDeployed() {
	page := fetch("GET", w.processes("node", usEast)[0].URL+"/metrics", "").Body
	problems, err := promlint.New(strings.NewReader(page)).Lint()
	if err != nil || len(problems) > 0 {
		w.Errorf("the metrics break Prometheus's conventions: %v %v", problems, err)
	}
	read := func(path string) string {
		text, err := os.ReadFile("../../" + path)
		w.must(err)
		return strings.ReplaceAll(string(text), `\"`, `"`)
	}
	selectors, matchers := regexp.MustCompile(`\b((?:berth|process)_\w+)(\{[^}]*})?`), regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
	for _, path := range []string{"deploy/prometheus/alerts.yml", "deploy/grafana/berth.json", "docs/operations/monitoring.md"} {
		for _, selector := range selectors.FindAllStringSubmatch(read(path), -1) {
			name := selector[1]
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(page) {
				w.Errorf("%s names %s, which a node does not have", path, name)
			}
			for _, m := range matchers.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(m[2], "|") {
					if m[1] != "job" && m[1] != "dc" && !regexp.MustCompile(name+`\{.*\b`+m[1]+`="`+value+`"`).MatchString(page) {
						w.Errorf("%s names %s with %s=%q, which a node does not have", path, name, m[1], value)
					}
				}
			}
		}
	}
	for _, metric := range regexp.MustCompile(`(?m)^# TYPE (berth_\w+)`).FindAllStringSubmatch(page, -1) {
		if !strings.Contains(read("docs/operations/monitoring.md"), "`"+metric[1]) {
			w.Errorf("docs/operations/monitoring.md does not describe %s", metric[1])
		}
	}
	if _, err := exec.LookPath("promtool"); err == nil {
		run(w.T, "../../deploy/prometheus", "promtool", "check", "config", "--syntax-only", "prometheus.yml")
		run(w.T, "../../deploy/prometheus", "promtool", "check", "rules", "alerts.yml")
	}
}

// aCutShows in the metrics and in the log.
func (w *world) aCutShows() {
	node := w.processes("node", usEast)[0]
	value := func(series string) float64 {
		_, rest, _ := strings.Cut(fetch("GET", node.URL+"/metrics", "").Body, "\n"+series+" ")
		text, _, _ := strings.Cut(rest, "\n")
		number, err := strconv.ParseFloat(text, 64)
		w.must(err)
		return number
	}
	w.add(apNortheast, "far", 1)
	w.until("it leads with leases", func() bool {
		return value("berth_shards_led") > 0 && value(`berth_shards_unleased{home="ap-northeast"}`) == 0
	})
	w.add(usEast, "far", 2)
	w.must(w.Cut(w.ctx, []string{apNortheast}, nil, false))
	w.until("the metrics show the cut", func() bool {
		return value(`berth_datacenter_reachable{to="ap-northeast"}`) == 0 && value(`berth_lease_lapses_total{lease="freshness"}`) > 0 &&
			w.once(usEast, "POST", "far/call/add", "").refused() &&
			value(`berth_requests_failed_total{op="call"}`) > 0 && value(`berth_request_errors_total{code="unavailable"}`) > 0
	})
	w.until("the log tells of it", func() bool {
		log, err := os.ReadFile(filepath.Join(w.options.Dir, "logs", node.Name+".log"))
		w.must(err)
		for text := range strings.Lines(string(log)) {
			var line struct{ Level, Msg, Node, DC string }
			if json.Unmarshal([]byte(text), &line) == nil && fmt.Sprint(line) == "{WARN cannot reach a datacenter us-east-node-1 ap-northeast}" {
				return true
			}
		}
		return false
	})
}
