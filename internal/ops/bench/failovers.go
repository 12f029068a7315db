package bench

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
)

// leastStallS is the shortest stall that can explain a failover. A home speaks twice a second, and is suspected after 3 s of silence.
const leastStallS = 2

// failoverWatch finds failovers, and the stalls that may have caused them, in successive readings of nodes' metrics.
type failoverWatch struct {
	began     time.Time
	last      map[string]nodeReading
	failovers []report.Failover
	stalls    []report.Stall
}

type nodeReading struct {
	at time.Time
	metrics
}

// failoverWatcher reads this machine's nodes once a second.
type failoverWatcher struct {
	g       *generator
	stop    func() // leaves what it has found for the report to judge
	reading sync.Mutex
	found   failoverWatch
}

func (g *generator) watchFailovers(ctx context.Context) *failoverWatcher {
	w := &failoverWatcher{g: g, found: newFailoverWatch(time.Now())}
	w.read(ctx)
	watching, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for pause(watching, meterEvery) {
			w.read(ctx)
		}
	})
	w.stop = func() {
		cancel()
		reader.Wait()
		for _, f := range w.read(ctx) {
			g.note("a shard of %s failed over during setup, at %s UTC", f.Home, f.At.UTC().Format(time.TimeOnly))
		}
		g.facts.Setup.Failovers, g.facts.Setup.Stalls = w.found.failovers, w.found.stalls
	}
	return w
}

// read returns all failovers so far.
func (w *failoverWatcher) read(ctx context.Context) []report.Failover {
	w.reading.Lock()
	defer w.reading.Unlock()
	w.found.read(ctx, w.g.cluster)
	return w.found.failovers
}

// sawFailover reports whether this machine's nodes know of one after a time. A nil watcher sees none.
func (w *failoverWatcher) sawFailover(ctx context.Context, after time.Time) bool {
	return w != nil && slices.ContainsFunc(w.read(ctx), func(f report.Failover) bool { return f.At.After(after) })
}

// noteLaterFailovers tells of those after setup, in homes that were not lost. It excuses nothing,
// but one that no fault explains shows in the check only as thousands of actors that changed their homes.
func (g *generator) noteLaterFailovers(ctx context.Context) {
	if g.w.FailoverShare == 0 {
		return
	}
	w := newFailoverWatch(g.localTime(-leadIn))
	w.read(ctx, g.cluster)
	for _, f := range w.failovers {
		if !g.w.Lost(f.Home, g.w.End()) {
			g.note("a shard of %s failed over at %.0f s", f.Home, g.runTime(f.At).Seconds())
		}
	}
}

func newFailoverWatch(began time.Time) failoverWatch {
	return failoverWatch{began: began, last: map[string]nodeReading{}}
}

func (w *failoverWatch) read(ctx context.Context, cluster *target) {
	byName := cluster.nodeMetrics(ctx)
	for dc, nodes := range cluster.nodes {
		for _, node := range nodes {
			if m := byName[node.Name]; len(m) > 0 {
				w.take(workload.DC(dc), node.Name, nodeReading{time.Now(), m})
			}
		}
	}
}

func (w *failoverWatch) take(dc workload.DC, node string, now nodeReading) {
	for home := range workload.DC(workload.MaxDCs) {
		seconds := now.metrics[`berth_failover_last_timestamp_seconds{home="`+home.String()+`"}`]
		f := report.Failover{Home: home, At: time.UnixMilli(int64(seconds * 1000))}
		if f.At.After(w.began) && !slices.Contains(w.failovers, f) {
			w.failovers = append(w.failovers, f)
		}
	}
	before, known := w.last[node]
	if w.last[node] = now; !known {
		return
	}
	grown := metrics{}
	for name, value := range now.metrics {
		grown[name] = value - before.metrics[name]
	}
	// A commit or a sync is counted only once it has ended, so it may have begun long before the last reading.
	waited := max(grown.longestStall("berth_commit_seconds"), grown.longestStall("berth_log_sync_seconds"))
	if waited > 0 || grown["berth_stalled_seconds_total"] >= leastStallS {
		w.stalls = append(w.stalls, report.Stall{In: dc, From: before.at.Add(-waited), Until: now.at})
	}
}

// longestStall returns the most that a histogram's longest sample can be, or 0 unless that is known to be over leastStallS.
func (m metrics) longestStall(histogram string) time.Duration {
	over, within := 0.0, m[histogram+"_sum"]
	for name, count := range m {
		text, isBucket := strings.CutPrefix(name, histogram+`_bucket{le="`)
		if !isBucket {
			continue
		}
		switch bound, err := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64); {
		case err != nil:
		case count < m[histogram+"_count"]:
			over = max(over, bound)
		default:
			within = min(within, bound)
		}
	}
	if over < leastStallS {
		return 0
	}
	return time.Duration(within * float64(time.Second))
}
