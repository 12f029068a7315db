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

// watchFailovers reads this machine's nodes until it is stopped, and leaves what it has found for the report to judge.
func (g *generator) watchFailovers(ctx context.Context) (stop func()) {
	w := failoverWatch{began: time.Now(), last: map[string]nodeReading{}}
	read := func() {
		byName := g.cluster.nodeMetrics(ctx)
		for dc, nodes := range g.cluster.nodes {
			for _, node := range nodes {
				if m := byName[node.Name]; len(m) > 0 {
					w.take(workload.DC(dc), node.Name, nodeReading{time.Now(), m})
				}
			}
		}
	}
	read()
	watching, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for pause(watching, meterEvery) {
			read()
		}
	})
	return func() {
		cancel()
		reader.Wait()
		read()
		for _, f := range w.failovers {
			g.note("a shard of %s failed over during setup, at %s UTC", f.Home, f.At.UTC().Format(time.TimeOnly))
		}
		g.facts.Setup.Failovers, g.facts.Setup.Stalls = w.failovers, w.stalls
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
