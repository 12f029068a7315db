package client

import (
	"math/rand/v2"
	"testing"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

// Nothing reviews the limit here, since one that grew would hide a leak.
func TestALargeCallThatHasEndedGivesBackItsRoom(t *testing.T) {
	var l largeCalls
	intent := attempt.Intent{Op: wire.Op_CALL, Body: make([]byte, 1<<20)}
	for i := range 12 {
		r := &request{plan: attempt.New(intent, clock.Now(), wire.MaxTimeout, rand.Uint64)}
		if !l.enter(r, clock.Now()) {
			t.Fatalf("a call must wait, though all %d before it have ended", i)
		}
		l.leave(r)
	}
}
