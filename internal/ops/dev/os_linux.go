package dev

import (
	"fmt"
	"os"
	"strings"
	"syscall"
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
