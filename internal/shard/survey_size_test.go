package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestASurveyThatTheFeedsOvertookDoesNotReadAllBindings(t *testing.T) {
	s := newStage(t, 3)
	keys, deaf, trimmed := 0, true, false
	create := func(length time.Duration) {
		for range length / time.Second {
			keys++
			s.askNow(&wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, keys), Create: true})
			s.run(time.Second)
		}
	}
	s.drops = func(f wire.Frame) bool {
		switch m := f.Body.(type) {
		case *wire.Survey:
			if m.Round != 0 && m.Since == 0 {
				t.Fatalf("datacenter %d asked for all bindings", f.From.DC())
			}
		case *wire.Surveyed:
			trimmed = trimmed || m.Trimmed && !deaf
			return deaf
		}
		return false
	}
	create(3 * time.Second)
	s.cut[2] = true // so the others begin to survey each other
	create(8 * time.Second)
	s.cut[2] = false
	create(30 * time.Second)
	deaf, s.cut[2] = false, true
	if create(8 * time.Second); !trimmed {
		t.Error("no survey found its log trimmed")
	}
}
