package host

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Limits on tasks.
const (
	// MaxTasks bounds an actor's unfinished tasks, with those whose hook for their end has yet to succeed.
	MaxTasks = 64
	// MaxEndedTasks bounds how many others it keeps. The oldest go first.
	MaxEndedTasks = 1 << 10
	// MaxTaskValue bounds the bytes of an input, a result or an event, and MaxTaskBytes all of one task's together.
	MaxTaskValue = wire.MaxBody - 1<<10
	MaxTaskBytes = 16 << 20

	// DefaultTaskTries and DefaultKeepTasks are for a Kind that sets no other.
	DefaultTaskTries = 5
	DefaultKeepTasks = time.Hour
)

const (
	// sweepPerSave bounds the entries that one Save deletes for tasks that have ended.
	sweepPerSave = 1000
	// leaseGone is how long after the end of its lease a host takes its tasks to run elsewhere. Nobody may be able to tell it so.
	leaseGone = 3150 * time.Millisecond
	// unknownTaskWait is how long a host puts off a task whose name it does not know.
	unknownTaskWait = 10 * time.Second
	// A task or an alarm has kept failing after so many tries. The status says so for longer than any back-off.
	keptFailing = 3
	failingFor  = 11 * time.Minute
)

// TaskDriver is a Driver whose kinds may have tasks.
type TaskDriver interface {
	// RunTask has a task's function run, and its end reported to Shard.FinishTask.
	RunTask(*TaskRun)
}

// TaskRun is one run of a task's function. Its exported fields never change.
type TaskRun struct {
	ID, Name          string
	Input             []byte
	ActorKey, ActorID string
	Generation        uint64
	Kind              *Kind

	k         *tasks
	task      *task
	over      bool
	onEnd     func()
	names     map[string]int // of the steps that it has begun: the place of each in that order, or 0 if it may be begun again
	begun     int
	steps     []*Step // that are not done
	activeAt  time.Duration
	suspicion suspicion

	voided       bool     // see voidEarlier
	failures     []uint32 // the orders of the steps that have failed for good, sorted; nil until rank needs them
	heldFailures int      // see TookFailure
}

// OnEnd has f called once nothing that the run does can take effect, which may be at once. f must not block or call the Shard.
func (r *TaskRun) OnEnd(f func()) {
	if r.onEnd = f; r.over {
		f()
	}
}

// inRun delivers an event of a run, and reports whether the run was still going.
func (s *Shard) inRun(now time.Duration, r *TaskRun, event func()) bool {
	if s.setTime(now); r.over {
		return false
	}
	s.engage(r.k.a)
	event()
	s.advance(r.k.a)
	s.advanceTrials()
	return true
}

func (k *tasks) maxTries() uint32 { return uint32(cmp.Or(k.a.kind.TaskTries, DefaultTaskTries)) }

func backOff(failures uint32) time.Duration {
	return min(firstBackOff<<min(max(failures, 1)-1, 20), longestBackOff)
}

// final reports whether another try would be of no use.
func final(err *wire.Error) bool {
	return err.Code == wire.CodeBadRequest || err.Code == wire.CodeTooLarge
}

// start begins a run. Its try is saved first, so a task that kills its hosts kills only so many.
func (k *tasks) start(t *task) {
	k.change(t)
	t.Due = 0
	switch a := k.a; {
	case !k.serving():
		k.awaitsRing = true
	case !slices.Contains(a.kind.Tasks, t.Name): // a host of another deploy may know it
		t.Due, t.Error = k.after(unknownTaskWait), wire.Errorf(wire.CodeUnknownMethod, "%s has no task %q", a.kind.Name, t.Name)
		k.s.noteFailing(a.key, true)
	default:
		r := &TaskRun{
			ID: t.id, Name: t.Name, ActorKey: a.key, ActorID: a.id, Generation: a.generation, Kind: a.kind,
			k: k, task: t, names: map[string]int{}, activeAt: k.s.now,
		}
		t.Tries++
		t.run = r
		r.beginProbation()
		k.s.tasks.runs++
		launch := func() {
			if !r.over {
				r.Input, _ = t.values.get(wire.TaskInput)
				k.s.driver.(TaskDriver).RunTask(r)
			}
		}
		k.whenRead(t, func() {
			if k.serving() {
				k.onceSaved(launch)
			}
		})
	}
}

// abort ends a task's run, if it has one.
func (k *tasks) abort(t *task) {
	r := t.run
	if r == nil {
		return
	}
	t.run, r.over, t.RanAt = nil, true, 0
	k.s.tasks.runs--
	k.a.lastUsed = k.s.now
	if r.onEnd != nil {
		r.onEnd()
	}
	for _, st := range r.steps {
		st.abort()
	}
	r.steps = nil
}

// interrupt ends every run through no fault of its own, so that costs no try.
func (k *tasks) interrupt() {
	for _, t := range k.open {
		endIsDropped := k.halted && t.ending && !t.Ended()
		if (t.run != nil || endIsDropped) && t.Due == 0 {
			t.Tries--
			k.awaitsRing = true
			k.change(t)
		}
		k.abort(t)
	}
}

// stop is called when the generation starts to stop in good order.
func (k *tasks) stop() {
	if k != nil {
		k.halted = true
		k.interrupt()
		k.excuseHooks()
		k.drop()
	}
}

// drop ends all that is under way, and writes nothing.
func (k *tasks) drop() {
	if k == nil {
		return
	}
	k.halted = true
	for _, t := range k.open {
		k.abort(t)
	}
	for _, calls := range k.callers.all {
		k.s.dropOutcalls(calls)
	}
	k.forSave, k.forRoom, k.forTurn, k.callers = nil, nil, nil, stepCalls{}
}

// interruptTasks stops the tasks of a host that is cut off, which would otherwise go on working, and paying, for nothing.
func (s *Shard) interruptTasks() {
	if s.tasks.runs == 0 || s.now-leaseGone < s.leasedUntil {
		return
	}
	s.eachActor(func(a *actor) {
		if a.tasks != nil {
			a.tasks.interrupt()
		}
	})
}

// FinishTask takes what a task's function returned. An error costs a try, or ends the task if it is bad_request or too_large.
func (s *Shard) FinishTask(now time.Duration, r *TaskRun, result []byte, err *wire.Error) {
	s.inRun(now, r, func() { r.finish(result, err) })
}

func (r *TaskRun) finish(result []byte, err *wire.Error) {
	k, t := r.k, r.task
	if err == nil {
		err = checkTaskValue("a task's result", result)
	}
	if err == nil && len(result) > t.valueBytes { // or else it takes the place of more
		err = k.mayGrow(len(result))
	}
	r.voidEarlier()
	r.acquit()
	k.abort(t)
	if err != nil && t.Tries >= keptFailing {
		k.s.noteFailing(k.a.key, true)
	}
	switch {
	case err == nil:
		k.endLater(t, result, nil)
	case final(err) || t.Tries >= k.maxTries() && !passing(err):
		k.endLater(t, nil, &wire.Error{Code: wire.CodeTaskFailed, Detail: err.Detail})
	default:
		t.Due, t.Error = k.after(backOff(t.Tries)), err
		k.change(t)
	}
}

// endLater has a task with no run complete or fail, unless a handler cancels it first.
func (k *tasks) endLater(t *task, result []byte, err *wire.Error) {
	t.ending = true
	k.betweenTurns(func() {
		switch {
		case t.Ended():
		case err != nil:
			k.end(t, wire.TaskRecord_FAILED, err)
		default:
			k.put(t, wire.TaskResult, present(result))
			k.end(t, wire.TaskRecord_COMPLETED, nil)
		}
	})
}

func (k *tasks) end(t *task, status wire.TaskRecord_Status, err *wire.Error) {
	k.abort(t)
	k.change(t)
	k.markEnded(t, status, err)
	k.windUp(t)
}

func (k *tasks) markEnded(t *task, status wire.TaskRecord_Status, err *wire.Error) {
	t.Status, t.Error, t.EndedAt, t.HookOwed = status, err, k.after(0), k.a.kind.TaskEnds != nil
	t.Due, t.Tries, t.Retries = 0, 0, nil
	if !t.changed {
		t.changed, k.changed = true, append(k.changed, t)
	}
}

// windUp tells an ended task's waiters, and runs the hook for its end. A hook that fails is put off as an alarm is.
func (k *tasks) windUp(t *task) {
	if !k.serving() || !k.hasValues(t) {
		return
	}
	k.tellWaiters(t)
	if !t.HookOwed || t.hooking || t.Due > k.rungAt {
		return
	}
	told := func() {
		t.HookOwed, t.Due, t.Tries, t.HookRuns = false, 0, 0, 0
		k.change(t)
	}
	if k.a.kind.TaskEnds == nil { // a deploy has removed it
		told()
		return
	}
	if t.hooking = k.admitHook(t); !t.hooking {
		return
	}
	k.onceSaved(func() {
		k.s.submit(k.a, &Transaction{
			Handler: k.a.kind.TaskEnds(t.info()),
			key:     t.Key + "/",
			work:    wire.TaskKey(t.id),
			record: func(c *Call, _ []byte) *wire.Error {
				c.taskWrites().add(0, told)
				return nil
			},
			Done: func(_ []byte, err *wire.Error) {
				if t.hooking = false; err != nil && !k.halted {
					t.Tries++
					t.Due, t.HookRuns = k.after(k.s.backOff(k.a, t.Tries)), 0
					k.change(t)
					if t.Tries >= keptFailing {
						k.s.noteFailing(k.a.key, true)
					}
				}
			},
		})
	})
}

// settleLoss is called once the actor may go on from older state. It saves the ends that loaded has marked.
func (k *tasks) settleLoss() {
	if k != nil {
		k.touch(0)
		for _, t := range k.open {
			if t.Ended() {
				k.windUp(t)
			}
		}
	}
}

// ringTasks does whatever is due for an actor's tasks, and reports whether the Ring has no other purpose.
// This takes no turn, or the home would take a host with a slow handler for dead.
func (s *Shard) ringTasks(a *actor, m *wire.Ring) (only bool) {
	k := a.tasks
	if k == nil || !k.serving() {
		return false
	}
	before := a.latestSave()
	if s.leasedFor(a) {
		k.rungAt = min(m.Now, wire.Millis(s.cfg.Wall()))
		for _, t := range k.open {
			k.ring(t)
		}
		k.awaitsRing = false
		s.engage(a) // for the sweep
	}
	_, alarm := s.alarms[a].earliest()
	if only = alarm == nil || alarm.Due > m.Now; only && (k.savedDue == 0 || k.keepAwake() && !k.awaitsRing) {
		k.whenRoom(func() { // the home rings until a Save says when this generation is due
			if a.latestSave() == before {
				k.touch(0)
			}
		})
	}
	if only && s.leasedFor(a) {
		k.wakeSchedules()
	}
	return only
}

func (k *tasks) ring(t *task) {
	switch {
	case t.Ended():
		k.windUp(t)
	case t.run != nil:
		t.run.ring()
	case t.ending:
	case t.Due == 0:
		k.resume(t)
	case t.Due <= k.rungAt:
		k.start(t)
	}
}

// leftover returns the name of a value that an ended task no longer needs, or "".
func (t *task) leftover() string {
	first, _ := t.values.ceiling("")
	if first.key == wire.TaskResult {
		first, _ = t.values.ceiling(wire.TaskResult + "\x00")
	}
	return first.key
}

// sweep deletes some of what ended tasks no longer need. It deletes key by key, since each erased range slows the whole store.
func (k *tasks) sweep() {
	k.open = slices.DeleteFunc(k.open, func(t *task) bool {
		if !t.Ended() || !k.hasValues(t) {
			return false
		}
		for name := t.leftover(); name != "" && k.swept < sweepPerSave; name = t.leftover() {
			k.put(t, name, nil)
			k.swept++
		}
		// A hook that keeps failing, as on a full disk, must not keep the output too.
		for t.HookOwed && t.Batches > 0 && k.swept < sweepPerSave && t.EndedAt+millis(k.keep()) <= k.rungAt && t.Tries+t.HookRuns > 1 {
			k.deleteBatch(t)
			k.swept++
		}
		if t.Closed = !t.HookOwed && len(t.Waiters) == 0 && t.leftover() == ""; t.Closed {
			t.Due, t.events = k.after(k.keep()), nil
			k.closed = append(k.closed, t)
			k.change(t)
		}
		return t.Closed
	})
	for ; len(k.closed) > 0 && k.swept < sweepPerSave; k.swept++ {
		t := k.closed[0]
		if !t.Expired && t.Due > k.rungAt && len(k.closed) <= MaxEndedTasks {
			return
		}
		if t.Batches > 0 {
			k.deleteBatch(t)
			continue
		}
		if !k.hasValues(t) { // for the size of its result
			return
		}
		k.write(wire.TaskKey(t.id), nil)
		k.put(t, wire.TaskResult, nil)
		k.a.size.State -= t.recordBytes + int64(t.OutputBytes)
		delete(k.byID, t.id)
		k.closed[0], k.closed = nil, k.closed[1:]
	}
}

func (k *tasks) keep() time.Duration { return cmp.Or(k.a.kind.KeepTasks, DefaultKeepTasks) }

// deleteBatch deletes the last of a task's output.
func (k *tasks) deleteBatch(t *task) {
	t.Expired = true
	if t.Batches--; t.Batches == 0 {
		k.a.size.State, t.OutputBytes = k.a.size.State-int64(t.OutputBytes), 0
	}
	k.write(wire.OutputKey(t.id, t.Batches), nil)
	k.change(t)
}

// keepAwake reports whether the actor's sleep would interrupt a task that is at work.
func (k *tasks) keepAwake() bool {
	return k != nil && k.serving() && k.needHost()
}

// TasksAtWork reports whether any task does more than wait, or has done within some time. It looks at every actor, and is meant for tests.
func (s *Shard) TasksAtWork(within time.Duration) bool {
	atWork := func(t *task) bool { return t.run != nil && (!t.run.onlyWaits() || s.now < t.run.activeAt+within) }
	if s.tasks.runs == 0 {
		return false
	}
	for _, a := range s.actors {
		if a.tasks != nil && slices.ContainsFunc(a.tasks.open, atWork) {
			return true
		}
	}
	return false
}

type failingActor struct {
	key   string
	until time.Duration
}

// noteFailing keeps the latest few actors with a task or an alarm that has kept failing.
func (s *Shard) noteFailing(key string, failing bool) {
	all := slices.DeleteFunc(s.tasks.failing, func(f failingActor) bool { return f.key == key })
	if failing {
		all = append(all, failingActor{key, s.now + failingFor})
	}
	s.tasks.failing = all[max(0, len(all)-wire.MaxHungKeys):]
}
