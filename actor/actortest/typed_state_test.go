package actortest_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

// sdkCheckState has one call change a state, and the next describe it. Berth may refuse the kind, or the call.
// If it answers the call, the state must come back as the handler left it.
func sdkCheckState[S any](t *testing.T, body string, change func(*S, []byte) error, describe func(*S) string) {
	t.Helper()
	var left string
	kind := actor.Spec[S]{Name: "kept", Methods: actor.Methods[S]{
		"change": func(_ *actor.Context, s *S, body []byte) ([]byte, error) {
			err := change(s, body)
			left = describe(s)
			return nil, err
		},
		"describe": func(_ *actor.Context, s *S, _ []byte) ([]byte, error) { return []byte(describe(s)), nil },
	}}
	var h *actortest.Host
	func() {
		defer func() { _ = recover() }() // NewHost panics at a kind that it refuses
		h = actortest.NewHost(kind)
	}()
	if h == nil {
		return
	}
	defer h.Close()
	a := h.Actor("kept", "k")
	if _, err := a.Call("change", []byte(body)); err != nil {
		left = describe(new(S))
	}
	a.Sleep()
	if got, err := a.Call("describe", nil); err != nil || string(got) != left {
		t.Errorf("an answered call left the state as %.60s, and the next finds %.60q, with the error: %v", left, got, err)
	}
}

// After each of these, every call of the actor fails for good.
func TestAnAnsweredCallLeavesAStateThatCanBeRead(t *testing.T) {
	type settings struct{ Value json.RawMessage }
	store := func(s *settings, body []byte) error { return json.Unmarshal(body, &s.Value) }
	size := func(s *settings) string { return fmt.Sprint(strings.Count(string(s.Value), "["), " levels") }
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

	t.Run("control: a caller's JSON of 100 levels", func(t *testing.T) { sdkCheckState(t, nested(100), store, size) })
	t.Run("a caller's JSON of 10,000 levels", func(t *testing.T) { sdkCheckState(t, nested(10_000), store, size) })
	t.Run("an error in a field", func(t *testing.T) {
		type job struct {
			Steps     int
			LastError error
		}
		sdkCheckState(t, "", func(j *job, _ []byte) error {
			j.Steps, j.LastError = 7, errors.New("the tool failed")
			return nil
		}, func(j *job) string { return fmt.Sprint(*j) })
	})
}

func TestATypedStateComesBackAsItWasLeft(t *testing.T) {
	t.Run("an unexported field", func(t *testing.T) {
		type room struct{ visitors int }
		sdkCheckState(t, "", func(r *room, _ []byte) error { r.visitors++; return nil }, func(r *room) string { return fmt.Sprint(*r) })
	})
	t.Run("a large integer in an any", func(t *testing.T) {
		type record struct{ Fields map[string]any }
		sdkCheckState(t, "", func(r *record, _ []byte) error {
			r.Fields = map[string]any{"id": int64(1<<60 + 1)}
			return nil
		}, func(r *record) string {
			text, _ := json.Marshal(r)
			return string(text)
		})
	})
	t.Run("keys that are not UTF-8", func(t *testing.T) {
		type counts struct{ ByHash map[string]int }
		sdkCheckState(t, "", func(c *counts, _ []byte) error {
			c.ByHash = map[string]int{"\x9f\x01": 1, "\xd4\x01": 2}
			return nil
		}, func(c *counts) string { return fmt.Sprint(len(c.ByHash), " keys") })
	})
}

// limits gets its default when it is decoded.
type limits struct {
	Most int `json:",omitempty"`
}

func (l *limits) UnmarshalJSON(data []byte) error {
	type plain limits
	l.Most = 10
	return json.Unmarshal(data, (*plain)(l))
}

func TestANewActorWhoseZeroStateDoesNotReadBackCanBeCalled(t *testing.T) {
	h := actortest.NewHost(actor.Spec[limits]{Name: "kept", Methods: actor.Methods[limits]{
		"get": actor.JSON(func(_ *actor.Context, l *limits, _ struct{}) (int, error) { return l.Most, nil }),
	}})
	defer h.Close()
	if got, err := h.Actor("kept", "k").Call("get", nil); err != nil || string(got) != "10" {
		t.Errorf("got %s, %v; want 10", got, err)
	}
}
