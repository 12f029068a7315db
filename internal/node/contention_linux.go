package node

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// contention adds up how long the process has computed, and how long it was ready to and had no core.
// Its zero value is ready to use.
type contention struct {
	computed, denied time.Duration
	last             contentionReading
}

type contentionReading struct {
	ran, queued  time.Duration // of the process's threads
	busy, stolen float64       // seconds, of the cores that they may run on
}

// read returns the totals. It reads a file for each thread, so an idle process should not call it. Both stay 0 if the system does not tell.
func (c *contention) read() (computed, denied time.Duration) {
	now, before := readContention(), c.last
	c.last = now
	if ran := now.ran - before.ran; ran > 0 && before.ran > 0 { // a thread that has ended takes its counts with it
		// Other processes keep a thread in the kernel's queue, and other machines steal its core. A thread may wait for both at once.
		stolen := float64(ran) * (now.stolen - before.stolen) / max(now.busy-before.busy, ran.Seconds())
		c.computed, c.denied = c.computed+ran, c.denied+max(0, now.queued-before.queued, time.Duration(stolen))
	}
	return c.computed, c.denied
}

func readContention() (r contentionReading) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return r
	}
	threads, _ := fs.AllThreads(os.Getpid()) // what cannot be read counts for nothing
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		r.ran, r.queued = r.ran+time.Duration(stat.RunningNanoseconds), r.queued+time.Duration(stat.WaitingNanoseconds)
	}
	var allowed unix.CPUSet
	if stat, err := fs.Stat(); err == nil && unix.SchedGetaffinity(0, &allowed) == nil {
		for core, times := range stat.CPU {
			if allowed.IsSet(int(core)) {
				r.busy, r.stolen = r.busy+times.User+times.Nice+times.System+times.IRQ+times.SoftIRQ, r.stolen+times.Steal
			}
		}
	}
	return r
}
