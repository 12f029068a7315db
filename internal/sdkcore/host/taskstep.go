package host

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Limits on steps. A task that breaks one fails.
const (
	// MaxSteps bounds those of one task, and MaxStepsAtOnce those that are not done.
	MaxSteps       = 10_000
	MaxStepsAtOnce = 256
)

// freed is the place, among a run's names, of a step that another's retry may begin again.
const freed = -1

// NoTimeout is the Wait of a step that waits for as long as it takes.
const NoTimeout = never

// Step is a part of a task whose outcome is saved. With none of Run, Handler, Event and Task, it sleeps.
// Its functions must not block or call the Shard.
type Step struct {
	// Name is how a later run finds its outcome.
	Name string
	// Run starts a try, whose end is reported to Shard.FinishTry.
	Run func(*Try)
	// Handler is run as a Transaction, whose writes are saved with the step's outcome.
	Handler any
	// Event is the name of one to wait for, and Task another task to wait for.
	Event string
	Task  *wire.TaskRef
	// Wait is how long it sleeps or waits, from when it was first begun.
	Wait time.Duration
	// Done is called with its outcome once that is saved, unless the run ends first.
	Done func(value []byte, err *wire.Error)
	// Rank is optional. If the step has failed, it is set by then to how many of the task's failed before it, and is owed to Shard.TookFailure.
	Rank *int
	// Abandoned says that the code which asks for it seems to be left over from a try that has failed.
	// A pool's worker may seem so too, so this only decides which of two claims to a name counts.
	Abandoned bool

	run     *TaskRun
	saved   wire.StepRecord
	try     *Try
	within  struct{ after, last int } // the places of the steps that were begun during its last try
	retried bool                      // it has freed names in this run
	waiting bool
	wakeAt  uint64 // while it waits
	asking  *outcalls
	nudged  bool // while it was asking after its Task
}

// Try is one execution of a step's function. Its exported fields never change.
type Try struct {
	// Key is the same in every try, on any host.
	Key      string
	Failures int

	step  *Step
	calls outcalls
	err   *wire.Error // the first of its events that was refused
}

func (t *Try) active() bool { return t.step.try == t }

func checkTaskValue(what string, value []byte) *wire.Error {
	if len(value) > MaxTaskValue {
		return wire.Errorf(wire.CodeTooLarge, "%s has %d bytes, and the limit is %d", what, len(value), MaxTaskValue)
	}
	return nil
}

// checkValue is for one that is added to a task's, after so many bytes of its handler's other changes.
func (t *task) checkValue(what string, value []byte, earlier int) *wire.Error {
	if t.valueBytes+earlier+len(value) > MaxTaskBytes {
		return wire.Errorf(wire.CodeTooLarge, "a task's results and events are at most %d bytes in all", MaxTaskBytes)
	}
	return checkTaskValue(what, value)
}

// Step begins one of a run's steps, or gives it the outcome that an earlier run has saved.
func (s *Shard) Step(now time.Duration, r *TaskRun, st *Step) {
	s.inRun(now, r, func() {
		if err := r.claim(st); err != nil {
			r.finish(nil, err)
			return
		}
		if r.join(st) {
			return
		}
		saved, begun := r.task.values.get(wire.TaskStepPrefix + st.Name)
		assert(st.saved.UnmarshalVT(saved) == nil, "a step reads back as it was saved")
		r.steps = append(r.steps, st)
		if r.activate(); st.saved.Done {
			if s.leasedFor(r.k.a) {
				st.deliver()
			} else {
				r.k.onceSaved(r.unlessOver(st.deliver))
			}
			return
		}
		st.whenRoom(func() {
			if !begun && !st.executes() {
				st.beginWait()
			}
			st.proceed()
		})
	})
}

// claim takes a step's name. Code that is left over from a failed try takes none, and shares a step whose name is taken.
func (r *TaskRun) claim(st *Step) *wire.Error {
	if st.run = r; st.Abandoned && r.names[st.Name] != 0 {
		return nil
	}
	if err := r.admit(st); err != nil {
		return err
	}
	if r.names[st.Name] = 0; !st.Abandoned {
		r.begun++
		r.names[st.Name] = r.begun
	}
	return nil
}

func (r *TaskRun) admit(st *Step) *wire.Error {
	switch place, taken := r.names[st.Name]; {
	case !wire.ValidStepName(st.Name):
		return wire.Errorf(wire.CodeBadRequest, "a step's name is 1 to %d bytes of UTF-8, on one line", wire.MaxStepName)
	// A retry frees its siblings' names too. Once it is over, a loop that repeats one would get the first result again.
	case place > 0, place == freed && !slices.ContainsFunc(r.steps, func(other *Step) bool { return other.retried }):
		return wire.Errorf(wire.CodeBadRequest, "two steps are named %q: in a loop, put a number in the name", st.Name)
	case !taken && len(r.names) == MaxSteps:
		return wire.Errorf(wire.CodeTooLarge, "a task has at most %d steps: have its last transaction start another", MaxSteps)
	case len(r.steps) == MaxStepsAtOnce && r.underWay(st.Name) < 0:
		return wire.Errorf(wire.CodeTooLarge, "a task has at most %d steps under way", MaxStepsAtOnce)
	}
	return nil
}

// underWay returns where a step is in the run's steps, or -1.
func (r *TaskRun) underWay(name string) int {
	return slices.IndexFunc(r.steps, func(st *Step) bool { return st.Name == name })
}

// join gives a try the step that another try began inside it, if that is still under way, and reports whether it is.
// Both get its outcome. One that got an error instead might undo a step that succeeds.
func (r *TaskRun) join(st *Step) bool {
	i := r.underWay(st.Name)
	if i < 0 {
		return false
	}
	begun := r.steps[i]
	earlier := begun.Done
	begun.Done = func(value []byte, err *wire.Error) {
		if begun.Rank != nil && st.Rank != nil {
			if *st.Rank = *begun.Rank; *st.Rank > 0 { // each claim owes its own TookFailure
				r.heldFailures++
			}
		}
		earlier(value, err)
		st.Done(value, err)
	}
	if !st.Abandoned && begun.executes() && st.executes() {
		begun.Run, begun.Handler = st.Run, st.Handler
	}
	return true
}

func (st *Step) executes() bool { return st.Run != nil || st.Handler != nil }

func (st *Step) whenRoom(write func()) { st.run.k.whenRoom(st.run.unlessOver(write)) }

func (r *TaskRun) unlessOver(do func()) func() {
	return func() {
		if !r.over {
			do()
		}
	}
}

// proceed takes a step as far as it can go now. The backlog has room.
func (st *Step) proceed() {
	switch k := st.run.k; {
	case !st.executes():
		st.look()
	case st.saved.Due > k.rungAt:
		st.wait(st.saved.Due)
	default:
		st.voidOutput()
		st.suspect()
		k.onceSaved(st.run.unlessOver(st.execute))
	}
}

// key is the same in every try, on any host.
func (st *Step) key() string {
	sum := sha256.Sum256([]byte(st.run.task.Key + "/" + st.Name))
	return hex.EncodeToString(sum[:16])
}

func (st *Step) execute() {
	r, key := st.run, st.key()
	if st.Run != nil {
		st.freeNames()
		st.try = &Try{Key: key, Failures: int(st.saved.Failures), step: st}
		st.Run(st.try)
		return
	}
	t := &Transaction{Handler: st.Handler, key: key, work: st.work(), run: r, record: st.recordInTurn}
	t.Done = func(_ []byte, err *wire.Error) {
		if err != nil {
			st.whenRoom(func() { st.putOff(err, t.hookFailed || passing(err)) })
		} else if !r.over {
			st.deliver()
		}
	}
	r.k.s.submit(r.k.a, t)
}

// freeNames comes before a try. The last may have had steps inside it, which this one will reach again.
func (st *Step) freeNames() {
	r := st.run
	if st.within.last > st.within.after {
		st.retried = true
		for name, place := range r.names {
			if st.within.after < place && place <= st.within.last {
				r.names[name] = freed
			}
		}
	}
	st.within.after = r.begun
}

// recordInTurn makes a transaction's result one of its own writes, so that both are saved or neither is.
func (st *Step) recordInTurn(c *Call, value []byte) *wire.Error {
	if st.run.over { // a later run may have begun the same step, or the task has been cancelled
		return errTurnOver()
	}
	c.taskWrites().add(len(value), st.run.unlessOver(func() { st.record(value, nil) }))
	return st.run.task.checkValue("a step's result", value, 0)
}

// FinishTry takes what a step's function returned. The value must not be changed afterwards.
func (s *Shard) FinishTry(now time.Duration, try *Try, value []byte, err *wire.Error) {
	st := try.step
	s.inRun(now, st.run, func() {
		st.endTry()
		st.whenRoom(func() {
			if try.err != nil { // its output has a gap
				err = try.err
			}
			if err == nil {
				err = st.run.task.checkValue("a step's result", value, 0)
			}
			if err != nil {
				st.fail(try.calls.excuse(err))
			} else {
				st.keep(value)
			}
		})
	})
}

// keep finishes a step with a result, unless a quota refuses that.
func (st *Step) keep(value []byte) {
	switch err := st.run.k.mayGrow(len(value)); {
	case err == nil:
		st.finish(value, nil)
	case st.Task != nil && err.Code == wire.CodeQuotaExceeded: // its failure would pass for the other task's
		if st.deadline() > st.run.k.rungAt {
			st.putOff(err, true)
		}
		st.waitOn(st.wakeAt)
	default:
		st.fail(err)
	}
}

func (st *Step) endTry() {
	if try := st.try; try != nil {
		st.try, st.within.last = nil, st.run.begun
		st.run.k.s.dropOutcalls(&try.calls)
	}
}

func (st *Step) abort() {
	if st.endTry(); st.asking != nil {
		st.run.k.s.dropOutcalls(st.asking)
	}
}

// passing reports whether an error is Berth's own, and will pass. Nothing is given up for such a one.
func passing(err *wire.Error) bool {
	return err.Code == wire.CodeDiskFull || err.Code == wire.CodeOverloaded || err.Code == wire.CodeTimeout || err.Code == wire.CodeHeld
}

// excusedOutages is how many of a step's first failures cost no try if what it called was unavailable. Five tries then outlast a cut of 90 s.
const excusedOutages = 3

func (st *Step) fail(err *wire.Error) {
	st.putOff(err, passing(err) || err.Code == wire.CodeUnavailable && st.saved.Failures < excusedOutages)
}

// putOff has a step tried again later. Its last failure is saved as its outcome, so that a task which catches that and goes on
// takes the same path in every run. An excused one costs no try.
func (st *Step) putOff(err *wire.Error, excused bool) {
	k, t := st.run.k, st.run.task
	st.clear()
	if st.saved.Failures++; st.saved.Failures >= keptFailing {
		k.s.noteFailing(k.a.key, true)
	}
	if excused {
		st.saved.PassingFailures++
	}
	if !excused && (final(err) || st.saved.Failures-st.saved.PassingFailures >= k.maxTries()) {
		st.finish(nil, &wire.Error{Code: wire.CodeStepFailed, Detail: err.Detail})
		return
	}
	again := k.after(backOff(st.saved.Failures))
	if st.Handler != nil {
		again = k.after(k.s.backOff(k.a, st.saved.Failures))
	}
	if st.executes() { // or else that is the end of its wait
		st.saved.Due = again
	}
	t.Error = &wire.Error{Code: err.Code, Detail: fmt.Sprintf("try %d of the step %q failed: %s", st.saved.Failures, st.Name, err.Detail)}
	k.change(t)
	st.put()
	st.wait(again)
}

func (st *Step) put() {
	st.run.k.put(st.run.task, wire.TaskStepPrefix+st.Name, present(wire.Marshal(&st.saved)))
}

func (st *Step) finish(value []byte, err *wire.Error) {
	st.record(value, err)
	st.run.k.onceSaved(st.run.unlessOver(st.deliver))
}

func (st *Step) record(value []byte, err *wire.Error) {
	k, t := st.run.k, st.run.task
	if err == nil && max(st.saved.Failures, t.Tries) >= keptFailing {
		k.s.noteFailing(k.a.key, false)
	}
	t.Outcomes++
	st.saved = wire.StepRecord{Done: true, Value: value, Error: err, Order: t.Outcomes}
	st.run.noteOutcome(&st.saved)
	st.put()
	st.clear()
	st.run.noteProgress()
	t.Retries = slices.DeleteFunc(t.Retries, st.emitted)
	k.change(t)
}

func (st *Step) deliver() {
	r := st.run
	r.steps = slices.DeleteFunc(r.steps, func(other *Step) bool { return other == st })
	r.noteActivity()
	r.task.Outcomes = max(r.task.Outcomes, st.saved.Order) // a host of an earlier release may have dropped the count
	if st.saved.Error != nil && st.Rank != nil {
		*st.Rank = r.rank(&st.saved)
	}
	st.Done(st.saved.Value, st.saved.Error)
}

func (r *TaskRun) noteActivity() {
	if r.activeAt = r.k.s.now; r.onlyWaits() {
		r.k.touch(0) // which asks for the Ring that lets the actor sleep
	}
}

// CallFromStep is Call for a step. The call has no chain, since no actor's turn waits for it.
func (s *Shard) CallFromStep(now time.Duration, try *Try, key, method string, body []byte, done func(*wire.Reply)) {
	r := try.step.run
	if len(body) > wire.MaxBody {
		done(&wire.Reply{Error: wire.Errorf(wire.CodeTooLarge, "a body is at most %d bytes", wire.MaxBody)})
		return
	}
	if !try.active() {
		done(&wire.Reply{Error: errTurnOver()})
		return
	}
	s.inRun(now, r, func() {
		from := callOrigin{actor: r.k.a, key: try.Key, work: r.k.a.workNamed(try.step.work()), keepReceipt: true, replicated: r.Kind.Replicated}
		s.addOutcall(r.k.caller(&try.calls), from, "", key, method, body, nil, done)
	})
}
