package actortest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

var epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// walletKind never sleeps, as if it were in use.
var walletKind = actor.Spec[int]{Name: "wallet", SleepAfter: 1000 * time.Hour, Methods: actor.Methods[int]{
	"charge": actor.JSON(func(_ *actor.Context, total *int, cents int) (string, error) {
		*total += cents
		return strings.Repeat("c", cents), nil
	}),
}}

// relayKind writes nothing itself.
var relayKind = actor.Spec[int]{Name: "relay", Methods: actor.Methods[int]{
	"charge": actor.JSON(func(ctx *actor.Context, _ *int, cents int) (any, error) { return nil, charge(ctx, "wallet", "", cents) }),
}}

func charge(ctx *actor.Context, kind, id string, cents int) (err error) {
	if id == "" {
		_, err = actor.Call[any](ctx, kind, "ann", "charge", cents)
	} else {
		_, err = actor.CallWithID[any](ctx, id, kind, "ann", "charge", cents)
	}
	return err
}

// failingAlarm runs one that pays, and then fails for the first hour.
func failingAlarm(pay func(ctx *actor.Context, failures int) error) (total int, done bool) {
	issue := func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
		ctx.SetAlarm("due", ctx.Now(), nil)
		return nil, nil
	}
	h := actortest.NewHost(walletKind, relayKind, actor.Spec[int]{
		Name: "invoice", Methods: actor.Methods[int]{"issue": issue},
		OnAlarm: func(ctx *actor.Context, _ *int, alarm actor.Alarm) error {
			if err := pay(ctx, alarm.Failures); err != nil || ctx.Now().Sub(epoch) >= time.Hour {
				return err
			}
			return errors.New("the mail is down")
		},
	})
	defer h.Close()
	_, _ = h.Actor("invoice", "a").Call("issue", nil)
	h.Advance(70 * time.Minute)
	return actortest.State[int](h.Actor("wallet", "ann")), len(h.Actor("invoice", "a").Alarms()) == 0
}

func TestAnAlarmThatKeepsFailingChargesOnce(t *testing.T) {
	for _, kind := range []string{"wallet", "relay"} {
		for _, id := range []string{"", "due"} {
			if total, done := failingAlarm(func(ctx *actor.Context, _ int) error { return charge(ctx, kind, id, 1) }); total != 1 || !done {
				t.Errorf("the call %q of a %s: %d charges, and done is %v", id, kind, total, done)
			}
		}
	}
}

func TestANamedCallWithAnotherBodyIsRefusedForAsLongAsItIsRepeated(t *testing.T) {
	for _, kind := range []string{"wallet", "relay"} {
		if total, done := failingAlarm(func(ctx *actor.Context, failures int) error { return charge(ctx, kind, "due", 1+failures) }); total != 1 || done {
			t.Errorf("the call of a %s: %d charged, and done is %v", kind, total, done)
		}
	}
}

func TestOnlyADeployBringsASchedulesRunForward(t *testing.T) {
	answers := time.Duration(0)
	for name, next := range map[string]func(time.Time) time.Time{
		"earlier if asked later": func(after time.Time) time.Time {
			if after.Equal(epoch) {
				return after.Add(10 * time.Hour)
			}
			return after.Add(time.Hour)
		},
		"with jitter": func(after time.Time) time.Time { answers++; return after.Add((10 + answers%3) * time.Hour) },
	} {
		h := actortest.NewHost(actor.Spec[int]{
			Name: "plan", Methods: actor.Methods[int]{"read": func(*actor.Context, *int, []byte) ([]byte, error) { return nil, nil }},
			Schedules: actor.Schedules[int]{"bill": {
				Next: func(after time.Time) time.Time { return next(after) }, Run: func(*actor.Context, *int, time.Time) error { return nil },
			}},
		})
		a := h.Actor("plan", "a")
		dueAfterWake := func() string {
			_, _ = a.Call("read", nil)
			h.Advance(time.Minute)
			return fmt.Sprint(a.Alarms()[0].At.Sub(epoch))
		}
		due := dueAfterWake()
		for range 3 {
			if now := dueAfterWake(); now != due {
				t.Errorf("%s: a wake has moved the run from %s to %s", name, due, now)
			}
		}
		if next = actor.Every(time.Hour); dueAfterWake() != "1h4m0s" {
			t.Errorf("%s: after a deploy the run is at %v", name, a.Alarms()[0].At)
		}
		h.Close()
	}
}

// Each alarm makes a call, and then does not get to it again until its receipt has expired.
func TestACallIsNotRepeatedAfterALongGap(t *testing.T) {
	for _, c := range []struct {
		kind  string
		cents int
	}{{"wallet", 1}, {"relay", 1}, {"wallet", 2000}} {
		var last error
		total, done := failingAlarm(func(ctx *actor.Context, failures int) error {
			if failures == 0 || ctx.Now().Sub(epoch) > 30*time.Minute {
				last = charge(ctx, c.kind, "", c.cents)
			}
			return last
		})
		if total != c.cents || !done {
			t.Errorf("%+v: %d charged, done is %v, and the last error %v", c, total, done, last)
		}
	}
}

func TestACallThatHasNeverWrittenIsMadeAfterALongGap(t *testing.T) {
	total, done := failingAlarm(func(ctx *actor.Context, failures int) error {
		if failures == 0 { // a receipt for the wallet to forget
			return charge(ctx, "wallet", "", 1)
		} else if ctx.Now().Sub(epoch) > 30*time.Minute {
			return charge(ctx, "wallet", "", 10)
		}
		return nil
	})
	if total != 11 || !done {
		t.Errorf("%d charged, and done is %v", total, done)
	}
}

func TestAChainThatKeepsFailingBetweenTwoCallsChargesOnce(t *testing.T) {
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

func TestANamedCallWithAnotherBodyIsRefusedAfterALongGap(t *testing.T) {
	total, _ := failingAlarm(func(ctx *actor.Context, failures int) error {
		if failures == 0 || ctx.Now().Sub(epoch) > 30*time.Minute {
			return charge(ctx, "relay", "due", 1+failures)
		}
		return nil
	})
	if total != 1 {
		t.Errorf("%d charged", total)
	}
}
