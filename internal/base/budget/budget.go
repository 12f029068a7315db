// Package budget decides how much of a node's time goes to background work: whatever no caller is waiting for. It is pure.
//
// Without it only calls are ever held back. A gateway sees Saves wait and refuses calls, the background takes the time that
// they gave up, and the node stays full. A pacer for each kind of work does not help, since none knows of the others.
//
// So a node has one rate, in threads: seconds of work for each second. It follows how long calls wait at the node's leaders.
// It falls by a third in each period in which they were late, and rises by an eighth in each in which some work had to rest.
// It never falls below a floor, so all work ends. Each piece of work has an Account, and those in use share the rate.
// Work that is overdue gets a larger share, and raises the floor.
//
// A node's own calls do not show all the harm. What it writes is also logged by two neighbours, and its commits need only the
// quicker one. So gateways call Yield while calls are held back anywhere in the datacenter, and for some seconds the work then all
// but stops, unless its Account says otherwise. journal/background-budget.md has the measurements.
package budget

import (
	"slices"
	"time"
)

const (
	period = 100 * time.Millisecond

	// These are in threads, for a node of coresPerUnit cores or fewer. A larger one has more in proportion.
	yieldRate, floorRate, overdueFloorRate, firstRate = 0.005, 0.05, 0.3, 0.25
	coresPerUnit                                      = 4
	// ceilingShare of the cores is the most, even with no call in sight. A read never reaches a leader, so its wait is not seen.
	ceilingShare = 0.5

	// overdueWeight is the share of an overdue account, where one with no debt has 1.
	overdueWeight = 8
	// burst is the unused time that an account may make up for, since its timer may fire late.
	burst = 5 * time.Millisecond
	// longestRest bounds the price of one step. The process may have been paused in the middle of it.
	longestRest = time.Second
)

// Locker is sync.Locker.
type Locker interface {
	Lock()
	Unlock()
}

// Debt says how pressing some work is, from 0 if it can wait to 1 if it is overdue.
type Debt float64

// DebtAfter returns the debt of work that has waited for age, and is overdue at due.
func DebtAfter(age, due time.Duration) Debt { return Debt(min(1, max(0, float64(age)/float64(due)))) }

// Account is one piece of work's standing with a Budget. The zero value is ready to use, and it needs no closing.
type Account struct {
	// Patient work gains nothing by ending sooner. While it has no debt its rests do not raise the rate, which would turn it into bursts.
	// It keeps its floor through a Yield: it is the upkeep of calls' own writes, and those would stop if it did.
	Patient bool
	// Insistent work keeps its floor through a Yield too. It is for work that loses data if it is put off.
	Insistent bool

	readyAt time.Duration
	debt    Debt
	listed  bool
}

func (a *Account) weight() float64 { return 1 + (overdueWeight-1)*float64(a.debt) }

// Budget is shared by all of a node's leaders, and by its store.
type Budget struct {
	mu            Locker
	unit, ceiling float64

	rate     float64
	accounts []*Account // those in use
	weights  float64    // their sum
	delay    delay
	yield    yield
	total    time.Duration
	yielded  time.Duration

	began  time.Duration // the period
	spent  time.Duration // in it
	rested bool          // an account was made to wait in it
}

// New returns the budget of a node with so many cores.
func New(mu Locker, cores int) *Budget {
	unit := max(1, float64(cores)/coresPerUnit)
	return &Budget{mu: mu, unit: unit, ceiling: ceilingShare * float64(max(1, cores)), rate: firstRate * unit}
}

// Observe takes the longest that a call waited in one turn of a leader, and how long a queue of calls has been standing there.
func (b *Budget) Observe(now, wait, standing time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	b.delay.add(wait, standing)
}

// Yield says that calls are being held back, or are about to be. It must be repeated in each period for as long as that lasts.
func (b *Budget) Yield(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	if b.yield.ask(now); b.yield.active(now) {
		b.rate = b.floorFor(now, 0)
	}
}

// Charge counts work that began at now, and returns when the account may do more.
func (b *Budget) Charge(now time.Duration, a *Account, cost time.Duration, debt Debt) (readyAt time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	if a.listed {
		b.weights -= a.weight()
	} else {
		a.listed, b.accounts = true, append(b.accounts, a)
	}
	a.debt = min(1, max(0, debt))
	b.weights += a.weight()
	b.rate = max(b.rate, b.floorFor(now, a.debt))
	b.spent, b.total = b.spent+cost, b.total+cost

	rate := b.rate
	if a.Patient || a.Insistent {
		rate = max(rate, b.usualFloor(a.debt))
	}
	rest := time.Duration(float64(cost) * b.weights / a.weight() / rate)
	a.readyAt = min(max(a.readyAt, now-burst)+rest, now+longestRest)
	b.rested = b.rested || a.readyAt > now+cost && (!a.Patient || a.debt > 0)
	return a.readyAt
}

func (b *Budget) floorFor(now time.Duration, debt Debt) float64 {
	if b.yield.active(now) {
		return b.unit * yieldRate
	}
	return b.usualFloor(b.yield.counted(now, debt))
}

func (b *Budget) usualFloor(debt Debt) float64 {
	return b.unit * (floorRate + (overdueFloorRate-floorRate)*float64(debt))
}

// advance ends the period if it is time. Leaders read the clock on their own threads, so now may go back a little.
func (b *Budget) advance(now time.Duration) {
	elapsed := now - b.began
	if elapsed < period {
		return
	}
	b.yield.count(b.began, now)
	floor, yields := b.floorFor(now, b.dropIdleAccounts(now)), b.yield.active(now)
	used, first := float64(b.spent)/float64(elapsed), firstRate*b.unit
	// Timers fire late and steps come whole, so work at the floor may be a little over it.
	switch verdict := b.delay.judge(used <= 1.5*floor && !yields); {
	case yields:
		b.rate, b.yielded = floor, b.yielded+elapsed
	case verdict == late:
		b.rate = min(b.rate, used) * 2 / 3
	case b.rested && verdict == noCalls:
		b.rate *= 2
	case b.rested || b.rate < first:
		b.rate *= 9.0 / 8
	case used < b.rate/2: // a rate that goes unused has not been shown to be harmless
		b.rate = max(first, b.rate/2)
	}
	b.rate = min(max(b.rate, floor), b.ceiling)
	b.began, b.spent, b.rested = now, 0, false
}

// dropIdleAccounts returns the highest debt of those that are left.
func (b *Budget) dropIdleAccounts(now time.Duration) (highest Debt) {
	b.weights = 0
	b.accounts = slices.DeleteFunc(b.accounts, func(a *Account) bool {
		if a.listed = a.readyAt > now-period; a.listed {
			b.weights, highest = b.weights+a.weight(), max(highest, a.debt)
		}
		return !a.listed
	})
	return highest
}

// Stats is for metrics.
type Stats struct {
	Rate  float64       // in threads
	Spent time.Duration // since the start
	Delay time.Duration // of calls, in the last period

	Yielded time.Duration // since the start
}

// Stats returns the present figures.
func (b *Budget) Stats(now time.Duration) Stats {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	return Stats{Rate: b.rate, Spent: b.total, Delay: b.delay.last, Yielded: b.yielded}
}
