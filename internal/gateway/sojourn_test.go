package gateway

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// sojourns is what became of the calls that arrived in one stretch of time.
type sojourns struct {
	served, refused int
	longest         time.Duration
}

// offerAt offers a mill a share of what it can carry.
func (m *mill) offerAt(share float64, length time.Duration) *sojourns {
	s := new(sojourns)
	for due, end := 0.0, m.now+length; m.now < end; m.run(ms, 0, 0) {
		for due += 5 * share; due >= 1; due-- {
			request, arrived := call(), m.now
			request.Key = "flood/counter/" + strconv.Itoa(int(m.g.Random()%crowdSize))
			m.g.Submit(m.now, request, func(r *wire.Reply) {
				if s.longest = max(s.longest, m.now-arrived); r.Error == nil {
					s.served++
				} else {
					s.refused++
				}
			})
		}
		m.route()
	}
	return s
}

// stall offers the same, while the hosts answer nothing.
func (m *mill) stall(share float64, length time.Duration) *sojourns {
	m.stalled = true
	defer func() { m.stalled = false }()
	return m.offerAt(share, length)
}

// A load just over the capacity would take minutes to overflow a queue of two seconds.
func TestNoQueueStands(t *testing.T) {
	for _, share := range []float64{1.02, 1.2, 3} {
		m := newMill(t)
		m.offerAt(0.5, 3*time.Second)
		m.offerAt(2, 900*ms)
		m.offerAt(share, 10*time.Second)
		got := m.offerAt(share, 5*time.Second)
		m.offerAt(0, 3*time.Second)
		if got.longest > 300*ms || got.served < 24_500 {
			t.Errorf("at %v times the capacity: %+v", share, got)
		}
	}
}

func TestABacklogThatDrainsIsCarried(t *testing.T) {
	m := newMill(t)
	m.offerAt(0.8, 5*time.Second)
	for i := range 3 {
		during := m.stall(0.8, 900*ms)
		after := m.offerAt(0.8, 8*time.Second)
		if during.refused+after.refused > 0 || after.longest < 500*ms {
			t.Fatalf("in stall %d: %+v, and after it: %+v", i, during, after)
		}
	}
}

func TestABurstIsCarriedHoweverSlowlyItsQueueDrains(t *testing.T) {
	m := newMill(t)
	m.offerAt(0.95, 8*time.Second)
	burst := m.offerAt(2, 1700*ms)
	after := m.offerAt(0.95, 30*time.Second)
	if last := m.offerAt(0.95, 5*time.Second); burst.refused+after.refused+last.refused > 0 || after.longest < 1500*ms {
		t.Errorf("in the burst: %+v, after it: %+v, and at last: %+v", burst, after, last)
	}
}

// Refusing them would fail a job that is being carried, and its repeats would take what the node has left.
func TestCallersWhoEachWaitForTheirAnswersAreNotRefused(t *testing.T) {
	const callers = 5000 // a second's work
	m := newMill(t)
	m.offerAt(0.9, 5*time.Second)
	underWay, refused := 0, 0
	for end := m.now + 20*time.Second; m.now < end; m.run(ms, 0, 0) {
		for range min(callers-underWay, 10) {
			request := call()
			request.Key = "flood/counter/" + strconv.Itoa(int(m.g.Random()%crowdSize))
			underWay++
			m.g.Submit(m.now, request, func(r *wire.Reply) {
				if underWay--; r.Error != nil || r.Congested {
					refused++
				}
			})
		}
		m.route()
	}
	if queued := m.g.byNamespace["flood"].queue.sojourn(m.now); refused > 0 || queued < 500*ms {
		t.Errorf("%d were refused or warned, and the oldest has been queued for %v", refused, queued)
	}
}

func TestABurstIsCarriedSoonAfterAnOverload(t *testing.T) {
	m := newMill(t)
	m.offerAt(2, 10*time.Second)
	m.offerAt(0.5, 3*time.Second)
	burst := m.offerAt(2, 700*ms)
	if after := m.offerAt(0.5, 3*time.Second); burst.refused+after.refused > 0 {
		t.Errorf("in the burst: %+v, and after it: %+v", burst, after)
	}
}
