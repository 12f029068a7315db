package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/clock"
)

// schedulerProbe measures how long a goroutine that is ready to run waits for a processor.
//
// Each HTTP request has a goroutine, and waits there before the node can see it or time it. The leaders and the store wait
// in the same queue, so when that is long no replies come from which a gateway could tell.
type schedulerProbe struct {
	yieldedAt atomic.Int64 // while a measurement is under way, or else 0
	last      atomic.Int64 // the average of the last few
}

// measure is called by one goroutine, at every tick.
func (p *schedulerProbe) measure() {
	start := clock.Now()
	p.yieldedAt.Store(int64(start))
	runtime.Gosched()
	p.last.Store((p.last.Load() + int64(clock.Now()-start)) / 2)
	p.yieldedAt.Store(0)
}

func (p *schedulerProbe) wait(now time.Duration) time.Duration {
	wait := p.last.Load()
	if start := p.yieldedAt.Load(); start != 0 {
		wait = max(wait, int64(now)-start)
	}
	return time.Duration(wait)
}
