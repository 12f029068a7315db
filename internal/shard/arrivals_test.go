package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

func TestLargeActorsFromTwoHomesAreEachCopiedAtOnce(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	move := func(key string, from, to wire.DC) {
		version := s.leaders[from].dir.Binding(key).Version
		s.ask(from, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: key, Version: version, Home: to, Token: version << 32})
		s.run(2 * remote)
	}
	formerHomes := []wire.DC{dcC, dcD}
	for _, former := range formerHomes {
		key, entries := kind+fiveNames[former:][:1], []*wire.Entry{{Key: []byte("u"), Value: make([]byte, 5<<20)}}
		h := s.create(key)
		s.say(h, &wire.Save{Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 1, Entries: entries, StateBytes: wire.SizeOf(entries).State})
		s.run(time.Second)
		move(key, dcA, former)
	}
	s.run(5 * time.Second)
	s.drops = func(f wire.Frame) bool { // E's standby answers, but is slow to get a whole state
		_, deltas := f.Body.(*wire.Deltas)
		return deltas && f.From.DC() == dcE && f.Length() > 1<<20
	}
	for _, former := range formerHomes {
		key, copied := kind+fiveNames[former:][:1], false
		move(key, former, dcE)
		s.leaders[dcE].sender.Await(s.leaders[dcE].dir.Binding(key), func(at standby.Copied, ok bool) { copied = ok && at.Holder == former })
		if s.run(4 * remote); !copied {
			t.Errorf("%s is not copied within two round trips", key)
		}
	}
}
