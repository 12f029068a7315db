package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof" // on the default mux, which only --metrics serves
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"berth.dev/berth/actor"
	"berth.dev/berth/examples/archive"
	"berth.dev/berth/examples/counter"
	"berth.dev/berth/examples/database"
	"berth.dev/berth/examples/reminder"
	"berth.dev/berth/examples/ticker"
	"berth.dev/berth/examples/whiteboard"
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/node/telemetry"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/sidecar"
)

type hostCmd struct {
	Name    string      `required:"" env:"BERTH_HOST_NAME" help:"Unique in its datacenter."`
	Nodes   []string    `required:"" env:"BERTH_NODES" placeholder:"HOST:PORT" help:"TLS addresses of its datacenter's nodes."`
	CA      string      `required:"" env:"BERTH_CA" placeholder:"FILE" help:"The cluster's ca.pem."`
	Version uint64      `env:"BERTH_HOST_VERSION" help:"Higher with each deploy."`
	Count   int         `default:"1" help:"Run this many separate hosts, named NAME-1 and so on."`
	Memory  memory.Size `env:"BERTH_HOST_MEMORY" placeholder:"4GiB" help:"The memory budget of the process. The default is three quarters of its cgroup's or machine's memory."`
	// Metrics lets Prometheus and a deploy's probe see the host. It is off by default because it opens a port that needs no token.
	// Turn it on wherever hosts are monitored. Counting added no allocation to a call; the gain was not measured (journal/observing.md).
	Metrics string `placeholder:"[HOST]:PORT" help:"Serve /metrics and /readyz here; on loopback if no host is given, and only then /debug/pprof too."`

	Command []string `arg:"" optional:"" passthrough:"partial" help:"Your program, such as: -- python app.py. With none, it hosts the examples."`
}

func (c *hostCmd) Validate() error {
	if c.Count < 1 {
		return errors.New("--count must be at least 1")
	}
	if len(c.Command) > 0 && c.Command[0] == "--" {
		if c.Command = c.Command[1:]; len(c.Command) == 0 {
			return errors.New("no command follows --")
		}
	}
	if len(c.Command) > 0 && c.Count > 1 {
		return errors.New("--count is only for the examples: run this command once for each host, under a name of its own")
	}
	return nil
}

func (c *hostCmd) Run(ctx context.Context) error {
	var ready atomic.Int64
	if c.Metrics != "" {
		if err := serveMetrics(c.Metrics, func() bool { return ready.Load() == int64(c.Count) && ctx.Err() == nil }); err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
	}
	stop, err := telemetry.Export(ctx, "berth-host", c.Name)
	if err != nil {
		return err
	}
	defer stop()
	hosts, serving := errgroup.WithContext(ctx)
	for n := range c.Count {
		config := actor.Config{Name: c.Name, Nodes: c.Nodes, CAFile: c.CA, Version: c.Version, Ready: func() { ready.Add(1) }}
		config.Memory, config.TuneCollector = int64(c.Memory), true
		if c.Count > 1 {
			config.Name = fmt.Sprintf("%s-%d", c.Name, n+1)
		}
		hosts.Go(func() error {
			if len(c.Command) > 0 {
				return sidecar.Serve(serving, config, c.Command)
			}
			return actor.Serve(serving, config, counter.Kind(), counter.Replicated(), counter.Failover(), counter.Following(), archive.Kind(), database.Kind(),
				reminder.Kind(), ticker.Kind(), whiteboard.Kind(),
				testactor.Kind(), testactor.Failover(), testactor.Board())
		})
	}
	return hosts.Wait()
}

// testKitCmd is started by berth.testing, in Python.
type testKitCmd struct{}

func (testKitCmd) Run(ctx context.Context) error { return sidecar.ServeKit(ctx) }

// serveMetrics serves for as long as the process lives, so that a drain can be watched too.
func serveMetrics(address string, ready func() bool) error {
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: metricsRoutes(l.Addr().(*net.TCPAddr).IP, ready), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(l) }()
	return nil
}

// metricsRoutes has no profiles beyond loopback, since a host has no keys to check a token by.
func metricsRoutes(bound net.IP, ready func() bool) http.Handler {
	mux := http.NewServeMux()
	if bound.IsLoopback() {
		mux.Handle("/debug/pprof/", http.DefaultServeMux)
	}
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !ready() {
			http.Error(w, "starting or draining", http.StatusServiceUnavailable)
		}
	})
	return mux
}
