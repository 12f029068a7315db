package host

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTableAgreesWithAMap(t *testing.T) {
	var got table
	want := map[string][]byte{}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 40_000 {
		key := fmt.Sprint(random.IntN(1000))
		if growing := step/10_000%2 == 0; growing && random.IntN(4) > 0 {
			want[key] = fmt.Append(nil, step)
			got.put(key, want[key])
		} else {
			delete(want, key)
			got.delete(key)
		}
		if step%100 != 0 {
			continue
		}
		keys := slices.Sorted(maps.Keys(want))
		from, _ := slices.BinarySearch(keys, key)
		if e, ok := got.ceiling(key); ok != (from < len(keys)) || ok && e.key != keys[from] {
			t.Fatalf("step %d: ceiling(%q) = %q, %v", step, key, e.key, ok)
		}
		var all []string
		for key, value := range got.all() {
			if all = append(all, key); !slices.Equal(value, want[key]) {
				t.Fatalf("step %d: %q is %q, want %q", step, key, value, want[key])
			}
		}
		if !slices.Equal(all, keys) {
			t.Fatalf("step %d: keys are %q, want %q", step, all, keys)
		}
	}
}
