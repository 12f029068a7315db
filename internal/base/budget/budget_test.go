package budget

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	tick = 100 * time.Microsecond
)

// worker always has another step to do.
type worker struct {
	Account
	debt        Debt
	step        time.Duration
	next, spent time.Duration
}

// machine is a node of four cores. Its calls' waits follow from how busy the background has lately been.
type machine struct {
	budget  *Budget
	now     time.Duration
	workers []*worker
	load    float64 // of the background, in threads, over about 50 ms
	// calls is nil if there are none.
	calls func(load float64) (wait, standing time.Duration)
}

func newMachine() *machine { return &machine{budget: New(new(sync.Mutex), 4), now: time.Hour} }

func (m *machine) hire(debt Debt) *worker {
	w := &worker{debt: debt, step: ms / 2}
	m.workers = append(m.workers, w)
	return w
}

// run returns the threads that the background used.
func (m *machine) run(d time.Duration) float64 {
	var total time.Duration
	for end := m.now + d; m.now < end; m.now += tick {
		m.load *= 1 - float64(tick)/float64(50*ms)
		for _, w := range m.workers {
			if m.now >= w.next {
				w.next = max(m.now+w.step, m.budget.Charge(m.now, &w.Account, w.step, w.debt))
				w.spent, total, m.load = w.spent+w.step, total+w.step, m.load+float64(w.step)/float64(50*ms)
			}
		}
		if m.calls != nil && m.now%ms == 0 {
			wait, standing := m.calls(m.load)
			m.budget.Observe(m.now, wait, standing)
		}
	}
	return float64(total) / float64(d)
}

// withRoomFor gives calls that wait for the usual time, and much longer once the background takes more than room.
func withRoomFor(room float64, usual time.Duration) func(float64) (time.Duration, time.Duration) {
	return func(load float64) (time.Duration, time.Duration) {
		return usual + time.Duration(max(0, load/room-1)*float64(20*usual)), 0
	}
}

func wantBetween(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s: %.3f, want %.3f to %.3f", what, got, least, most)
	}
}

func TestAnIdleNodeSoonGivesHalfOfItsCores(t *testing.T) {
	m := newMachine()
	for range 8 {
		m.hire(0)
	}
	m.run(time.Second)
	wantBetween(t, "threads used", m.run(time.Second), 1.9, 2.1)
}

func TestTheBackgroundTakesTheRoomThatCallsLeave(t *testing.T) {
	for _, usual := range []time.Duration{ms, 30 * ms} {
		for _, room := range []float64{0.15, 0.5, 1.2} {
			m := newMachine()
			m.calls = withRoomFor(room, usual)
			m.run(10 * time.Second)
			for range 8 {
				m.hire(0)
			}
			m.run(3 * time.Second)
			wantBetween(t, "share of the room that was used", m.run(time.Minute)/room, 0.65, 1.1)
		}
	}
}

func TestItYieldsWithinASecond(t *testing.T) {
	m := newMachine()
	for range 8 {
		m.hire(0)
	}
	m.run(5 * time.Second)
	m.calls = withRoomFor(0.1, ms)
	m.run(time.Second)
	wantBetween(t, "threads used", m.run(time.Second), floorRate, 0.12)
}

// Gateways hold an overloaded node's queue steady, so its delay is the same whatever the background takes.
func TestAStandingQueueNeverBecomesUsual(t *testing.T) {
	m := newMachine()
	m.calls = func(float64) (time.Duration, time.Duration) { return 80 * ms, 60 * ms }
	w := m.hire(0)
	m.run(time.Minute)
	wantBetween(t, "threads used with no debt", m.run(10*time.Second), 0.9*floorRate, 1.1*floorRate)
	w.debt = 1
	wantBetween(t, "threads used when overdue", m.run(10*time.Second), 0.9*overdueFloorRate, 1.1*overdueFloorRate)
	w.debt = 0
	m.run(time.Second)
	wantBetween(t, "threads used once the debt is paid", m.run(10*time.Second), 0.9*floorRate, 1.1*floorRate)
}

func TestANoisyMachineIsNotHeldAtTheFloor(t *testing.T) {
	m, random := newMachine(), rand.New(rand.NewPCG(1, 2))
	var wait time.Duration
	m.calls = func(float64) (time.Duration, time.Duration) {
		if m.now%period == 0 {
			wait = 10*ms + time.Duration(random.ExpFloat64()*float64(10*ms))
		}
		return wait, 0
	}
	m.run(10 * time.Second)
	m.hire(0)
	wantBetween(t, "threads used", m.run(time.Minute), 4*floorRate, 1)
}

func TestAccountsShareByTheirDebtsAndNotByTheirSteps(t *testing.T) {
	m := newMachine()
	m.calls = func(float64) (time.Duration, time.Duration) { return 80 * ms, 60 * ms }
	small, large, overdue := m.hire(0), m.hire(0), m.hire(1)
	large.step = 10 * small.step
	m.run(time.Minute)
	wantBetween(t, "large steps over small ones", float64(large.spent)/float64(small.spent), 0.9, 1.1)
	wantBetween(t, "overdue work over other work", float64(overdue.spent)/float64(small.spent), 0.9*overdueWeight, 1.1*overdueWeight)

	m.workers = m.workers[:1]
	m.run(time.Second)
	wantBetween(t, "threads used by the last", m.run(10*time.Second), 0.9*floorRate, 1.1*floorRate)
	if n := len(m.budget.accounts); n != 1 {
		t.Errorf("%d accounts are kept, want 1", n)
	}
}

func TestAPauseInAStepCostsABoundedRest(t *testing.T) {
	m := newMachine()
	if rest := m.budget.Charge(m.now, new(Account), time.Minute, 0) - m.now; rest != longestRest {
		t.Errorf("the rest is %v, want %v", rest, longestRest)
	}
}

func TestPatientWorkRaisesTheRateOnlyOnceItHasADebt(t *testing.T) {
	for debt, rises := range map[Debt]bool{0: false, 0.1: true} {
		b, a := New(new(sync.Mutex), coresPerUnit), &Account{Patient: true}
		now := time.Duration(0)
		for now < 2*time.Second {
			now = b.Charge(now, a, time.Millisecond, debt)
		}
		if rate := b.Stats(now).Rate; rate > firstRate != rises {
			t.Errorf("with a debt of %v the rate came to %v", debt, rate)
		}
	}
}
