package loop

import (
	"sync/atomic"
	"time"
)

const (
	// longestInterval is the most that a packet waits to be read.
	longestInterval = time.Millisecond
	// The interval grows from nothing to that between these shares of the cores being in use.
	ampleCores, shortOfCores = 0.7, 0.82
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
	crowded             bool // it batches, and another worker would find no core
}

func (p *pacer) interval() time.Duration { return time.Duration(p.current.Load()) }

func (p *pacer) batching() bool { return p.interval() >= longestInterval/2 }

func (p *pacer) endWindow(now time.Duration) {
	elapsed := int64(now - p.windowEnd + window)
	frames, passes := p.frames.Swap(0)*int64(window)/elapsed, p.passes*int64(window)/elapsed
	p.windowEnd, p.passes, p.usualPasses = now+window, 0, (3*p.usualPasses+passes)/4
	p.current.Store(int64(p.choose(now, frames)))
	p.crowded = p.batching() && p.load.computing.get() >= ampleCores
}

// choose returns the interval for the next window.
func (p *pacer) choose(now time.Duration, frames int64) time.Duration {
	if frames < busyFrames && !p.tempo.trying {
		p.tempo = tempo{}
		return 0
	}
	switch interval := intervalFor(p.load.share(now)); {
	case interval == 0 && !p.tempo.trying, !p.tempo.next(frames):
		return 0
	case p.tempo.compares():
		// Callers who wait for their answers are slowed until cores are no longer short, by an interval that is too short for a trial to notice.
		return longestInterval
	default:
		return interval
	}
}

// intervalFor grows with the square, since an interval saves little until it is longer than a pass.
func intervalFor(share float64) time.Duration {
	shortage := min(max(0, share-ampleCores)/(shortOfCores-ampleCores), 1)
	return time.Duration(shortage * shortage * float64(longestInterval))
}
