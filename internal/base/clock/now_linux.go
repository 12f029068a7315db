package clock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The clock is CLOCK_BOOTTIME, which costs a system call. The runtime's monotonic clock costs a fifth of that,
// but stops while the machine is suspended. The wall clock does not, so it serves as a tripwire: whenever it
// jumps against the monotonic clock, for whatever reason, the kernel is asked how far the two that matter have parted.
var (
	start  = time.Now()
	offset atomic.Int64 // from time since start to CLOCK_BOOTTIME
	lead   atomic.Int64 // of the wall clock over the monotonic one, when offset was measured
)

const tolerance = time.Millisecond

func init() { calibrate(0) }

// Now reads the clock.
func Now() time.Duration {
	now := time.Now()
	elapsed := now.Sub(start)
	ahead := time.Duration(now.UnixNano()-start.UnixNano()) - elapsed
	if (ahead - time.Duration(lead.Load())).Abs() > tolerance {
		calibrate(ahead)
	}
	return elapsed + time.Duration(offset.Load()) + Shifted()
}

func calibrate(ahead time.Duration) {
	for {
		before := time.Since(start)
		var boot unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot); err != nil {
			panic(err)
		}
		// A reading that was interrupted is too low, and the clock must never go back.
		after, old := time.Since(start), offset.Load()
		if after-before < tolerance && offset.CompareAndSwap(old, max(old, boot.Nano()-int64(after))) {
			lead.Store(int64(ahead))
			return
		}
	}
}
