package loop

import (
	"time"
	_ "unsafe" // for go:linkname
)

const yieldEvery = time.Millisecond

// timeSlice keeps a worker from outstaying the 10 ms for which the runtime lets a goroutine have its processor, even in a
// system call. The runtime's monitor would take the processor away, and then wake sixty times to look for more.
// See journal/the-tail.md.
type timeSlice struct{ yieldAt time.Duration }

// yield begins a new slice, unless this one has only just begun.
func (s *timeSlice) yield(now time.Duration) {
	if now >= s.yieldAt {
		goyield()
		s.yieldAt = uptime() + yieldEvery // the wait is no part of it, or workers that share a processor would yield for every task
	}
}

// goyield is runtime.Gosched, but waits in its own processor's queue, and so wakes no thread and keeps its caches.
// The runtime keeps it, with this signature, for other modules to link to: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()
