package host

import (
	"slices"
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
	// The hook for a task's end is put off as an alarm is that has killed two hosts, and four times as long after each further one.
	firstHookQuarantine, longestHookQuarantine = 18 * time.Second, 24 * time.Hour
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
		t.RanAt, r.suspicion.notesSteps = r.k.after(0), true
	} else {
		t.Suspects = nil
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
		t.Suspects, r.suspicion = nil, suspicion{}
		r.k.change(t)
	}
}

// suspicion keeps one step's success from giving tries back while another may be about to kill the host again.
type suspicion struct {
	notesSteps bool     // the run is not the task's first try, so each step is saved as a suspect before its code starts
	progressed bool     // a step has finished
	awaited    []string // the suspects at that time. Later ones do not count, or steps that overlap would never clear the task.
}

func (st *Step) suspectID() string { return st.key()[:8] }

// suspect precedes the Save that a step's try waits for.
func (st *Step) suspect() {
	if r, t := st.run, st.run.task; r.suspicion.notesSteps && !slices.Contains(t.Suspects, st.suspectID()) {
		t.Suspects = append(t.Suspects, st.suspectID())
		r.k.change(t)
	}
}

// clear follows the end of a step's try. Its caller saves the task's record.
func (st *Step) clear() {
	if t := st.run.task; len(t.Suspects) > 0 {
		id := st.suspectID()
		t.Suspects = slices.DeleteFunc(t.Suspects, func(other string) bool { return other == id })
	}
}

// noteProgress is called when a step has finished.
func (r *TaskRun) noteProgress() {
	s, t := &r.suspicion, r.task
	if !s.progressed {
		s.progressed, s.awaited = true, slices.Clone(t.Suspects)
	}
	for len(s.awaited) > 0 && !slices.Contains(t.Suspects, s.awaited[0]) {
		s.awaited = s.awaited[1:]
	}
	if t.Error = nil; len(s.awaited) == 0 {
		t.Tries, t.RanAt, t.Probation = 1, 0, 0
	}
}

// acquit is called when the task's function has returned, and so has killed no host.
func (r *TaskRun) acquit() {
	if r.task.Suspects = nil; r.suspicion.progressed && len(r.suspicion.awaited) > 0 {
		r.noteProgress()
	}
}

// admitHook counts a run of the hook for a task's end before it starts, or puts it off if it has kept losing its hosts.
// The home cannot do that, since the Ring that leads to the hook has been answered by then.
func (k *tasks) admitHook(t *task) bool {
	k.change(t)
	if t.Due == 0 && t.HookRuns >= 2 {
		t.Due = k.after(min(firstHookQuarantine<<(2*min(t.HookRuns-2, 8)), longestHookQuarantine))
		k.s.noteFailing(k.a.key, true)
		return false
	}
	t.Due, t.HookRuns = 0, t.HookRuns+1
	return true
}

// excuseHooks is for a stop in good order, which may come before a hook has had its turn.
func (k *tasks) excuseHooks() {
	for _, t := range k.open {
		if t.hooking && t.HookRuns > 0 {
			t.HookRuns--
			k.change(t)
		}
	}
}

// excuseDismissal gives back what the last generation would have, if it had been let stop in good order. The next change saves that.
func (k *tasks) excuseDismissal() {
	for _, t := range k.open {
		switch {
		case t.Due != 0:
		case t.Ended():
			t.HookRuns = max(t.HookRuns, 1) - 1
		default:
			t.Tries, t.RanAt = max(t.Tries, 1)-1, 0
		}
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
