package host

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Limits on a task's output, in bytes. A step or a handler that breaks one fails with too_large.
const (
	MaxOutputEvent = 256 << 10
	MaxOutput      = 64 << 20
)

// eventOverhead is more than an event adds to its batch beside its step's name and its data.
const eventOverhead = 16

func eventSize(e *wire.OutputEvent) int { return len(e.Step) + len(e.Data) + eventOverhead }

func (t *task) checkOutput(e *wire.OutputEvent, earlier int) *wire.Error {
	switch {
	case len(e.Data) > MaxOutputEvent:
		return wire.Errorf(wire.CodeTooLarge, "an event of output has %d bytes, and the limit is %d", len(e.Data), MaxOutputEvent)
	case int(t.OutputBytes)+t.outputBytes+earlier+eventSize(e) > MaxOutput:
		return wire.Errorf(wire.CodeTooLarge, "a task's output is at most %d bytes", MaxOutput)
	}
	return nil
}

// EmitFromStep adds an event to a task's output. It calls done once that is in the backlog or is refused, unless the run ends first.
// A refusal also fails the try. done must not block or call the Shard, and data must not change.
func (s *Shard) EmitFromStep(now time.Duration, try *Try, data []byte, done func(*wire.Error)) {
	st := try.step
	if !try.active() {
		done(errTurnOver())
		return
	}
	s.inRun(now, st.run, func() {
		k, t, e := st.run.k, st.run.task, &wire.OutputEvent{Step: st.Name, Data: data}
		if try.err == nil {
			try.err = t.checkOutput(e, 0)
		}
		if try.err != nil {
			done(try.err)
			return
		}
		t.outputBytes += eventSize(e)
		k.whenRoom(func() {
			if t.outputBytes -= eventSize(e); st.run.over {
				return
			}
			if try.err == nil {
				try.err = k.mayGrow(len(data))
			}
			if try.err == nil {
				k.emit(t, e)
				st.countEvent()
			}
			done(try.err)
		})
	})
}

func (k *tasks) emit(t *task, e *wire.OutputEvent) {
	t.output, t.outputBytes = append(t.output, e), t.outputBytes+eventSize(e)
	k.change(t)
	k.touch(eventSize(e))
}

func (st *Step) emitted(retry *wire.OutputEvent) bool { return retry.Step == st.Name }

func (st *Step) countEvent() {
	t := st.run.task
	if i := slices.IndexFunc(t.Retries, st.emitted); i >= 0 {
		t.Retries[i].Discard++
	} else {
		t.Retries = append(t.Retries, &wire.OutputEvent{Step: st.Name, Discard: 1})
	}
}

// voidOutput tells readers to discard what a step's last try emitted, since the next need not emit the same.
func (st *Step) voidOutput() {
	st.run.voidEarlier()
	t := st.run.task
	if i := slices.IndexFunc(t.Retries, st.emitted); i >= 0 {
		st.run.k.emit(t, t.Retries[i])
		t.Retries = slices.Delete(t.Retries, i, i+1)
	}
}

// voidEarlier does that for all the steps that earlier runs left unfinished, before this one emits or ends.
// After a deploy it may never reach them.
func (r *TaskRun) voidEarlier() {
	if r.voided {
		return
	}
	for _, retry := range r.task.Retries {
		r.k.emit(r.task, retry)
	}
	r.task.Retries, r.voided = nil, true
}

// saveOutput makes one batch of all that a task has emitted since the last Save.
func (k *tasks) saveOutput(t *task) {
	if len(t.output) == 0 {
		return
	}
	key, batch := wire.OutputKey(t.id, t.Batches), wire.Marshal(&wire.Output{Generation: k.a.generation, Events: t.output})
	k.writes.set(key, batch)
	for _, e := range t.output {
		t.outputBytes -= eventSize(e)
	}
	bytes := wire.EntrySize(len(key)-1, len(batch))
	k.a.size.State += bytes
	t.Batches, t.OutputBytes, t.output = t.Batches+1, t.OutputBytes+uint64(bytes), nil
}
