package actor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/payload"
	"berth.dev/berth/internal/wire"
)

// StepError is the saved outcome of a step that has failed for good. A task may handle it and go on. If it returns it, it fails.
type StepError struct {
	Step string
	// Code is step_failed, or timeout for a wait. For [WaitForTask] it may also be task_failed, task_cancelled, state_lost or not_found.
	Code   string
	Detail string
}

func (e *StepError) Error() string { return fmt.Sprintf("the step %q failed: %s", e.Step, e.Detail) }

// ErrWaitTimeout matches, under [errors.Is], the error of a wait that has run out of time.
var ErrWaitTimeout = errors.New("the wait ran out of time")

// Is makes the error terminal.
func (e *StepError) Is(target error) bool {
	return target == ErrBadRequest || target == ErrWaitTimeout && e.Code == wire.CodeTimeout
}

// Step runs a function until it succeeds, saves its result as JSON, and only then returns that. It never runs again after that.
// Until then it may, and two runs may overlap for a few seconds: see [StepContext.Key].
//
// An error is tried again after 1 s, and then twice as long each time. The last, or a [Terminal] one, is returned as a [*StepError].
// The name is how a later run finds the result, so no two steps of a task may share one.
func Step[S, T any](t *Task[S], name string, run func(s *StepContext) (T, error)) (T, error) {
	return await[T](t, &host.Step{Name: name, Run: func(try *host.Try) {
		go func() {
			ctx, cancel := context.WithCancel(t.Context)
			defer cancel()
			ctx, failed := t.tries.begin(ctx, name)
			t.shard.guard(ctx, t.run, name, func() ([]byte, error) { return encodeValue(run(&StepContext{ctx, t.shard, t.run, try})) },
				func(value []byte, err *wire.Error) {
					if err != nil {
						failed()
					}
					t.shard.do(func(core *host.Shard, now time.Duration) { core.FinishTry(now, try, value, err) })
				})
		}()
	}})
}

// Transact is a step that runs as a handler does, in its actor's turn and with its limits. Its writes are saved with its result,
// so they take effect exactly once. It is the only way for a task to read or change its actor.
func Transact[S, T any](t *Task[S], name string, run func(ctx *Context, state *S) (T, error)) (T, error) {
	return await[T](t, &host.Step{Name: name, Handler: Method[S](func(ctx *Context, state *S, _ []byte) ([]byte, error) {
		value, err := encodeValue(run(ctx, state))
		if err != nil {
			t.shard.server.log.Warn("task failed", "key", t.run.ActorKey, "task", t.run.Name, "step", name, "error", err)
		}
		return value, err
	})})
}

// Sleep is a step that ends once d has passed since it was first reached. Meanwhile the actor may sleep too.
func (t *Task[S]) Sleep(name string, d time.Duration) error {
	_, err := await[struct{}](t, &host.Step{Name: name, Wait: d})
	return err
}

// WaitForEvent is a step that takes the oldest event of some name that a handler has sent to this task, and returns its JSON payload.
// It waits until there is one, or fails with [ErrWaitTimeout]. A timeout of 0 is none. Meanwhile the actor may sleep.
func WaitForEvent[T, S any](t *Task[S], name, event string, timeout time.Duration) (value T, _ error) {
	if !wire.ValidStepName(event) {
		return value, Terminal(fmt.Errorf("an event's name is 1 to %d bytes of UTF-8, on one line", wire.MaxStepName))
	}
	return await[T](t, &host.Step{Name: name, Event: event, Wait: orNoTimeout(timeout)})
}

// WaitForTask is a step that returns another task's JSON result, or its failure as a [*StepError]. That task may be any actor's.
// A timeout of 0 is none. Neither a timeout nor this task's end cancels the other. Meanwhile the actor may sleep.
func WaitForTask[T, S any](t *Task[S], name string, other TaskRef, timeout time.Duration) (value T, _ error) {
	if !wire.ValidName(other.Actor) || !wire.ValidKey(other.Key) || !wire.ValidID(other.ID) {
		return value, Terminal(errors.New("that is not a reference to a task"))
	}
	ref := &wire.TaskRef{Key: wire.JoinKey(wire.NamespaceOf(t.run.ActorKey), other.Actor, other.Key), Id: other.ID}
	return await[T](t, &host.Step{Name: name, Task: ref, Wait: orNoTimeout(timeout)})
}

func orNoTimeout(timeout time.Duration) time.Duration {
	if timeout == 0 {
		return host.NoTimeout
	}
	return timeout
}

// await always decodes what was saved, so that the first run gets the same value as any later one.
func await[T, S any](t *Task[S], step *host.Step) (value T, _ error) {
	var rank int
	done := make(chan *wire.Reply, 1)
	step.Rank, step.Done = &rank, func(value []byte, err *wire.Error) { done <- &wire.Reply{Body: value, Error: err} }
	t.shard.do(func(core *host.Shard, now time.Duration) {
		step.Abandoned = t.tries.includeCaller() // under the lock, or its try could end in between
		core.Step(now, t.run, step)
	})
	if len(done) > 0 {
		t.failures.replayed.Add(1)
	}
	select {
	case <-t.Done():
		return value, t.Err()
	case outcome := <-done:
		if e := outcome.Error; e != nil {
			t.failures.take(t, rank, func() {
				t.shard.do(func(core *host.Shard, now time.Duration) { core.TookFailure(now, t.run, rank) })
			})
			return value, &StepError{step.Name, e.Code, e.Detail}
		}
		return decodeValue[T]("the result of the step "+step.Name, outcome.Body)
	}
}

// StepContext is what one try of a step can use. It is safe for concurrent use.
// As a [context.Context], it is done when its [Task] is, or the step's function has returned.
type StepContext struct {
	context.Context
	shard *shard
	run   *host.TaskRun
	try   *host.Try
}

// Key is the same in every try of this step, on any host. Give it to outside systems as an idempotency key.
func (s *StepContext) Key() string { return s.try.Key }

// Failures counts the step's earlier tries that returned an error.
func (s *StepContext) Failures() int { return s.try.Failures }

// Emit adds an event of at most 256 KiB to the task's output. It waits only if the actor's writes are falling behind.
// If the step runs again, readers are told to discard what this try has emitted. An error also fails the try.
func (s *StepContext) Emit(data []byte) error {
	data, done := bytes.Clone(data), make(chan *wire.Error, 1)
	s.shard.do(func(core *host.Shard, now time.Duration) {
		core.EmitFromStep(now, s.try, data, func(err *wire.Error) { done <- err })
	})
	select {
	case <-s.Done():
		return s.Err()
	case err := <-done:
		return errorOf(&wire.Reply{Error: err})
	}
}

// EmitJSON is [StepContext.Emit] with the value as JSON.
func (s *StepContext) EmitJSON(value any) error {
	data, err := payload.Marshal(value)
	if err != nil {
		return Terminal(fmt.Errorf("actor: encoding an event: %w", err))
	}
	return s.Emit(data)
}

// Call is as [Context.Call], with this step in place of the handler: the same call in another try does not take effect twice.
// It has 10 s, holds no actor's turn, and may be to the task's own actor.
func (s *StepContext) Call(name, key, method string, body []byte) ([]byte, error) {
	if !wire.ValidName(name) || !wire.ValidKey(key) || !wire.ValidName(method) {
		return nil, &client.Error{Code: wire.CodeBadRequest, Detail: "the actor's name, its key or the method is not valid"}
	}
	body, replies := bytes.Clone(body), make(chan *wire.Reply, 1)
	s.shard.server.resumeTicks()
	s.shard.do(func(core *host.Shard, now time.Duration) {
		core.CallFromStep(now, s.try, wire.JoinKey(wire.NamespaceOf(s.run.ActorKey), name, key), method, body, func(reply *wire.Reply) { replies <- reply })
	})
	reply := <-replies
	return reply.Body, errorOf(reply)
}

// CallFromStep is [StepContext.Call] with in and the reply as JSON:
//
//	child, err := actor.CallFromStep[actor.TaskRef](s, "researcher", topic, "start", question)
func CallFromStep[Out any](s *StepContext, name, key, method string, in any) (Out, error) {
	return callJSON[Out](method, in, func(body []byte) ([]byte, error) { return s.Call(name, key, method, body) })
}
