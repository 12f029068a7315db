package report

import (
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

func TestSpaceAmplificationIsThePeakOverWhatIsLiveAtTheEnd(t *testing.T) {
	const fresh, unwritten = 10, 11 // keys
	history := check.NewHistory(check.Run{NodesPerDC: 4})
	history.AddActor(check.Actor{Key: 0, ID: 1})
	history.AddActor(check.Actor{Key: 1, ID: 2})
	history.Add(check.Op{Kind: check.Destroy, Key: 1, ID: 2, Answered: time.Second})
	history.Add(check.Op{Kind: check.Call, Key: 1, ID: 3, Answered: time.Second + ms}) // it is created anew, with no state
	history.Add(check.Op{Kind: check.Call, Key: fresh, ID: 4, Count: 1})
	history.Add(check.Op{Kind: check.GetOrCreate, Key: unwritten, ID: 5})
	r := &Report{Timeline: make([]Second, 2), Facts: Facts{
		Workload: &workload.Workload{StateBytes: workload.Sizes{1000, 1000}, Phases: []workload.Phase{{Weights: make([]float64, 5), DurationS: 1}}},
		Plan:     workload.Plan{Population: 10, Touched: 2, NewKeys: 2},
		Samples: map[string]Series{
			"a": {RoleNode, []Sample{{DiskBytes: 20000}, {DiskBytes: 1}}},
			"b": {RoleNode, []Sample{{DiskBytes: 6400}, {DiskBytes: 9000}}},
		},
	}}
	r.measureSpace(history)
	want := Space{PeakDiskBytes: 26400, LiveBytes: 13200, BindingBytes: 12 * 40 * 15, StateBytes: 2 * 1000 * 3}
	if r.Space != want || r.SpaceAmplification != 2 || r.Timeline[0].LiveBytes != 16200 || r.Timeline[1].Nodes["b"].DiskBytes != 9000 {
		t.Errorf("got %v of %+v and %+v", r.SpaceAmplification, r.Space, r.Timeline)
	}
	r.CopyLags = CopyLags{"1": 1, "+Inf": 1}
	if r.measureSpace(history); r.Space.StateBytes != 2*want.StateBytes || r.Space.BindingBytes != want.BindingBytes {
		t.Errorf("with a standby, got %+v", r.Space)
	}
}

// oneKeyReport is of a run with no population, and one new key.
func oneKeyReport(stateBytes int, ops ...check.Op) *Report {
	history := check.NewHistory(check.Run{NodesPerDC: 1})
	for _, op := range ops {
		history.Add(op)
	}
	r := &Report{Timeline: make([]Second, 2), Facts: Facts{
		Workload: &workload.Workload{StateBytes: workload.Sizes{stateBytes, stateBytes}, Phases: []workload.Phase{{Weights: make([]float64, 5), DurationS: 1}}},
		Plan:     workload.Plan{NewKeys: 1},
	}}
	r.measureSpace(history)
	return r
}

func TestAKeyCountsOnceEvenIfItsDestroyWentUnanswered(t *testing.T) {
	r := oneKeyReport(1000,
		check.Op{Kind: check.Call, ID: 1, Count: 1},
		check.Op{Kind: check.Destroy, ID: 1, Code: check.Timeout, Answered: 2 * ms},
		check.Op{Kind: check.Call, ID: 2, Count: 1, Answered: 3 * ms})
	if r.Space.StateBytes != 1000 || r.Space.BindingBytes != 40*5 {
		t.Errorf("got %+v", r.Space)
	}
}

func TestALargeStateCountsOnlyAsFarAsItHasGrown(t *testing.T) {
	r := oneKeyReport(8*testactor.SeedBytes, check.Op{Kind: check.Call, ID: 1, Count: 2}, check.Op{Kind: check.Call, ID: 1, Count: 1})
	if r.Space.StateBytes != 2*testactor.SeedBytes {
		t.Errorf("got %+v", r.Space)
	}
}

func TestFoldersThatWereNotMeasuredAreNoted(t *testing.T) {
	if r := oneKeyReport(1000); len(r.Notes) != 1 {
		t.Errorf("the space amplification is %v, with the notes %q", r.SpaceAmplification, r.Notes)
	}
}

func TestEachMinuteHasTheMostThatOneProcessHeldInIt(t *testing.T) {
	const warmUp = 20
	node, host := Series{Role: RoleNode}, Series{Role: RoleHost}
	for second := range warmUp + 120 {
		left := int64(1000 - second)
		node.Set(second, Sample{RSSBytes: left, DiskBytes: 2 * left, DebtBytes: 3 * left})
		host.Set(second, Sample{RSSBytes: 4 * left})
	}
	r := &Report{Timeline: make([]Second, warmUp+120), Minutes: make([]Minute, 2), Facts: Facts{
		Workload: &workload.Workload{Phases: []workload.Phase{{Weights: make([]float64, 5), DurationS: warmUp}, {DurationS: 120}}},
		Samples:  map[string]Series{"a": node, "b": node, "host": host},
	}}
	r.measureSpace(check.NewHistory(check.Run{}))
	for i, most := range []int64{980, 920} {
		want := Holdings{NodeRSSBytes: most, DiskBytes: 2 * most, DebtBytes: 3 * most, HostRSSBytes: 4 * most}
		if got := r.Minutes[i].Holdings; got != want {
			t.Errorf("minute %d has %+v, want %+v", i, got, want)
		}
	}
}
