package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"berth.dev/berth/actor"
)

type worker = actor.Task[[]string]

// taskKind has a twin in sdk/typescript/e2e/tasks.ts. Its state lists what its tasks have committed, and how they ended.
func taskKind() actor.Kind {
	type order struct{ Task, Input string }
	return actor.Spec[[]string]{
		Name: os.Args[1], Durability: durability(), AutoFailover: failsOver(),
		Tasks: actor.Tasks[[]string]{
			"work": actor.JSONTask(work),
			"help": actor.JSONTask(func(t *worker, in string) (string, error) { return in + "!", t.Sleep("think", 300*time.Millisecond) }),
			"fail": actor.JSONTask(func(t *worker, _ string) (int, error) {
				return actor.Step(t, "ask", func(*actor.StepContext) (int, error) { return 0, errors.New("the model is down") })
			}),
		},
		Methods: actor.Methods[[]string]{
			"get": actor.JSON(func(_ *actor.Context, log *[]string, _ any) ([]string, error) { return *log, nil }),
			"start": actor.JSON(func(ctx *actor.Context, _ *[]string, o order) (actor.TaskRef, error) {
				return actor.StartTask(ctx, o.Task, o.Input)
			}),
			"approve": actor.JSON(func(ctx *actor.Context, _ *[]string, id string) (bool, error) {
				return actor.SendEvent(ctx, id, "go", "yes")
			}),
			"cancel": actor.JSON(func(ctx *actor.Context, _ *[]string, id string) (bool, error) { return ctx.CancelTask(id), nil }),
		},
		OnTaskEnd: func(_ *actor.Context, log *[]string, task actor.TaskInfo) error {
			*log = append(*log, string(task.Status))
			return nil
		},
	}
}

// work stalls in mid-answer on the host that its input names.
func work(t *worker, stallOn string) (string, error) {
	_, planned := actor.Step(t, "plan", func(*actor.StepContext) (int, error) { return fmt.Println("planned") })
	_, kept := actor.Transact(t, "keep", func(_ *actor.Context, log *[]string) (int, error) {
		*log = append(*log, "kept")
		return 0, nil
	})
	_, talked := actor.Step(t, "talk", func(s *actor.StepContext) (any, error) {
		if err := errors.Join(s.EmitJSON(1), s.EmitJSON(2)); err != nil || t.Host() != stallOn {
			return nil, err
		}
		<-s.Done()
		return fmt.Println("aborted")
	})
	word, err := actor.WaitForEvent[string](t, "approval", "go", 0)
	if err := errors.Join(planned, kept, talked, err); err != nil {
		return "", err
	}
	child, err := actor.Step(t, "delegate", func(s *actor.StepContext) (actor.TaskRef, error) {
		return actor.CallFromStep[actor.TaskRef](s, os.Args[1], "child", "start", map[string]string{"task": "help", "input": word})
	})
	if err != nil {
		return "", err
	}
	return actor.WaitForTask[string](t, "join", child, 0)
}
