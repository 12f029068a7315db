package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// copyTimeAfterAMove returns for how long the first write of an actor that has moved in is only in its new home. An entry has 64 KiB.
func copyTimeAfterAMove(t *testing.T, entries int) time.Duration {
	return newSenderStage(t).copyTimeAfterAMove(entries, 1)
}

// copyTimeAfterAMove moves the actor in from c, and waits for one holder.
func (s *senderStage) copyTimeAfterAMove(entries int, holder wire.DC) time.Duration {
	w := s.newSaver("k")
	s.fill(w, entries)
	move := func(to wire.DC) {
		b := s.leaders[0].dir.Binding(w.state.Key)
		m := &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: to, Token: uint64(s.now)}
		if err := s.ask(b.Home, m).(*wire.Answer).Error; err != nil {
			s.Fatal(err)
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
	for !s.isCopied(moved, holder) && s.now < written+time.Minute {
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
	if took := copyTimeAfterAMove(t, 64); took > time.Second {
		t.Fatalf("the write was not copied for %v", took)
	}
}

// The standby's window is too small to take the state in time.
func TestAWriteJustAfterAMoveIsCopiedToTheFormerHomeWhateverTheSize(t *testing.T) {
	for _, entries := range []int{2, 10, 320} {
		t.Run(fmt.Sprint(entries*64, " KiB"), func(t *testing.T) {
			s := newSenderStage(t)
			s.leaders[0].t.StandbyQueueBytes = 320 << 10
			if took := s.copyTimeAfterAMove(entries, 2); took > 500*time.Millisecond {
				t.Fatalf("the write was not copied for %v", took)
			}
		})
	}
}
