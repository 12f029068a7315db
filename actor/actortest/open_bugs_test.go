package actortest_test

import (
	"errors"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/test/knownbug"
)

func TestACallWithNoIDChargesOnceThoughItsBodyChanges(t *testing.T) {
	knownbug.Expect(t, "inner-retry-is-guessed", "charged twice: 3 in all")
	total, _ := failingAlarm(func(ctx *actor.Context, failures int) error { return charge(ctx, "wallet", "", 1+min(failures, 1)) })
	if total > 2 {
		t.Errorf("charged twice: %d in all", total)
	}
}

func TestAGoroutineThatRunsOnHasAllOfItsWorkSavedOrNone(t *testing.T) {
	knownbug.Expect(t, "late-change-is-saved", "half of its work is saved")
	var secondHalf func()
	transfer := func(ctx *actor.Context, s *hookedState, _ []byte) ([]byte, error) {
		s.Hook.Once, secondHalf = func() { ctx.Put("debit", nil) }, func() { ctx.Put("credit", nil) }
		return nil, nil
	}
	h := actortest.NewHost(actor.Spec[hookedState]{Name: "bank", Methods: actor.Methods[hookedState]{"transfer": transfer}})
	defer h.Close()
	bank := h.Actor("bank", "k")
	_, _ = bank.Call("transfer", nil)
	secondHalf()
	bank.Sleep()
	_, debited := bank.Get("debit")
	if _, credited := bank.Get("credit"); debited != credited {
		t.Error("half of its work is saved")
	}
}

// seatsTaken runs an alarm that fails in its first run. Only the very first call for a seat is refused.
func seatsTaken(book func(take func() error) error) (seats int, done bool) {
	asked := 0
	seat := actor.JSON(func(_ *actor.Context, taken *int, _ any) (int, error) {
		if asked++; asked == 1 {
			return 0, errors.New("sold out")
		}
		*taken++
		return *taken, nil
	})
	plan := func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
		ctx.SetAlarm("book", ctx.Now(), nil)
		return nil, nil
	}
	h := actortest.NewHost(actor.Spec[int]{Name: "hall", Methods: actor.Methods[int]{"take": seat}}, actor.Spec[int]{
		Name: "party", Methods: actor.Methods[int]{"plan": plan},
		OnAlarm: func(ctx *actor.Context, _ *int, alarm actor.Alarm) error {
			err := book(func() error {
				_, err := actor.Call[int](ctx, "hall", "a", "take", nil)
				return err
			})
			if alarm.Failures == 0 {
				return errors.New("the mail is down")
			}
			return err
		},
	})
	defer h.Close()
	_, _ = h.Actor("party", "a").Call("plan", nil)
	h.Advance(time.Minute)
	return actortest.State[int](h.Actor("hall", "a")), len(h.Actor("party", "a").Alarms()) == 0
}

func TestACallThatWasRefusedIsMadeAnewThoughALaterOneWrote(t *testing.T) {
	if seats, done := seatsTaken(func(take func() error) error { return errors.Join(take(), take()) }); seats != 2 || !done {
		t.Errorf("two guests have %d seats, and done is %v", seats, done)
	}
}

func TestALoopWithNoIDTakesOneSeat(t *testing.T) {
	knownbug.Expect(t, "inner-retry-is-guessed", "it has 2 seats")
	seats, _ := seatsTaken(func(take func() error) error {
		if take() != nil {
			return take()
		}
		return nil
	})
	if seats != 1 {
		t.Errorf("it has %d seats", seats)
	}
}
