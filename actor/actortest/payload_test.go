package actortest_test

import (
	"errors"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

func TestWhatACallCarriesArrivesAsItWasSentOrIsRefused(t *testing.T) {
	const large = int64(637831257272814405)
	type none = struct{}
	h := actortest.NewHost(actor.Spec[int]{Name: "ids", Methods: actor.Methods[int]{
		"take":  actor.JSON(func(_ *actor.Context, n *int, _ map[string]any) (none, error) { *n++; return none{}, nil }),
		"large": actor.JSON(func(*actor.Context, *int, none) (int64, error) { return large, nil }),
		"text":  actor.JSON(func(_ *actor.Context, n *int, _ none) (string, error) { *n++; return "\xff", nil }),
		"part": actor.Stream(func(_ *actor.Context, _ *int, _ none, emit func(string) error) (none, error) {
			return none{}, emit("\xff")
		}),
		"ask": actor.JSON(func(c *actor.Context, _ *int, _ none) (any, error) {
			return actor.Call[any](c, "ids", "other", "large", nil)
		}),
		"tell": actor.JSON(func(c *actor.Context, _ *int, _ none) (any, error) {
			return actor.Call[any](c, "ids", "other", "take", map[string]any{"problem": errors.New("no")})
		}),
	}})
	t.Cleanup(h.Close)
	a := h.Actor("ids", "k")
	if _, err := actortest.Call[none](a, "take", map[string]any{"id": large}); !errors.Is(err, client.ErrBadRequest) {
		t.Errorf("a large integer in an input's any gets %v", err)
	}
	if _, err := actortest.Call[none](a, "take", map[string]any{"id": "\xff"}); err == nil {
		t.Error("the test's own input is sent, though it is not UTF-8")
	}
	for method, says := range map[string]string{"large": "over 2^53", "ask": "over 2^53", "text": "not UTF-8", "part": "not UTF-8", "tell": "not exported"} {
		if got, err := actortest.Call[any](a, method, nil); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s gives %v, %v", method, got, err)
		}
	}
	if got, err := actortest.Call[int64](a, "large", nil); got != large || actortest.State[int](a) != 0 {
		t.Errorf("an int64 is given %d, %v, and %d refused calls were saved", got, err, actortest.State[int](a))
	}
}
