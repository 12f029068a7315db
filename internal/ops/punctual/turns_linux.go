package punctual

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortestTurn is the least that the kernel grants.
const shortestTurn = 100 * time.Microsecond

// TakeShortTurns asks that this process's threads, and those that they start, run sooner after they
// wake and for shorter turns. Their share of the CPU stays the same. Before Linux 6.12 it does nothing.
func TakeShortTurns() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			setTurn(id, shortestTurn)
		}
	}
}

// TakeUsualTurns undoes that for the calling thread, so that a process that it starts is like any other.
func TakeUsualTurns() { setTurn(0, 0) }

func setTurn(thread int, length time.Duration) {
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(length)
		_ = unix.SchedSetAttr(thread, attr, 0) // if it is refused, the report shows the lateness
	}
}
