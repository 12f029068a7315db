package check

import (
	"os"
	"testing"
	"time"
)

func TestCorrectHistoriesPass(t *testing.T) {
	seeds := uint64(2)
	if os.Getenv("BERTH_SOAK") == "1" {
		seeds = 500
	}
	cut := Fault{Kind: Cut, Start: 10 * time.Second, End: 30 * time.Second, In: SetOf(2)}
	lose := Fault{Kind: Lose, Start: 20 * time.Second, End: 30 * time.Second, In: SetOf(0, 4)}
	for _, c := range []struct {
		name   string
		skew   time.Duration
		faults []Fault
		traffic
	}{
		{"calm", 0, nil, traffic{60, time.Minute, time.Second, 0.1, 0, false}},
		{"crowded", 0, nil, traffic{40, time.Second, time.Second / 8, 0.3, 0.2, false}},
		{"on a coarse clock", 0, nil, traffic{30, 20, 2, 0.3, 0.2, true}},
		{"on skewed clocks", time.Second, nil, traffic{60, time.Minute, time.Second / 2, 0.2, 0.2, false}},
		{"with executions", 0, nil, traffic{60, time.Minute, 2 * time.Second, 0.2, 0.2, true}},
		{"through a cut", 0, []Fault{cut}, traffic{60, time.Minute, time.Second, 0.15, 0, false}},
		{"through a loss", 0, []Fault{lose}, traffic{60, time.Minute, time.Second, 0.15, 0.1, true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range seeds {
				run := fiveDatacenters
				run.Skew = c.skew
				m := newModel(seed, run, c.faults...)
				for key := range Key(100) {
					m.play(key, c.traffic)
				}
				r := Check(m.history)
				if !r.OK() || r.Ops != 100*c.ops {
					t.Fatalf("seed %d: %v", seed, r)
				}
				if c.faults != nil && r.Failures.Excused == 0 || c.failures == 0 && r.Failures.Unexcused > 0 {
					t.Fatalf("seed %d: failures were misjudged: %v", seed, r)
				}
			}
		})
	}
}

var (
	storm  = traffic{ops: 5000, over: 200 * time.Millisecond, slack: 200 * time.Millisecond, failures: 0.01}
	churn  = traffic{ops: 5000, over: 200 * time.Millisecond, slack: 200 * time.Millisecond, changes: 0.005, failures: 0.1}
	hotKey = traffic{ops: 100_000, over: 100 * time.Second, slack: 150 * time.Millisecond, changes: 0.0003, failures: 0.01}
)

// What makes a search hard is how many steps it is given, so that is what this bounds.
func TestCrowdsReduceToAFewSteps(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		traffic
		most int
	}{"storm": {storm, 10}, "hot key": {hotKey, 200}, "churning storm": {churn, 100}} {
		t.Run(name, func(t *testing.T) {
			h := newModel(1, fiveDatacenters).play(0, c.traffic).history
			steps, _ := onlyKey(h).steps()
			n := len(reduce(steps))
			t.Logf("%d operations, %d steps, %d after reduction", c.ops, len(steps), n)
			if r := Check(h); n > c.most || !r.OK() {
				t.Fatalf("%d steps, want at most %d: %v", n, c.most, r)
			}
		})
	}
}

// BenchmarkPeak checks a history of the size of a full-scale run. It needs about 9 GB.
func BenchmarkPeak(b *testing.B) {
	m := newModel(1, fiveDatacenters)
	for key := range Key(4_000_000) {
		t := traffic{ops: 14, over: 200 * time.Second, slack: 100 * time.Millisecond, changes: 0.001, failures: 0.001}
		switch {
		case key < 8:
			t = storm
		case key < 18:
			t = hotKey
		case key < 8000:
			t.ops = 1000
		}
		m.play(key, t)
	}
	for b.Loop() {
		r := Check(m.history)
		if !r.OK() {
			b.Fatal(r)
		}
		b.ReportMetric(float64(r.Ops), "ops")
	}
}
