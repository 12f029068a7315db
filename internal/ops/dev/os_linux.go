package dev

import (
	"fmt"
	"os"
	"strings"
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
