package report

import (
	"testing"
	"time"

	"berth.dev/berth/internal/bench/workload"
	"berth.dev/berth/internal/check"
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
		Workload: &workload.Workload{StateBytes: workload.Sizes{1000, 1000}, Phases: []workload.Phase{{DurationS: 1}}},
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
}
