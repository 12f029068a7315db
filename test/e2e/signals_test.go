package e2e

import (
	"os"
	"syscall"
	"testing"
)

// systemd takes a death by SIGHUP for a clean exit, and would leave the node stopped.
func TestANodeOutlivesAHangUp(t *testing.T) {
	w := start(t, 1)
	node := w.processes("node", usEast)[0]
	process, err := os.FindProcess(node.PID)
	w.must(err)
	w.add(usEast, "k", 1)
	w.must(process.Signal(syscall.SIGHUP))
	w.add(usEast, "k", 2) // nothing restarts the node, and it is its datacenter's only one
}
