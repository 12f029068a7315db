package actor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/payload"
	"berth.dev/berth/internal/wire"
)

// Tasks are a kind's tasks, by name.
type Tasks[S any] map[string]TaskFunc[S]

// TaskFunc is work that runs outside its actor's turn, for as long as it needs. See docs/tasks.md.
//
// After a crash, a deploy, a move or a long wait it is run again from its first line, and each step that had finished returns
// its saved outcome at once. So whatever has an effect, takes time or may differ between runs belongs in a step.
//
// If it returns an error, it is tried again, unless that is a [*StepError] or was made by [Terminal].
type TaskFunc[S any] func(t *Task[S], input []byte) (result []byte, err error)

// JSONTask makes a task of a function whose input and result are saved as JSON.
func JSONTask[S, In, Out any](run func(t *Task[S], in In) (Out, error)) TaskFunc[S] {
	return func(t *Task[S], input []byte) ([]byte, error) {
		in, err := decodeValue[In]("the task's input", input)
		if err != nil {
			return nil, err
		}
		return encodeValue(run(t, in))
	}
}

func decodeValue[T any](what string, encoded []byte) (value T, _ error) {
	if len(encoded) > 0 {
		if err := payload.Unmarshal(encoded, &value); err != nil {
			return value, Terminal(fmt.Errorf("decoding %s: %w", what, err))
		}
	}
	return value, nil
}

func encodeValue[T any](value T, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	encoded, err := payload.Marshal(value)
	if err != nil {
		return nil, Terminal(fmt.Errorf("the result cannot be saved: %w", err))
	}
	return encoded, nil
}

// Terminal marks the error of a step or a task as one that no further try would change. So does wrapping [ErrBadRequest].
func Terminal(err error) error {
	if err == nil {
		return nil
	}
	return terminal{err}
}

type terminal struct{ error }

func (t terminal) Unwrap() []error { return []error{t.error, ErrBadRequest} }

// Task is one run of a task. It is safe for concurrent use. [All] runs steps side by side.
//
// As a [context.Context], it is done once the task has been cancelled, or is to go on elsewhere or later.
// Every step then returns [context.Canceled], and nothing that the run does takes effect.
type Task[S any] struct {
	context.Context
	shard    *shard
	run      *host.TaskRun
	failures *failureOrder
	tries    *failedTries
}

// ID returns the task's ID.
func (t *Task[S]) ID() string { return t.run.ID }

// Key returns the actor's key, without its namespace and name.
func (t *Task[S]) Key() string {
	_, _, key := wire.SplitKey(t.run.ActorKey)
	return key
}

// Generation is as [Context.Generation].
func (t *Task[S]) Generation() uint64 { return t.run.Generation }

// Host returns the name of this host.
func (t *Task[S]) Host() string { return t.shard.server.cfg.Name }

// taskFunc is a TaskFunc with its state type erased.
type taskFunc func(context.Context, *shard, *host.TaskRun) ([]byte, error)

func (s Spec[S]) compileTasks(p *program) error {
	if s.TaskTries < 0 || s.KeepTasks < 0 {
		return fmt.Errorf("%s has a negative TaskTries or KeepTasks", p.kind.Name)
	}
	for name, run := range s.Tasks {
		if !wire.ValidName(name) || run == nil {
			return fmt.Errorf("%s: the task %q is nil, or its name is not 1 to %d letters, digits, '-', '_' and '.'", p.kind.Name, name, wire.MaxName)
		}
	}
	if len(s.Tasks) > 0 {
		p.kind.Methods = append(p.kind.Methods, wire.TaskMethod)
	}
	p.kind.Tasks, p.kind.TaskTries, p.kind.KeepTasks = slices.Sorted(maps.Keys(s.Tasks)), s.TaskTries, s.KeepTasks
	p.kind.ResumesAfterLoss = s.ResumeTasksAfterLoss
	p.runTask = func(ctx context.Context, sh *shard, run *host.TaskRun) ([]byte, error) {
		return s.Tasks[run.Name](&Task[S]{ctx, sh, run, newFailureOrder(), new(failedTries)}, bytes.Clone(run.Input))
	}
	if s.OnTaskEnd != nil {
		p.kind.TaskEnds = func(ended host.TaskInfo) any {
			return Method[S](func(ctx *Context, state *S, _ []byte) ([]byte, error) {
				err := s.OnTaskEnd(ctx, state, newTaskInfo(ended))
				if err != nil { // no caller will hear of it
					ctx.shard.server.log.Warn("hook failed", "key", ctx.call.Request.Key, "hook", "OnTaskEnd", "error", err)
				}
				return nil, err
			})
		}
	}
	return nil
}

// RunTask implements host.TaskDriver.
func (sh *shard) RunTask(run *host.TaskRun) {
	ctx, cancel := context.WithCancel(sh.server.values)
	run.OnEnd(cancel)
	go sh.guard(ctx, run, "", func() ([]byte, error) { return sh.server.programs[run.Kind].runTask(ctx, sh, run) },
		func(result []byte, err *wire.Error) {
			sh.do(func(core *host.Shard, now time.Duration) { core.FinishTask(now, run, result, err) })
		})
}

// guard runs the function of a task or a step, and reports how it ended, even if it panics.
func (sh *shard) guard(ctx context.Context, run *host.TaskRun, step string, do func() ([]byte, error), finish func([]byte, *wire.Error)) {
	returned := false
	defer func() {
		if !returned {
			sh.server.log.Error("task panicked", "key", run.ActorKey, "task", run.Name, "step", step, "panic", recover(), "stack", string(debug.Stack()))
			finish(nil, failure(wire.CodeActorPanic, panicDetail))
		}
	}()
	value, err := do()
	problem := problemOf(err)
	if call, ok := errors.AsType[*client.Error](err); ok && problem.Code == wire.CodeActorError && (&wire.Error{Code: call.Code}).Retryable() {
		problem.Code = wire.CodeUnavailable // for which a step is excused at first
	}
	if err != nil && ctx.Err() == nil {
		sh.server.log.Warn("task failed", "key", run.ActorKey, "task", run.Name, "step", step, "error", err)
	}
	returned = true
	finish(bytes.Clone(value), problem)
}

// TaskRef names a task of some actor of this namespace. Whoever has it and may call that actor can read the task's output.
type TaskRef struct {
	Actor string `json:"actor"`
	Key   string `json:"key"`
	ID    string `json:"id"`
}

// TaskStatus says whether and how a task has ended.
type TaskStatus string

// A task is running until it has ended, also while it waits.
const (
	TaskRunning   TaskStatus = "running"
	TaskCompleted TaskStatus = "completed"
	TaskFailed    TaskStatus = "failed"
	TaskCancelled TaskStatus = "cancelled"
)

// TaskInfo describes one of an actor's tasks.
type TaskInfo struct {
	ID     string     `json:"id"`
	Name   string     `json:"name"`
	Status TaskStatus `json:"status"`
	// Result is what it returned, if it has completed.
	Result []byte `json:"result,omitempty"`
	// Error says why it ended otherwise, with the Code task_failed, task_cancelled or state_lost.
	// While it is running, they are those of its last error since a step finished.
	Code  string `json:"code,omitempty"`
	Error string `json:"error,omitempty"`
}

func newTaskInfo(t host.TaskInfo) TaskInfo {
	return TaskInfo{t.ID, t.Name, TaskStatus(t.Status.Word()), bytes.Clone(t.Result), t.Error.GetCode(), t.Error.GetDetail()}
}

// StartTask starts one of the kind's tasks once this handler's writes are saved. It panics if the kind has no such task.
func (c *Context) StartTask(name string, input []byte) TaskRef {
	if !slices.Contains(c.call.Kind().Tasks, name) {
		panic(fmt.Sprintf("actor: %s has no task %q", c.call.Kind().Name, name))
	}
	_, actor, key := wire.SplitKey(c.call.Request.Key)
	ref := TaskRef{actor, key, wire.NewID(rand.Uint64)}
	input = bytes.Clone(input)
	c.write("StartTask", func(call *host.Call) { c.shard.core.StartTask(call, ref.ID, name, input) })
	return ref
}

// StartTask is [Context.StartTask] with in as JSON.
func StartTask(ctx *Context, name string, in any) (TaskRef, error) {
	input, err := payload.Marshal(in)
	if err != nil {
		return TaskRef{}, fmt.Errorf("actor: encoding the input of %s: %w", name, err)
	}
	return ctx.StartTask(name, input), nil
}

// CancelTask ends a task, and reports whether it was running. Like every write, it takes effect only if the handler succeeds.
// The task's context is then done, and none of its results, transactions or output is saved any more.
func (c *Context) CancelTask(id string) (running bool) {
	c.write("CancelTask", func(call *host.Call) { running = call.CancelTask(id) })
	return running
}

// SendEvent keeps an event for a task until that waits for it, and reports whether the task is running. See [WaitForEvent].
func (c *Context) SendEvent(id, event string, payload []byte) (running bool) {
	payload = bytes.Clone(payload)
	c.readKeys(func(call *host.Call) *host.Miss { return call.NeedEvents(id) })
	c.write("SendEvent", func(call *host.Call) { running = call.SendEvent(id, event, payload) })
	return running
}

// SendEvent is [Context.SendEvent] with the value as JSON.
func SendEvent(ctx *Context, id, event string, value any) (running bool, _ error) {
	encoded, err := payload.Marshal(value)
	if err != nil {
		return false, fmt.Errorf("actor: encoding the event %s: %w", event, err)
	}
	return ctx.SendEvent(id, event, encoded), nil
}

// EmitTo adds an event to a task's output, and reports whether the task is running.
// The event is saved with the handler's writes, so it appears exactly once.
func (c *Context) EmitTo(id string, data []byte) (running bool) {
	data = bytes.Clone(data)
	c.write("EmitTo", func(call *host.Call) { running = call.EmitTo(id, data) })
	return running
}

// Task describes a task that is running, or has ended and is still kept. It sees the call's own writes.
func (c *Context) Task(id string) (info TaskInfo, ok bool) {
	c.readKeys(func(call *host.Call) *host.Miss {
		var found host.TaskInfo
		if found, ok = call.Task(id); ok {
			info = newTaskInfo(found)
		}
		return call.NeedResult(id)
	})
	return info, ok
}

// Tasks returns those that are running, in the order of their starts.
func (c *Context) Tasks() (running []TaskInfo) {
	c.read(func(call *host.Call) {
		for _, t := range call.RunningTasks() {
			running = append(running, newTaskInfo(t))
		}
	})
	return running
}
