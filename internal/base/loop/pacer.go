package loop

import (
	"sync/atomic"
	"time"
)

const (
	// longestInterval is the most that a packet waits to be read.
	longestInterval = 2 * time.Millisecond
	// The interval grows from nothing to that between these shares of the cores being in use.
	ampleCores, shortOfCores = 0.7, 0.88
)

// pacer chooses the interval: the least time from the start of one pass to the start of the next.
type pacer struct {
	frames  atomic.Int64 // in this window
	current atomic.Int64 // the interval
	load    load

	// These are under the loop's lock.
	windowEnd           time.Duration
	passes, usualPasses int64 // in this window, and in recent ones
	tempo               tempo
}

func (p *pacer) interval() time.Duration { return time.Duration(p.current.Load()) }

func (p *pacer) endWindow(now time.Duration) {
	elapsed := int64(now - p.windowEnd + window)
	frames, passes := p.frames.Swap(0)*int64(window)/elapsed, p.passes*int64(window)/elapsed
	p.windowEnd, p.passes, p.usualPasses = now+window, 0, (3*p.usualPasses+passes)/4
	var interval time.Duration
	if frames >= busyFrames {
		interval = intervalFor(p.load.share(now))
	}
	if interval > 0 && !p.tempo.next(frames) {
		interval = 0
	}
	if frames < busyFrames {
		p.tempo = tempo{}
	}
	p.current.Store(int64(interval))
}

// intervalFor grows with the square, since an interval saves little until it is longer than a pass.
func intervalFor(share float64) time.Duration {
	shortage := min(max(0, share-ampleCores)/(shortOfCores-ampleCores), 1)
	return time.Duration(shortage * shortage * float64(longestInterval))
}
