package wakeup

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd in the runtime's network poller. Its read deadline serves as the runtime timer.
//
// Its system calls cannot block, so the scheduler is not told of them, which would wake its monitor thread.
type alarm struct {
	fd          int
	file        *os.File
	raw         syscall.RawConn
	hasDeadline bool // only set uses it
}

// newAlarm panics in a process without room for a descriptor, in which the runtime gives up too.
func newAlarm() *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(fmt.Errorf("wakeup: %w", err))
	}
	a := &alarm{fd: fd, file: os.NewFile(uintptr(fd), "wakeup")}
	a.raw, _ = a.file.SyscallConn() // fails only for a nil file
	return a
}

// watchEvery bounds how long an idle process can go without looking at its poller.
const watchEvery = 100 * time.Millisecond

// keepMonitorAwake keeps a runtime timer pending for ever, since the runtime's monitor thread sleeps until the next one.
//
// The thread that the poller wakes stops polling to run the goroutine, and may wake no other to take over. If that goroutine
// computes for long, only the monitor notices the alarm. Without it a leader could miss enough heartbeats to be deposed.
func keepMonitorAwake() { time.AfterFunc(Until(watchEvery), keepMonitorAwake) }

// set makes the alarm ring after d. One that was set before may ring too. Calls must not overlap.
func (a *alarm) set(d time.Duration, busy bool) {
	if busy {
		a.hasDeadline = true
		_ = a.file.SetReadDeadline(time.Now().Add(d)) // the file is never closed
		return
	}
	if a.hasDeadline {
		a.hasDeadline = false
		_ = a.file.SetReadDeadline(time.Time{})
	}
	// Setting the timer also clears its last expiry, so it is never read. A time of 0 would stop it.
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Errorf("wakeup: %w", errno))
	}
}

// wait calls done now and after each ring, until it reports true. Each call that does not must set the alarm.
func (a *alarm) wait(done func() bool) {
	for a.raw.Read(func(uintptr) bool { return done() }) != nil { // the only error is the deadline
		if done() {
			return
		}
	}
}

// cpuTime returns how much the process has used.
func cpuTime() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0) // it cannot fail
	return time.Duration(used.Nano())
}
