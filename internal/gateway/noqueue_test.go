package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// The leader is behind for a moment, as when it hears of the loss, and then has time for all. The lost host's calls wait for its lease.
func TestCallsThatWaitForALostHostKeepNoOtherOut(t *testing.T) {
	const behindFrom, lostFrom, end = 2700, 3000, 6000 // ms
	c := newCrowd(t)
	var longest time.Duration
	unserved := 0
	for step := range end {
		if step >= behindFrom && step < lostFrom {
			c.g.Receive(c.now, wire.Frame{From: self, Body: &wire.Answer{BacklogUs: 400_000}})
		}
		for i := range 4 {
			actor, arrived := (4*step+i)%crowdSize, c.now
			unserved += actor % 2
			c.g.Submit(c.now, callOf(actor), func(r *wire.Reply) {
				if actor%2 == 1 && r.Error == nil {
					unserved, longest = unserved-1, max(longest, c.now-arrived)
				}
			})
		}
		c.wait(ms)
		for _, f := range c.take() {
			if f.To == host2 || step < lostFrom {
				c.answer([]wire.Frame{f}, new(wire.Reply))
			}
		}
	}
	if unserved > 0 || longest > time.Second {
		t.Errorf("%d calls to the other host were not served, and the rest took up to %v", unserved, longest)
	}
}
