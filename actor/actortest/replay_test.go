package actortest_test

import (
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
	"berth.dev/berth/test/knownbug"
)

// On real time a busy machine would lengthen the delay, and so turn this test into the next.
func TestALaterRunMeetsTheSameFailureFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { meetTheSameFailure(t, 20*time.Millisecond) })
}

func TestALaterRunMeetsTheSameFailureFirstThoughItsGoroutineIsSlow(t *testing.T) {
	knownbug.Expect(t, "promise-all-replays-another-failure", "refund flight")
	synctest.Test(t, func(t *testing.T) { meetTheSameFailure(t, 900*time.Millisecond) })
}

func meetTheSameFailure(t *testing.T, delay time.Duration) {
	h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
		var bookings errgroup.Group
		book := func(name string, timeout time.Duration) error {
			_, err := actor.WaitForEvent[string](t, name, "booked", timeout)
			return err
		}
		bookings.Go(func() error { return book("flight", 2*time.Second) })
		bookings.Go(func() error {
			if t.Generation() > 1 { // as if the scheduler took this goroutine last
				time.Sleep(delay)
			}
			return book("hotel", time.Second)
		})
		failed, _ := errors.AsType[*actor.StepError](bookings.Wait())
		return "", errors.Join(note(t, "refund "+failed.Step), t.Sleep("rest", time.Hour))
	})
	h.Advance(10 * time.Second)
	first := actortest.State[logbook](a).Lines
	a.Crash()
	h.Advance(2 * time.Hour)
	wantLog(t, a, first[0], `completed ""`)
}

func TestTasksKeepTheOrderOfTheirStarts(t *testing.T) {
	list := func(ctx *actor.Context, _ *logbook, _ any) (ids []string, _ error) {
		for _, task := range ctx.Tasks() {
			ids = append(ids, task.ID)
		}
		return ids, nil
	}
	h := actortest.NewHost(actor.Spec[logbook]{
		Name:  "queue",
		Tasks: actor.Tasks[logbook]{"wait": func(t *job, _ []byte) ([]byte, error) { return nil, t.Sleep("long", time.Hour) }},
		Methods: actor.Methods[logbook]{"list": actor.JSON(list), "fill": actor.JSON(func(ctx *actor.Context, _ *logbook, _ any) ([]string, error) {
			for i := range 20 {
				_, _ = actor.StartTask(ctx, "wait", fmt.Sprint(i))
			}
			return list(ctx, nil, nil)
		})},
	})
	defer h.Close()
	a := h.Actor("queue", "a")
	before, _ := actortest.Call[[]string](a, "fill", nil)
	a.Sleep()
	if after, err := actortest.Call[[]string](a, "list", nil); len(before) != 20 || !slices.Equal(before, after) {
		t.Errorf("the tasks were %q, and after a sleep are %q (%v)", before, after, err)
	}
}

func TestAnInnerStepRunsOnceIfAFailedTryAndTheNextBothReachIt(t *testing.T) {
	reachAnInnerStepTwice(t, func() {})
}

// A worker that was started outside the try has no label of the try's either.
func TestAnInnerStepRunsOnceThoughItsGoroutinesHaveLabelsOfTheirOwn(t *testing.T) {
	knownbug.Expect(t, "retry-meets-running-inner-step", "failed task_failed")
	reachAnInnerStepTwice(t, func() { pprof.SetGoroutineLabels(context.Background()) })
}

func reachAnInnerStepTwice(t *testing.T, prepare func()) {
	for first := range 2 {
		var ran, misled atomic.Int32
		turns, begun := [2]chan struct{}{make(chan struct{}), make(chan struct{})}, make(chan struct{})
		h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
			return actor.Step(t, "turn", func(s *actor.StepContext) (string, error) {
				try, tool := s.Failures(), make(chan error, 1)
				go func() {
					prepare()
					<-turns[try]
					_, err := actor.Step(t, "tool", func(*actor.StepContext) (int32, error) { return ran.Add(1), nil })
					if _, failed := errors.AsType[*actor.StepError](err); failed {
						misled.Add(1)
					}
					if tool <- err; try == first {
						close(turns[1-first])
					} else {
						close(begun)
					}
				}()
				if try == 0 {
					return "", errors.New("the model is busy")
				}
				close(turns[first])
				<-begun
				return "done", <-tool
			})
		})
		h.Advance(5 * time.Second)
		if wantLog(t, a, `completed "done"`); ran.Load() != 1 {
			t.Errorf("the tool ran %d times", ran.Load())
		}
		if misled.Load() != 0 {
			t.Error("a try is told that the tool failed, and might undo it")
		}
	}
}

func TestAStepOutlastsACutWhateverItsCallIsTold(t *testing.T) {
	for _, code := range []string{"unavailable", "timeout", "no_majority", "not_replicated", "no_host"} {
		h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
			return actor.Step(t, "pay", func(s *actor.StepContext) (string, error) {
				if s.Failures() < 7 {
					return "", &client.Error{Code: code, Retryable: true}
				}
				return code, nil
			})
		})
		h.Advance(3 * time.Minute)
		wantLog(t, a, fmt.Sprintf("completed %q", code))
	}
}

func TestALoopThatRepeatsANameFailsThoughASiblingWasTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { repeatANameBesideARetry(t, true, false) })
}

func TestALoopThatRepeatsANameFailsThoughItBeganBetweenASiblingsTries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { repeatANameBesideARetry(t, false, true) })
}

func TestALoopThatRepeatsANameFailsThoughASiblingIsBeingTriedAgain(t *testing.T) {
	knownbug.Expect(t, "retry-frees-siblings-names", `completed "1 1"`)
	synctest.Test(t, func(t *testing.T) { repeatANameBesideARetry(t, true, true) })
}

// The name is first taken during the sibling's first try, or else after that. The sibling fails once, or else keeps failing.
func repeatANameBesideARetry(t *testing.T, duringTry, keepsFailing bool) {
	h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
		begun, taken := make(chan struct{}), make(chan struct{})
		go func() {
			_, _ = actor.Step(t, "mail", func(s *actor.StepContext) (string, error) {
				if s.Failures() == 0 {
					if close(begun); duringTry {
						<-taken
					}
				} else if !keepsFailing {
					return "sent", nil
				}
				return "", errors.New("busy")
			})
		}()
		if <-begun; !duringTry {
			_ = t.Sleep("think", 300*time.Millisecond)
		}
		first, _ := actor.Step(t, "page", func(*actor.StepContext) (int, error) { return 1, nil })
		close(taken)
		_ = t.Sleep("pause", 2*time.Second)
		second, err := actor.Step(t, "page", func(*actor.StepContext) (int, error) { return 2, nil })
		return fmt.Sprint(first, second), err
	})
	h.Advance(time.Minute)
	if lines := actortest.State[logbook](a).Lines; len(lines) != 1 || !strings.HasPrefix(lines[0], "failed") {
		t.Errorf("the task has %s", lines)
	}
}

func TestATaskSleepsThoughTwoTriesGotOneFailure(t *testing.T) {
	synctest.Test(t, giveTwoTriesOneFailure)
}

func giveTwoTriesOneFailure(t *testing.T) {
	h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
		_, _ = actor.WaitForEvent[int](t, "coupon", "never", time.Second)
		_, _ = actor.Step(t, "order", func(s *actor.StepContext) (int, error) {
			gift := func() { _, _ = actor.WaitForEvent[int](t, "gift", "never", 3*time.Second) }
			if s.Failures() == 0 {
				go gift()
				return 0, errors.New("busy")
			}
			gift()
			return 0, nil
		})
		return actor.WaitForEvent[string](t, "approval", "go", 0)
	})
	for range 10 {
		h.Advance(time.Second)
	}
	if h.Advance(time.Hour); a.Awake() {
		t.Error("the task only waits, and keeps its actor awake")
	}
}

func TestARetryJoinsAsManyInnerStepsAsMayBeUnderWay(t *testing.T) {
	synctest.Test(t, joinManyInnerSteps)
}

func joinManyInnerSteps(t *testing.T) {
	h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
		return actor.Step(t, "order", func(s *actor.StepContext) (string, error) {
			var items errgroup.Group
			for i := range 255 {
				items.Go(func() error { return t.Sleep(fmt.Sprint("item ", i), 3*time.Second) })
			}
			if s.Failures() == 0 {
				return "", errors.New("busy")
			}
			return "done", items.Wait()
		})
	})
	for range 10 { // one would not wait again for a step that has blocked
		h.Advance(time.Second)
	}
	wantLog(t, a, `completed "done"`)
}

func TestAStepThatCancelsItsOwnCallHasFiveTries(t *testing.T) {
	var tries atomic.Int32
	h, _, _ := workerWith(t, func(t *job, _ string) (string, error) {
		return actor.Step(t, "fetch", func(*actor.StepContext) (string, error) {
			tries.Add(1)
			return "", client.ErrCanceled
		})
	})
	if h.Advance(time.Hour); tries.Load() != 5 {
		t.Errorf("it has had %d tries", tries.Load())
	}
}
