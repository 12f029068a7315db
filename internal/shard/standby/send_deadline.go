package standby

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/base/budget"
)

// A backlog that is overdue gets more of the budget, and no longer stands aside for calls. Only a cut puts that off, to twice its
// own length: the calls that have waited for the heal come first. The age of the copy must not. A starved home's is old too,
// and its leaders change so often that it would then never be due.
const soonestDue, latestDue = 10 * time.Second, 5 * time.Minute

// deadline says when a backlog is overdue.
type deadline struct {
	since   time.Duration // it has had work, and a standby to take that, from then on; or 0
	silence time.Duration // for how long this leader has been without its standby, since the copy was last current
}

// review runs at each tick.
func (d *deadline) review(now time.Duration, open, late bool) {
	switch {
	case !open:
		d.since, d.silence = 0, d.silence+sendEvery
	case late:
		d.since = cmp.Or(d.since, now)
	default:
		*d = deadline{}
	}
}

func (d *deadline) debt(now time.Duration) budget.Debt {
	return budget.DebtAfter(now-cmp.Or(d.since, now), min(max(2*d.silence, soonestDue), latestDue))
}
