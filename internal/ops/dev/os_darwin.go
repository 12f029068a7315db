package dev

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelEndsOrphans says whether children need not watch for the end of `berth dev`.
const kernelEndsOrphans = false

// childAttributes gives a child its own process group, so that Ctrl-C leaves the order of stopping to us.
// It also ends a paused child, which cannot watch its parent: an orphaned group with a stopped member is hung up on.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// lockAtNextChange may return a change that a signal has just undone, since waitid needs cgo here. The next one then says so.
func lockAtNextChange(pid int, mu *sync.Mutex) (status syscall.WaitStatus, err error) {
	_, err = syscall.Wait4(pid, &status, syscall.WUNTRACED|syscall.WCONTINUED, nil)
	mu.Lock()
	return status, err
}

// isPause reads the signal itself, since WaitStatus here takes a stop by SIGSTOP for a continuation.
func isPause(status syscall.WaitStatus) bool { return syscall.Signal(status>>8) != syscall.SIGCONT }

func processName(pid int) string {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return ""
	}
	return unix.ByteSliceToString(info.Proc.P_comm[:])
}

// readsCPUTime is false, since that of another process needs cgo here.
const readsCPUTime = false

// CPUTime is always 0 here.
func CPUTime(int) time.Duration { return 0 }
