package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A task that kills its host takes the host's other tasks with it, and each loses a try. If they all resumed together, they would
// all run out of tries together. So from their third loss they are quarantined: each waits for a different time, on a scale that
// is set by how long their runs have lasted. One that then outlives its probation has its tries back, and last tries take turns.
// See journal/bugs/task-kills-its-neighbours.md.
const (
	longestProbation = 5 * time.Minute // that is measured, since the time also counts any outage
	longestScatter   = time.Minute
	// A last try has this long to save that it has passed, before the next may kill the host.
	betweenLastTries   = time.Second
	longestLastTryWait = time.Hour
)

// resume is for a task that an earlier generation was running.
func (k *tasks) resume(t *task) {
	if now := k.after(0); t.RanAt != 0 {
		t.Probation, t.RanAt = max(t.Probation, min(2*(now-min(t.RanAt, now)), millis(longestProbation))), 0
	}
	probation := time.Duration(t.Probation) * time.Millisecond
	switch {
	case t.Tries >= k.maxTries():
		k.s.noteFailing(k.a.key, true)
		k.endLater(t, nil, wire.Errorf(wire.CodeTaskFailed, "the task's host was lost in the last of its %d tries", t.Tries))
	case t.Tries < keptFailing:
		k.start(t)
	case t.Tries+1 == k.maxTries():
		k.quarantine(t, k.s.cfg.Trials.reserveLastTry(k.s.now, probation+betweenLastTries))
	default:
		share := time.Duration(t.id[t.Tries%wire.IDLength]%16 + 1)
		k.quarantine(t, max(backOff(t.Tries), min(4*probation, longestScatter))*share/16)
	}
}

func (k *tasks) quarantine(t *task, wait time.Duration) {
	t.Due, t.Error = k.after(wait), wire.Errorf(wire.CodeUnavailable, "the task is quarantined, since its host was lost in try %d", t.Tries)
	k.change(t)
}

// beginProbation is called as a run starts.
func (r *TaskRun) beginProbation() {
	if t := r.task; t.Tries > 1 {
		t.RanAt = r.k.after(0)
	}
}

// probationEnd returns when the present run will have shown that its task kills no hosts, or wire.NeverDue if it need not.
func (t *task) probationEnd() uint64 {
	if t.run == nil || t.RanAt == 0 || t.Probation == 0 {
		return wire.NeverDue
	}
	return t.RanAt + t.Probation
}

// checkProbation doubles the next probation, or a task that only takes longer to kill its hosts would never run out of tries.
func (r *TaskRun) checkProbation() {
	if t := r.task; t.probationEnd() <= r.k.rungAt {
		t.Tries, t.Error, t.RanAt, t.Probation = 1, nil, 0, 2*t.Probation
		r.k.change(t)
	}
}

// reserveLastTry returns how long a task must wait, so as to have the host to itself among those on their last tries for some time.
func (t *TrialSlot) reserveLastTry(now, length time.Duration) (wait time.Duration) {
	if t != nil {
		t.locked(func() {
			wait = max(t.lastTriesUntil-now, 0) % longestLastTryWait
			t.lastTriesUntil = now + wait + length
		})
	}
	return wait
}
