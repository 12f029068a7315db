package shard

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// moveTo returns the error of a move, if it has one.
func (s *backupStage) moveTo(to wire.DC) *wire.Error {
	b := s.latest()
	m := &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: to, Token: uint64(s.now)}
	answer := s.ask(b.Home, m).(*wire.Answer)
	s.run(time.Second)
	return answer.Error
}

func (s *backupStage) latest() (latest *wire.Binding) {
	for _, l := range s.leaders {
		if b := l.dir.Binding(savedKey); b.GetVersion() > latest.GetVersion() {
			latest = b
		}
	}
	return latest
}

// sleepAt puts the actor to sleep in its home, as if it had reached a generation.
func (s *backupStage) sleepAt(generation uint64) {
	home := s.latest().Home
	h := s.call(home)
	s.say(h, &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(10 * tick)
	s.leaders[home].t.Put(lead.Placements, savedKey, &wire.Placement{Generation: generation})
}

func (s *backupStage) wantNoWake(dc wire.DC) {
	s.Helper()
	answer := s.ask(dc, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}).(*wire.Answer)
	if !strings.Contains(answer.Error.GetDetail(), "generation") {
		s.Fatalf("out of range: a call gets {%v}", answer)
	}
}

func TestAMoveAddsLittleToTheGeneration(t *testing.T) {
	s := newBackupStage(t)
	for range 2 {
		last := s.call(0).woken.Generation
		s.wipeAndRelease()
		if now := s.call(0).woken.Generation; now <= last {
			t.Fatalf("generation %d follows %d after a loss of data", now, last)
		}
	}
	for _, to := range []wire.DC{1, 0, 1, 0} {
		last := s.call(s.latest().Home).woken.Generation
		s.moveTo(to)
		if now := s.call(to).woken.Generation; now != last+2 {
			t.Fatalf("a move takes the generation from %d to %d", last, now)
		}
	}
}

// The next incarnation cannot know what this one gave out, so this one must stay in its own range.
func TestAnIncarnationStaysInItsRangeOfGenerations(t *testing.T) {
	s := newBackupStage(t)
	s.wipeAndRelease()
	floor := s.call(0).woken.Generation - 1 // each incarnation's range is this wide
	s.sleepAt(2*floor - 2)
	s.wantNoWake(0)
	if err := s.moveTo(1); err != nil || s.call(1).woken.Generation != 2*floor {
		t.Fatalf("a move does not give the actor a new range: %v", err)
	}
}

func TestNoGenerationIsTooLargeForADouble(t *testing.T) {
	s := newBackupStage(t)
	s.sleepAt(1)
	next := s.latest().CloneVT()
	next.Version, next.Generation = next.Version+1, 1<<53-2
	s.clusterVersion = wire.Version1
	next.StateLost = true // as in an adoption by release 0.1.0, since a move with no copy of the state would show a loss of data
	for _, l := range s.leaders {
		l.dir.Learn(next)
	}
	s.wantNoWake(0)
	if s.moveTo(1) == nil {
		t.Fatal("out of range: the actor moves")
	}
	s.wipeAndRelease()
	s.wantNoWake(0)
	s.declareALost()
	s.hold(false)
	s.wantNoWake(1)
	b := s.latest()
	if b.Home != 1 || b.Generation >= 1<<53-1 {
		t.Fatalf("out of range: the actor is adopted as {%v}", b)
	}
	s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 1})
	if generation := s.call(1).woken.Generation; generation != 1 {
		t.Fatalf("the key's next actor starts at generation %d", generation)
	}
}
