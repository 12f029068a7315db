package main

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The machine's speed swings by a third from round to round, and one slice in ten has a collection that doubles its cost.
func TestOnePercentIsSeenThroughNoise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var base, same, dearer []span
	for range 100 {
		speed := 1 + random.Float64()/3
		draw := func(us float64) span {
			s := span{ops: 5000}
			for range 4 {
				cost := us / 4 * speed * (1 + 0.02*random.NormFloat64())
				if random.IntN(10) == 0 {
					cost *= 2
				}
				s.cpu = append(s.cpu, cost*s.ops)
			}
			return s
		}
		base, same, dearer = append(base, draw(100)), append(same, draw(100)), append(dearer, draw(101))
	}
	all := []int{0, 1, 2, 3}
	if us, margin := change(all, base, same); math.Abs(us) > margin || margin > 0.8 {
		t.Errorf("no change was measured as %.2f ± %.2f", us, margin)
	}
	if us, margin := change(all, base, dearer); math.Abs(us-1.17) > margin || us < margin {
		t.Errorf("a change of 1.17 was measured as %.2f ± %.2f", us, margin)
	}
}

func TestSettings(t *testing.T) {
	settings, knobs, err := parseSettings("interval=1000", []string{"fast", "fast,interval=-1"})
	if err != nil || len(settings) != 4 || !slices.Equal(knobs, []string{"fast", "interval"}) {
		t.Fatalf("got %v with the knobs %v: %v", settings, knobs, err)
	}
	for i, want := range []map[string]int64{{"interval": 1000}, {"interval": 1000}, {"fast": 1, "interval": 1000}, {"fast": 1, "interval": -1}} {
		if !maps.Equal(settings[i].values, want) {
			t.Errorf("got %v, want %v", settings[i], want)
		}
	}
	if _, _, err := parseSettings("", []string{"interval=1ms"}); err == nil {
		t.Error("a value that is no number was taken")
	}
}
