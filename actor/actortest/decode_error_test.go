package actortest_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

// picky stands for a type that a deploy has changed. It quotes what it refuses, as time.Time does.
type picky string

var pickyRefuses string

func (p *picky) UnmarshalJSON(data []byte) error {
	if pickyRefuses != "" && strings.Contains(string(data), pickyRefuses) {
		return errors.New("cannot parse " + string(data))
	}
	return json.Unmarshal(data, (*string)(p))
}

func TestAStateThatDoesNotDecodeIsNotQuotedToTheCaller(t *testing.T) {
	const secret = "hunter2"
	logged := captureLog(t)
	h := actortest.NewHost(actor.Spec[picky]{Name: "vault", Methods: actor.Methods[picky]{
		"set": func(_ *actor.Context, state *picky, _ []byte) ([]byte, error) {
			*state = secret
			return nil, nil
		},
	}})
	defer h.Close()
	pickyRefuses = ""
	if _, err := h.Actor("vault", "saved").Call("set", nil); err != nil {
		t.Fatal(err)
	}
	pickyRefuses = secret
	for _, key := range []string{"saved", "new"} {
		if _, err := h.Actor("vault", key).Call("set", nil); !errors.Is(err, client.ErrActor) || strings.Contains(err.Error(), secret) {
			t.Errorf("the caller is told: %v", err)
		}
	}
	if strings.Count(logged.String(), secret) != 2 {
		t.Errorf("the host logged %q", logged)
	}
}
