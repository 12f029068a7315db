package actor

import (
	"encoding/json"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"time"
)

// A deploy gave users an email, and was rolled back. The older program then counts a visit.
func TestAChangedElementKeepsTheFieldsThatItsProgramDoesNotKnow(t *testing.T) {
	type user struct {
		Name   string
		Visits int
	}
	type state struct{ Users []user }
	saved, err := change(t, `{"Users":[{"Email":"ada@example.com","Name":"Ada","Visits":1}]}`, func(s *state) { s.Users[0].Visits++ })
	if err == nil && !strings.Contains(saved, "ada@example.com") {
		t.Fatalf("lost write: the call succeeds, and saves %s", saved)
	}
}

func TestAnotherValueDoesNotInheritUnknownFields(t *testing.T) {
	type user struct{ Name string }
	type state struct{ Owner *user }
	saved, err := change(t, `{"Owner":{"Email":"ada@example.com","Name":"Ada"}}`, func(s *state) { s.Owner = &user{"Bob"} })
	if err == nil && strings.Contains(saved, "ada@example.com") {
		t.Fatalf("wrong state: the call succeeds, and saves %s", saved)
	}
}

// The type has its encoding from time.Time, which knows nothing of the count.
func TestATypeWithItsOwnEncodingLosesNoUnexportedField(t *testing.T) {
	type visit struct {
		time.Time
		count int
	}
	type state struct{ Last visit }
	if checkStateType(reflect.TypeFor[state](), "state", map[reflect.Type]bool{}) != nil {
		return // to refuse the kind is right too
	}
	saved, err := change(t, `{}`, func(s *state) { s.Last = visit{time.Unix(1, 0).UTC(), 7} })
	if err != nil {
		return
	}
	var next state
	if err := json.Unmarshal([]byte(saved), &next); err != nil || next.Last.count != 7 {
		t.Fatalf("lost write: a handler left a count of 7, and the next finds %d, with the error: %v", next.Last.count, err)
	}
}

func refuses[S any](t *testing.T, saved string, handler func(*S), naming string) {
	t.Helper()
	if got, err := change(t, saved, handler); err == nil || !strings.Contains(err.Error(), naming) {
		t.Errorf("from %s it saved %s, %v; want a refusal that names %s", saved, got, err, naming)
	}
}

func TestACallFailsIfUnknownFieldsAreInDoubt(t *testing.T) {
	type address struct{ City string }
	type user struct {
		Name string
		Home address `json:",omitzero"`
	}
	type state struct {
		Owner      *user           `json:",omitzero"`
		ByID       map[string]user `json:",omitzero"`
		Todo, Done []user          `json:",omitzero"`
		Any        any             `json:",omitzero"`
	}
	const ada, bob = `{ "Email": "<a>", "Name": "Ada" }`, `{"Email":"b","Name":"Bob"}`
	refuses(t, `{"Owner":`+ada+`}`, func(s *state) { s.Owner.Name = "" }, `state.Owner was saved with the field "Email"`)
	refuses(t, `{"Owner":{"Name":"Ada","Home":{"Street":"a"}}}`, func(s *state) { s.Owner = &user{Name: "Bob"} }, "Street")
	refuses(t, `{"Todo":[`+ada+`]}`, func(s *state) { s.Todo, s.Done = nil, s.Todo }, "state.Todo")
	refuses(t, `{"Todo":[`+ada+`,`+bob+`]}`, func(s *state) { s.Todo = append(s.Todo[1:], user{Name: "Cy"}) }, "state.Todo")
	refuses(t, `{"Todo":[`+ada+`,{"Name":"Ada"}]}`, func(s *state) { s.Todo = s.Todo[:1] }, "state.Todo")
	refuses(t, `{"ByID":{"a":`+ada+`}}`, func(s *state) { s.ByID = map[string]user{"b": s.ByID["a"]} }, "state.ByID")
	refuses(t, `{"ByID":{"a":`+ada+`,"b":`+bob+`}}`, func(s *state) { s.ByID["a"], s.ByID["b"] = s.ByID["b"], s.ByID["a"] }, "state.ByID")
	refuses(t, `{"Any":[{"id":1152921504606846977}]}`, func(s *state) { s.Any.([]any)[0].(map[string]any)["n"] = 1.0 }, "state.Any")
	refuses(t, `[`+ada+`]`, func(s *[]user) { (*s)[0].Name = "Bob" }, "Email")

	saves(t, `{"Todo":[`+ada+`,{"Name":"Cy"}]}`, func(s *state) { s.Todo[1].Name = "Di" }, `{"Todo":[{"Email":"\u003ca\u003e","Name":"Ada"},{"Name":"Di"}]}`)
	saves(t, `{"Owner":`+bob+`,"New":1}`, func(s *state) { s.Owner = nil }, `{"New":1}`)
	saves(t, `{"Todo":[{ "name": "Cy" }]}`, func(s *state) { s.Todo[0].Name = "Di" }, `{"Todo":[{"Name":"Di"}]}`)
}

func TestANestedFieldCanBeDroppedOnPurpose(t *testing.T) {
	type before struct {
		Name  string
		Email string `json:",omitzero"`
	}
	type after struct{ Name string }
	refuses(t, `[{"Name":"Ada","Email":"a"}]`, func(s *[]after) { (*s)[0].Name = "Eve" }, "omitzero")
	saves(t, `[{"Name":"Ada","Email":"a"}]`, func(s *[]before) { (*s)[0].Email = "" }, `[{"Name":"Ada"}]`)
	saves(t, `[{"Name":"Ada","Email":""}]`, func(s *[]before) { (*s)[0].Name = "Eve" }, `[{"Name":"Eve"}]`)
	saves(t, `[{"Name":"Ada"}]`, func(s *[]after) { (*s)[0].Name = "Eve" }, `[{"Name":"Eve"}]`)
}

// cart encodes a member that it never decodes.
type cart struct{ Items int }

func (c cart) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct{ Items, Total int }{c.Items, 2 * c.Items})
}

func TestWhatATypeCodesItselfIsNotUnknown(t *testing.T) {
	saves(t, `[{"Version":1,"Dollars":0}]`, func(s *[]product) { (*s)[0].Cents++ }, `[{"Version":2,"Cents":1}]`)
	saves(t, `[{"Total":2,"Items":1}]`, func(s *[]cart) { (*s)[0].Items++ }, `[{"Items":2,"Total":4}]`)
	refuses(t, `[{"Version":2,"Cents":1,"Tax":1}]`, func(s *[]product) { (*s)[0].Cents++ }, "Tax")
}

// ledger encodes only the names of its accounts.
type ledger struct {
	accounts []account
	audits   int
	self     *ledger
	cache    string `json:"-"`
}

func (l ledger) MarshalJSON() ([]byte, error) { return json.Marshal(l.accounts) }

func (l *ledger) UnmarshalJSON(data []byte) error {
	l.self = l
	return json.Unmarshal(data, &l.accounts)
}

func TestAnEncodingThatDropsAnUnexportedFieldIsRefused(t *testing.T) {
	refuses(t, `[]`, func(l *ledger) { l.audits++ }, "state.audits")
	refuses(t, `[]`, func(l *ledger) { l.accounts = []account{{"a", "lost"}} }, "state.accounts[0].Password")
	saves(t, `[]`, func(l *ledger) { l.accounts, l.cache = []account{{Name: "a"}}, "a" }, `[{"Name":"a"}]`)

	// A library's unexported fields are its own business: these come back without a location, and without an accuracy.
	type state struct {
		At    time.Time
		Third *big.Float
	}
	if _, err := change(t, `{}`, func(s *state) {
		s.At, s.Third = time.Unix(1, 0).In(time.FixedZone("", 0)), new(big.Float).SetPrec(64).Quo(big.NewFloat(1), big.NewFloat(3))
	}); err != nil {
		t.Error(err)
	}
}

func TestARollbackKeepsLongerArraysTwinsAndDigits(t *testing.T) {
	type slot struct{ Count int }
	type point struct {
		Name string
		At   float32
	}
	type state struct {
		T      int       `json:"t,omitzero"`
		Names  [1]string `json:",omitzero"`
		Slots  [2]slot   `json:",omitzero"`
		Points []point   `json:",omitzero"`
	}
	refuses(t, `{"Names":["a","b"]}`, func(s *state) { s.Names[0] = "c" }, "room for 2 elements")
	saves(t, `{"Names":["a",""]}`, func(s *state) { s.Names[0] = "c" }, `{"Names":["c"]}`)
	saves(t, `{"Names":["","b"]}`, func(s *state) { s.T++ }, `{"Names":["","b"],"t":1}`)
	saves(t, `{"T":2,"t":1}`, func(s *state) { s.T = 0 }, `{"T":2,"t":0}`)
	saves(t, `{"Slots":[{"Count":1},{"Count":0,"Note":1}]}`, func(s *state) { s.Slots[0].Count = 0 }, `{"Slots":[{"Count":0},{"Count":0,"Note":1}]}`)
	refuses(t, `{"Slots":[{"Count":1,"Note":1},{"Count":0},{"Count":0}]}`, func(s *state) { s.Slots[0].Count = 0 }, "Note")
	const precise = `{"Points":[{"Name":"a","At":0.123456789012}]}`
	refuses(t, precise, func(s *state) { s.Points[0].Name = "b" }, "more digits than a float32")
	saves(t, precise, func(s *state) { s.Points[0].At = 1 }, `{"Points":[{"Name":"a","At":1}]}`)
}
