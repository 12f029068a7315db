package host

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestScansSeeEveryWriteAmongTheirDeletions(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "a\x00", "a\x00\x00", "b", "b\x00", "c", "d", "e"}
	pick := func() string { return keys[random.IntN(len(keys))] }
	for range 1000 {
		var under table
		var own writes
		live := map[string]bool{}
		for range 8 {
			key := pick()
			under.put(key, []byte{})
			live[key] = true
		}
		for range 40 {
			if key := pick(); random.IntN(4) == 0 {
				own.set(key, []byte{})
				live[key] = true
			} else {
				own.set(key, nil)
				delete(live, key)
			}
			r := Range{From: pick(), To: pick(), Reverse: random.IntN(2) == 0}
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(live)), func(key string) bool { return key < r.From || key >= r.To })
			if r.Reverse {
				slices.Reverse(want)
			}
			if got, _, ok := own.firstOver(&under, r); ok != (len(want) > 0) || ok && got != want[0] {
				t.Fatalf("%#v starts at %q (%v), and has %q", r, got, ok, want)
			}
		}
	}
}

// A scan steps over each deletion only once. The test then brings that key back unannounced, so that a second visit would return it.
func TestDrainingQueuesTakesLinearTime(t *testing.T) {
	const each = 20_000
	var under table
	var own writes
	queues := []Range{{From: "a", To: "b"}, {From: "b", To: "c"}, {From: "c", To: "d", Reverse: true}}
	for i := range each * len(queues) {
		under.put(fmt.Sprint(queues[i%len(queues)].From, i), []byte{})
	}
	last, taken := map[Range]string{}, map[string]bool{}
	for i := range each * len(queues) {
		queue := queues[i%len(queues)]
		key, _, ok := own.firstOver(&under, queue)
		if !ok || taken[key] {
			t.Fatalf("scan %d finds %q (%v)", i, key, ok)
		}
		if passed, ok := last[queue]; ok {
			own.put(passed, []byte{})
		}
		own.set(key, nil)
		last[queue], taken[key] = key, true
	}
}
