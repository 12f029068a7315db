package bench

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
)

func histogramOf(name string, samples ...float64) metrics {
	m := metrics{name + "_count": float64(len(samples))}
	for _, sample := range samples {
		m[name+"_sum"] += sample
	}
	for _, bound := range []float64{1.024, 2.048, 4.096, 8.192, math.Inf(1)} {
		within := slices.DeleteFunc(slices.Clone(samples), func(sample float64) bool { return sample > bound })
		m[fmt.Sprintf(`%s_bucket{le="%v"}`, name, bound)] = float64(len(within))
	}
	return m
}

func TestOnlyANewWaitOfSecondsIsAStall(t *testing.T) {
	const commits, syncs, paused = "berth_commit_seconds", "berth_log_sync_seconds", "berth_stalled_seconds_total"
	first := time.Unix(1000, 0)
	second := first.Add(time.Second)
	from := func(earlier time.Duration) []report.Stall {
		return []report.Stall{{In: 2, From: first.Add(-earlier), Until: second}}
	}
	for name, c := range map[string]struct {
		before, after metrics
		want          []report.Stall
	}{
		"many short commits":    {histogramOf(commits), histogramOf(commits, 1.5, 1.5, 1.5), nil},
		"a commit before setup": {histogramOf(commits, 17), histogramOf(commits, 17, 0.5), nil},
		"a long commit":         {histogramOf(commits), histogramOf(commits, 17), from(17 * time.Second)},
		"long syncs":            {histogramOf(syncs), histogramOf(syncs, 3, 3, 3), from(4096 * time.Millisecond)},
		"a short pause":         {metrics{paused: 30}, metrics{paused: 31}, nil},
		"a long pause":          {metrics{paused: 30}, metrics{paused: 33}, from(0)},
	} {
		w := failoverWatch{began: first, last: map[string]nodeReading{}}
		w.take(2, "node", nodeReading{first, c.before})
		w.take(2, "node", nodeReading{second, c.after})
		if !slices.Equal(w.stalls, c.want) {
			t.Errorf("%s: got %v, want %v", name, w.stalls, c.want)
		}
	}
}

func TestEachFailoverSinceSetupBeganIsFoundOnce(t *testing.T) {
	w := failoverWatch{began: time.Unix(1000, 0), last: map[string]nodeReading{}}
	for _, at := range []float64{0, 999, 1005, 1005, 1020} {
		w.take(2, "node", nodeReading{w.began, metrics{`berth_failover_last_timestamp_seconds{home="us-east"}`: at}})
	}
	if want := []report.Failover{{At: time.Unix(1005, 0)}, {At: time.Unix(1020, 0)}}; !slices.Equal(w.failovers, want) {
		t.Errorf("got %v, want %v", w.failovers, want)
	}
}
