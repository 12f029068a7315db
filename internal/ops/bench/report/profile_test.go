package report

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// profiled reports on a run whose writes take 10 ms, but for one in a hundred that waits a second more to reach the node "slow".
func profiled(t *testing.T, timed bool) *Report {
	t.Helper()
	facts, history := pretend(t, func(workload.Op, *check.Op) bool { return true })
	worker := Readings{Machine: "w", Names: []string{"quick", "slow", "host"}, Steps: []StepTime{{"Sweep", 3, time.Unix(2, 0)}}}
	for i := range 1000 {
		c := SampledCall{Due: 1500 * ms, Wait: 10 * ms, Write: true, Node: uint16(i % 2), Host: 2}
		if i%100 == 1 {
			c.Wait += time.Second
		}
		if timed {
			c.SetStages(c.Due+ms, c.Due+ms, &wire.Timing{CommitUs: 4000, NodeQueuesUs: 500, QueuedUs: 500})
		}
		worker.Calls = append(worker.Calls, c)
	}
	worker.Calls = append(worker.Calls, SampledCall{Due: 1500 * ms, Wait: MaxWait, Failed: true}, SampledCall{Due: 500 * ms, Wait: 5 * time.Second, Host: 2})
	worker.Echoes = []Echo{{500 * ms, 70 * ms}, {1500 * ms, 2 * ms}}
	worker.Counters = []Counters{{}, {AtS: 1}, {AtS: 3, CPU: Cores{Computing: 1, Idle: 3}, TCPSegments: 1000}}
	node := Readings{Machine: "n", HasNode: true, Steps: []StepTime{{"Setup", 1, time.Unix(1, 0)}, {"Sweep", 7, time.Unix(3, 0)}}}
	node.Counters = []Counters{{}, {AtS: 1, CPU: Cores{Idle: 9}, BytesWritten: 5e9}, {AtS: 3, CPU: Cores{Stolen: 2, Idle: 11}, TCPSegments: 3200, BytesWritten: 5e9 + 2.1e6}}
	facts.Readings = []Readings{worker, node}
	facts.Samples = map[string]Series{"slow": {Role: RoleNode, Samples: []Sample{{ShardsLed: 9}, {ShardsLed: 4}, {ShardsLed: 0}}}}
	r, err := New(facts, history)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestStagesFindWhereTheSlowestCallsWaited(t *testing.T) {
	r := profiled(t, true)
	writes := r.Stages.Writes
	if r.Stages.Reads != nil || writes.Sampled != 1000 || writes.TypicalMS != 10 || writes.SlowestMS != 1010 {
		t.Fatalf("reads %+v, writes %+v", r.Stages.Reads, writes)
	}
	want := map[string][2]float64{"generator": {1, 1}, "client_link": {4, 1004}, "commit": {4, 4}, "node_queues": {1, 1}}
	for _, stage := range writes.Stages {
		if w := want[stage.Name]; math.Abs(stage.TypicalMS-w[0]) > 0.005 || math.Abs(stage.SlowestMS-w[1]) > 0.005 {
			t.Errorf("got %+v, want %v", stage, w)
		}
	}
	if through := writes.SlowestThrough; !slices.Contains(through, Passage{"slow", 1, 0.5}) || len(through) != 3 {
		t.Errorf("the slowest passed through %+v", through)
	}
	if text := r.String(); !strings.Contains(text, "client to node, and back") || !strings.Contains(text, "slow 100% (50%)") {
		t.Errorf("the printed report lacks the stages:\n%s", text)
	}
}

func TestAProfileNeedsNoHelpFromTheNodes(t *testing.T) {
	r := profiled(t, false)
	p := r.Phases[1]
	if r.Stages != nil || p.Stages != nil || r.Readings != nil {
		t.Errorf("stages %+v, and %d readings are left", r.Stages, len(r.Readings))
	}
	if p.RoundTripMS.Max != 2 || p.LocalReads.LimitMS.P50 != 4 || p.LocalWrites.LimitMS.P99 != 8 || p.LocalReads.AnsweredMS.P50 != 1 {
		t.Errorf("round trips %+v, reads %+v, writes %+v", p.RoundTripMS, p.LocalReads, p.LocalWrites)
	}
	nodes := []NodeProfile{
		{Name: "quick", Answered: 500, Failed: 1, P50MS: 10, P99MS: 10},
		{Name: "slow", Answered: 500, P50MS: 10, P99MS: 1010, ShareOfSlowest: 1, MostLed: 4},
	}
	if !slices.Equal(p.Nodes, nodes) {
		t.Errorf("got the nodes %+v, want %+v", p.Nodes, nodes)
	}
	if p.NodeCores != (Cores{Stolen: 0.5, Idle: 0.5}) || p.WorkerCores != (Cores{Computing: 0.25, Idle: 0.75}) {
		t.Errorf("nodes' cores %+v, workers' %+v", p.NodeCores, p.WorkerCores)
	}
	if p.TCPSegmentsPerOp != 2 || p.BytesWrittenPerOp != 1000 || p.Machines[0].WrittenMBPerS != 1.05 {
		t.Errorf("%d operations took %v segments and %v bytes each, on %+v", p.Ops, p.TCPSegmentsPerOp, p.BytesWrittenPerOp, p.Machines)
	}
	if steps := []Step{{"Setup", 1, Spread{1, 1, 1, "n"}}, {"Sweep", 2, Spread{3, 7, 7, "n"}}}; !slices.Equal(r.Steps, steps) {
		t.Errorf("got the steps %+v, want %+v", r.Steps, steps)
	}
}
