package node

import (
	"context"
	"time"

	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// sampleEvery is the span over which the status gives rates.
const sampleEvery = 2 * time.Second

// countsByNamespace returns the requests that have come in at this node since it started.
func (n *node) countsByNamespace() map[string]limit.Counts {
	sum := map[string]limit.Counts{}
	n.gate.AddCounts(sum)
	for _, l := range n.lanes {
		l.addCounts(sum)
	}
	return sum
}

func (l *lane) addCounts(sum map[string]limit.Counts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gateway.EachCount(func(namespace string, counts gateway.Counts) {
		was := sum[namespace]
		sum[namespace] = limit.Counts{Requests: was.Requests + counts.Requests, Refusals: was.Refusals + counts.Refusals}
	})
}

// sampleTraffic keeps the rates of the busiest namespaces and subjects ready for the node's report, until ctx ends.
func (n *node) sampleTraffic(ctx context.Context) {
	var before map[string]limit.Counts
	sampledAt := time.Now()
	for tick := wakeup.Tick(ctx, sampleEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		counts, seconds := n.countsByNamespace(), time.Since(sampledAt).Seconds()
		rates := func(name string, c limit.Counts) *wire.Traffic {
			return &wire.Traffic{Name: name, RequestsPerSecond: float64(c.Requests) / seconds, RefusalsPerSecond: float64(c.Refusals) / seconds}
		}
		var sample []*wire.NamespaceTraffic
		for namespace, now := range counts {
			was := before[namespace]
			if now == was {
				continue
			}
			total := limit.Counts{Requests: now.Requests - was.Requests, Refusals: now.Refusals - was.Refusals}
			traffic := &wire.NamespaceTraffic{Total: rates(namespace, total)}
			for subject, c := range n.gate.DrainSubjects(namespace) {
				traffic.Subjects = append(traffic.Subjects, rates(subject, c))
			}
			sample = append(sample, traffic)
		}
		n.traffic.Store(new(status.Busiest(sample)))
		before, sampledAt = counts, time.Now()
	}
}

func (s scraper) namespaceTraffic(p page) {
	requests := p.metric("berth_namespace_requests_total", "Requests that came in at this node, including those that it refused.", "namespace")
	refusals := p.metric("berth_namespace_refusals_total", "Those that were refused for a limit, an overload, or their token.", "namespace")
	suspended := p.metric("berth_namespace_suspended", "Whether an operator has suspended the namespace.", "namespace")
	counts := s.countsByNamespace()
	for _, record := range s.namespaces.Live() { // only an operator can add a label
		requests(float64(counts[record.Name].Requests), record.Name)
		refusals(float64(counts[record.Name].Refusals), record.Name)
		suspended(one(record.Suspended), record.Name)
	}
}
