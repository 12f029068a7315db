package actortest_test

import (
	"testing"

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
