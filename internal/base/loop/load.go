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
	// A hypervisor's other guests count in taken, but not in computing. They slow a core, and yet a thread that wants it finds it free.
	taken, computing average
	sampleAt         time.Duration // belongs to share's caller

	sampling sync.Mutex
	last     usage
}

// usage is a reading of the system's counters.
type usage struct {
	at           time.Duration
	own          time.Duration // the process's CPU time
	idle, stolen time.Duration // of its cores together
	cores        int           // 0 if the system does not tell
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
	return l.taken.get()
}

// add takes a reading. The number of processors stands for a container's quota, which may run out while cores are idle.
func (l *load) add(u usage, processors int) {
	elapsed := float64(max(1, u.at-l.last.at))
	own := float64(u.own-l.last.own) / elapsed / float64(processors)
	taken, computing := own, own
	if u.cores > 0 && u.cores == l.last.cores {
		all := elapsed * float64(u.cores)
		idle, stolen := float64(u.idle-l.last.idle)/all, float64(u.stolen-l.last.stolen)/all
		// A virtual core that has been woken counts as idle until the hypervisor runs it, so a machine that is seconds behind
		// can look a fifth idle.
		taken, computing = max(own, 1-idle+stolen), max(own, 1-idle-stolen)
	}
	l.last = u
	l.taken.add(taken)
	l.computing.add(computing)
}

// average is the recent average of a share. It has one writer.
type average struct{ bits atomic.Uint64 }

func (a *average) get() float64 { return math.Float64frombits(a.bits.Load()) }

func (a *average) set(share float64) { a.bits.Store(math.Float64bits(min(share, 1))) }

func (a *average) add(share float64) {
	if share < saturated {
		share = (3*a.get() + share) / 4
	}
	a.set(share)
}
