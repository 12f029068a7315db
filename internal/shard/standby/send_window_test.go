package standby

import (
	"testing"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/shard/lead"
)

// takenBy returns the threads that the backlogs of twenty shards cost their holder in some seconds.
func takenBy(holder *budget.Budget, windows []pacedWindow, debt budget.Debt, from, until time.Duration, eachTrip func(now time.Duration)) float64 {
	const trip, weight, cost = 50 * time.Millisecond, 16 << 10, 400 * time.Microsecond
	accounts, spent := make([]budget.Account, len(windows)), time.Duration(0)
	for now, queue := from, time.Duration(0); now < until; now += trip {
		eachTrip(now)
		before := spent
		for i := range windows {
			w := &windows[i]
			for w.hasRoom(now, debt) {
				w.inFlight += weight
			}
			for ; w.inFlight > 0; w.inFlight -= weight {
				spent += cost
				w.rest(now+trip, holder.Charge(now, &accounts[i], cost, debt)-now)
				w.observe(now+trip, trip+queue)
			}
		}
		queue = max(0, queue+(spent-before)/4-trip) // it has four cores
	}
	return float64(spent) / float64(until-from)
}

func TestBacklogsKeepToTheBudgetOfAHolderThatLeadsManyShards(t *testing.T) {
	const nearlyDue = 0.99
	holder, windows := budget.New(lead.OneThread{}, 4), make([]pacedWindow, 20)
	if threads := takenBy(holder, windows, nearlyDue, 0, 5*time.Second, func(time.Duration) {}); threads < 1 {
		t.Errorf("an idle holder got %.2f threads of work", threads)
	}
	takenBy(holder, windows, nearlyDue, 5*time.Second, 6*time.Second, holder.Yield)
	if threads := takenBy(holder, windows, nearlyDue, 6*time.Second, 14*time.Second, holder.Yield); threads > 0.05 {
		t.Errorf("a holder whose calls are held back got %.2f threads of work", threads)
	}
	busy := func(now time.Duration) { holder.Observe(now, time.Second, time.Second) }
	takenBy(holder, windows, nearlyDue, 14*time.Second, 20*time.Second, busy)
	if threads := takenBy(holder, windows, nearlyDue, 20*time.Second, 50*time.Second, busy); threads < 0.24 || threads > 0.36 {
		t.Errorf("a holder at the floor for overdue work got %.2f threads of it", threads)
	}
}

// The actors of a backlog go on taking writes, all of which are lost with their home.
func TestAnOverdueBacklogKeepsItsWindowHoweverBusyItsHolderIs(t *testing.T) {
	var w pacedWindow
	w.rest(0, time.Second)
	if w.inFlight = 4 * leastPacedWindow; !w.hasRoom(time.Second, 1) {
		t.Errorf("an overdue backlog has a window of %d bytes", w.size)
	}
}
