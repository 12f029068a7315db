package report

import (
	"encoding/json"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

func TestAFailoverInSetupFailsTheRunUnlessAStallExplainsIt(t *testing.T) {
	failovers := []Failover{{Home: 1, At: time.Unix(100, 0)}}
	stall := func(in workload.DC, from, until int64) Stall {
		return Stall{in, time.Unix(from, 0), time.Unix(until, 0)}
	}
	after := func(stalls ...Stall) Setup { return Setup{MovedBack: 80, Failovers: failovers, Stalls: stalls} }
	r, err := New(pretend(t, func(workload.Op, *check.Op) bool { return true }))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		setup  Setup
		passes bool
	}{
		"no failover":                  {Setup{}, true},
		"no stall":                     {after(), false},
		"no stall, and nobody left":    {Setup{Failovers: failovers}, false},
		"actors left with no failover": {Setup{MovedBack: 1, Stalls: []Stall{stall(1, 96, 103)}}, false},
		"the home stalled":             {after(stall(1, 96, 103)), true},
		"it had just stalled":          {after(stall(1, 92, 95)), true},
		"it had stalled long before":   {after(stall(1, 80, 93)), false},
		"it stalled later":             {after(stall(1, 101, 110)), false},
		"two others stalled":           {after(stall(0, 96, 103), stall(0, 96, 103), stall(2, 96, 103)), false},
		"three others stalled":         {after(stall(0, 96, 103), stall(2, 96, 103), stall(3, 96, 103)), true},
	} {
		var other Facts // as another machine sends them
		if sent, err := json.Marshal(c.setup); err != nil || json.Unmarshal(sent, &other.Setup) != nil {
			t.Fatalf("%s: %s does not decode: %v", name, sent, err)
		}
		whole := *r
		if whole.Add(other); (whole.Err() == nil) != c.passes {
			t.Errorf("%s: the run's error is %v", name, whole.Err())
		}
	}
}
