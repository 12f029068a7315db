package lead

import (
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/timer"
)

const (
	// byteCost is charged for each byte that a job writes. It stands for what follows on other threads: three logs, and their
	// flushes and compactions.
	byteCost = 20 * time.Nanosecond
	// untimedCost is charged for a step if the term has no Stopwatch.
	untimedCost = 500 * time.Microsecond
	// A job waits while it has this much uncommitted, or far less if the store lags. Saves cannot overtake what is already in the log.
	maxUncommittedByJob = 512 << 10
	// A job that finds the store behind tries again after this long.
	storeRetry = 5 * time.Millisecond
)

// Job is background work: something that no caller is waiting for, done in steps as the node's budget allows.
// Its owner sets Step, and then calls Term.Background. It must not be copied after that.
type Job struct {
	// Step does about half a millisecond of the work. It calls Background again if there is more.
	Step func()
	// Debt is optional, and may be changed at any time.
	Debt budget.Debt

	timer       timer.Timer
	account     budget.Account
	readyAt     time.Duration
	uncommitted int
	caused      time.Duration
}

// Background has a job's Step called once: after the given time, and then as soon as the node can afford it. It replaces any
// earlier call that is still waiting. A job takes at most one step in a turn, and none while the store is far behind.
func (t *Term) Background(j *Job, after time.Duration) {
	if j.timer.Fire == nil {
		j.timer.Fire = func() { t.takeStep(j) }
	}
	t.Timers.Set(&j.timer, max(t.Now+after, j.readyAt))
}

// Cancel takes back a call of Background, if that is still waiting.
func (t *Term) Cancel(j *Job) { t.Timers.Stop(&j.timer) }

func (t *Term) takeStep(j *Job) {
	switch {
	case t.Now < j.readyAt: // the last step asked for this one before it had been charged
		t.Timers.Set(&j.timer, j.readyAt)
	case t.Congested() || j.uncommitted >= maxUncommittedByJob || j.uncommitted >= leastLagging && t.Lagging():
		t.Timers.Set(&j.timer, t.Now+storeRetry)
	default:
		t.Charge(j, j.Step)
	}
}

// Charge does work for a job at once, and counts it against the job's next steps. It is for what arrives in a frame.
// To slow the sender, answer that frame from the job's Step.
func (t *Term) Charge(j *Job, work func()) {
	cost, before := untimedCost, t.written()
	if t.Stopwatch == nil {
		work()
	} else {
		began := t.Stopwatch()
		work()
		cost = t.Stopwatch() - began
	}
	cost, j.caused = cost+j.caused, 0
	bytes := t.written() - before
	if bytes > 0 {
		j.uncommitted += bytes
		t.newest().jobs = append(t.newest().jobs, jobBytes{j, bytes})
	}
	j.readyAt = max(t.Now+1, t.Budget.Charge(t.Now, &j.account, cost+time.Duration(bytes)*byteCost, j.Debt))
}

// Insist sets budget.Account.Insistent.
func (j *Job) Insist(insistent bool) { j.account.Insistent = insistent }

// Causes counts, within a job's step, what that sets in motion: work in later turns, and bytes that will be copied.
func (j *Job) Causes(work time.Duration, bytes int64) {
	j.caused += work + time.Duration(bytes)*byteCost
}

// Rest returns for how long a job's work so far keeps it from doing more.
func (t *Term) Rest(j *Job) time.Duration { return max(0, j.readyAt-t.Now) }

// jobBytes is what a job has written in one batch, or up to it.
type jobBytes struct {
	job   *Job
	bytes int
}

// written counts the bytes of the term's batches.
func (t *Term) written() int { return t.proposedBytes + t.Unproposed() }

// CallWaited says that a call's work has waited so long, for the leader or for a commit.
func (t *Term) CallWaited(wait time.Duration) {
	t.callWait = max(t.callWait, wait, 1)
}

// ReportCallWait ends a turn. It tells the budget how calls fared, if the turn had any.
func (t *Term) ReportCallWait() {
	if t.callWait > 0 {
		t.Budget.Observe(t.Now, t.callWait, t.Queueing)
		t.callWait = 0
	}
}
