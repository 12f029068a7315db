package actortest_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

type logbook struct{ Lines []string }

type job = actor.Task[logbook]

// workerWith returns an actor that has started a task, and the task's ID.
func workerWith(t *testing.T, work func(t *job, in string) (string, error)) (*actortest.Host, *actortest.Actor, string) {
	h := actortest.NewHost(actor.Spec[logbook]{
		Name:  "worker",
		Tasks: actor.Tasks[logbook]{"work": actor.JSONTask(work)},
		Methods: actor.Methods[logbook]{
			"start": actor.JSON(func(ctx *actor.Context, _ *logbook, in string) (actor.TaskRef, error) {
				return actor.StartTask(ctx, "work", in)
			}),
			"cancel": actor.JSON(func(ctx *actor.Context, _ *logbook, id string) (bool, error) { return ctx.CancelTask(id), nil }),
			"approve": actor.JSON(func(ctx *actor.Context, _ *logbook, who string) (bool, error) {
				return actor.SendEvent(ctx, ctx.Tasks()[0].ID, "approval", who)
			}),
		},
		OnTaskEnd: func(_ *actor.Context, d *logbook, task actor.TaskInfo) error {
			d.Lines = append(d.Lines, fmt.Sprint(task.Status, " ", string(task.Result), task.Code))
			return nil
		},
		OnStateLost: func(*actor.Context, *logbook) error { return nil },
	})
	t.Cleanup(h.Close)
	a := h.Actor("worker", "a")
	ref, err := actortest.Call[actor.TaskRef](a, "start", "top")
	if err != nil {
		t.Fatal(err)
	}
	return h, a, ref.ID
}

func note(t *job, line string) error {
	_, err := actor.Transact(t, line, func(_ *actor.Context, d *logbook) (int, error) {
		d.Lines = append(d.Lines, line)
		return 0, nil
	})
	return err
}

func wantLog(t *testing.T, a *actortest.Actor, want ...string) {
	t.Helper()
	if got := actortest.State[logbook](a).Lines; !slices.Equal(got, want) {
		t.Fatalf("the actor has %q, want %q", got, want)
	}
}

func TestATaskSleepsAndWaitsWhileItsActorSleeps(t *testing.T) {
	var plans atomic.Int32
	h, a, id := workerWith(t, func(t *job, _ string) (string, error) {
		plan, err := actor.Step(t, "plan", func(*actor.StepContext) (int32, error) { return plans.Add(1), nil })
		if err := errors.Join(err, note(t, "planned"), t.Sleep("night", 8*time.Hour), note(t, "rested")); err != nil {
			return "", err
		}
		who, err := actor.WaitForEvent[string](t, "first", "approval", 0)
		if _, late := actor.WaitForEvent[string](t, "second", "approval", time.Hour); !errors.Is(late, actor.ErrWaitTimeout) {
			return "", late
		}
		return fmt.Sprint(who, plan), err
	})
	h.Advance(0)
	a.Crash()
	h.Advance(8*time.Hour - time.Second)
	wantLog(t, a, "planned")
	h.Advance(1000 * time.Hour)
	if wantLog(t, a, "planned", "rested"); a.Awake() {
		t.Fatal("the wait kept the actor awake")
	}
	if _, err := actortest.Call[bool](a, "approve", "ann"); err != nil {
		t.Fatal(err)
	}
	h.Advance(time.Hour)
	wantLog(t, a, "planned", "rested", `completed "ann1"`)
	h.Advance(time.Hour)
	if _, kept := a.Task(id); kept {
		t.Fatal("the task was kept for over an hour")
	}
}

func TestAStepIsTriedAgainAndItsLastFailureIsKept(t *testing.T) {
	var keys []string
	h, a, id := workerWith(t, func(t *job, _ string) (string, error) {
		_, failed := actor.Step(t, "ask", func(s *actor.StepContext) (int, error) {
			keys = append(keys, s.Key())
			return 0, errors.Join(s.EmitJSON(s.Failures()), errors.New("the model is down"))
		})
		return "", errors.Join(note(t, "refunded"), t.Sleep("pause", time.Hour), failed)
	})
	h.Advance(14 * time.Second)
	if task, _ := a.Task(id); task.Error != `try 4 of the step "ask" failed: the model is down` {
		t.Fatalf("%+v", task)
	}
	h.Advance(time.Hour + time.Second)
	wantLog(t, a, "refunded", "failed task_failed")
	if len(keys) != 5 || len(slices.Compact(keys)) != 1 || !slices.Equal(a.Output(id), []string{"4"}) {
		t.Fatalf("the tries had the keys %q, and left the output %q", keys, a.Output(id))
	}
}

func TestAHandlerCancelsAStepThatIsUnderWay(t *testing.T) {
	ended := make(chan error, 1)
	h, a, id := workerWith(t, func(t *job, _ string) (string, error) {
		_, err := actor.Step(t, "slow", func(s *actor.StepContext) (int, error) { <-s.Done(); return 0, nil })
		ended <- errors.Join(err, note(t, "went on"))
		return "", nil
	})
	h.Advance(time.Minute)
	if !a.Awake() {
		t.Fatal("the actor slept while its task was at work")
	}
	if running, err := actortest.Call[bool](a, "cancel", id); !running || err != nil || <-ended == nil {
		t.Fatal(running, err)
	}
	h.Advance(0)
	wantLog(t, a, "cancelled task_cancelled")
}

func TestTheClockWaitsForAGoroutineBetweenSteps(t *testing.T) {
	for name, spawn := range map[string]func(func()){
		"the task's own":    func(f func()) { go f() },
		"whose parent ends": func(f func()) { go func() { go f() }() },
	} {
		h, a, id := workerWith(t, func(t *job, _ string) (string, error) {
			slow := make(chan error)
			spawn(func() {
				for began := time.Now(); time.Since(began) < 100*time.Millisecond; { // as if it had no core
					runtime.Gosched()
				}
				slow <- t.Sleep("slow", time.Second)
			})
			return "", errors.Join(t.Sleep("quick", time.Second), <-slow)
		})
		h.Advance(time.Second)
		if task, _ := a.Task(id); task.Status != actor.TaskCompleted {
			t.Errorf("%s: after its two sleeps the task is %s", name, task.Status)
		}
	}
}

func TestATaskWaitsForOtherActorsTasks(t *testing.T) {
	waitForOtherActorsTasks(t)
	synctest.Test(t, waitForOtherActorsTasks)
}

func waitForOtherActorsTasks(t *testing.T) {
	h, a, _ := workerWith(t, func(t *job, in string) (string, error) {
		if in != "top" {
			return strings.ToUpper(in), t.Sleep("think", 3*time.Hour)
		}
		found := make([]string, 3)
		var all sync.WaitGroup
		for i, key := range []string{"a", "b", "gone"} {
			all.Go(func() {
				child, _ := actor.Step(t, "start "+key, func(s *actor.StepContext) (actor.TaskRef, error) {
					return actor.CallFromStep[actor.TaskRef](s, "worker", key, "start", key)
				})
				var err error
				found[i], err = actor.WaitForTask[string](t, "join "+key, child, 0)
				if failed, ok := errors.AsType[*actor.StepError](err); ok {
					found[i] = failed.Code
				}
			})
		}
		all.Wait()
		return strings.Join(found, " "), nil
	})
	h.Advance(time.Hour)
	h.Actor("worker", "gone").Destroy()
	h.Advance(2 * time.Hour)
	wantLog(t, a, `completed "A"`, `completed "A B not_found"`)
}

func TestTasksDoNotGoOnFromOlderState(t *testing.T) {
	h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
		return "", errors.Join(t.Sleep("first", time.Minute), note(t, "charged"))
	})
	h.Advance(0)
	backup := a.Backup()
	h.Advance(time.Minute)
	a.RollBack(backup)
	h.Advance(time.Minute)
	wantLog(t, a, "failed state_lost")
}

func TestATaskPastItsLimitsFails(t *testing.T) {
	large := strings.Repeat("x", 1000<<10)
	for want, step := range map[string]func(i int) (name, result string){
		"two steps are named": func(int) (string, string) { return "same", "" },
		"at most 10000 steps": func(i int) (string, string) { return fmt.Sprint(i), "" },
		"bytes in all":        func(i int) (string, string) { return fmt.Sprint(i), large },
		"and the limit is":    func(int) (string, string) { return "huge", large + large },
	} {
		h, a, id := workerWith(t, func(t *job, _ string) (_ string, err error) {
			for i := 0; err == nil; i++ {
				name, result := step(i)
				_, err = actor.Step(t, name, func(*actor.StepContext) (string, error) { return result, nil })
			}
			return "", err
		})
		h.Advance(0)
		if task, _ := a.Task(id); task.Status != actor.TaskFailed || !strings.Contains(task.Error, want) {
			t.Errorf("want %q, got %+v", want, task)
		}
	}
}

func TestAnActorHasOnlySoManyTasks(t *testing.T) {
	_, a, _ := workerWith(t, func(t *job, _ string) (string, error) { return "", t.Sleep("long", time.Hour) })
	for i := 2; i <= 65; i++ {
		if _, err := a.Call("start", nil); errors.Is(err, client.ErrTooLarge) != (i == 65) {
			t.Fatalf("task %d: %v", i, err)
		}
	}
}
