// Package arrival tells when the bytes that a process reads from a TCP socket reached its machine.
//
// A running process reads bytes as they arrive. The kernel goes on accepting connections and bytes for a frozen one,
// which would take a request that is minutes old for a new one when it thaws. The kernel's own receive timestamps
// do not help: it merges queued segments and keeps the newest time, so a caller that hangs up makes its request look new.
//
// So the package records the stalls of the process (stall.go), and when each socket was last seen empty (socket.go).
// Bytes count from the start of the first stall since then, or from the read if there was none. The result may be too
// early by the length of a stall. It is too late only by a pause shorter than MinStall, or by the time that a running
// process takes to get to the socket.
package arrival

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/wakeup"
)

const (
	// MinStall is the shortest pause of the process that is sure to be noticed.
	MinStall = 50 * time.Millisecond

	tickEvery = 20 * time.Millisecond
	// maxStalls bounds the history. Sockets are checked after each stall, so only the last few matter.
	maxStalls = 64
	// After a check of all sockets, the next waits this many times as long as that took, up to maxCheckPause.
	checkPause, maxCheckPause = 20, time.Second
)

// stall is a period in which the process may not have been running.
type stall struct{ start, end time.Duration }

// history is a snapshot of the recent stalls. It never changes.
type history struct {
	stalls    []stall       // oldest first
	forgotten time.Duration // the end of the last stall that was dropped from the list
}

// detector notices stalls as gaps between its ticks. One goroutine calls tick, and any may call earliest.
type detector struct {
	lastTick atomic.Int64
	stalled  atomic.Int64 // see Stalled
	history  atomic.Pointer[history]
}

func newDetector(now time.Duration) *detector {
	d := new(detector)
	d.lastTick.Store(int64(now))
	d.history.Store(new(history))
	return d
}

// tick records that the process is running, and reports whether a stall has just ended.
func (d *detector) tick(now time.Duration) bool {
	last := time.Duration(d.lastTick.Load())
	if late := now - last - tickEvery; late >= tickEvery { // less is the usual jitter of a busy machine
		d.stalled.Add(int64(late))
	}
	stalled := now-last >= MinStall
	if stalled {
		next := *d.history.Load()
		if len(next.stalls) == maxStalls {
			next.forgotten, next.stalls = next.stalls[0].end, next.stalls[1:]
		}
		next.stalls = append(slices.Clip(next.stalls), stall{last, now})
		d.history.Store(&next)
	}
	// This comes after the history, and earliest loads it first, so that no reader can miss the stall in both.
	d.lastTick.Store(int64(now))
	return stalled
}

// earliest returns when bytes may have arrived that were read just before now, from a socket that was empty at emptyAt.
func (d *detector) earliest(emptyAt, now time.Duration) time.Duration {
	lastTick := time.Duration(d.lastTick.Load())
	h := d.history.Load()
	if emptyAt < h.forgotten {
		return emptyAt
	}
	start := now
	if now-lastTick >= MinStall { // the process has just thawed, and this reader runs before the next tick
		start = lastTick
	}
	for _, s := range slices.Backward(h.stalls) {
		if s.end <= emptyAt {
			break
		}
		start = s.start
	}
	return max(start, emptyAt)
}

// Stalled returns how long the process has been kept from running, in all. It misses pauses of under 20 ms, and up to as much of any other.
func Stalled() time.Duration { return time.Duration(process().stalled.Load()) }

// process returns the detector of this process, and starts it on first use.
var process = sync.OnceValue(func() *detector {
	d := newDetector(clock.Now())
	// Checking many sockets takes long enough to look like a stall, so it has its own goroutine.
	thawed := make(chan struct{}, 1)
	go func() {
		for range thawed {
			start := clock.Now()
			checkOpenSockets()
			// A saturated process stalls all the time, and these checks would then add a tenth to its load.
			time.Sleep(min(maxCheckPause, checkPause*(clock.Now()-start)))
		}
	}()
	wakeup.Every(context.Background(), tickEvery, func() {
		stalled := d.tick(clock.Now())
		if !stalled {
			return
		}
		interruptListeners()
		if len(thawed) == 0 {
			thawed <- struct{}{}
		}
	})
	return d
})
