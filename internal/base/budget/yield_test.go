package budget

import (
	"testing"
	"time"
)

// heldBack has a gateway ask for room whenever asks says so. The node's own calls are prompt.
func (m *machine) heldBack(asks func() bool) {
	m.calls = func(float64) (time.Duration, time.Duration) {
		if m.now%(25*ms) == 0 && asks() {
			m.budget.Yield(m.now)
		}
		return ms, 0
	}
}

func TestOverdueWorkStandsAsideForCallsThatAreHeldBack(t *testing.T) {
	m, held := newMachine(), false
	m.heldBack(func() bool { return held })
	for range 8 {
		m.hire(1)
	}
	m.run(5 * time.Second)
	wantBetween(t, "threads used before", m.run(time.Second), 1.9, 2.1)
	held = true
	m.run(period)
	wantBetween(t, "threads used while calls are held back", m.run(8*time.Second), 0.7*yieldRate, 1.2*yieldRate)
	wantBetween(t, "seconds yielded", m.budget.Stats(m.now).Yielded.Seconds(), 7.9, 8.2)
	held = false
	m.run(3 * time.Second)
	wantBetween(t, "threads used afterwards", m.run(time.Second), 1.9, 2.1)
}

func TestAQueueThatLastsDoesNotStarveOverdueWork(t *testing.T) {
	for _, gap := range []time.Duration{0, 300 * ms} {
		m := newMachine()
		m.heldBack(func() bool { return m.now%(5*time.Second) >= gap })
		m.hire(1)
		m.run(2 * longestYield)
		wantBetween(t, "threads used", m.run(time.Minute), overdueFloorRate*3/4, 1)
	}
}

func TestWorkStandsAsideAgainAfterALastingQueueHasEnded(t *testing.T) {
	m, held := newMachine(), true
	m.heldBack(func() bool { return held })
	m.hire(1)
	m.run(time.Minute)
	held = false
	m.run(longestYield/yieldRecovery + time.Second)
	held = true
	m.run(period)
	wantBetween(t, "threads used", m.run(9*time.Second), 0.7*yieldRate, 1.2*yieldRate)
}

// Otherwise the background could afterwards slow calls by as much, and pass for harmless.
func TestTheDelayOfCallsThatAreHeldBackDoesNotBecomeUsual(t *testing.T) {
	m := newMachine()
	m.calls = withRoomFor(0.5, ms)
	m.run(10 * time.Second)
	m.calls = func(float64) (time.Duration, time.Duration) {
		m.budget.Yield(m.now)
		return 300 * ms, 0
	}
	m.run(3 * time.Second)
	m.calls = withRoomFor(0.5, ms)
	for range 8 {
		m.hire(1)
	}
	m.run(3 * time.Second)
	wantBetween(t, "share of the room that was used", m.run(10*time.Second)/0.5, 0.65, 1.1)
}

// A flush that rested for a second at each step would let the buffers fill, and stop the very calls that wait.
func TestUpkeepAndInsistentWorkDoNotStandAside(t *testing.T) {
	for _, account := range []Account{{Patient: true}, {Insistent: true}} {
		m := newMachine()
		m.heldBack(func() bool { return true })
		m.hire(1).Account = account
		wantBetween(t, "threads used", m.run(5*time.Second), 0.9*overdueFloorRate, 1.1*overdueFloorRate)
	}
}

// The floor for overdue work is five times what this node can spare. A queue forms at the excess, and drains at the room.
func TestAnOverdueFloorThatIsTooHighNeverUsesUpTheYield(t *testing.T) {
	const room = 0.06
	m, queue, longest := newMachine(), 0.0, 0.0 // in seconds of a thread
	m.calls = func(load float64) (time.Duration, time.Duration) {
		queue = max(0, queue+(load-room)*ms.Seconds())
		if longest = max(longest, queue); queue > 0.03 {
			m.budget.Yield(m.now)
		}
		return 80 * ms, 60 * ms
	}
	m.hire(1)
	wantBetween(t, "share of the room that was used", m.run(2*time.Minute)/room, 0.8, 1.1)
	wantBetween(t, "the longest queue", longest, 0, 0.06)
}
