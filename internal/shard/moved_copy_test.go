package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// copyTimeAfterAMove returns for how long the first write of an actor that has moved in is only in its new home. An entry has 64 KiB.
func copyTimeAfterAMove(t *testing.T, entries int) time.Duration {
	s := newSenderStage(t)
	w := s.newSaver("k")
	s.fill(w, entries)
	move := func(to wire.DC) {
		b := s.leaders[0].dir.Binding(w.state.Key)
		m := &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: to, Token: uint64(s.now)}
		if err := s.ask(b.Home, m).(*wire.Answer).Error; err != nil {
			t.Fatal(err)
		}
	}
	move(2)
	s.run(time.Minute)
	move(0)
	s.runUntil("it has arrived", func() bool { return s.leaders[0].dir.Binding(w.state.Key).Home == 0 })
	moved := s.newSaver("k")
	moved.size = w.size
	s.put(moved, entry("v", "1"))
	written := s.now
	for !s.isCopied(moved, 1) && s.now < written+time.Minute {
		s.run(10 * tick)
	}
	return s.now - written
}

func TestAWriteJustAfterAMoveIsCopiedWithinASecond(t *testing.T) {
	if took := copyTimeAfterAMove(t, 10); took > time.Second {
		t.Fatalf("the write was not copied for %v", took)
	}
}

func TestALargeActorsWriteJustAfterAMoveIsCopiedWithinASecond(t *testing.T) {
	knownbug.Expect(t, "moved-state-delays-its-copy", "the write was not copied")
	if took := copyTimeAfterAMove(t, 64); took > time.Second {
		t.Fatalf("the write was not copied for %v", took)
	}
}
