package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/wire"
)

// attemptLife is how long after a request began an attempt at it may make a claim: its frames to the gateway and to the leader
// are both held up, the gateway uses all of its time between them, and the leader all of its own.
const attemptLife = wire.MaxFrameAge + wire.MaxTimeout + wire.MaxFrameAge + askLife

func (s *quotaStage) tryCreate(key string, repeat bool) *wire.Error {
	version := s.leaders[0].dir.Binding(kind + key).GetVersion()
	return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + key, Create: true, Version: version, Repeat: repeat}).(*wire.Answer).Error
}

func TestNoAttemptCreatesAfterARepeatHasFoundTheDiskFull(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := newSpaceStage(t)
		s.setSpace(0, 0, 0)
		if err := s.tryCreate("first", false); err.GetCode() != wire.CodeDiskFull || err.EndsDoubt {
			t.Fatalf("a first attempt got {%v}", err)
		}
		if err := s.tryCreate("k", true); err.GetCode() != wire.CodeDiskFull || !err.EndsDoubt {
			t.Fatalf("the repeat got {%v}", err)
		}
		if s.setSpace(0, 1<<30, 1<<30); newLeader {
			s.leadOn(t, 0, s.disk(0), false)
		} else if err := s.tryCreate("first", false); err != nil {
			t.Fatalf("another key gets {%v}", err)
		}
		s.run(attemptLife - time.Second)
		for _, repeat := range []bool{false, true} { // with room, not even a repeat makes the fence last longer
			if err := s.tryCreate("k", repeat); err.GetCode() != wire.CodeDiskFull || err.EndsDoubt {
				t.Fatalf("a late attempt got {%v}", err)
			}
		}
		s.run(5 * time.Second)
		if err := s.tryCreate("k", false); err != nil {
			t.Fatalf("the fence outlasts every attempt: {%v}", err)
		}
	}
}

// An earlier attempt may have created the actor that has just ended.
func TestARefusedCreateEndsNoDoubtJustAfterADestroy(t *testing.T) {
	s := newSpaceStage(t)
	s.call(0)
	s.change(wire.Op_DESTROY)
	s.setSpace(0, 0, 0)
	for _, want := range []bool{false, true} {
		if err := s.tryCreate(savedKey[len(kind):], true); err.GetCode() != wire.CodeDiskFull || err.EndsDoubt != want {
			t.Fatalf("the repeat got {%v}", err)
		}
		s.run(attemptLife + 4*time.Second)
	}
}

func TestAFenceOfCreatesEndsThoughLeadersKeepChanging(t *testing.T) {
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	if err := s.tryCreate("k", true); !err.GetEndsDoubt() {
		t.Fatalf("the repeat got {%v}", err)
	}
	s.setSpace(0, 1<<30, 1<<30)
	for range 6 {
		s.leadOn(t, 0, s.disk(0), false)
		s.run(10 * time.Second)
	}
	if err := s.tryCreate("other", false); err != nil {
		t.Fatalf("after a minute with room, a create gets {%v}", err)
	}
}

func TestAFenceOfCreatesStopsNoCall(t *testing.T) {
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	if err := s.tryCreate(savedKey[len(kind):], true); !err.GetEndsDoubt() {
		t.Fatalf("the repeat got {%v}", err)
	}
	s.setSpace(0, 1<<30, 1<<30)
	if s.call(0); !s.leaders[0].dir.Binding(savedKey).Live() {
		t.Fatal("the call made no actor")
	}
}

// Writes resume by themselves, though leaders keep changing, as they do in a rolling restart.
func TestChangesOfLeaderDoNotKeepAFenceUp(t *testing.T) {
	knownbug.Expect(t, "create-fence-outlasts-full-disk")
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	if err := s.tryCreate("k", true); !err.GetEndsDoubt() {
		t.Fatalf("the repeat got {%v}", err)
	}
	s.setSpace(0, 1<<30, 1<<30)
	for range 6 {
		s.leadOn(t, 0, s.disk(0), false)
		s.run(10 * time.Second)
	}
	if err := s.tryCreate("other", false); err != nil {
		t.Fatalf("after a minute with room, a create of another key gets {%v}", err)
	}
}

// No attempt at another key was in doubt, so that key has nothing to wait for.
func TestANewLeaderFencesOnlyTheKeysThatWereFenced(t *testing.T) {
	knownbug.Expect(t, "create-fence-outlasts-full-disk")
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	if err := s.tryCreate("k", true); !err.GetEndsDoubt() {
		t.Fatalf("the repeat got {%v}", err)
	}
	s.setSpace(0, 1<<30, 1<<30)
	s.leadOn(t, 0, s.disk(0), false)
	s.run(11 * time.Second)
	if err := s.tryCreate("other", false); err != nil {
		t.Fatalf("after 11 s with room, a create of another key gets {%v}", err)
	}
}
