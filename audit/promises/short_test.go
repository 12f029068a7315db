//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/test/ports"
)

// TestAudit plays the short scenarios on real processes, without the rules that a busy machine can break.
func TestAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about two minutes")
	}
	// Looking at the sources tells the test cache that this test depends on them.
	for _, dir := range []string{"../../actor", "../../client", "../../cmd", "../../internal", "host"} {
		if err := filepath.WalkDir(dir, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
	bin := t.TempDir()
	info, _ := debug.ReadBuildInfo()
	race := fmt.Sprint("-race=", slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}))
	for _, build := range [][]string{{".", "../../cmd/berth"}, {race, "./host"}} {
		if out, err := exec.Command("go", append([]string{"build", "-o", bin + "/"}, build...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	for _, scenario := range []string{"short", "shortuncopied"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			dir, err := os.MkdirTemp("", "berth-audit-") // it outlives a failure
			if err != nil {
				t.Fatal(err)
			}
			out, err := exec.CommandContext(t.Context(), bin+"/promises", "-berth", bin+"/berth", "-host", bin+"/host", "-port", fmt.Sprint(ports.Take(t)),
				"-scenario", scenario, "-timed=false", "-out", dir+"/run").CombinedOutput()
			if t.Logf("%s", out); err != nil {
				t.Fatal(err)
			}
			// Even a slow machine gives each of these many cases.
			for _, count := range []string{"sockets' messages received", "handlers that were shown: conn", "handlers that were shown: alarm", "close hooks", "alarms rung",
				"streams answered", "relays answered", "runs after a hook for waking", "destroys acknowledged"} {
				if !strings.Contains(string(out), " "+count+"\n") {
					t.Errorf("there were no %s", count)
				}
			}
			os.RemoveAll(dir)
		})
	}
}
