package host

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	planning "berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

// A run stays in memory while its steps wait. Once it has done nothing else for a while, its record says when the first wait ends,
// and it no longer needs a host. The actor may then sleep, which ends the run. Whatever ends the wait starts another.

const (
	// MaxTaskEvents bounds those that a task has been sent, and no step has taken.
	MaxTaskEvents = 256
	// maxWaiterBytes bounds the keys and IDs of the tasks that are told of one task's end. Any others ask each firstBackOff.
	maxWaiterBytes = 32 << 10
	// A waiter that is out of reach is tried again only while its task's actor has no more than so many that are not closed.
	maxOpenTasks = 4 * MaxTasks
	// idleAfter is how long a run must have only waited. Until then its code may be on its way from one step to the next,
	// and a crash would leave that step undone until the wait had ended.
	idleAfter = 500 * time.Millisecond
	// askAgainWithin bounds the wait after a question about another task has gone unanswered.
	askAgainWithin = 10 * time.Second
	// askEvery bounds it otherwise.
	askEvery = 10 * time.Minute
)

type pendingEvent struct {
	entry string // the name of its value
	name  string
}

func (t *task) loadValue(name string, value []byte) {
	t.values.put(name, value)
	t.valueBytes += len(value)
	if event := new(wire.TaskEvent); len(name) == 9 && strings.HasPrefix(name, wire.TaskEventPrefix) && event.UnmarshalVT(value) == nil {
		t.events = append(t.events, pendingEvent{name, event.Name})
	}
}

// activate has the task need a host again.
func (r *TaskRun) activate() {
	if r.activeAt = r.k.s.now; r.task.Due != 0 {
		r.task.Due, r.task.Tries = 0, 1
		r.k.change(r.task)
	}
}

// due returns when the first of a run's waits ends.
func (r *TaskRun) due() uint64 {
	due := uint64(wire.NeverDue)
	if r != nil {
		for _, st := range r.steps {
			if st.waiting {
				due = min(due, st.wakeAt)
			}
		}
	}
	return due
}

func (r *TaskRun) onlyWaits() bool {
	return len(r.steps) > 0 && r.heldFailures == 0 && !slices.ContainsFunc(r.steps, func(st *Step) bool { return !st.waiting })
}

func (r *TaskRun) ring() {
	r.checkProbation()
	for _, st := range r.steps {
		if st.wakeAt <= r.k.rungAt {
			st.wake()
		}
	}
	if t := r.task; t.Due == 0 && r.onlyWaits() && r.k.s.now >= r.activeAt+idleAfter {
		t.Due, t.Tries, t.RanAt = r.due(), 0, 0
		r.k.change(t)
	}
}

func (st *Step) beginWait() {
	k := st.run.k
	if st.saved.Since = k.after(0); st.Wait != NoTimeout {
		st.saved.Due = k.after(st.Wait)
	}
	st.put()
}

func (st *Step) wait(until uint64) {
	st.waiting, st.wakeAt = true, until
	st.run.k.touch(0)
}

func (st *Step) wake() {
	if st.waiting {
		st.waiting = false
		st.run.activate()
		st.whenRoom(st.proceed)
	}
}

func (st *Step) deadline() uint64 {
	if st.saved.Due == 0 {
		return wire.NeverDue
	}
	return st.saved.Due
}

// look ends a sleep or a wait if it can.
func (st *Step) look() {
	k, t := st.run.k, st.run.task
	i := slices.IndexFunc(t.events, func(e pendingEvent) bool { return e.name == st.Event })
	switch {
	case st.Task != nil:
		st.askAfterTask()
	case i >= 0:
		var event wire.TaskEvent
		saved, _ := t.values.get(t.events[i].entry)
		assert(event.UnmarshalVT(saved) == nil, "an event reads back as it was saved")
		k.put(t, t.events[i].entry, nil)
		t.events = slices.Delete(t.events, i, i+1)
		st.finish(event.Payload, nil)
	default:
		st.waitOn(wire.NeverDue)
	}
}

// waitOn has a step look again at some time, unless its own time is up.
func (st *Step) waitOn(again uint64) {
	switch {
	case st.deadline() > st.run.k.rungAt:
		st.wait(min(again, st.deadline()))
	case st.Event == "" && st.Task == nil:
		st.finish(nil, nil)
	default:
		st.finish(nil, wire.Errorf(wire.CodeTimeout, "the wait ran out of time"))
	}
}

func (k *tasks) deliverEvent(t *task, event *wire.TaskEvent) {
	var number uint64
	if n := len(t.events); n > 0 {
		number = binary.BigEndian.Uint64([]byte(t.events[n-1].entry[1:])) + 1
	}
	entry := string(binary.BigEndian.AppendUint64([]byte(wire.TaskEventPrefix), number))
	t.events = append(t.events, pendingEvent{entry, event.Name})
	k.put(t, entry, wire.Marshal(event))
	k.nudge(t, func(st *Step) bool { return st.Event == event.Name })
}

// nudge has some of a task's waits look again. A task that backs off, or is about to be resumed, looks when it next runs.
func (k *tasks) nudge(t *task, concerns func(*Step) bool) {
	if t.run == nil {
		if t.Tries == 0 && !t.Ended() && !t.ending {
			k.start(t)
		}
		return
	}
	for _, st := range t.run.steps {
		if concerns(st) {
			st.nudged = true
			st.wake()
		}
	}
}

// askAfterTask asks another task's actor for its outcome, and to say when it has one. That word may be lost, or the actor
// destroyed, so the step also asks again, each time that its wait has doubled.
func (st *Step) askAfterTask() {
	r, k := st.run, st.run.k
	st.nudged = false
	st.asking = k.callTask(st.Task, &wire.TaskRef{Key: k.a.key, Id: r.ID}, func(reply *wire.Reply) {
		if r.over {
			return
		}
		st.whenRoom(func() {
			again := min(max(time.Duration(k.after(0)-min(st.saved.Since, k.after(0)))*time.Millisecond, firstBackOff), askEvery)
			outcome := outcomeOf(reply)
			if outcome.GetEnded() && outcome.Error == nil {
				outcome.Error = r.task.checkValue("the other task's result", outcome.Result, 0)
			}
			switch {
			case outcome.GetEnded() && outcome.Error != nil:
				st.finish(nil, outcome.Error)
			case outcome.GetEnded():
				st.keep(outcome.Result)
			case st.nudged: // the word has overtaken this answer
				st.askAfterTask()
			case outcome == nil:
				st.waitOn(k.after(min(again, askAgainWithin)))
			case outcome.Untold:
				st.waitOn(k.after(firstBackOff))
			default:
				st.waitOn(k.after(again))
			}
		})
	})
}

// outcomeOf returns nil if a reply shows nothing.
func outcomeOf(reply *wire.Reply) *wire.TaskOutcome {
	switch outcome := new(wire.TaskOutcome); reply.Error.GetCode() {
	case "":
		if outcome.UnmarshalVT(reply.Body) == nil {
			return outcome
		}
	case wire.CodeNotFound, wire.CodeBadRequest:
		return &wire.TaskOutcome{Ended: true, Error: wire.NoSuchTask()}
	}
	return nil
}

// callTask makes a call of wire.TaskMethod. It needs no idempotency key, since a repeat changes nothing.
func (k *tasks) callTask(to, waiter *wire.TaskRef, done func(*wire.Reply)) *outcalls {
	calls := k.caller(new(outcalls))
	body := wire.Marshal(&wire.TaskCall{Id: to.Id, Waiter: waiter})
	intent := planning.Intent{Op: wire.Op_CALL, Key: to.Key, Method: wire.TaskMethod, Body: body, NoCreate: true}
	calls.chain = []string{k.a.id} // by which a gateway knows it for a host's
	k.s.beginOutcall(calls, k.a, intent, done)
	return calls
}

// answerTaskCall settles the first queued call, which is of wire.TaskMethod. It runs no handler.
func (s *Shard) answerTaskCall(a *actor) {
	c, m := a.work.queued.pop(), new(wire.TaskCall)
	outcome := &wire.TaskOutcome{Ended: true, Error: wire.NoSuchTask()}
	if k := a.tasks; k != nil && m.UnmarshalVT(c.Request.Body) == nil && k.byID[m.Id] != nil {
		outcome = k.onTaskCall(k.byID[m.Id], m.Waiter)
	}
	s.hold(c, wire.Marshal(outcome), nil)
}

func (k *tasks) onTaskCall(t *task, waiter *wire.TaskRef) *wire.TaskOutcome {
	known := func(other *wire.TaskRef) bool { return other.Key == waiter.Key && other.Id == waiter.Id }
	switch {
	case waiter == nil:
		k.nudge(t, func(st *Step) bool { return st.Task != nil })
	case t.Ended():
		result, _ := t.values.get(wire.TaskResult)
		return &wire.TaskOutcome{Ended: true, Result: result, Error: t.Error}
	case slices.ContainsFunc(t.Waiters, known):
	case waiterBytes(t.Waiters...)+waiterBytes(waiter) > maxWaiterBytes:
		return &wire.TaskOutcome{Untold: true}
	default:
		t.Waiters = append(t.Waiters, &wire.TaskRef{Key: waiter.Key, Id: waiter.Id}) // without unknown fields, which are not counted
		k.change(t)
	}
	return new(wire.TaskOutcome)
}

func waiterBytes(waiters ...*wire.TaskRef) (bytes int) {
	for _, w := range waiters {
		bytes += len(w.Key) + len(w.Id) + entryOverhead
	}
	return bytes
}

// tellWaiters forgets each waiter once it has been told, or never can be. Until then a crash has the next generation tell it.
func (k *tasks) tellWaiters(t *task) {
	if t.telling || len(t.Waiters) == 0 || t.tellAt > k.rungAt {
		return
	}
	t.telling = true
	k.onceSaved(func() {
		unanswered := len(t.Waiters)
		for _, waiter := range slices.Clone(t.Waiters) {
			k.callTask(waiter, nil, func(reply *wire.Reply) {
				if unanswered--; !k.halted {
					k.onTold(t, waiter, reply.Error)
					t.telling = unanswered > 0
				}
			})
		}
	})
}

// onTold keeps a waiter that is out of reach, until it must have asked by itself.
func (k *tasks) onTold(t *task, waiter *wire.TaskRef, err *wire.Error) {
	if err != nil && err.Retryable() && k.after(0) < t.EndedAt+millis(askEvery) && len(k.open) <= maxOpenTasks {
		t.tellAt = k.after(firstBackOff)
	} else if t.Waiters = slices.DeleteFunc(t.Waiters, func(other *wire.TaskRef) bool { return other == waiter }); len(t.Waiters) == 0 {
		t.tellAt = 0
	}
	k.change(t)
}
