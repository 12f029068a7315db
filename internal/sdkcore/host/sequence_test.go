package host

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestASaveNamesTheOneBeforeIt(t *testing.T) {
	s := leasedStory(t)
	page := s.state()
	page.LastSave = []byte("loaded")
	s.hear(s.leader, page)
	for _, want := range []string{"loaded", "after loaded"} {
		s.call(want)
		if s.finish("A", "x=1"); string(s.save.LastSave) != want {
			t.Fatalf("a Save names %q, and not %q", s.save.LastSave, want)
		}
		s.hear(s.leader, &wire.Saved{Term: s.term, Id: testID, Generation: s.generation, Seq: s.save.Seq, LastSave: []byte("after " + want)})
	}
}

func TestPagesOfTwoStatesAreNotJoined(t *testing.T) {
	s := leasedStory(t)
	first, second := s.state(), s.state()
	first.Next, first.LastSave = []byte("um"), []byte("newer")
	second.From, second.LastSave = []byte("um"), []byte("older")
	s.hear(s.leader, first)
	s.call("a")
	s.skip()
	s.hear(s.leader, second)
	s.want("#1 stale_route", "stopped g5")
}
