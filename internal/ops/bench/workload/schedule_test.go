package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s: got %v, want %v give or take %v", what, got, want, tolerance)
	}
}

// share is the share of the operations in a group of which something holds.
func share(ops []Op, inGroup, holds func(Op) bool) float64 {
	var all, some float64
	for _, op := range ops {
		if inGroup(op) {
			if all++; holds(op) {
				some++
			}
		}
	}
	return some / all
}

func TestTheSeedFixesTheSchedule(t *testing.T) {
	ops := slices.Collect(parse(t).Schedule())
	if !slices.Equal(ops, slices.Collect(parse(t).Schedule())) {
		t.Error("one seed gave two schedules")
	}
	if slices.Equal(ops, slices.Collect(parse(t, `"seed": 7`, `"seed": 8`).Schedule())) {
		t.Error("two seeds gave one schedule")
	}
}

func TestCountsAreExactAndTimesInOrder(t *testing.T) {
	w := parse(t)
	var counts [2][Verbs]int
	var last Op
	crowds := map[Key]int{}
	for op := range w.Schedule() {
		if op.Due < last.Due || op.Due >= w.End() || op.Number != last.Number+1 {
			t.Fatalf("%+v follows %+v", op, last)
		}
		if last = op; op.Class != StormKey {
			counts[w.PhaseAt(op.Due)][op.Verb]++
			continue
		}
		crowds[op.Key]++
		if op.Due < 1900*time.Millisecond || op.Due > 2100*time.Millisecond || op.Origin != 1 && op.Origin != 2 ||
			op.Key.FirstHome(5) != 1 || int(op.Key) < w.Awake {
			t.Fatalf("the storm has %+v", op)
		}
	}
	for i, phase := range w.Phases {
		for verb, rate := range phase.Rates {
			near(t, phase.Name+" "+Verb(verb).String(), float64(counts[i][verb]), rate*float64(phase.DurationS), 0)
		}
	}
	near(t, "storm keys", float64(len(crowds)), 3, 0)
	for _, crowd := range crowds {
		near(t, "crowd", float64(crowd), 1000, 0)
	}
}

func TestSharesAreAsAsked(t *testing.T) {
	w := parse(t)
	ops := slices.DeleteFunc(slices.Collect(w.Schedule()), func(op Op) bool { return op.Class == StormKey })
	is := func(v Verb) func(Op) bool { return func(op Op) bool { return op.Verb == v } }
	on := func(c Class) func(Op) bool { return func(op Op) bool { return op.Class == c } }
	near(t, "new", share(ops, is(GetOrCreate), on(NewKey)), 0.2, 0.01)
	near(t, "cold", share(ops, is(GetOrCreate), on(ColdKey)), 0.1, 0.01)
	near(t, "race", share(ops, is(LookupAuth), on(RaceKey)), 0.5, 0.03)
	near(t, "writes", share(ops, is(Call), func(op Op) bool { return op.Write }), 0.3, 0.01)
	near(t, "from us-east", share(ops, is(Call), func(op Op) bool { return op.Origin == 0 }), 0.5, 0.01)
	near(t, "from ap-northeast", share(ops, is(Call), func(op Op) bool { return op.Origin == 4 }), 0, 0)
	near(t, "local", share(ops, on(ColdKey), func(op Op) bool { return op.Key.FirstHome(5) == op.Origin }), 0.85, 0.01)
	near(t, "due in the first 4 s", share(ops, is(Call), func(op Op) bool { return op.Due < 4*time.Second }), 0.4, 0.01)
	near(t, "under the median", share(ops, is(Call), func(op Op) bool { return op.RequestBytes <= 200 }), 0.5, 0.01)
	near(t, "over the p99", share(ops, is(Call), func(op Op) bool { return op.ReplyBytes > 4096 }), 0.01, 0.002)
	near(t, "over the cap", share(ops, is(Call), func(op Op) bool { return op.ReplyBytes > 4*4096 }), 0, 0)
}

func TestKeysAreWhatTheirClassSays(t *testing.T) {
	w := parse(t)
	drawn, disturbed, seated := map[Key]bool{}, map[Key]time.Duration{}, 0
	plan, err := w.Plan(func(op Op) {
		ok := true
		switch key := int(op.Key); op.Class {
		case NewKey:
			ok = !drawn[op.Key] && key >= w.Population
		case ColdKey:
			ok = !drawn[op.Key] && key >= w.Awake && key < w.Population
		case RaceKey:
			at, was := disturbed[op.Key]
			ok = was && op.Due-at <= raceWindow
		case AwakeKey:
			if ok = key < w.Awake || drawn[op.Key]; key >= w.Awake {
				seated++
			}
		}
		if !ok {
			t.Fatalf("drew %+v", op)
		}
		if drawn[op.Key] = true; op.Class == NewKey || op.Verb.Disturbs() {
			disturbed[op.Key] = op.Due
		}
	})
	if err != nil || seated == 0 {
		t.Fatalf("%d draws of keys that had taken a slot: %v", seated, err)
	}
	for key := range drawn {
		if i := plan.Index(key); i >= plan.Keys() || plan.Key(i) != key {
			t.Fatalf("%+v does not foresee key %d", plan, key)
		}
	}
}

func TestRunningOutOfColdKeysIsRefused(t *testing.T) {
	_, err := parse(t, `"population": 1000000`, `"population": 6000`).Plan(func(Op) {})
	if err == nil || !strings.Contains(err.Error(), "cold keys in us-east") {
		t.Errorf("got %v", err)
	}
}

func TestScale(t *testing.T) {
	w := parse(t)
	s, err := w.Scaled(0.07)
	if err != nil {
		t.Fatal(err)
	}
	if s.Population != 70000 || s.Awake != 350 || s.Storms[0].Count != 1 || s.Storms[0].Rates != w.Storms[0].Rates ||
		s.End() != w.End() || w.Phases[1].Rates[Call] != 20000 {
		t.Errorf("got %+v", s)
	}
	var counts [Verbs]int
	for op := range s.Schedule() {
		counts[op.Verb]++
	}
	if counts[Call] != 14000 || counts[Move] != 3+12 {
		t.Errorf("got %v", counts)
	}
	for _, bad := range []float64{0, -1, math.NaN(), 1e9} {
		if _, err := w.Scaled(bad); err == nil {
			t.Errorf("took a scale of %v", bad)
		}
	}
}

func TestZipf(t *testing.T) {
	const ranks, draws = 10, 200000
	for _, exponent := range []float64{0, 0.7, 2} {
		r, zipf := rand.New(rand.NewPCG(1, 2)), newZipf(ranks, exponent)
		var counts [ranks]float64
		for range draws {
			counts[zipf.draw(r)]++
		}
		var total float64
		for rank := 1.0; rank <= ranks; rank++ {
			total += math.Pow(rank, -exponent)
		}
		for i, count := range counts {
			near(t, "share of a rank", count/draws, math.Pow(float64(i+1), -exponent)/total, 0.004)
		}
	}
}

func BenchmarkScheduleAtFullSize(b *testing.B) {
	w, err := Load("../../../../workloads/peak.json")
	if err != nil {
		b.Fatal(err)
	}
	for n := 0; n < b.N; {
		for range w.Schedule() {
			if n++; n == b.N {
				break
			}
		}
	}
}

func TestAnOutlineIsTheScheduleButForItsSizes(t *testing.T) {
	w, err := Parse([]byte(`{"population": 10000, "awake": 100, "sleep_after_s": 9, "state_bytes": [1, 1],
		"phases": [{"name": "warm-up", "duration_s": 1, "rates": {"call": 40000, "move": 100}, "weights": [1, 1, 1, 1, 1],
			"locality": 0.5, "write_share": 0.5, "payload_bytes": [1, 1]}, {"name": "peak", "duration_s": 2}],
		"storms": [{"at_s": 1, "for_s": 0.1, "in": ["eu-west"], "key": "new", "count": 1, "rates": {"get_or_create": 1000}},
			{"at_s": 2, "for_s": 0.1, "in": ["eu-west"], "key": "awake", "count": 1, "rates": {"get_or_create": 1000}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	var outline Outline
	var want []Op
	for op := range w.Schedule() {
		outline.Add(op)
		op.RequestBytes, op.ReplyBytes = 0, 0
		want = append(want, op)
	}
	if got := slices.Collect(outline.All()); len(want) <= outlineChunk || !slices.Equal(got, want) {
		t.Errorf("of %d operations, the outline has %d, or others", len(want), len(got))
	}
}
