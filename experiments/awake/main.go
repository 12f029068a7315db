// Command awake measures what an awake actor costs in memory beyond its state, over its host and all nodes.
//
// It wires the pure cores of five datacenters together, with disks that answer at once, and sends the actors
// of one home peak.json's traffic in simulated time. Then it lets go of one part at a time, and sees what the
// heap loses. The figures are live bytes: the garbage collector's headroom comes on top.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sort"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// One shard's share of one datacenter in peak.json, with the calls that it gets from everywhere.
const (
	actors     = 2_000_000 / datacenters / 16
	callsPerS  = 300_000 / datacenters / 16
	getsPerS   = 25_000 / datacenters / 16
	locality   = 0.85
	skew       = 0.7
	writeShare = 0.3
	length     = 200 * time.Second

	chunkBytes = 512 // as the benchmark's actor cuts its state
)

var random = rand.New(rand.NewPCG(1, 1))

func main() {
	w := newWorld()
	stateBytes := 0
	w.handle = func(c *host.Call) []byte {
		if _, seeded := c.Get("head"); !seeded {
			size := logNormal(1024, 16384)
			for i := 0; i < size; i += chunkBytes {
				key, value := fmt.Sprintf("c%02x", i/chunkBytes), make([]byte, min(chunkBytes, size-i))
				c.Put(key, value)
				stateBytes += len(key) + len(value)
			}
			c.Put("head", make([]byte, 32))
			stateBytes += len("head") + 32
		} else if random.Float64() < writeShare {
			c.Put("head", make([]byte, 32))
		}
		return make([]byte, logNormal(200, 4096))
	}
	w.run(5 * time.Second)
	for i := range actors {
		w.submit(0, wire.Op_CALL, i)
	}
	draw := zipf()
	for end := w.now + length; w.now < end; w.run(time.Second) {
		for n := range callsPerS + getsPerS {
			op, origin := wire.Op_CALL, 0
			if n >= callsPerS {
				op = wire.Op_GET_OR_CREATE
			}
			if random.Float64() >= locality {
				origin = 1 + random.IntN(datacenters-1)
			}
			w.submit(origin, op, draw())
		}
	}
	if w.host.Awake() != actors {
		panic(fmt.Sprintf("%d actors are awake", w.host.Awake()))
	}
	report(w, stateBytes)
}

func report(w *world, stateBytes int) {
	total, heap := 0, liveBytes()
	row := func(name string, less int, drop func()) {
		drop()
		before := heap
		heap = liveBytes()
		total += before - heap - less
		fmt.Printf("%6d  %s\n", (before-heap-less)/actors, name)
	}
	fmt.Printf("Bytes for each of %d awake actors, beyond %d of state:\n", actors, stateBytes/actors)
	row("gateways: routes, in all datacenters", 0, func() { clear(w.gateways) })
	row("leaders abroad: cached bindings", 0, func() { clear(w.leaders[1:]) })
	row("the home's leader: placements, cached bindings", 0, func() { w.leaders[0] = nil })
	row("the host", stateBytes, func() { w.host = nil })
	fmt.Printf("%6d  in all\n", total/actors)
	runtime.KeepAlive(w)
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func logNormal(median, p99 float64) int {
	const z99 = 2.326
	return int(min(median*math.Pow(p99/median, random.NormFloat64()/z99), 4*p99)) + 1
}

// zipf returns a way to draw an actor. The standard library's takes only exponents over 1.
func zipf() func() int {
	sums, sum := make([]float64, actors), 0.0
	for i := range sums {
		sum += math.Pow(float64(i+1), -skew)
		sums[i] = sum
	}
	return func() int { return sort.SearchFloat64s(sums, random.Float64()*sum) }
}
