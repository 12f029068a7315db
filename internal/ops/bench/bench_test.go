package bench

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/ops/dev"
)

func TestAnOriginPinsWhatItLastSaw(t *testing.T) {
	first, second := strings.Repeat("a", 20), strings.Repeat("b", 20)
	s := newSightings(1)
	want := func(origin workload.DC, id string) {
		t.Helper()
		if got := s.pin(origin, 0); got != id {
			t.Errorf("%s pins %q, want %q", origin, got, id)
		}
	}
	want(0, "")
	s.saw(0, 0, first)
	want(1, first)
	s.saw(1, 0, second)
	want(0, first)
	want(2, second)
	s.saw(0, 0, second)
	want(0, second)
}

func TestEachOperationHasOneGenerator(t *testing.T) {
	five := strings.Fields("v w x y z")
	for _, generators := range []string{"a b c d e", "a b c d e f g h i j", "a b c d e f g h i j v w x y z"} {
		l := Layout{Datacenters: 5, Nodes: five, Hosts: five, Generators: strings.Fields(generators), HostsPerProcess: 1}
		if err := l.validate(); err != nil {
			t.Fatal(err)
		}
		for i := range 5000 {
			origin, key, takers := workload.DC(i%5), workload.Key(i/5), 0
			for _, machine := range l.machines() {
				if l.slice(machine).has(5, origin, key) {
					takers++
				}
			}
			if takers != 1 {
				t.Fatalf("%d of the generators %q take key %d from %s", takers, generators, key, origin)
			}
		}
	}
	// With a slice missing or sent twice, the others' counters would seem to jump.
	for _, generators := range []string{"", "a b c d", "a b c d e f", "a b c d a"} {
		l := Layout{Datacenters: 5, Nodes: five, Hosts: five, Generators: strings.Fields(generators), HostsPerProcess: 1}
		if l.validate() == nil {
			t.Errorf("took the generators %q", generators)
		}
	}
}

func TestUncertainClocksDoNotPassUnnoticed(t *testing.T) {
	merge := func(uncertaintyMS float64) (report.Facts, error) {
		c := newCoordinator(nil, func(error) {})
		for range 2 {
			c.facts = append(c.facts, report.Facts{Generators: 1, Machines: []report.Machine{{ClockUncertaintyMS: uncertaintyMS}}})
			c.histories = append(c.histories, check.NewHistory(check.Run{}))
		}
		facts, _, err := c.merge()
		return facts, err
	}
	if facts, err := merge(5); err != nil || facts.ClockSkewMS != 10 || len(facts.Notes) > 0 {
		t.Errorf("good clocks gave a skew of %v ms, %q and %v", facts.ClockSkewMS, facts.Notes, err)
	}
	if facts, err := merge(200); err != nil || len(facts.Notes) != 1 {
		t.Errorf("poor clocks gave %q and %v", facts.Notes, err)
	}
	if _, err := merge(15_000); err == nil {
		t.Error("a run was checked with a skew that reaches from its last write to its sweep")
	}
}

func TestFaultsDrawMachinesThatAreUpAndFree(t *testing.T) {
	processes := []dev.Process{
		{Name: "n1", Role: "node", DC: "us-east", State: "down"},
		{Name: "n2", Role: "node", DC: "us-east", State: "running"},
		{Name: "h1", Role: "host", DC: "us-east", State: "running"},
		{Name: "n3", Role: "node", DC: "us-west", State: "running"},
	}
	var m machines
	kill := workload.Fault{Do: workload.Kill, On: workload.OnServer, In: []workload.DC{0}, Amount: 0.05}
	victims := m.draw(processes, kill, 1, 0)
	if len(victims) != 1 || victims[0].Name != "n2" || len(m.draw(processes, kill, 1, 1)) != 0 {
		t.Fatalf("drew %v", victims)
	}
	m.release(victims)
	kill.On, kill.Amount = workload.OnAll, 1
	if victims = m.draw(processes, kill, 1, 2); len(victims) != 2 {
		t.Errorf("drew %v", victims)
	}
}

func TestCPUIsCountedAcrossRestarts(t *testing.T) {
	a := account{last: &reading{started: 1, cpu: 100}}
	for _, r := range []reading{{1, 103, 50}, {2, 1, 10}, {2, 4, 20}} {
		a.add(r)
	}
	if a.cpu != 7 || a.peakRSS != 50 {
		t.Errorf("got %+v", a)
	}
}
