package actortest_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/actor"
)

// The hotel fails first in time. Whichever branch is slow in the later run, both runs refund the flight, and only that.
func TestAllGivesEveryRunTheSameFailure(t *testing.T) {
	for _, slow := range []string{"neither", "flight", "hotel"} {
		synctest.Test(t, func(t *testing.T) {
			h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
				book := func(name string, timeout time.Duration) func() error {
					return func() error {
						if t.Generation() > 1 && name == slow {
							time.Sleep(900 * time.Millisecond)
						}
						_, err := actor.WaitForEvent[string](t, name, "booked", timeout)
						return err
					}
				}
				failed, _ := errors.AsType[*actor.StepError](actor.All(book("flight", 2*time.Second), book("hotel", time.Second)))
				return "", errors.Join(note(t, "refund "+failed.Step), t.Sleep("rest", time.Hour))
			})
			h.Advance(10 * time.Second)
			wantLog(t, a, "refund flight")
			a.Crash()
			h.Advance(2 * time.Hour)
			wantLog(t, a, "refund flight", `completed ""`)
		})
	}
}

func TestAllWaitsForEveryBranchThoughOneFailsAndItsActorSleeps(t *testing.T) {
	h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
		var late int
		err := actor.All(
			func() error {
				_, err := actor.Step(t, "refused", func(*actor.StepContext) (int, error) { return 0, actor.Terminal(errors.New("no")) })
				return err
			},
			func() (err error) {
				if err = t.Sleep("night", 8*time.Hour); err == nil {
					late, err = actor.Step(t, "late", func(*actor.StepContext) (int, error) { return 7, nil })
				}
				return err
			},
		)
		return fmt.Sprint(late, " ", err != nil, " ", actor.All() == nil), nil
	})
	if h.Advance(time.Hour); a.Awake() {
		t.Error("the task only waits, and keeps its actor awake")
	}
	h.Advance(8 * time.Hour)
	wantLog(t, a, `completed "7 true true"`)
}

func TestABranchThatDoesNotReturnFailsOnlyItsTry(t *testing.T) {
	for _, leave := range []func(){func() { panic("oops") }, runtime.Goexit} {
		h, a, _ := workerWith(t, func(t *job, _ string) (string, error) {
			return actor.Step(t, "both", func(s *actor.StepContext) (string, error) {
				if s.Failures() > 0 {
					return "second try", nil
				}
				return "first try", actor.All(func() error { <-s.Done(); return nil }, func() error { leave(); return nil })
			})
		})
		h.Advance(time.Minute)
		wantLog(t, a, `completed "second try"`)
	}
}
