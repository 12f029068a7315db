package node

import (
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"berth.dev/berth/internal/base/event"
)

// metrics has what is counted as it happens. All else is read when it is asked for: see scrape.go.
type metrics struct {
	registry       *prometheus.Registry
	events         *prometheus.CounterVec
	recoverySteps  *prometheus.CounterVec
	elections      prometheus.Counter
	commits, syncs prometheus.Histogram
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "berth_events_total", Help: "Steps of the protocol that this node has taken. For debugging: the events may change.",
		}, []string{"event"}),
		recoverySteps: newRecoverySteps(),
		elections:     prometheus.NewCounter(prometheus.CounterOpts{Name: "berth_elections_won_total", Help: "Times that this node began to lead a shard."}),
		commits:       histogram("berth_commit_seconds", "From a leader proposing a batch to hearing that it is committed."),
		syncs:         histogram("berth_log_sync_seconds", "One write and sync of the log."),
	}
	m.registry.MustRegister(
		m.events, m.recoverySteps, m.elections, m.commits, m.syncs, scraper{n},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return m
}

// histogram has two buckets to each doubling, from a quarter of a millisecond to eight seconds.
func histogram(name, help string) prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, math.Sqrt2, 31)})
}

func (m *metrics) note(e event.Name) { m.events.WithLabelValues(string(e)).Inc() }

// count says how often an event has been noted.
func (m *metrics) count(e event.Name) uint64 {
	var value dto.Metric
	_ = m.events.WithLabelValues(string(e)).Write(&value) // a counter never fails
	return uint64(value.GetCounter().GetValue())
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
