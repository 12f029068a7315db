package workload

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALostDatacentersUsersReconnectElsewhere(t *testing.T) {
	const file = `{"seed": 1, "population": 5000, "awake": 5000, "sleep_after_s": 90, "state_bytes": [1, 1],
		"phases": [{"name": "warm-up", "duration_s": 2, "rates": {"call": 5000}, "weights": [1, 1, 1, 1, 1], "locality": 0.7, "payload_bytes": [1, 1]},
			{"name": "lost", "duration_s": 6}],
		"faults": [{"at_s": 2, "for_s": 5, "do": "lose", "in": ["us-east"], "reconnect_s": 4}]}`
	draw := func(text string) []Op {
		w, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return slices.Collect(w.Schedule())
	}
	without := draw(strings.Replace(file, `, "reconnect_s": 4`, "", 1))
	var drawn, moved [8]float64 // by second
	wentTo, received := map[Key]DC{}, map[DC]bool{}
	for i, op := range draw(file) {
		origin, was := op.Origin, without[i]
		if op.Origin = was.Origin; op != was || was.Origin != 0 && origin != was.Origin {
			t.Fatalf("%+v has become %+v, from %v", was, op, origin)
		}
		if was.Origin != 0 {
			continue
		}
		if earlier := wentTo[op.Key]; earlier != 0 && origin != earlier {
			t.Fatalf("the users of key %d were in %v, and are in %v", op.Key, earlier, origin)
		}
		if drawn[op.Due/time.Second]++; origin != 0 {
			moved[op.Due/time.Second]++
			wentTo[op.Key], received[origin] = origin, true
		}
	}
	for second, want := range []float64{0, 0, 0.125, 0.375, 0.625, 0.875, 1, 1} {
		if share := moved[second] / drawn[second]; share < want*0.6 || share > want*1.4 || want == 1 && share != 1 {
			t.Errorf("in second %d, %.2f of the users have reconnected, want %.2f", second, share, want)
		}
	}
	if len(received) != 4 {
		t.Errorf("they went only to %v", received)
	}
	for _, bad := range []*strings.Replacer{strings.NewReplacer(`"lose"`, `"cut"`), strings.NewReplacer(`"reconnect_s": 4`, `"reconnect_s": -1`)} {
		if _, err := Parse([]byte(bad.Replace(file))); err == nil || !strings.Contains(err.Error(), "reconnect_s") {
			t.Errorf("a wrong reconnect_s gives %v", err)
		}
	}
}
