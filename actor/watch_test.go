package actor

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/big"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/test/knownbug"
)

// actortest makes the thorough check, and so would hide a fault in the one that every host makes.
func lateChangeIsLogged[S any](state S, change func(*S)) bool {
	var logged strings.Builder
	w := &stateWatch[S]{state: state, layout: layoutFor[S](), log: slog.New(slog.NewTextHandler(&logged, nil))}
	w.trace()
	w.start(marshalOr(&w.state, nil))
	change(&w.state)
	w.Check()
	return logged.Len() > 0
}

func TestEveryHostReportsALateChangeToTheTypedState(t *testing.T) {
	type item struct{ Names []string }
	type state struct {
		Count int
		Seen  map[string]bool
		Items []*item
		ByID  map[string]*item
		Any   any
	}
	for name, change := range map[string]func(*state){
		"a field":               func(s *state) { s.Count++ },
		"an append":             func(s *state) { s.Items = append(s.Items, nil) },
		"a new key":             func(s *state) { s.Seen["late"] = true },
		"an element":            func(s *state) { s.Items[0].Names[0] = "late" },
		"a pointee":             func(s *state) { s.Items[0].Names = nil },
		"a pointee in a map":    func(s *state) { s.ByID["a"].Names[0] = "late" },
		"a map in an interface": func(s *state) { s.Any.([]any)[0].(map[string]any)["late"] = 1 },
		"nothing":               func(*state) {},
	} {
		left := state{1, map[string]bool{}, []*item{{[]string{"a"}}}, map[string]*item{"a": {[]string{"a"}}}, []any{map[string]any{}}}
		if logged := lateChangeIsLogged(left, change); logged != (name != "nothing") {
			t.Errorf("%s has changed, and logged is %t", name, logged)
		}
	}
}

func TestEveryHostReportsALateChangeToAValueOfAMap(t *testing.T) {
	if !lateChangeIsLogged(map[string]int{"ann": 0}, func(scores *map[string]int) { (*scores)["ann"]++ }) {
		t.Error("the change is lost, and nothing is logged")
	}
	for _, size := range []int{1, 9, 5000} {
		lateChangesOfMap(t, size, "", "late")
		lateChangesOfMap(t, size, [100]int{}, [100]int{99: 1}) // the runtime keeps so large a value outside its table
	}
}

func lateChangesOfMap[V any](t *testing.T, size int, timely, late V) {
	m := map[int]V{}
	for i := range size {
		m[i] = timely
	}
	if lateChangeIsLogged(m, func(*map[int]V) { _ = maps.Clone(m); runtime.GC() }) {
		t.Errorf("a read of a %T of %d was logged", m, size)
	}
	if !lateChangeIsLogged(m, func(*map[int]V) { m[size/2] = late }) {
		t.Errorf("a change to a %T of %d is lost, and nothing is logged", m, size)
	}
	if !lateChangeIsLogged(m, func(*map[int]V) {
		for i := range 10 * size {
			m[i] = late
		}
		runtime.GC()
	}) {
		t.Errorf("a %T of %d has grown, and nothing is logged", m, size)
	}
}

// tagged encodes its names. Its decoder also gives it the program's registry.
type tagged struct {
	names    map[string][]string
	self     *tagged
	registry map[string]int
}

var tagRegistry = map[string]int{}

func (v *tagged) MarshalJSON() ([]byte, error) { return json.Marshal(v.names) }

func (v *tagged) UnmarshalJSON(data []byte) error {
	v.self, v.registry = v, tagRegistry
	return json.Unmarshal(data, &v.names)
}

func TestEveryHostReportsALateChangeInsideATypeWithItsOwnEncoding(t *testing.T) {
	type state struct {
		Names firstTwo
		Sum   *big.Int
		Tags  map[string]*tagged
	}
	for name, change := range map[string]func(*state){
		"the value":          func(s *state) { s.Names = firstTwo{"bob"} },
		"an element":         func(s *state) { s.Names[0] = "bob" },
		"a library's memory": func(s *state) { s.Sum.Bits()[0]++ },
		"a private map":      func(s *state) { s.Tags["a"].names["late"] = nil },
		"a private list":     func(s *state) { s.Tags["a"].names["b"][0] = "late" },
		"the program's":      func(*state) { tagRegistry["late"]++ },
	} {
		var left state
		if err := json.Unmarshal([]byte(`{"Names":["ann"],"Sum":7,"Tags":{"a":{"b":["c"]}}}`), &left); err != nil {
			t.Fatal(err)
		}
		if logged := lateChangeIsLogged(left, change); logged != (name != "the program's") {
			t.Errorf("%s has changed, and logged is %t", name, logged)
		}
	}
}

// concurrent keeps its scores in types that are safe for concurrent use.
type concurrent struct {
	byName sync.Map
	best   atomic.Pointer[int]
}

func (c *concurrent) MarshalJSON() ([]byte, error) { return []byte("{}"), nil }

func (c *concurrent) UnmarshalJSON([]byte) error {
	c.byName.Store("ann", 1000)
	c.byName.Store("bob", []int{1})
	c.best.Store(new(int))
	return nil
}

func TestEveryHostReportsALateChangeInASyncMapOrBehindAnAtomicPointer(t *testing.T) {
	for name, change := range map[string]func(*concurrent){
		"a value":    func(c *concurrent) { c.byName.Store("ann", 2000) },
		"a new key":  func(c *concurrent) { c.byName.Store("cy", 1) },
		"a delete":   func(c *concurrent) { c.byName.Delete("ann") },
		"an element": func(c *concurrent) { list, _ := c.byName.Load("bob"); list.([]int)[0]++ },
		"a pointee":  func(c *concurrent) { *c.best.Load()++ },
		"nothing":    func(c *concurrent) { c.byName.Load("cy"); runtime.GC() },
	} {
		left := new(concurrent)
		_ = left.UnmarshalJSON(nil)
		if logged := lateChangeIsLogged(left, func(c **concurrent) { change(*c) }); logged != (name != "nothing") {
			t.Errorf("%s has changed, and logged is %t", name, logged)
		}
	}
}

func TestAChangeIsReportedThoughTheActorsNextHandlerCameFirst(t *testing.T) {
	var logged strings.Builder
	var retired retiredStates
	retire := func() *int {
		w := &stateWatch[int]{layout: layoutFor[int](), retired: &retired, log: slog.New(slog.NewTextHandler(&logged, nil))}
		w.start([]byte("0"))
		w.Check()
		return &w.state
	}
	retired.tick(0, 1)
	first := retire()
	for range 100_000 {
		retire()
	}
	if retired.tick(recheckEvery, 1); len(retired.states) > maxRetiredBytes/128 || logged.Len() > 0 {
		t.Fatalf("it keeps %d states, and has logged %q", len(retired.states), &logged)
	}
	*first++
	for now := recheckEvery; now < 2*time.Minute; now += time.Second {
		retired.tick(now, 1)
	}
	if len(retired.states) > 0 || strings.Count(logged.String(), "was lost") != 1 {
		t.Errorf("it keeps %d states, and has logged %q", len(retired.states), &logged)
	}
}

// enclosed keeps its number in a closure.
type enclosed struct{ add func(int) int }

func (e enclosed) MarshalJSON() ([]byte, error) { return json.Marshal(e.add(0)) }

func (e *enclosed) UnmarshalJSON(data []byte) error {
	var n int
	e.add = func(more int) int { n += more; return n }
	return json.Unmarshal(data, &n)
}

func TestEveryHostReportsALateChangeInsideAClosure(t *testing.T) {
	knownbug.Expect(t, "late-write-is-silent", "the change is lost, and nothing is logged")
	var left enclosed
	if err := json.Unmarshal([]byte("1"), &left); err != nil {
		t.Fatal(err)
	}
	if !lateChangeIsLogged(left, func(e *enclosed) { e.add(1) }) {
		t.Error("the change is lost, and nothing is logged")
	}
}

func TestAChangeToAMapIsReportedAfterTheNextHandlerUnlessALocalMayHoldIt(t *testing.T) {
	for _, lent := range []bool{false, true} {
		logged := new(strings.Builder)
		w := &stateWatch[map[string]int]{state: map[string]int{"ann": 1}, layout: layoutFor[map[string]int](), lent: lent, log: slog.New(slog.NewTextHandler(logged, nil))}
		w.trace()
		w.start(marshalOr(&w.state, nil))
		w.Check()
		w.state["ann"]++
		if w.recheck(); (logged.Len() == 0) != lent {
			t.Errorf("lent is %t, and it has logged %q", lent, logged)
		}
	}
}

// BenchmarkWatch compares the watch on a typed state with the decoding and encoding that every call has anyway.
func BenchmarkWatch(b *testing.B) {
	type line struct {
		Author, Text string
		At           int64
	}
	lines, byID := make([]line, 100), map[string]*line{}
	for i := range lines {
		lines[i] = line{"somebody", "a line of a chat, of about this length", int64(i)}
		byID[fmt.Sprint(i)] = &lines[i]
	}
	benchmarkWatch(b, "flat", lines[0])
	benchmarkWatch(b, "list", lines)
	benchmarkWatch(b, "map", byID)
}

func benchmarkWatch[S any](b *testing.B, name string, state S) {
	encoded, _ := json.Marshal(state)
	b.Run(name+"/json", func(b *testing.B) {
		for b.Loop() {
			var decoded S
			_ = json.Unmarshal(encoded, &decoded)
			_, _ = json.Marshal(&decoded)
		}
	})
	layout := layoutFor[S]()
	b.Run(name+"/watch", func(b *testing.B) {
		for b.Loop() {
			w := &stateWatch[S]{state: state, layout: layout}
			w.trace()
			w.start(nil)
			w.Check()
		}
	})
}
