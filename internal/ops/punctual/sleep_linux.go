package punctual

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timer is a timerfd, lent for one sleep at a time, since a proxy has thousands of connections and few descriptors.
type timer struct {
	file *os.File
	raw  syscall.RawConn
}

// idle is not a sync.Pool, since what that drops stays open until the next collection, and under -race it drops one in four.
var idle = make(chan timer, 1024)

func borrow() (timer, error) {
	select {
	case t := <-idle:
		return t, nil
	default:
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return timer{}, err
	}
	file := os.NewFile(uintptr(fd), "timerfd")
	raw, _ := file.SyscallConn() // fails only for a nil file
	return timer{file, raw}, nil
}

func (t timer) giveBack() {
	select {
	case idle <- t:
	default:
		_ = t.file.Close()
	}
}

// Sleep waits for d, which must be positive, and may return early. It uses a
// timerfd, because on Linux an idle Go process rounds its own timers to whole milliseconds.
func Sleep(d time.Duration) {
	t, err := borrow()
	if err != nil {
		time.Sleep(d)
		return
	}
	defer t.giveBack()
	// Setting the timer also clears its last expiry, so it is waited for and never read.
	set := false
	setThenWake := func(fd uintptr) (done bool) {
		if set {
			return true
		}
		// A call that the scheduler is told of would wake its monitor thread.
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
		set = errno == 0
		return !set
	}
	if t.raw.Read(setThenWake) != nil || !set {
		time.Sleep(d)
	}
}

// Nap is Sleep for a fraction of a millisecond, in which the goroutine keeps its processor. That takes one system call, and
// ends on time even while the thread that watches the runtime's poller is busy with another goroutine.
func Nap(d time.Duration) {
	spec := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&spec)), 0, 0) // a signal ends it early
}
