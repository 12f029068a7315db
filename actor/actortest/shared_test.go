package actortest_test

import (
	"encoding/json"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

type game struct {
	Score int
	Tags  []string `json:"tags,omitempty"`
	Next  *game    `json:",omitempty"`
}

type table struct {
	ByName        map[string]*game
	ByNumber      map[int]game
	Games, Others []game
	Current       *game `json:"current"`
	Page          game
	Score         *int
	Seats         [3]int
	Tags          *[]string
	Sets          []map[string]bool
	Bag           any
	Big, Bigger   *big.Int
}

// versioned has an encoding of its own, as a state does that is given a version.
type versioned table

func (v versioned) MarshalJSON() ([]byte, error) { return json.Marshal(table(v)) }

// stage runs each function that it is given as a call, after a sleep.
type stage struct {
	t    *testing.T
	a    *actortest.Actor
	next func(*table)
}

func newStage[S table | versioned](t *testing.T, copies bool) *stage {
	s := &stage{t: t}
	h := actortest.NewHost(actor.Spec[S]{Name: "table", CopySharedValues: copies, Methods: actor.Methods[S]{
		"do": func(_ *actor.Context, state *S, _ []byte) ([]byte, error) {
			s.next(reflect.ValueOf(state).Convert(reflect.TypeFor[*table]()).Interface().(*table))
			return nil, nil
		},
	}})
	t.Cleanup(h.Close)
	s.a = h.Actor("table", "k")
	return s
}

func (s *stage) try(handler func(*table)) error {
	s.a.Sleep()
	s.next = handler
	_, err := s.a.Call("do", nil)
	return err
}

func (s *stage) do(handler func(*table)) {
	s.t.Helper()
	if err := s.try(handler); err != nil {
		s.t.Fatal(err)
	}
}

func deepest(g *game) *game {
	for g.Next != nil {
		g = g.Next
	}
	return g
}

// In each case one call shares a value, and later ones see whether it is one, change something else, and change it.
var sharings = map[string]struct {
	share          func(*table)
	isOne          func(*table) bool
	beside, change func(*table)
}{
	"a pointer": {
		func(s *table) { s.Current = new(game); s.ByName = map[string]*game{"secret": s.Current, "b": {}} },
		func(s *table) bool { return s.Current == s.ByName["secret"] && s.Current != s.ByName["b"] },
		func(s *table) { s.ByName["b"].Score++ },
		func(s *table) { s.Current.Score++ },
	},
	"a pointer to an element": {
		func(s *table) { s.Games = make([]game, 3); s.Current = &s.Games[1] },
		func(s *table) bool { return s.Current == &s.Games[1] },
		func(s *table) { s.Games[0].Score++; s.Games[2].Score++ },
		func(s *table) { s.Games[1].Score++ },
	},
	"a pointer to a field of an element that is shared": {
		func(s *table) { s.Games = make([]game, 2); s.Current, s.Score = &s.Games[1], &s.Games[1].Score },
		func(s *table) bool { return s.Score == &s.Games[1].Score && s.Score == &s.Current.Score },
		func(s *table) { s.Games[0].Score++ },
		func(s *table) { *s.Score++ },
	},
	"a pointer to a field": {
		func(s *table) { s.Current = &s.Page },
		func(s *table) bool { return s.Current == &s.Page },
		func(s *table) { s.Seats[0]++ },
		func(s *table) { s.Page.Score++ },
	},
	"a pointer into an array": {
		func(s *table) { s.Score = &s.Seats[2] },
		func(s *table) bool { return s.Score == &s.Seats[2] },
		func(s *table) { s.Seats[1]++ },
		func(s *table) { s.Seats[2]++ },
	},
	"a pointer to a slice": {
		func(s *table) { s.Page.Tags = []string{"x"}; s.Tags = &s.Page.Tags },
		func(s *table) bool { return s.Tags == &s.Page.Tags },
		func(s *table) { s.Page.Score++ },
		func(s *table) { *s.Tags = append(*s.Tags, "y") },
	},
	"a slice in a map's value": {
		func(s *table) { s.Page.Tags = []string{"x"}; s.ByNumber = map[int]game{7: s.Page} },
		func(s *table) bool { return &s.Page.Tags[0] == &s.ByNumber[7].Tags[0] },
		func(s *table) { s.Page.Score++ },
		func(s *table) { s.Page.Tags[0] = "y" },
	},
	"slices that overlap": {
		func(s *table) { all := make([]game, 4); s.Games, s.Others = all[1:], all[:3] },
		func(s *table) bool { return &s.Games[0] == &s.Others[1] && len(s.Games) == 3 && len(s.Others) == 3 },
		func(s *table) { s.Games[2].Score++; s.Others[0].Score++ },
		func(s *table) { s.Others[2].Score++ },
	},
	"an empty map": {
		func(s *table) { s.Sets = append(slices.Repeat([]map[string]bool{{}}, 2), map[string]bool{}) },
		func(s *table) bool {
			return reflect.ValueOf(s.Sets[0]).Pointer() == reflect.ValueOf(s.Sets[1]).Pointer()
		},
		func(s *table) { s.Sets[2]["a"] = true },
		func(s *table) { s.Sets[1]["a"] = true },
	},
	"a slice in an any": {
		func(s *table) { inner := []any{1.0}; s.Bag = []any{inner, inner} },
		func(s *table) bool { return &s.Bag.([]any)[0].([]any)[0] == &s.Bag.([]any)[1].([]any)[0] },
		func(s *table) { s.Bag = append(s.Bag.([]any), "more") },
		func(s *table) { s.Bag.([]any)[0].([]any)[0] = 2.0 },
	},
	"a pointer to another module's type": {
		func(s *table) { s.Big = big.NewInt(1); s.Bigger = s.Big },
		func(s *table) bool { return s.Big == s.Bigger },
		func(s *table) { s.Page.Score++ },
		func(s *table) { s.Big.SetInt64(2) },
	},
	"the end of a long list": {
		func(s *table) {
			s.Current = new(game)
			s.Page.Next = s.Current
			for range 100 {
				s.Page.Next = &game{Next: s.Page.Next}
			}
		},
		func(s *table) bool { return deepest(&s.Page) == s.Current },
		func(s *table) { s.Page.Next.Score++ },
		func(s *table) { s.Current.Score++ },
	},
}

func TestAValueThatTheStateHoldsTwiceIsNotSplitInSilence(t *testing.T) {
	for name, c := range sharings {
		for encoding, newStage := range map[string]func(*testing.T, bool) *stage{"plain": newStage[table], "own": newStage[versioned]} {
			t.Run(name+"/"+encoding, func(t *testing.T) {
				s := newStage(t, false)
				check := func(state *table) {
					if !c.isOne(state) {
						t.Error("the next call finds two values where the last one left one")
					}
				}
				s.do(c.share)
				s.do(check)
				s.do(c.beside)
				s.do(check)
				if err := s.try(c.change); err == nil || !strings.Contains(err.Error(), "hold one value") || strings.Contains(err.Error(), "secret") {
					t.Errorf("a change in place gets %v", err)
				}
				s.do(func(state *table) { *state = actortest.State[table](s.a) }) // a copy, which has the same JSON
				s.do(c.change)
			})
		}
	}
}

func TestSharingThatLeavesTheJSONAsItWasIsSaved(t *testing.T) {
	s := newStage[table](t, false)
	s.do(func(state *table) { state.Games, state.Current = make([]game, 1), new(game) })
	s.do(func(state *table) { state.Current = &state.Games[0] })
	if s.try(func(state *table) { state.Current.Score++ }) == nil {
		t.Error("the game has been split")
	}
}

func TestAnUndoListMayAppendToWhatItShares(t *testing.T) {
	s := newStage[table](t, false)
	for _, tag := range []string{"a", "b", "c", "d"} {
		s.do(func(state *table) {
			state.Games = append(state.Games, state.Page)
			state.Page.Tags = append(state.Page.Tags, tag)
		})
	}
	s.do(func(state *table) { state.Page = state.Games[2] })
	s.do(func(state *table) { state.Page.Tags = append(state.Page.Tags, "z") })
	state := actortest.State[table](s.a)
	if !slices.Equal(state.Page.Tags, []string{"a", "b", "z"}) || !slices.Equal(state.Games[3].Tags, []string{"a", "b", "c"}) {
		t.Errorf("the state is %+v", state)
	}
}

func TestAnAppendToASharedBeginningLeavesTheRestAlone(t *testing.T) {
	s := newStage[table](t, false)
	s.do(func(state *table) {
		state.Page.Tags = []string{"a", "b"}
		state.Games = []game{{Tags: state.Page.Tags[:1]}}
	})
	s.do(func(state *table) { state.Games[0].Tags = append(state.Games[0].Tags, "z") })
	if tags := actortest.State[table](s.a).Page.Tags; !slices.Equal(tags, []string{"a", "b"}) {
		t.Errorf("the longer slice has become %v", tags)
	}
}

func TestAKindMayAskForCopies(t *testing.T) {
	s := newStage[table](t, true)
	s.do(sharings["a pointer"].share)
	s.do(sharings["a pointer"].change)
	if state := actortest.State[table](s.a); state.Current.Score != 1 || state.ByName["secret"].Score != 0 {
		t.Errorf("the state is %+v", state)
	}
}
