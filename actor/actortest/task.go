package actortest

import (
	"bytes"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// stepPatience is how long, really, Host.Advance waits for a step that does nothing.
const stepPatience = time.Second

// Task describes a task as it is saved. It wakes nothing.
func (a *Actor) Task(id string) (_ actor.TaskInfo, ok bool) {
	var saved wire.TaskRecord
	record, ok := a.entries[wire.TaskKey(id)]
	if !ok || saved.UnmarshalVT(record) != nil {
		return actor.TaskInfo{}, false
	}
	return actor.TaskInfo{
		ID: id, Name: saved.Name, Status: actor.TaskStatus(saved.Status.Word()), Result: bytes.Clone(a.entries[wire.TaskValueKey(id, wire.TaskResult)]),
		Code: saved.Error.GetCode(), Error: saved.Error.GetDetail(),
	}, true
}

// Output returns the events that a task has emitted so far, less those that a reader would have been told to discard.
func (a *Actor) Output(id string) (output []string) {
	var steps []string
	for n := uint64(0); ; n++ {
		var batch wire.Output
		if saved, ok := a.entries[wire.OutputKey(id, n)]; !ok || batch.UnmarshalVT(saved) != nil {
			return output
		}
		for _, e := range batch.Events {
			if e.Discard == 0 {
				output, steps = append(output, string(e.Data)), append(steps, e.Step)
			}
			for i := len(steps) - 1; e.Discard > 0; i-- {
				if steps[i] == e.Step {
					output, steps = append(output[:i], output[i+1:]...), append(steps[:i], steps[i+1:]...)
					e.Discard--
				}
			}
		}
	}
}

// runTasks lets every task run until it waits or has ended, and reports whether they all have.
// It adds up its pauses and reads no clock, so that a stall of the whole process does not use up its patience.
func (h *Host) runTasks() (rested bool) {
	const pause = time.Millisecond
	var running bool
	stepsWait := func() bool {
		h.host.Do(func(core *host.Shard, _ time.Duration) {
			rested, running = !core.TasksAtWork(0) && !core.Busy(), core.TasksAtWork(forever)
		})
		return rested
	}
	for idle := time.Duration(0); idle < stepPatience; {
		// The second look is for a step that began just before its goroutine was seen to wait.
		if h.settle(func() {}); stepsWait() && (!running || !allGoroutines().betweenSteps() && stepsWait()) {
			break
		}
		select {
		case <-h.stirred:
			idle = 0
		case <-time.After(pause): // a step that is replayed sends no frame
			idle += pause
		}
	}
	return rested
}
