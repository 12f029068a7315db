package changes

import (
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// An answer is also encoded, passed on and sent, on other threads. These stand for that.
const answerCost, byteCost = 200 * time.Microsecond, 2 * time.Nanosecond

// Meter charges an archive's reads to the node's budget. They are made aside, where a lead.Job cannot run and nothing may wait.
// So the answer says how long the archive is to rest.
type Meter struct {
	t       *lead.Term
	account budget.Account
}

// Start is called aside, before the work for a question. Give the answer to what it returns.
func (m *Meter) Start(question *wire.Backup) func(*wire.BackedUp) {
	if question.Debt == nil || m.t.Stopwatch == nil {
		return func(*wire.BackedUp) {}
	}
	began, debt := m.t.Stopwatch(), budget.Debt(0)
	if *question.Debt > 0 { // which leaves out NaN
		debt = budget.Debt(*question.Debt)
	}
	return func(answer *wire.BackedUp) {
		now := m.t.Stopwatch()
		cost := now - began + answerCost + time.Duration(answer.SizeVT())*byteCost
		answer.RestUs = uint64(max(0, m.t.Budget.Charge(began, &m.account, cost, debt)-now).Microseconds())
	}
}
