package actortest_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

type round struct {
	score int
	last  *round
	next  *round
}

// rules is the program's, and is changed while calls run.
var rules = &map[int]*round{}

// league keeps everything in unexported fields. Its decoder links the rounds, and not the current one.
type league struct {
	rounds  []*round
	current *round
	rules   *map[int]*round
}

func (l league) MarshalJSON() ([]byte, error) {
	scores := []int{}
	for _, r := range append([]*round{l.current}, l.rounds...) {
		if r != nil {
			scores = append(scores, r.score)
		}
	}
	return json.Marshal(scores)
}

func (l *league) UnmarshalJSON(data []byte) error {
	var scores []int
	err := json.Unmarshal(data, &scores)
	*l = league{rules: rules}
	for i, score := range scores {
		if i == 0 {
			l.current = &round{score: score}
		} else {
			l.add(score)
		}
	}
	return err
}

func (l *league) add(score int) {
	r := &round{score: score}
	if n := len(l.rounds); n > 0 {
		r.last, l.rounds[n-1].next = l.rounds[n-1], r
	}
	l.rounds = append(l.rounds, r)
}

func leagueCalls(t *testing.T) func(func(*league)) error {
	var next func(*league)
	h := actortest.NewHost(actor.Spec[league]{Name: "league", Methods: actor.Methods[league]{
		"do": func(_ *actor.Context, l *league, _ []byte) ([]byte, error) { next(l); return nil, nil },
	}})
	t.Cleanup(h.Close)
	// A host that ranged over the rules would be ended by the runtime.
	stop, stopped := make(chan struct{}), make(chan struct{})
	t.Cleanup(func() { close(stop); <-stopped })
	go func() {
		defer close(stopped)
		for i := 0; ; i++ {
			select {
			case <-stop:
				return
			default:
				(*rules)[0] = &round{score: i}
			}
		}
	}()
	return func(handler func(*league)) error {
		next = handler
		_, err := h.Actor("league", "k").Call("do", nil)
		return err
	}
}

func TestAValueThatUnexportedFieldsHoldTwiceIsNotSplitInSilence(t *testing.T) {
	do := leagueCalls(t)
	check := func(l *league) {
		if l.current != l.rounds[0] {
			t.Error("the next call finds two rounds where the last one left one")
		}
	}
	for _, handler := range []func(*league){func(l *league) { l.add(1); l.current = l.rounds[0] }, check, check} {
		if err := do(handler); err != nil {
			t.Fatal(err)
		}
	}
	if err := do(func(l *league) { l.current.score++ }); !strings.Contains(fmt.Sprint(err), "hold one value") {
		t.Errorf("a change in place gets %v", err)
	}
	for _, handler := range []func(*league){func(l *league) { l.current = &round{score: 1} }, func(l *league) { l.current.score++ }} {
		if err := do(handler); err != nil {
			t.Fatal(err)
		}
	}
}

// The paths to the links of a long list would not fit in a Save.
func TestWhatADecoderLinksInUnexportedFieldsIsNotListed(t *testing.T) {
	do := leagueCalls(t)
	fill := func(l *league) {
		for l.current = new(round); len(l.rounds) < 1000; {
			l.add(1)
		}
	}
	for _, handler := range []func(*league){fill, func(l *league) { l.rounds[7].score++ }} {
		if err := do(handler); err != nil {
			t.Fatal(err)
		}
	}
}
