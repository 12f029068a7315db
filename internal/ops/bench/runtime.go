package bench

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"berth.dev/berth/internal/ops/punctual"
)

const (
	// What the generator spends on an operation by the Go client, and on each byte of a payload there and back.
	costPerOp, costPerByte = 20 * time.Microsecond, 6 * time.Nanosecond

	garbagePerCollection = 256 << 20
	// gcPercentAfterLoad keeps the heap from doubling, since the record of a long run can fill half of a machine.
	gcPercentAfterLoad = 25
)

// cores estimates how many the generator needs in its heaviest phase.
func (g *generator) cores() int {
	var most float64
	for _, phase := range g.w.Phases {
		var rate, origins, all float64
		for _, r := range phase.Rates {
			rate += r
		}
		for _, origin := range g.Slice.Origins {
			origins += phase.Weights[origin]
		}
		for _, weight := range phase.Weights {
			all += weight
		}
		cost := costPerOp + costPerByte*time.Duration(phase.PayloadBytes.Mean())
		most = max(most, rate*origins/all/float64(g.Slice.Share.Of)*cost.Seconds())
	}
	return max(1, int(math.Ceil(most)))
}

// senders is how many goroutines send the load, which is about half of the work. Each keeps a processor to itself.
// Each has whole origins, and none may get more than its part of them: with five origins for four senders, one was half a second late.
func (g *generator) senders() int {
	origins := len(g.Slice.Origins)
	each := max(1, origins/(g.cores()/2+1))
	return (origins + each - 1) / each
}

// tuneRuntime keeps the generator light and on time until ctx ends. Spare threads would
// only wake each other, which cost as much as all of its work. journal/bench.md has the figures.
func (g *generator) tuneRuntime(ctx context.Context) {
	punctual.TakeShortTurns()
	if os.Getenv("GOMAXPROCS") == "" && !g.HTTP {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), g.senders()+g.cores())))
	}
	defer debug.SetGCPercent(gcPercentAfterLoad)
	runtime.GC() // what setup held is no longer live
	for again := true; again; again = pause(ctx, progressEvery) {
		punctual.CollectEvery(garbagePerCollection)
	}
}
