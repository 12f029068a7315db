package sockets

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestASweepClosesManyConnectionsAtOnceUnlessTheirHooksAreSlow(t *testing.T) {
	for roundTrip, want := range map[time.Duration]int{80 * time.Millisecond: maxSweepWindow, 2 * time.Second: 1} {
		s := newStory(t)
		s.all.Receive(wire.Frame{Body: &wire.Sweep{Key: "default/room/k", Party: "gone"}})
		left, widest := 500, 0
		for len(s.calls) > 0 {
			calls := s.calls
			s.calls, s.now, widest = nil, s.now+roundTrip, max(widest, len(calls))
			for _, done := range calls {
				done(&wire.Reply{Body: make([]byte, min(left, 1))})
				left = max(left-1, 0)
			}
		}
		if left != 0 || widest != want || len(s.all.sweeping) != 0 {
			t.Errorf("at %v a call: %d were under way at once, %d connections are left, and %v are being swept", roundTrip, widest, left, s.all.sweeping)
		}
	}
}
