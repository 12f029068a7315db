package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

const ms = time.Millisecond

var roundTrips = RoundTrips{
	{0, 65 * ms, 75 * ms, 90 * ms, 150 * ms},
	{65 * ms, 0, 130 * ms, 145 * ms, 100 * ms},
	{75 * ms, 130 * ms, 0, 40 * ms, 150 * ms},
	{90 * ms, 145 * ms, 40 * ms, 0, 150 * ms},
	{150 * ms, 100 * ms, 150 * ms, 150 * ms, 0},
}

var fiveDCs = &workload.Workload{Phases: []workload.Phase{{Weights: make([]float64, 5)}}}

func TestFloors(t *testing.T) {
	const old, destroyed, fresh = 1, 2, 100 // keys
	cases := []struct {
		what  string
		op    check.Op
		floor time.Duration
	}{
		{"a call at home", check.Op{Kind: check.Call, Key: old, ID: 1, Origin: 1, Home: 1}, 0},
		{"a call from abroad", check.Op{Kind: check.Call, Key: old, ID: 1, Origin: 2, Home: 1}, 130 * ms},
		{"getting an actor abroad", check.Op{Kind: check.GetOrCreate, Key: old, ID: 1, Origin: 2, Home: 1, Flags: check.Created}, 0},
		{"a lookup", check.Op{Kind: check.Lookup, Key: fresh, ID: 2, Origin: 3, Answered: 90 * ms}, 0},
		{"an authoritative lookup", check.Op{Kind: check.LookupAuth, Key: fresh, Code: check.NotFound, Origin: 4}, 150 * ms},
		{"a create", check.Op{Kind: check.GetOrCreate, Key: fresh, ID: 2, Answered: 80 * ms}, 75 * ms},
		{"a lost race", check.Op{Kind: check.GetOrCreate, Key: fresh, ID: 2, Origin: 1, Sent: 79 * ms, Answered: 200 * ms}, 100 * ms},
		{"a call that lost it", check.Op{Kind: check.Call, Key: fresh, ID: 2, Origin: 1, Answered: 200 * ms}, 100 * ms},
		{"too late to race", check.Op{Kind: check.GetOrCreate, Key: fresh, ID: 2, Origin: 1, Sent: 81 * ms, Answered: 200 * ms}, 0},
		{"first sight of a doomed actor", check.Op{Kind: check.GetOrCreate, Key: destroyed, ID: 3, Answered: ms}, 0},
		{"its destroy", check.Op{Kind: check.Destroy, Key: destroyed, Pin: 3, ID: 3, Sent: 2 * ms, Answered: 300 * ms}, 0},
		{"a call to its ID", check.Op{Kind: check.Call, Key: destroyed, Pin: 3, Code: check.StaleActor, Origin: 4}, 0},
		{"a call that makes it anew", check.Op{Kind: check.Call, Key: destroyed, ID: 4, Origin: 3, Home: 3, Sent: 400 * ms, Answered: 500 * ms}, 90 * ms},
	}
	history := check.NewHistory(check.Run{})
	for _, c := range cases {
		history.Add(c.op)
	}
	floors := newFloors(Facts{RoundTrips: roundTrips, Workload: fiveDCs, Plan: workload.Plan{Population: fresh}}, history)
	for _, c := range cases {
		if got := floors.of(c.op.Sent, &c.op); got != c.floor {
			t.Errorf("%s: got %v, want %v", c.what, got, c.floor)
		}
	}
}

func TestFailuresAreSlowerThanEveryAnswer(t *testing.T) {
	var all tally
	for i := range 99 {
		all.add(outcome{wait: time.Duration(i+1) * 10 * time.Microsecond})
	}
	all.add(outcome{failure: check.Timeout})
	all.add(outcome{skipped: true})
	if w := all.waits(); w.Ops != 100 || w.Skipped != 1 || w.WaitMS != (Percentiles{P50: 0.5, P99: 0.99, P999: 10000, Max: 10000}) {
		t.Errorf("with one failure in 100: %+v", w)
	}
	all.add(outcome{failure: check.Overloaded})
	if w := all.waits(); w.OverFloorMS.P99 != 10000 || w.FailedByCode["overloaded"] != 1 {
		t.Errorf("with two in 101: %+v", w)
	}
}

// pretend records a run on a perfect cluster, but for what spoil does to each answer. Spoil may leave it out.
func pretend(t *testing.T, spoil func(workload.Op, *check.Op) bool) (Facts, *check.History) {
	t.Helper()
	w, err := workload.Parse([]byte(`{"population": 10000, "awake": 100, "sleep_after_s": 9, "state_bytes": [1, 1],
		"phases": [{"name": "warm-up", "duration_s": 1, "rates": {"call": 900, "get_or_create": 100}, "weights": [1, 1, 1, 1, 1],
			"locality": 0.5, "cold_share": {"call": 0.1}, "payload_bytes": [1, 1]}, {"name": "peak", "duration_s": 2}],
		"storms": [{"at_s": 2, "for_s": 0.1, "in": ["eu-west"], "key": "awake", "count": 1, "rates": {"get_or_create": 1000}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	history := check.NewHistory(check.Run{Datacenters: []string{"a", "b", "c", "d", "e"}, NodesPerDC: 3})
	plan, err := w.Plan(func(op workload.Op) {
		record := check.Op{Number: op.Number, Kind: check.GetOrCreate, Key: check.Key(op.Key), ID: check.ID(op.Key + 1),
			Origin: check.DC(op.Origin), Home: check.DC(op.Key.FirstHome(5)), Sent: op.Due + ms/2, Answered: op.Due + ms}
		if op.Verb == workload.Call {
			record.Kind, record.Generation = check.Call, 1
			record.Answered += roundTrips[record.Origin][record.Home]
		}
		if spoil(op, &record) {
			history.Add(record)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	for key := range workload.Key(plan.Touched) {
		history.AddActor(check.Actor{ID: check.ID(key + 1), Key: check.Key(key), Home: check.DC(key.FirstHome(5))})
	}
	usage := map[string]Usage{RoleNode: {CPUS: 0.07}, RoleHost: {CPUS: 0.035}, RoleGenerator: {CPUS: 9}}
	return Facts{Workload: w, Plan: plan, RoundTrips: roundTrips, Usage: usage}, history
}

func TestTheContractsFigures(t *testing.T) {
	r, err := New(pretend(t, func(op workload.Op, record *check.Op) bool {
		switch {
		case op.Due < time.Second:
			record.Answered += time.Second
		case op.Class == workload.ColdKey:
			record.Answered += 19 * ms
		case op.Class == workload.StormKey:
			record.Answered += 199 * ms
		}
		return true
	}))
	if err != nil || r.Err() != nil {
		t.Fatal(err, r)
	}
	data, err := json.Marshal(r)
	var top map[string]any
	if err != nil || json.Unmarshal(data, &top) != nil {
		t.Fatal(err)
	}
	for field, want := range map[string]float64{
		"ops_per_s": 1050, "failed": 0, "violations": 0, "p99_over_floor_ms": 20, "storm_slowest_ms": 200, "cpu_us_per_op": 50,
	} {
		if got, ok := top[field].(float64); !ok || math.Abs(got-want) > want/500 {
			t.Errorf("%s is %v, want %v", field, top[field], want)
		}
	}
	if len(r.Timeline) != 3 || r.Timeline[0].Ops != 1000 || r.Timed.Lateness.Max != 0.5 || !strings.Contains(r.String(), "1050 ops/s") {
		t.Errorf("got %+v, %+v and\n%s", r.Timeline, r.Timed.Lateness, r)
	}
}

func TestAnAnswerAfterTenSecondsIsAFailure(t *testing.T) {
	r, err := New(pretend(t, func(op workload.Op, record *check.Op) bool {
		if op.Class == workload.ColdKey && op.Origin == 2 {
			record.Answered = op.Due + MaxWait
		}
		return true
	}))
	if err != nil || r.Failed == 0 || r.P99OverFloorMS != 10000 || r.Timed.Origins[1].P99OverFloorMS != 1 {
		t.Error(err, r)
	}
}

func TestAViolationFailsTheRun(t *testing.T) {
	facts, history := pretend(t, func(op workload.Op, record *check.Op) bool {
		if op.Number == 2000 {
			record.ID = 1 << 40
		}
		return true
	})
	if r, err := New(facts, history); err != nil || r.Violations == 0 || r.Err() == nil {
		t.Error(err, r)
	}
}

func TestASweepThatGetsNoAnswerFailsTheRun(t *testing.T) {
	facts, history := pretend(t, func(workload.Op, *check.Op) bool { return true })
	history.Add(check.Op{
		Number: facts.Plan.Ops + 1, Sent: time.Minute, Answered: time.Minute + MaxWait,
		Kind: check.LookupAuth, Code: check.Unavailable, Flags: check.Sweep,
	})
	if r, err := New(facts, history); err != nil || r.Err() == nil || !strings.Contains(r.String(), "UNVERIFIED") {
		t.Error(err, r)
	}
}

func TestAnIncompleteRecordHasNoReport(t *testing.T) {
	if _, err := New(pretend(t, func(op workload.Op, _ *check.Op) bool { return op.Number != 2000 })); err == nil {
		t.Error("an operation went missing unnoticed")
	}
}

func TestATurnCountsOnlyCalls(t *testing.T) {
	facts, history := pretend(t, func(op workload.Op, record *check.Op) bool {
		switch {
		case op.Verb != workload.Call:
			record.Answered += time.Second
		case op.Due > 900*ms && op.Due < time.Second: // under way when the fault came
			record.Answered += ms
		}
		return true
	})
	facts.Workload.Faults = []workload.Fault{{AtS: 1, ForS: 1, Do: workload.Kill}}
	r, err := New(facts, history)
	if err != nil || len(r.Turns) != 2 || r.Turns[0].Calls.OverFloorMS.Max != 2 || r.Turns[1].Calls.OverFloorMS.Max != 1 {
		t.Error(err, r)
	}
}
