package stream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func data(index uint64, body string) *wire.Part { return &wire.Part{Index: index, Body: []byte(body)} }

func result(index uint64) *wire.Part {
	return &wire.Part{Kind: wire.Part_END, Index: index, Body: []byte("result")}
}

func TestAReaderNeverSkipsOrRepeats(t *testing.T) {
	const broken = wire.CodeStreamBroken
	for name, c := range map[string]struct {
		frames []*wire.Part
		want   []string
	}{
		"whole":            {[]*wire.Part{data(0, "a"), {Kind: wire.Part_PULSE, Index: 1}, data(1, "b"), result(2)}, []string{"a", "b", "result"}},
		"first lost":       {[]*wire.Part{data(1, "b"), result(2)}, []string{broken}},
		"last lost":        {[]*wire.Part{data(0, "a"), result(2)}, []string{"a", broken}},
		"shown by a pulse": {[]*wire.Part{data(0, "a"), {Kind: wire.Part_PULSE, Index: 2}}, []string{"a", broken}},
		"repeated":         {[]*wire.Part{data(0, "a"), data(0, "a"), result(1)}, []string{"a", broken}},
		"late":             {[]*wire.Part{data(1, "b"), data(0, "a"), result(1)}, []string{broken}},
	} {
		r := NewReader(0, func(*wire.Flow) {})
		for _, m := range c.frames {
			r.Receive(0, m)
		}
		var got []string
		for kind := wire.Part_DATA; kind == wire.Part_DATA; {
			m := r.Take(0)
			got, kind = append(got, string(m.Body)+m.Error.GetCode()), m.Kind
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAReaderHoldsOneWindow(t *testing.T) {
	r := NewReader(0, func(*wire.Flow) {})
	for i := uint64(0); !r.Ended(); i++ {
		if r.Receive(0, data(i, "")); i > Window/overhead {
			t.Fatal("it takes more than a window")
		}
	}
}

func TestAReaderSaysWhatItTakesAndGivesUpOnSilence(t *testing.T) {
	var flows []string
	r := NewReader(0, func(m *wire.Flow) { flows = append(flows, fmt.Sprint(m.Taken, m.Cancel)) })
	r.Receive(0, data(0, "a"))
	r.Receive(0, &wire.Part{Index: 1, Body: make([]byte, Window/4)})
	r.Take(0)
	r.Tick(time.Second)
	r.Take(time.Second)
	r.Tick(MaxWait)
	if want := []string{"65 false", "65665 false", "0 true"}; !slices.Equal(flows, want) || !r.Take(MaxWait).Error.GetMaybe() {
		t.Errorf("it said %q, want %q", flows, want)
	}
}
