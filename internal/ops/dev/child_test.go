package dev

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/provision"
)

// The report syncs cluster.json, which took up to 18 s on a busy machine.
func TestASlowReportOfItsEndIsNotHeldAgainstAProcess(t *testing.T) {
	const grace = 10 * time.Second // so that no machine is too slow to end the process
	var reported atomic.Bool
	cmd := command{binary: os.Args[0], args: []string{"host"}, log: filepath.Join(t.TempDir(), "log")}
	run, err := cmd.start(func(c *child) {
		if c.state() == provision.StateDown {
			time.Sleep(grace + time.Second)
			reported.Store(true)
		}
	})
	check(t, err)
	if !run.stop(grace) {
		t.Error("it counts as killed, although it ended in time")
	}
	if !reported.Load() {
		t.Error("stop returned before the end was reported")
	}
}
