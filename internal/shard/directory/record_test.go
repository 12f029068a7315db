package directory

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func TestTheFilterRulesOutOnlyKeysThatHaveNoBinding(t *testing.T) {
	const stored, written = (1 + 2 + 4) * keysPerMiss, 4 * firstLayerWords * keysPerWord // three scans
	var disk storedBindings
	for i := range stored {
		disk.bindings = append(disk.bindings, &wire.Binding{Key: fmt.Sprintf("stored-%04d", i)})
	}
	term := &lead.Term{Config: lead.Config{Reader: disk}}

	var f filter
	for i := range written {
		f.add(wire.HashKey(fmt.Sprint("written-", i)))
	}
	for misses := 0; !f.scanned; misses++ {
		if misses == stored/keysPerMiss {
			t.Fatalf("%d misses have not scanned %d keys", misses, stored)
		}
		f.extend(term)
		for _, b := range disk.bindings {
			if f.rulesOut(b.Key) {
				t.Fatalf("%s is ruled out, with the scan at %q", b.Key, f.next)
			}
		}
	}

	doubted := 0
	for i := range written {
		if key := fmt.Sprint("written-", i); f.rulesOut(key) {
			t.Fatalf("%s is ruled out", key)
		}
		if !f.rulesOut(fmt.Sprint("new-", i)) {
			doubted++
		}
	}
	if doubted > written/50 {
		t.Errorf("%d of %d new keys are not ruled out", doubted, written)
	}
}
