package dev

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelEndsOrphans says whether children need not watch for the end of `berth dev`.
const kernelEndsOrphans = true

// childAttributes gives a child its own process group, so that Ctrl-C leaves the order of stopping to us.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// lockAtNextChange takes a child's next change only once it has the lock, under which signals are sent. So none has come since.
func lockAtNextChange(pid int, mu *sync.Mutex) (status syscall.WaitStatus, err error) {
	for {
		_ = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WSTOPPED|unix.WCONTINUED|unix.WNOWAIT, nil) // Wait4 fails too
		mu.Lock()
		if changed, err := syscall.Wait4(pid, &status, syscall.WUNTRACED|syscall.WCONTINUED|syscall.WNOHANG, nil); changed != 0 || err != nil {
			return status, err
		}
		mu.Unlock()
	}
}

func isPause(status syscall.WaitStatus) bool { return status.Stopped() }

func processName(pid int) string {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return strings.TrimSpace(string(name))
}

const readsCPUTime = true

// CPUTime returns what another process has used, or 0 if it has ended. Unlike /proc, its clock counts in less than 10 ms.
func CPUTime(pid int) time.Duration {
	const scheduledTime = 2 // with the rest, this is how clock_getcpuclockid names a process's clock
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduledTime), &t)
	return time.Duration(t.Nano())
}
