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

func TestAChainThatKeepsFailingBetweenTwoCallsChargesOnce(t *testing.T) {
	knownbug.Expect(t, "chain-charges-again", "the wallet was charged 2 times")
	stock, runs := walletKind, 0
	stock.Name = "stock"
	order := func(ctx *actor.Context, _ *int, cents int) (any, error) {
		runs++
		down := ctx.Now().Sub(epoch) < time.Hour
		err := charge(ctx, "stock", "", 1)
		if err == nil && (runs == 1 || !down) {
			err = charge(ctx, "wallet", "", cents)
		}
		if down {
			err = errors.New("the mail is down")
		}
		return nil, err
	}
	const price = 1000
	h := actortest.NewHost(walletKind, stock, actor.Spec[int]{Name: "order", Methods: actor.Methods[int]{"charge": actor.JSON(order)}}, actor.Spec[int]{
		Name: "invoice",
		Methods: actor.Methods[int]{"issue": func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			ctx.SetAlarm("due", ctx.Now(), nil)
			return nil, nil
		}},
		OnAlarm: func(ctx *actor.Context, _ *int, _ actor.Alarm) error { return charge(ctx, "order", "", price) },
	})
	defer h.Close()
	_, _ = h.Actor("invoice", "a").Call("issue", nil)
	wallet := h.Actor("wallet", "ann")
	for range 70 {
		h.Advance(time.Minute)
		_, _ = wallet.Call("charge", []byte("1")) // only a wallet in use lets its receipts expire
	}
	if charges := actortest.State[int](wallet) / price; charges != 1 {
		t.Errorf("the wallet was charged %d times", charges)
	}
}
