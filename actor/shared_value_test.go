package actor

import (
	"encoding/json"
	"testing"
)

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

type match struct {
	Games   []*struct{ Score int } `json:"games"`
	Current *struct{ Score int }   `json:"current"`
}

// The TypeScript host's tests have the same list.
func TestAListOfSharedValuesThatAnotherHostSavedIsFollowedOnlyWhereItHolds(t *testing.T) {
	const list = `[[{"path":["current"]},{"path":["games","0"]},{"path":["games","1"]},{"path":["gone"]}]]`
	saved := []byte(`{"games":[{"Score":1},{"Score":2}],"current":{"Score":1}}`)
	var state match
	if err := decodeState(saved, &state); err != nil {
		t.Fatal(err)
	}
	shared := newSharing[match](false)
	shared.join(&state, saved, []byte(list))
	if state.Current != state.Games[0] || state.Games[1].Score != 2 {
		t.Errorf("the state is %+v", state)
	}
	if !shared.wasGiven(shared.list(&state, saved, nil), saved, []byte(list)) {
		t.Error("a read would write the list")
	}
}

// selection joins its current game by itself.
type selection match

func (s *selection) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*match)(s))
	s.Current = s.Games[0]
	return err
}

func TestWhatADecoderJoinsMayBeChanged(t *testing.T) {
	var state selection
	if err := decodeState([]byte(`{"games":[{}]}`), &state); err != nil {
		t.Fatal(err)
	}
	shared := newSharing[selection](false)
	joined := shared.join(&state, nil, shared.list(&state, nil, nil))
	if state.Current.Score++; joined.checkUnchanged() != nil {
		t.Error("the change is refused")
	}
}

// ranking's decoder points into its own slice.
type ranking struct {
	scores []int
	last   *int
}

func (r ranking) MarshalJSON() ([]byte, error) { return json.Marshal(r.scores) }

func (r *ranking) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, &r.scores)
	r.last = &r.scores[len(r.scores)-1]
	return err
}

func TestAnInteriorPointerThatADecoderSetsIsNotListed(t *testing.T) {
	scores := []int{1, 2}
	if list := newSharing[ranking](false).list(&ranking{scores, &scores[1]}, []byte("[1,2]"), nil); list != nil {
		t.Errorf("it lists %s", list)
	}
}

// A list comes from the actor's entries, which any program may have saved. It must never change what the state holds.
func FuzzJoin(f *testing.F) {
	type state struct {
		A, B  []int
		P     *int
		Array [2]int
		Maps  map[int]map[string]int
		Any   any
	}
	const saved = `{"A":[1,2,3],"B":[2,3,4],"P":2,"Array":[1,2],"Maps":{"1":{"a":1},"2":{"a":1}},"Any":[[1],[1],{}]}`
	f.Add(`[[{"path":["A"]},{"path":["B"],"offset":1},{"path":["P"],"offset":1}],[{"path":["Maps","1"]},{"path":["Maps","2"]}]]`)
	f.Add(`[[{"path":["Array"],"inline":true},{"path":["P"],"offset":1},{"path":["A"]}],[{"path":["Any","0"]},{"path":["Any","1"]}]]`)
	f.Add(`[[{"path":[],"inline":true},{"path":["Any"],"inline":true}],[{"path":["A"]},{"path":["B"],"offset":-9223372036854775808}]]`)
	f.Fuzz(func(t *testing.T, list string) {
		var joined state
		if err := decodeState([]byte(saved), &joined); err != nil {
			t.Fatal(err)
		}
		err := newSharing[state](false).join(&joined, []byte(saved), []byte(list)).checkUnchanged()
		if got := marshalOr(joined, nil); string(got) != saved || err != nil {
			t.Errorf("the state has become %s, %v", got, err)
		}
	})
}
