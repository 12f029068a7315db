package host

import (
	"maps"
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAnAnsweredCallDoesNotRunAgainAfterALossThatNobodySaw(t *testing.T) {
	s := awakeStory(t)
	old := maps.Clone(s.disk)
	s.edit(s.request("a"), "ok", "n=1")
	s.disk = old
	s.restart()
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, RejoinFence: 77})
	s.running = nil
	fence := s.refusal("a", 0)
	if s.again("a", fence); s.running == nil {
		t.Fatal("a caller that still waits cannot pass")
	}
}

func TestAHostKeepsTheBeatsOfItsLastSessions(t *testing.T) {
	var e earlierBeats
	for beat := range uint64(100) {
		e.keep(beat, beat+1)
		e.keep(beat, beat+1)
	}
	m := e.addTo(new(wire.Witness))
	has := slices.ContainsFunc(m.Older, func(b *wire.SealedBeat) bool { return b.Beat == 99-wire.MaxOlderBeats && b.Seal == b.Beat+1 })
	if m.EarlierBeat != 99 || len(m.Older) != wire.MaxOlderBeats || !has {
		t.Fatalf("it says {%v}", m)
	}
}
