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
	ran, queued        time.Duration // of the process's threads
	busy, stolen, idle float64       // seconds, of the cores that they may run on
}

// read returns the totals. It reads a file for each thread, so an idle process should not call it. Both stay 0 if the system does not tell.
func (c *contention) read() (computed, denied time.Duration) {
	now, before := readContention(), c.last
	c.last = now
	if ran := now.ran - before.ran; ran > 0 && before.ran > 0 { // a thread that has ended takes its counts with it
		c.computed, c.denied = c.computed+ran, c.denied+now.deniedSince(before)
	}
	return c.computed, c.denied
}

// deniedSince takes the longer of two waits, which overlap: for cores that other machines steal, and in the kernel's queue.
// Beside idle time both are mostly the time that a virtual core takes to wake, which limits nothing, and which grows as the
// process has less to do. So what is stolen is set against all the time that is left, and the queue counts only with next to none idle.
func (r contentionReading) deniedSince(before contentionReading) time.Duration {
	ran, busy, idle := r.ran-before.ran, r.busy-before.busy, r.idle-before.idle
	denied := time.Duration(float64(ran) * max(0, r.stolen-before.stolen) / max(busy+idle, ran.Seconds()))
	if idle < busy/20 {
		return max(denied, r.queued-before.queued)
	}
	return denied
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
				r.idle += times.Idle + times.Iowait
			}
		}
	}
	return r
}
