package follow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// confirmations draws calls one by one, with a share from datacenter 1, and counts how often a trend toward that is confirmed.
func confirmations(share float64, calls int) (count int) {
	random, r := rand.New(rand.NewPCG(1, 1)), &trend{toward: 1}
	for range calls {
		one := []uint32{1, 0}
		if random.Float64() < share {
			one = []uint32{0, 1}
		}
		if v := r.add(time.Second, one); v != undecided {
			if r = (&trend{toward: 1}); v == confirmed {
				count++
			}
		}
	}
	return count
}

func TestOnlyAClearMajorityAddsUp(t *testing.T) {
	const calls = 1_000_000
	if even, most := confirmations(0.5, calls), confirmations(0.9, calls); even > 1 || most < calls/50 {
		t.Errorf("in a million calls, even callers confirm %d trends, and nine in ten confirm %d", even, most)
	}
}

func TestCallsOfLongAgoConfirmNothing(t *testing.T) {
	r := &trend{toward: 1}
	if r.add(0, []uint32{0, 1000}); r.add(forgetAfter, []uint32{0, 1}) != refuted {
		t.Error("one call confirms a trend that had ended")
	}
}
