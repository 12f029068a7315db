package lead

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// BenchmarkBatching reports, in simulated time, how long a write waits for its commit and how many commits there are.
// The store pipelines: a batch joins the next sync of a log that is always busy, and has a round trip to make besides.
func BenchmarkBatching(b *testing.B) {
	for _, commit := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		for _, rate := range []float64{300, 1200, 5000} {
			b.Run(fmt.Sprintf("commit=%v/writes=%v", commit, rate), func(b *testing.B) {
				waits, commits := simulateBatching(commit/3, commit/2, rate)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
				b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
				b.ReportMetric(float64(commits)/float64(len(waits)), "commits/write")
			})
		}
	}
}

func simulateBatching(sync, roundTrip time.Duration, rate float64) (waits []time.Duration, commits int) {
	var (
		events timer.Queue
		t      *Term
		synced time.Duration // when the log's newest sync ends
		start  time.Duration // and when it begins
	)
	random := rand.New(rand.NewPCG(1, 2))
	t = Begin(Config{Cluster: new(cluster.Cluster), Reader: disk{}, Wall: time.Now, Propose: func(kv.Batch) {
		for start < t.Now {
			start = synced
			synced += sync/2 + time.Duration(random.ExpFloat64()*float64(sync/2))
		}
		commits++
		events.Set(&timer.Timer{Fire: t.Committed}, synced+roundTrip)
	}}, 0)
	write := new(timer.Timer)
	write.Fire = func() {
		due := t.Now
		t.Put(Placements, "key", new(wire.Placement))
		t.Then(func() { waits = append(waits, t.Now-due) })
		events.Set(write, due+time.Duration(random.ExpFloat64()/rate*float64(time.Second)))
	}
	for events.Set(write, 0); t.Now < time.Minute; t.Flush() {
		t.Now, _ = events.Next()
		events.Run(t.Now)
	}
	slices.Sort(waits)
	return waits, commits
}
