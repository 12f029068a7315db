package actortest_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

// A sender makes a call with no ID. The method "add" keeps an item, "once" skips one whose first word it has, and "relay" passes it on to "add".
type sender func(method, item string) error

// runTwice runs a handler twice for one call. Its first run ends unsaved, as when its host dies. It returns what the sink has kept, and the call's error.
func runTwice(t *testing.T, handler func(run int, send sender)) (kept []string, err error) {
	synctest.Test(t, func(*testing.T) {
		add := func(_ *actor.Context, items *[]string, item string) (any, error) {
			if item == "sold out" {
				return nil, errors.New(item)
			}
			*items = append(*items, item)
			return nil, nil
		}
		once := func(ctx *actor.Context, items *[]string, item string) (any, error) {
			if slices.ContainsFunc(*items, func(has string) bool { return strings.Fields(has)[0] == strings.Fields(item)[0] }) {
				return nil, nil
			}
			return add(ctx, items, item)
		}
		relay := func(ctx *actor.Context, _ *[]string, item string) (any, error) {
			_, _ = actor.Call[any](ctx, "sink", "k", "add", item) // whatever that says
			return nil, nil
		}
		runs := 0
		order := func(ctx *actor.Context, saves *int, _ []byte) ([]byte, error) {
			runs++
			handler(runs, func(method, item string) error {
				key := map[bool]string{false: "k", true: "relay"}[method == "relay"]
				_, err := actor.Call[any](ctx, "sink", key, method, item)
				return err
			})
			if *saves++; runs == 1 {
				return nil, errSdkCutShort
			}
			return nil, nil
		}
		retry := func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			_, _ = ctx.CallWithID("only", "shop", "order", "order", nil)
			return ctx.CallWithID("only", "shop", "order", "order", nil)
		}
		h := actortest.NewHost(
			actor.Spec[[]string]{Name: "sink", Methods: actor.Methods[[]string]{"add": actor.JSON(add), "once": actor.JSON(once), "relay": actor.JSON(relay)}},
			actor.Spec[int]{Name: "shop", Methods: actor.Methods[int]{"order": order, "retry": retry}})
		defer h.Close()
		_, err = h.Actor("shop", "front").Call("retry", nil)
		kept = actortest.State[[]string](h.Actor("sink", "k"))
		if saves := actortest.State[int](h.Actor("shop", "order")); (saves == 0) != (err != nil) {
			t.Errorf("the handler was saved %d times, and its call says %v", saves, err)
		}
	})
	slices.Sort(kept)
	return kept, err
}

func TestACallFailsIfItsNextRunSendsAnotherBodyWhereTheFirstWrote(t *testing.T) {
	for _, method := range []string{"add", "relay"} {
		kept, err := runTwice(t, func(run int, send sender) {
			_ = send(method, "sold out")
			_ = send(method, fmt.Sprint("charge at ", run)) // the handler does not look at its error
		})
		failure, _ := errors.AsType[*client.Error](err)
		if len(kept) != 1 || failure == nil || failure.Code != "idempotency_key_reused" || !failure.Maybe || !strings.Contains(failure.Detail, "give each call an ID") {
			t.Errorf("through %s the sink has %q, and the call says %v", method, kept, err)
		}
	}
}

func TestCallsSideBySideWithOtherBodiesDoNotAllWriteAgain(t *testing.T) {
	kept, err := runTwice(t, func(run int, send sender) {
		_ = actor.All(func() error { return send("add", fmt.Sprint("a", run)) }, func() error { return send("add", fmt.Sprint("b", run)) })
	})
	if !slices.Equal(kept, []string{"a1", "b1"}) || err == nil {
		t.Errorf("the sink has %q, and the call says %v", kept, err)
	}
}

func TestARunThatIsRightIsNotRefusedForItsPlaces(t *testing.T) {
	// The second run's goroutines come in the opposite order, and far apart.
	sideBySide := func(method string) func(int, sender) {
		return func(run int, send sender) {
			var branches []func() error
			for i, item := range map[int][]string{1: {"a", "b"}, 2: {"d", "c", "b", "a"}}[run] {
				branches = append(branches, func() error {
					time.Sleep(time.Duration(i) * 300 * time.Millisecond)
					return send(method, item)
				})
			}
			_ = actor.All(branches...)
		}
	}
	inTurn := func(method string, first, second []string) func(int, sender) {
		return func(run int, send sender) {
			for _, item := range [][]string{first, second}[run-1] {
				_ = send(method, item)
			}
		}
	}
	for name, c := range map[string]struct {
		handler func(int, sender)
		want    []string
	}{
		"it goes further":                {inTurn("add", []string{"a"}, []string{"a", "b"}), []string{"a", "b"}},
		"both wrote, in another order":   {inTurn("add", []string{"a", "b"}, []string{"b", "a"}), []string{"a", "b"}},
		"the first run wrote nothing":    {inTurn("add", []string{"sold out"}, []string{"a"}), []string{"a"}},
		"the target knows the work":      {inTurn("once", []string{"a at 1"}, []string{"a at 2"}), []string{"a at 1"}},
		"the same bodies, through one":   {inTurn("relay", []string{"a"}, []string{"a", "b"}), []string{"a", "b"}},
		"side by side, in another order": {sideBySide("add"), []string{"a", "b", "c", "d"}},
		"the same, through another":      {sideBySide("relay"), []string{"a", "b", "c", "d"}},
	} {
		if kept, err := runTwice(t, c.handler); !slices.Equal(kept, c.want) || err != nil {
			t.Errorf("%s: the sink has %q, and the call says %v", name, kept, err)
		}
	}
}
