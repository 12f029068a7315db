package main

import (
	"io"
	"testing"
	"time"
)

// skew moves the log of one host, as a wrong clock would.
func (t *tale) skew(host string, by time.Duration) {
	for _, e := range t.Executions {
		if e.Host == host {
			e.At += by
		}
	}
}

func TestAWrongClockNeitherAccusesNorExcuses(t *testing.T) {
	for _, test := range []struct {
		name  string
		ahead time.Duration
		story func(t *tale)
		want  int
	}{
		{"a host that is ahead runs before a destroy", 5 * time.Second, (*tale).destroy, 0},
		{"a host that is behind runs after one", -5 * time.Second, func(t *tale) { t.lateExecution(t.destroy) }, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			tale := newTale()
			test.story(tale)
			tale.skew("host1", test.ahead)
			if got := check(&tale.record, true).violations; len(got) > 0 == (test.want > 0) {
				t.Fatalf("the clock misled nobody: %v", got)
			}
			if err := alignClocks(&tale.record, io.Discard); err != nil {
				t.Fatal(err)
			}
			if got := check(&tale.record, true).violations; len(got) != test.want {
				t.Errorf("want %d violations, got %v", test.want, got)
			}
		})
	}
}

func TestALogWhoseClockWasSetIsRefused(t *testing.T) {
	tale := newTale()
	tale.Executions[1].At += time.Second
	if alignClocks(&tale.record, io.Discard) == nil {
		t.Error("it was taken")
	}
}

func TestAFaultLastsUntilItsDatacenterIsHealthy(t *testing.T) {
	const s = time.Second
	far := &farRecord{Epoch: int64(100 * s), Healthy: map[string][]span{"east": {{4 * s, 5 * s}, {8 * s, 9 * s}}, "west": {{200 * s, 201 * s}}}}
	list := "node down, east, east-node-1, 102, 104\nisolate, east, , 103, 106\noutage, west, west-node-1, 104, 105\n"
	if err := far.addFaults(list, s, io.Discard); err != nil {
		t.Fatal(err)
	}
	for i, want := range []fault{
		{Kind: nodeDown, DC: "east", Process: "east-node-1", Start: s, End: 9 * s},
		{Kind: outage, DC: "west", Process: "west-node-1", Start: 3 * s, End: 201 * s},
		{Kind: isolate, DC: "east", Start: 4 * s, End: 5 * s},
	} {
		if *far.Faults[i] != want {
			t.Errorf("want %v, got %v", &want, far.Faults[i])
		}
	}
	if len(far.Complaints) != 1 || far.Complaints[0].Rule != heals {
		t.Errorf("west was too slow to heal, but the complaints are %v", far.Complaints)
	}
}
