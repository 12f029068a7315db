package actor

import (
	"testing"

	"berth.dev/berth/test/knownbug"
)

func TestAValueThatTheStateHoldsTwiceIsNotSplitInSilence(t *testing.T) {
	knownbug.Expect(t, "shared-object-is-split")
	type game struct{ Score int }
	type state struct {
		Games   map[string]*game
		Current *game
	}
	started, err := change(t, `{}`, func(s *state) {
		s.Current = new(game)
		s.Games = map[string]*game{"a": s.Current}
	})
	if err != nil {
		return // a refusal loses nothing
	}
	_, _ = change(t, started, func(s *state) {
		if s.Current.Score++; s.Games["a"].Score != 1 {
			t.Error("the next call finds two games where the last one left one")
		}
	})
}

// The two pages share their tags, which the handler does not change.
func TestAStateMayHoldCopiesThatShareTheirParts(t *testing.T) {
	type page struct {
		Title string   `json:",omitempty"`
		Tags  []string `json:",omitempty"`
	}
	type state struct {
		Page page
		Undo []page `json:",omitempty"`
	}
	saves(t, `{"Page":{"Title":"a","Tags":["x"]}}`, func(s *state) {
		s.Undo = append(s.Undo, s.Page)
		s.Page.Title = "b"
	}, `{"Page":{"Title":"b","Tags":["x"]},"Undo":[{"Title":"a","Tags":["x"]}]}`)
}
