package loop

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
)

const (
	sampleEvery = 100 * time.Millisecond
	// saturated is a share that is believed at once, and not averaged, since a surge must not wait for its batching.
	saturated = 0.95
)

// load is how much of the cores that the process may run on is in use, by any process.
type load struct {
	average  atomic.Uint64 // a float64
	sampleAt time.Duration // belongs to share's caller

	sampling sync.Mutex
	last     usage
}

// usage is a reading of the system's counters.
type usage struct {
	at    time.Duration
	own   time.Duration // the process's CPU time
	idle  time.Duration // of its cores together
	cores int           // 0 if the system does not tell
}

// share returns the recent average, from 0 to 1. Only asking keeps it fresh, so an idle process takes no samples.
func (l *load) share(now time.Duration) float64 {
	if now >= l.sampleAt && l.sampling.TryLock() {
		l.sampleAt = now + sampleEvery
		go func() { // reading the counters takes longer the more cores there are
			defer l.sampling.Unlock()
			u := readUsage()
			u.at = clock.Now()
			l.add(u, runtime.GOMAXPROCS(0))
		}()
	}
	return math.Float64frombits(l.average.Load())
}

// add takes a reading. The number of processors stands for a container's quota, which may run out while cores are idle.
func (l *load) add(u usage, processors int) {
	elapsed := float64(max(1, u.at-l.last.at))
	share := float64(u.own-l.last.own) / elapsed / float64(processors)
	if u.cores > 0 && u.cores == l.last.cores {
		share = max(share, 1-float64(u.idle-l.last.idle)/elapsed/float64(u.cores))
	}
	if share < saturated {
		share = (3*math.Float64frombits(l.average.Load()) + share) / 4
	}
	l.last = u
	l.average.Store(math.Float64bits(min(share, 1)))
}
