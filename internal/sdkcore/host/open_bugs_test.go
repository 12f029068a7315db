package host

import (
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestARepeatOfACallThatChangedNothingWritesNothingOnAnotherHostThoughRoomIsShort(t *testing.T) {
	knownbug.Expect(t, "old-clients-reads-stop-writes", `the repeat gets "bought"`)
	wantSoldOutTwice(t, (*story).restartElsewhere)
}

func TestARestoredActorKeepsAnUnsavedAnswerThoughAnotherHostHasSavedSince(t *testing.T) {
	knownbug.Expect(t, "old-clients-reads-stop-writes", "the repeat would write")
	s := awakeStory(t)
	s.edit(s.request("write"), "ok", "stock=0")
	m := s.request("order")
	wake := func(save byte) *Call {
		s.order(wire.Order_EVICT)
		s.generation += 2
		page := s.state()
		page.Lost, page.LastSave = true, append(make([]byte, saveNumberLength-1), save)
		s.hear(s.leader, page)
		return &Call{actor: s.shard.actors[testID], Request: m}
	}
	s.shard.cfg.Answers.add(wake(5), s.now)
	if _, _, answered := s.shard.cfg.Answers.find(wake(6), s.now); !answered {
		t.Error("the repeat would write")
	}
}
