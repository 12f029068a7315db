package e2e

import (
	"context"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
)

const tinyWorkload = `{"population": 500, "awake": 100, "sleep_after_s": 20, "state_bytes": [500, 2000],
	"phases": [{"name": "warm-up", "duration_s": 1, "rates": {"call": 100, "call_id": 10}, "weights": [1, 1, 1, 1, 1],
		"locality": 0.5, "write_share": 0.7, "payload_bytes": [100, 1000]}, {"name": "steady", "duration_s": 3}],
	"faults": [{"at_s": 1, "for_s": 1, "do": "slow", "on": "server", "in": ["eu-west"], "amount": 0.02},
		{"at_s": 1, "for_s": 2, "do": "throttle", "on": "worker", "in": ["us-west"], "cores": 0.5, "freeze_s": 0.005}]}`

const tinyLoss = `{"population": 600, "awake": 120, "sleep_after_s": 20, "state_bytes": [500, 2000], "failover_share": 0.5,
	"phases": [{"name": "warm-up", "duration_s": 1, "rates": {"call": 100}, "weights": [1, 1, 1, 1, 1, 1],
		"locality": 0.5, "write_share": 0.7, "payload_bytes": [100, 1000]}, {"name": "loss", "duration_s": 15}],
	"faults": [{"at_s": 2, "for_s": 12, "do": "lose", "in": ["us-east"]}]}`

func TestSeparateMachinesMakeOneCheckedReport(t *testing.T) {
	r := benchOnMachines(t, tinyWorkload, 5)
	if r.Generators != 5 || r.Usage[report.RoleNode].Processes != 5 || len(r.Timeline[3].Nodes) != 5 {
		t.Errorf("the report lacks some machine's part: %d generators, %+v, %+v", r.Generators, r.Usage, r.Timeline[3])
	}
	if len(r.Faults) != 4 || r.FaultErrors > 0 || r.ClockSkewMS == 0 || r.SpaceAmplification < 1 || r.Sweep.Calls == 0 {
		t.Errorf("faults %v, skew %v ms, space %+v, sweep %+v", r.Faults, r.ClockSkewMS, r.Space, r.Sweep)
	}
	p := r.Timed.Profile
	if len(p.Machines) != 5 || len(p.Nodes) != 5 || p.LocalWrites.LimitMS.P50 == 0 || p.NodeCores.Computing == 0 || p.TCPSegmentsPerOp == 0 {
		t.Errorf("the report does not say where the time went: %+v", p)
	}
	if !slices.ContainsFunc(r.Steps, func(s report.Step) bool { return s.Name == "Sweep" && s.Machines == 5 }) {
		t.Errorf("the steps lack each machine's sweep: %+v", r.Steps)
	}
	checkStages(t, r.Stages)
}

// checkStages wants every hop to have timed its part of a write, and the parts to make up the whole.
func checkStages(t *testing.T, stages *report.Stages) {
	t.Helper()
	if stages == nil || stages.Reads == nil || stages.Writes == nil {
		t.Fatalf("the report has the stages %+v", stages)
	}
	took, sum := map[string]float64{}, 0.0
	for _, stage := range stages.Writes.Stages {
		took[stage.Name], sum = stage.TypicalMS, sum+stage.TypicalMS
	}
	for _, name := range []string{"client_link", "host_link", "handler", "save_link", "inbox", "commit", "node_queues", "host_queues"} {
		if took[name] == 0 {
			t.Errorf("no time of a write went to %s: %v", name, took)
		}
	}
	if whole := stages.Writes.TypicalMS; math.Abs(sum-whole) > 0.05+whole/50 { // each is rounded to a microsecond
		t.Errorf("the stages of a write of %v ms add up to %v: %v", whole, sum, took)
	}
}

// The coordinator is in the datacenter that is lost, so another machine must declare that.
func TestSeparateMachinesLoseADatacenter(t *testing.T) {
	r := benchOnMachines(t, tinyLoss, 6)
	if r.Generators != 6 || len(r.Faults) != 3 || r.FaultErrors > 0 || r.FirstAnswerS == nil {
		t.Errorf("%d generators, faults %v with %d errors, first answer %v", r.Generators, r.Faults, r.FaultErrors, r.FirstAnswerS)
	}
}

// benchOnMachines has a loopback address stand for each datacenter's one machine, with a node, a host and a generator.
func benchOnMachines(t *testing.T, workload string, datacenters int) (r report.Report) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux answers on every loopback address")
	}
	port := runInParallel(t)
	w, dir := &world{T: t}, t.TempDir()
	// If one machine fails before they have met, the others would wait a quarter of an hour for it.
	ctx, stopAll := context.WithCancel(t.Context())
	defer stopAll()
	berth := func(args ...string) {
		command := exec.CommandContext(ctx, binary, append([]string{"bench"}, args...)...)
		command.Dir, command.WaitDelay = dir, 10*time.Second
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // so that it stops its node and host
		if text, err := command.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", args, err, text)
			stopAll()
		}
	}
	var addresses []string
	for i := range datacenters {
		addresses = append(addresses, "127.0.0."+strconv.Itoa(i+1))
	}
	machines := strings.Join(addresses, ",")
	w.must(os.WriteFile(filepath.Join(dir, "tiny.json"), []byte(workload), 0o600))
	berth("prepare", "--out", "prepared", "--datacenters", strconv.Itoa(datacenters), "--nodes", machines, "--hosts", machines, "--port", strconv.Itoa(port))
	var running sync.WaitGroup
	for _, self := range addresses {
		running.Go(func() {
			berth("machine", "tiny.json", "--cluster", "prepared/cluster.json", "--self", self, "--data", "disks", "--logs", "logs", "--json", "report.json")
		})
	}
	running.Wait()

	text, err := os.ReadFile(filepath.Join(dir, "report.json"))
	w.must(err)
	w.must(json.Unmarshal(text, &r))
	return r
}
