package actortest_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

type sdkItems struct{ Items []string }

// sdkSinkKind keeps every item that it is sent.
func sdkSinkKind() actor.Kind {
	return actor.Spec[sdkItems]{Name: "sink", Methods: actor.Methods[sdkItems]{
		"append": actor.JSON(func(_ *actor.Context, s *sdkItems, items []string) (int, error) {
			s.Items = append(s.Items, items...)
			return len(items), nil
		}),
	}}
}

// sdkBatchKind gathers items, and has an alarm pass them on to the sink of the same key.
func sdkBatchKind(flush func(*actor.Context, []string) error) actor.Kind {
	return actor.Spec[sdkItems]{
		Name: "batch",
		Methods: actor.Methods[sdkItems]{"push": actor.JSON(func(ctx *actor.Context, s *sdkItems, item string) (any, error) {
			s.Items = append(s.Items, item)
			if _, set := ctx.Alarm("flush"); !set {
				ctx.SetAlarm("flush", ctx.Now().Add(100*time.Millisecond), nil)
			}
			return nil, nil
		})},
		OnAlarm: func(ctx *actor.Context, s *sdkItems, _ actor.Alarm) error {
			err := flush(ctx, s.Items)
			s.Items = nil
			return err
		},
	}
}

func sdkPush(t *testing.T, h *actortest.Host, items ...string) {
	t.Helper()
	for _, item := range items {
		if _, err := actortest.Call[any](h.Actor("batch", "k"), "push", item); err != nil {
			t.Fatal(err)
		}
	}
}

// sdkCheckKept wants each item in the sink, or else still in the batch.
func sdkCheckKept(t *testing.T, h *actortest.Host, items ...string) {
	t.Helper()
	sunk, pending := actortest.State[sdkItems](h.Actor("sink", "k")).Items, actortest.State[sdkItems](h.Actor("batch", "k")).Items
	for _, item := range items {
		if !slices.Contains(sunk, item) && !slices.Contains(pending, item) {
			t.Errorf("%q was acknowledged, and is in neither actor: the sink has %q, and the batch %q", item, sunk, pending)
		}
	}
}

var errSdkCutShort = errors.New("the run ends before its save, as when its host dies")

// The state changes between two runs of an alarm, so the second sends another body.
func TestAnInnerCallThatSucceedsHasTakenEffect(t *testing.T) {
	for name, between := range map[string][]string{"control: the same body": nil, "another body": {"b", "c"}} {
		t.Run(name, func(t *testing.T) {
			runs := 0
			h := actortest.NewHost(sdkSinkKind(), sdkBatchKind(func(ctx *actor.Context, items []string) error {
				_, err := actor.Call[int](ctx, "sink", ctx.Key(), "append", items)
				if runs++; runs == 1 {
					return errSdkCutShort
				}
				return err
			}))
			defer h.Close()
			sdkPush(t, h, "a")
			h.Advance(200 * time.Millisecond)
			sdkPush(t, h, between...)
			h.Advance(5 * time.Second)
			sdkCheckKept(t, h, append(between, "a")...)
		})
	}
}

// The state is the same in both runs, but the calls come in another order, as they do from goroutines or a range over a map.
func TestInnerCallsInAnotherOrderAreNotTakenForEachOther(t *testing.T) {
	runs := 0
	h := actortest.NewHost(sdkSinkKind(), sdkBatchKind(func(ctx *actor.Context, items []string) error {
		if runs++; runs > 1 {
			slices.Reverse(items)
		}
		for _, item := range items {
			if _, err := actor.Call[int](ctx, "sink", ctx.Key(), "append", []string{item}); err != nil {
				return err
			}
			if runs == 1 {
				return errSdkCutShort
			}
		}
		return nil
	}))
	defer h.Close()
	sdkPush(t, h, "x", "y")
	h.Advance(5 * time.Second)
	sdkCheckKept(t, h, "x", "y")
}
