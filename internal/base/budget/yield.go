package budget

import "time"

const (
	// longestYield outlasts the repeats that follow a cut. A queue that stands for longer is not the background's doing.
	longestYield = 10 * time.Second
	// What has been used of that comes back this many times as fast. So overdue work has its floor for at least a quarter of the time.
	yieldRecovery = 3
)

// yield is the time for which background work stands aside for calls that are held back. The zero value has all of it left.
type yield struct {
	askedUntil time.Duration
	used       time.Duration
}

// ask lasts for two periods, so that it covers the next whole one.
func (y *yield) ask(now time.Duration) { y.askedUntil = max(y.askedUntil, now+2*period) }

func (y *yield) active(now time.Duration) bool { return now < y.askedUntil && y.used < longestYield }

// count follows a period.
func (y *yield) count(began, ended time.Duration) {
	asked := min(max(y.askedUntil, began), ended) - began
	y.used = max(0, min(y.used+asked, longestYield)-yieldRecovery*(ended-began-asked))
}
