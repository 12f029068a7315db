package budget

import "time"

const (
	// longestYield outlasts the repeats that follow a cut. A queue that stands for longer is not the background's doing.
	longestYield = 10 * time.Second
	// What has been used of that comes back this many times as fast. So work stands aside for at most three quarters of the time.
	yieldRecovery = 3
	// Debts count again gradually, over this long. Their floor may be what made the queue, and would make the next at once.
	debtReturn = 10 * time.Second
)

// yield is the time for which background work stands aside for calls that are held back. The zero value has all of it left.
type yield struct {
	askedUntil time.Duration
	used       time.Duration
}

// ask lasts for two periods, so that it covers the next whole one.
func (y *yield) ask(now time.Duration) { y.askedUntil = max(y.askedUntil, now+2*period) }

func (y *yield) active(now time.Duration) bool { return now < y.askedUntil && y.used < longestYield }

// counted returns how much of a debt raises the floor. A queue that stays, or keeps returning, brings it all back.
func (y *yield) counted(now time.Duration, debt Debt) Debt {
	if y.askedUntil == 0 {
		return debt
	}
	return debt * max(DebtAfter(now-y.askedUntil, debtReturn), DebtAfter(y.used-longestYield/2, longestYield/2))
}

// count follows a period.
func (y *yield) count(began, ended time.Duration) {
	asked := min(max(y.askedUntil, began), ended) - began
	y.used = max(0, min(y.used+asked, longestYield)-yieldRecovery*(ended-began-asked))
}
