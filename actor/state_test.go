package actor

import (
	"encoding/json"
	"math/big"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAProgramKeepsTheFieldsThatItDoesNotKnow(t *testing.T) {
	type user struct {
		Name string `json:"name,omitempty"`
	}
	type header struct{ Title string }
	type state struct {
		header
		Owner *user
		ByID  map[string]user
		List  []user
		Any   any
	}
	const ada, bob = `{"email":"a","name":"Ada"}`, `{"email":"b","name":"Bob"}`
	for name, test := range map[string]struct {
		saved  string
		change func(*state)
		want   []string // parts of what is saved; none if nothing is
		gone   string
	}{
		"a read":          {`{"Title":"t","New":1}`, func(*state) {}, nil, ""},
		"another field":   {`{"Title":"t","New":1}`, func(s *state) { s.Title = "u" }, []string{`"New":1`, `"Title":"u"`}, ""},
		"another case":    {`{"title":"t"}`, func(s *state) { s.Title = "u" }, []string{`"Title":"u"`}, `"t"`},
		"inside a struct": {`{"Owner":` + ada + `}`, func(s *state) { s.Owner.Name = "" }, []string{`"Owner":{"email":"a"}`}, "Ada"},
		"a deleted key":   {`{"ByID":{"a":` + ada + `,"b":` + bob + `}}`, func(s *state) { delete(s.ByID, "a") }, []string{bob}, `"a"`},
		"a list that moves": {
			`{"List":[` + ada + `,` + bob + `]}`, func(s *state) { s.List = append(s.List[1:], user{"Cy"}) }, []string{`[` + bob + `,{"name":"Cy"}]`}, `"a"`,
		},
		"a large integer": {`{"Any":1152921504606846977}`, func(s *state) { s.Title = "u" }, []string{"1152921504606846977"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var s state
			if err := json.Unmarshal([]byte(test.saved), &s); err != nil {
				t.Fatal(err)
			}
			test.change(&s)
			got, err := encodeChange(&s, []byte(test.saved))
			if err != nil || (got == nil) != (test.want == nil) || test.gone != "" && strings.Contains(string(got), test.gone) {
				t.Fatalf("saved %s, %v", got, err)
			}
			for _, part := range test.want {
				if !strings.Contains(string(got), part) {
					t.Errorf("%s lacks %s", got, part)
				}
			}
		})
	}
}

func TestOnlyAStateThatReadsBackIsSaved(t *testing.T) {
	type stamped struct {
		time.Time
		Note string
	}
	type state struct {
		Lock    sync.Mutex `json:"-"`
		At      time.Time
		Big     *big.Int
		ByValue map[string]big.Int
		Raw     json.RawMessage
		Tags    map[string]bool `json:",omitempty"`
		Any     any
		Text    string
		Stamped stamped
	}
	if err := checkStateType(reflect.TypeFor[state](), "state", map[reflect.Type]bool{}); err != nil {
		t.Fatal(err)
	}
	zero, _ := json.Marshal(new(state))
	for name, test := range map[string]struct {
		change  func(*state)
		refused string
	}{
		"a time":                {func(s *state) { s.At = time.Now() }, ""},
		"a big integer":         {func(s *state) { s.Big = big.NewInt(1 << 62) }, ""},
		"JSON with spaces":      {func(s *state) { s.Raw = []byte(`{ "a": "<" }`) }, ""},
		"an empty map":          {func(s *state) { s.Tags = map[string]bool{} }, ""},
		"what JSON decodes to":  {func(s *state) { s.Any = map[string]any{"a": []any{1.5, "b", nil}} }, ""},
		"an int in an any":      {func(s *state) { s.Any = 1 }, "state.Any"},
		"bytes in a string":     {func(s *state) { s.Text = "\xff" }, "state.Text"},
		"a field beside a time": {func(s *state) { s.Stamped.Note = "lost" }, "state.Stamped.Note"},
		"an unused encoder":     {func(s *state) { s.ByValue = map[string]big.Int{"a": *big.NewInt(1)} }, "decode"},
	} {
		t.Run(name, func(t *testing.T) {
			s := new(state)
			test.change(s)
			_, err := encodeChange(s, zero)
			if (err == nil) != (test.refused == "") || err != nil && !strings.Contains(err.Error(), test.refused) {
				t.Errorf("got %v; want a refusal of %q", err, test.refused)
			}
		})
	}
}

func TestAKindWhoseStateCannotBeKeptIsRefused(t *testing.T) {
	type job struct{ LastError error }
	type room struct{ visitors int }
	for field, kind := range map[string]Kind{
		"state.Jobs.LastError": Spec[struct{ Jobs []*job }]{Name: "a"},
		"state.Rooms.visitors": Spec[struct{ Rooms map[string]room }]{Name: "a"},
	} {
		if _, err := kind.compile(); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("got %v; want a refusal that names %s", err, field)
		}
	}
	_ = room{}.visitors
}
