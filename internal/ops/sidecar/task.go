package sidecar

import (
	"context"
	"encoding/json"
	"runtime/pprof"

	"berth.dev/berth/actor"
)

// taskRun is one run of a task in the child. Every step is asked for in its scope, even one inside another.
type taskRun struct {
	*kind
	task *actor.Task[stateless]
	// tries has the contexts of those that are under way or have failed, by their scopes.
	tries table[context.Context]
}

func (k *kind) runTask(t *actor.Task[stateless], name string, input []byte) ([]byte, error) {
	run, s := &taskRun{kind: k, task: t}, k.open(nil)
	defer k.scopes.remove(s.number)
	what := &job{Role: "task", Kind: k.name, Name: name, Key: t.Key(), ID: t.ID(), Generation: t.Generation(), Host: t.Host()}
	done := k.run(t, s, what, [][]byte{input}, func(r *request) { go run.serve(r) })
	return done.part(0), done.failure()
}

func (run *taskRun) serve(r *request) {
	// Package actor knows what is left over from a failed try by the labels of its goroutine. Here the child names that try.
	if outer, ok := run.tries.get(r.Of); ok {
		pprof.SetGoroutineLabels(outer)
	}
	value, err := run.step(r)
	if run.task.Err() != nil {
		err = errOver
	}
	run.link.answer(r, nil, err, value)
}

func (run *taskRun) step(r *request) (json.RawMessage, error) {
	switch t := run.task; r.Op {
	case "step":
		return actor.Step(t, r.Name, func(c *actor.StepContext) (json.RawMessage, error) { return run.try(c, r) })
	case "transact":
		return actor.Transact(t, r.Name, func(c *actor.Context, _ *stateless) (json.RawMessage, error) {
			return run.handle(c, job{Role: "transaction", Ask: r.Ask}, nil)
		})
	case "sleep":
		return nil, t.Sleep(r.Name, r.duration())
	case "wait_for_event":
		return actor.WaitForEvent[json.RawMessage](t, r.Name, r.Event, r.duration())
	case "wait_for_task":
		return actor.WaitForTask[json.RawMessage](t, r.Name, actor.TaskRef{Actor: r.Kind, Key: r.Key, ID: r.ID}, r.duration())
	}
	return nil, errUnknown(r)
}

func (run *taskRun) try(c *actor.StepContext, step *request) ([]byte, error) {
	s := run.open(nil)
	defer run.scopes.remove(s.number)
	run.tries.put(s.number, c.Context)
	answer := func(r *request, reply []byte, err error) {
		if err != nil && c.Err() != nil {
			err = errOver
		}
		run.link.answer(r, nil, err, reply)
	}
	what := &job{Role: "step", Ask: step.Ask, Details: object{"key": c.Key(), "failures": c.Failures()}}
	done := run.run(c, s, what, nil, func(r *request) {
		switch r.Op {
		case "emit":
			answer(r, nil, c.Emit(r.part(0)))
		case "call":
			go func() {
				reply, err := c.Call(r.Kind, r.Key, r.Name, r.part(0))
				answer(r, reply, err)
			}()
		default:
			answer(r, nil, errUnknown(r))
		}
	})
	if done.Error == nil {
		run.tries.remove(s.number)
	}
	return done.part(0), done.failure()
}
