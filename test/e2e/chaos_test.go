package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/dev"
)

const workloads = "../../workloads/"

func TestEveryKindOfFaultUnderLoad(t *testing.T) {
	bench(t, runInParallel(t), workloads+"chaos-short.json")
}

func TestWorkloadsWithFaults(t *testing.T) {
	soak(t)
	for _, run := range []struct{ file, nodesPerDC string }{
		{"chaos.json", "3"}, {"chaos.json", "1"}, {"failover.json", "3"}, {"cutoff.json", "3"},
	} {
		t.Run(run.file+" on "+run.nodesPerDC, func(t *testing.T) {
			wantExcuses(t, bench(t, takePorts(t, coresPerCluster), workloads+run.file, "--scale", "0.01", "--nodes-per-dc", run.nodesPerDC))
		})
	}
}

func TestAnHoursCut(t *testing.T) {
	soak(t)
	text, err := os.ReadFile(workloads + "cutoff.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, field := range []string{`"duration_s": `, `"for_s": `} {
		if bytes.Count(text, []byte(field+"90")) != 1 {
			t.Fatalf("cutoff.json no longer has one %s90", field)
		}
		text = bytes.Replace(text, []byte(field+"90"), []byte(field+"3600"), 1)
	}
	file := filepath.Join(t.TempDir(), "hour.json")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	wantExcuses(t, bench(t, takePorts(t, coresPerCluster), file, "--scale", "0.002"))
}

func soak(t *testing.T) {
	if os.Getenv("BERTH_SOAK") != "1" {
		t.Skip("set BERTH_SOAK=1 to run it")
	}
}

// bench runs a workload on a fresh cluster. Every promise must hold, and in the end every key must answer.
func bench(t *testing.T, port int, file string, flags ...string) (r report.Report) {
	w := &world{T: t, options: dev.Options{Dir: t.TempDir()}}
	defer w.checkLogs()

	out := filepath.Join(t.TempDir(), "report.json")
	args := append([]string{"bench", file, "--dir", w.options.Dir, "--port", strconv.Itoa(port), "--json", out}, flags...)
	text, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
	t.Logf("%s", text)
	w.must(err)
	text, err = os.ReadFile(out)
	w.must(err)
	w.must(json.Unmarshal(text, &r))
	if r.Sweep.Calls == 0 || r.Sweep.Failed > 0 {
		t.Errorf("the final sweep: %+v", r.Sweep)
	}
	return r
}

// wantExcuses is for the soak only: on a machine that is busy with other tests, a slow answer says nothing of Berth.
func wantExcuses(t *testing.T, r report.Report) {
	if f := r.Check.Failures; f.Unexcused > 0 {
		t.Errorf("%d failures have no excuse: %v", f.Unexcused, f.Reasons)
	}
}
