package sim

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/knownbug"
)

// No handler of the simulator harms its host. In these seeds faults kill an actor's host two or three times, and Berth then
// refuses the actor's calls: for 18 s in the first, which breaks P5, and for four hours in the second, as not retryable.
// A seed takes another course once Berth changes, so the tests of this in package shard are the ones to keep.
func TestKilledHostsLockNoInnocentActorOut(t *testing.T) {
	knownbug.Expect(t, "innocent-quarantine")
	for _, seed := range []uint64{92000636, 19792301301927} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if err := Run(seed, nil).Err; err != nil {
				t.Errorf("%.700v", err)
			}
		})
	}
}
