package stream

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// frame has a batch for each word, such as "2ab": its generation, and an event for each letter.
func frame(from, follows uint64, words string) *wire.Tailed {
	m := &wire.Tailed{From: from, Follows: follows}
	for word := range strings.FieldsSeq(words) {
		batch := &wire.Output{Generation: uint64(word[0] - '0')}
		for _, letter := range []byte(word[1:]) {
			batch.Events = append(batch.Events, &wire.OutputEvent{Data: []byte{letter}})
		}
		m.Batches = append(m.Batches, wire.Marshal(batch))
	}
	return m
}

func TestOutputSkipsRepeatsAndSplicesNothing(t *testing.T) {
	lost := &wire.Tailed{LostGeneration: 1}
	for name, c := range map[string]struct {
		after  string
		frames []*wire.Tailed
		want   string
	}{
		"overlapping":          {"", []*wire.Tailed{frame(0, 0, "1ab"), frame(0, 0, "1ab 1c"), frame(0, 0, "1ab"), frame(1, 1, "1c 2d")}, "abcd"},
		"overtaken":            {"", []*wire.Tailed{frame(2, 1, "1c"), frame(1, 1, "1b"), frame(0, 0, "1a")}, "abc"},
		"lost":                 {"", []*wire.Tailed{frame(0, 0, "1a"), frame(2, 1, "1c")}, "a"},
		"resumed in a batch":   {"1-1-1", []*wire.Tailed{frame(1, 1, "1bc 1d")}, "cd"},
		"another history":      {"", []*wire.Tailed{frame(0, 0, "1a 1b"), frame(1, 1, "2x 2y"), frame(2, 2, "2y")}, "ab"},
		"resumed in another":   {"1-1-1", []*wire.Tailed{frame(1, 1, "2xy")}, ""},
		"told twice of a loss": {"", []*wire.Tailed{frame(0, 0, "1a 1b"), lost, lost, frame(0, 0, "1a 2x")}, "ab!ax"},
	} {
		after, _ := ParsePosition(c.after)
		reader, got := ResumeOutput(after), ""
		for _, m := range c.frames {
			reader.Take(m, func(e Event) {
				if got += string(e.GetData()); e.OutputEvent == nil {
					got += "!"
				}
			})
		}
		if got != c.want {
			t.Errorf("%s: read %q, want %q", name, got, c.want)
		}
	}
}

func TestOnlyAnEventsIDIsAPosition(t *testing.T) {
	for id, want := range map[string]bool{"": true, "7-0-1": true, "7": false, Start: true, "0-1-0": false, "7-0--1": false, "7-0-1x": false, "x": false} {
		if _, ok := ParsePosition(id); ok != want {
			t.Errorf("%q: %v", id, ok)
		}
	}
}
