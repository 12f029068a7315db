package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/wakeup"
)

// Pressure says how near a process is to its budget. It goes by the memory that was live at the last collection.
type Pressure int

// Each level includes what is done at the levels before it.
const (
	// Ample means that there is room.
	Ample Pressure = iota
	// High is where a host puts its least recently used actors to sleep.
	High
	// Tight is where a process takes on nothing that would last: no more actors, and on a node no more clients.
	// So lasting things alone do not reach the next level, which passes once the requests under way have ended.
	Tight
	// Exhausted is where a process refuses new requests.
	Exhausted
)

// The levels, and the one that a host returns to from High, as percentages of the heap's limit.
const (
	relievedPercent  = 50
	highPercent      = 60
	tightPercent     = 72
	exhaustedPercent = 82
)

const (
	// programBytes is about what the program's code takes.
	programBytes = 48 << 20
	// maxGarbage is the most that the collector lets pile up beyond its usual amount. More saves no measurable CPU time.
	maxGarbage = 512 << 20

	// A process is sampled often enough that one which allocates this fast cannot use up its room in between.
	fastestBytesPerSecond = 4 << 30
	minPause, maxPause    = 10 * time.Millisecond, 500 * time.Millisecond
	// refreshEvery is how often a process that is refusing work is collected. It allocates little, so it could otherwise go
	// on refusing for minutes after its memory had been freed.
	refreshEvery = 250 * time.Millisecond
	// A forced collection is followed by a rest this many times as long, unless the heap is about to pass its limit.
	restFactor = 4
)

// Config describes a Monitor.
type Config struct {
	Budget Size
	// OffHeap is how much is expected to be allocated outside Go's heap. If more is measured, the heap gets less.
	OffHeap int64
	// TuneCollector lets the Monitor set the collector's soft limit and its pace, but for what GOMEMLIMIT and GOGC have set.
	// Without it no setting is changed, and the Monitor starts a collection itself when the heap nears its limit.
	// It is off by default because it changes the whole process. Turn it on where Berth owns that, as in a node.
	// The collector's share of a node's profile fell from 3.9 to 2.6%, and the node grew from 257 to 851 MiB (journal/memory-budget.md).
	TuneCollector bool
}

// Reading is what a Monitor last measured, in bytes.
type Reading struct {
	Cycle    uint64 // counts collections: Live changes only with it
	Live     int64  // on the heap at the last collection, with the stacks and the runtime's own records
	Limit    int64  // what the budget leaves for those and the garbage
	Resident int64  // all that the process holds
	Pressure Pressure
}

// Excess returns the fraction of the live memory that must be freed to end High pressure, or 0 if there is none.
func (r Reading) Excess() float64 {
	if r.Pressure < High {
		return 0
	}
	return 1 - float64(r.Limit/100*relievedPercent)/float64(r.Live)
}

// Overflow returns the fraction of the live memory that must be freed to end Exhausted pressure and stay Tight, or 0 if there is none.
func (r Reading) Overflow() float64 {
	if r.Pressure < Exhausted {
		return 0
	}
	return 1 - float64(r.Limit/100*(tightPercent+exhaustedPercent)/2)/float64(r.Live)
}

func pressureOf(live, limit int64) Pressure {
	switch percent := 100 * live / limit; {
	case percent >= exhaustedPercent:
		return Exhausted
	case percent >= tightPercent:
		return Tight
	case percent >= highPercent:
		return High
	}
	return Ample
}

// Monitor watches the process's memory. Its methods are safe on any goroutine.
type Monitor struct {
	cfg     Config
	reading atomic.Pointer[Reading]

	// These are under the lock of monitors.
	users int
	stop  func()

	// These belong to its goroutine.
	setsLimit, setsPace bool
	limit, percent      int64 // as last set
	refreshAt           time.Time
}

var monitors = struct {
	sync.Mutex
	running map[Config]*Monitor
}{running: map[Config]*Monitor{}}

// Watch returns a running Monitor, which its caller must Release. Callers with the same Config share one, since a
// process has only one heap however many hosts it runs.
func Watch(cfg Config) *Monitor {
	monitors.Lock()
	defer monitors.Unlock()
	m := monitors.running[cfg]
	if m == nil {
		m = &Monitor{cfg: cfg}
		m.setsLimit = cfg.TuneCollector && os.Getenv("GOMEMLIMIT") == ""
		m.setsPace = cfg.TuneCollector && os.Getenv("GOGC") == ""
		m.measure()
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { m.run(ctx) })
		m.stop = func() { cancel(); running.Wait() }
		monitors.running[cfg] = m
	}
	m.users++
	return m
}

// Release undoes a Watch. After the last, the collector has its earlier settings again.
func (m *Monitor) Release() {
	monitors.Lock()
	defer monitors.Unlock()
	m.users--
	if m.users == 0 {
		m.stop()
		delete(monitors.running, m.cfg)
	}
}

// Reading returns the last one.
func (m *Monitor) Reading() Reading { return *m.reading.Load() }

// Pressure is that of the last Reading.
func (m *Monitor) Pressure() Pressure { return m.reading.Load().Pressure }

func (m *Monitor) run(ctx context.Context) {
	if m.setsLimit {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	}
	if m.setsPace {
		defer debug.SetGCPercent(debug.SetGCPercent(100))
	}
	for {
		pause, after := m.step(), time.After
		if pause == maxPause {
			after = wakeup.After
		}
		select {
		case <-ctx.Done():
			return
		case <-after(pause):
		}
	}
}

// step measures and acts once, and returns how long to wait until the next.
func (m *Monitor) step() time.Duration {
	r, heap := m.measure()
	garbage := garbageAllowed(r.Live, r.Limit)
	m.tune(r.Limit, garbage, heap)

	overdue := !m.setsPace && heap.objects-heap.live > roomForGarbage(r.Live, r.Limit)
	if overdue || r.Pressure >= Tight && time.Now().After(m.refreshAt) {
		began := time.Now()
		runtime.GC()
		m.refreshAt = time.Now().Add(max(refreshEvery, restFactor*time.Since(began)))
		r, _ = m.measure()
	}
	seconds := float64(r.Limit-r.Live) / fastestBytesPerSecond
	return max(minPause, time.Duration(min(seconds, maxPause.Seconds())*float64(time.Second)))
}

// roomForGarbage is the most that may be allocated between two collections. All of it may turn out to be live, as when many
// actors wake at once. So the next collection must come before the pressure could be Tight, or a host would refuse actors
// that it could have made room for. Nearer the limit, the steps stay small enough to leave room for acting on each level.
func roomForGarbage(live, limit int64) int64 {
	return max(limit/100*(highPercent+tightPercent)/2-live, limit/20)
}

// garbageAllowed is how much may be allocated between two collections. By default that is as much as is live, so a
// small heap would be collected many times a second while most of the budget went unused.
func garbageAllowed(live, limit int64) int64 {
	return min(max(live, min(limit/6, maxGarbage)), roomForGarbage(live, limit))
}

// tune changes a setting only if it is well off, since each change stops the world for a moment.
func (m *Monitor) tune(limit, garbage int64, heap heapStats) {
	if m.setsLimit && differs(m.limit, limit, 64) {
		m.limit = limit
		debug.SetMemoryLimit(limit)
	}
	const leastHeap = 4 << 20 // that the runtime scales by the percentage
	percent := 1 + 100*garbage/max(heap.live+heap.roots, leastHeap)
	if m.setsPace && differs(m.percent, percent, 8) {
		m.percent = percent
		debug.SetGCPercent(int(percent))
	}
}

// differs reports whether two numbers differ by more than one part in so many.
func differs(a, b, parts int64) bool { return max(a-b, b-a)*parts > b }

func (m *Monitor) measure() (Reading, heapStats) {
	heap, budget := readHeap(), int64(m.cfg.Budget)
	offHeap := max(0, anonymousBytes()-heap.mapped)
	r := &Reading{Cycle: heap.cycles, Live: heap.live + heap.overhead, Resident: heap.mapped + offHeap}
	// The sixteenth is a margin, since the runtime's limit is a soft one.
	r.Limit = max(budget-budget/16-programBytes-max(offHeap, m.cfg.OffHeap), budget/4)
	if !m.setsLimit {
		r.Limit = max(1, min(r.Limit, heap.softLimit))
	}
	r.Pressure = pressureOf(r.Live, r.Limit)
	m.reading.Store(r)
	return *r, heap
}

// heapStats is the Go runtime's account of its memory, in bytes.
type heapStats struct {
	cycles    uint64
	live      int64 // at the last collection
	objects   int64 // now, with the garbage
	roots     int64 // stacks and globals, which the collector's pace counts as live
	overhead  int64 // stacks and the runtime's own records
	mapped    int64 // all that has not been returned to the system
	softLimit int64
}

func readHeap() heapStats {
	s := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/scan/globals:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
	}
	metrics.Read(s)
	value := func(i int) int64 { return int64(s[i].Value.Uint64()) }
	h := heapStats{cycles: s[0].Value.Uint64(), live: value(1), roots: value(2) + value(3), softLimit: value(4)}
	h.mapped, h.objects = value(5)-value(6), value(7)
	h.overhead = h.mapped - h.objects - value(8) - value(9)
	return h
}
