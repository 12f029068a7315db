package actor

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"

	"berth.dev/berth/internal/knownbug"
)

// league is a set of pointers, and is encoded as a list.
type league map[*entrant]bool

type entrant struct{ Score int }

func (l league) MarshalJSON() ([]byte, error) {
	list := []*entrant{}
	for e := range l {
		list = append(list, e)
	}
	return json.Marshal(list)
}

func (l *league) UnmarshalJSON(data []byte) error {
	var list []*entrant
	err := json.Unmarshal(data, &list)
	*l = league{}
	for _, e := range list {
		(*l)[e] = true
	}
	return err
}

// leader keeps its value where reflection cannot follow.
type leader struct{ current atomic.Pointer[entrant] }

func (l *leader) MarshalJSON() ([]byte, error) { return json.Marshal(l.current.Load()) }

func (l *leader) UnmarshalJSON(data []byte) error {
	l.current.Store(new(entrant))
	return json.Unmarshal(data, l.current.Load())
}

func TestAChangeBehindAKeyOrAnAtomicPointerIsSaved(t *testing.T) {
	saves(t, `[{"Score":1}]`, func(l *league) {
		for e := range *l {
			e.Score++
		}
	}, `[{"Score":2}]`)
	saves(t, `[{"Score":1}]`, func(*league) {}, "")
	saves(t, `{"Score":1}`, func(l *leader) { l.current.Load().Score++ }, `{"Score":2}`)
	saves(t, `{"Score":1}`, func(*leader) {}, "")
}

// channels is decoded in another order each time. Its elements are the program's, and other goroutines may be changing them.
type channels struct{ joined []*channel }

type channel struct{ name string }

var (
	allChannels     = []*channel{{"a"}, {"b"}}
	channelsDecoded atomic.Int64
)

func (c *channels) UnmarshalJSON([]byte) error {
	first := channelsDecoded.Add(1) % 2
	c.joined = []*channel{allChannels[first], allChannels[1-first]}
	return nil
}

func TestTheProgramsOwnValuesAreNotCopiedThoughTheirOrderChanges(t *testing.T) {
	var state channels
	if err := json.Unmarshal([]byte("{}"), &state); err != nil {
		t.Fatal(err)
	}
	given := copyGiven(&state, []byte("{}"))
	for i, c := range given.state.joined {
		if c != state.joined[i] {
			t.Errorf("it read all of the channel %s, without the program's lock", c.name)
		}
	}
}

func TestASetOfPointersCanBeReadThoughItsOrderChanges(t *testing.T) {
	for range 20 {
		saves(t, `[{"Score":1},{"Score":2},{"Score":3}]`, func(*league) {}, "")
	}
}

// revised counts its encodings in the value itself, and has a field that no copy equals.
type revised struct {
	Revision int
	notify   func()
}

func (r *revised) MarshalJSON() ([]byte, error) {
	r.Revision++
	return json.Marshal(r.Revision)
}

func (r *revised) UnmarshalJSON(data []byte) error {
	r.notify = func() {}
	return json.Unmarshal(data, &r.Revision)
}

func TestAnEncoderDoesNotChangeWhatTheHandlerIsGiven(t *testing.T) {
	_, _ = change(t, `7`, func(r *revised) {
		if r.Revision != 7 {
			t.Errorf("the handler was given revision %d, and 7 was saved", r.Revision)
		}
	})
}

// rota is decoded and encoded in another order each time, and has a function, which no copy equals.
type rota struct {
	turns  []int
	notify func()
}

var rotaCodings atomic.Int64

func rotated(turns []int) []int {
	by := int(rotaCodings.Add(1)) % len(turns)
	return slices.Concat(turns[by:], turns[:by])
}

func (r *rota) MarshalJSON() ([]byte, error) { return json.Marshal(rotated(r.turns)) }

func (r *rota) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, &r.turns)
	r.turns, r.notify = rotated(r.turns), func() {}
	return err
}

func TestAStateWithAFunctionCanBeReadThoughItsDecoderAndEncoderBothVary(t *testing.T) {
	knownbug.Expect(t, "varying-encoding-fails-reads")
	saves(t, `[1,2,3,4,5,6,7,8,9,10,11]`, func(*rota) {}, "")
}
