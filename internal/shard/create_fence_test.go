package shard

import (
	"maps"
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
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
	if err := s.tryCreate("k", false); err != nil {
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

// However many keys one caller has had refused, each that was told "no" is fenced, and no other is.
func TestAFloodOfRefusedCreatesStopsNoOtherKey(t *testing.T) {
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	var fenced []string
	for i := range 5000 {
		key := strconv.Itoa(i)
		s.leaders[0].dir.Resolve(&directory.Query{
			Key: kind + key, Need: directory.Current, Create: true, Repeat: true, Expires: s.now + askLife,
			Done: func(r directory.Result) {
				if r.Err.GetEndsDoubt() {
					fenced = append(fenced, key)
				}
			},
		})
		if i%250 == 249 {
			s.run(250 * time.Millisecond)
		}
	}
	s.setSpace(0, 1<<30, 1<<30)
	for _, other := range []string{"under this leader", "under the next"} {
		if err := s.tryCreate(other, false); err != nil {
			t.Fatalf("another key gets {%v}", err)
		}
		for _, key := range []string{fenced[0], fenced[len(fenced)-1]} {
			if err := s.tryCreate(key, false); err.GetCode() != wire.CodeDiskFull {
				t.Fatalf("a late attempt got {%v}", err)
			}
		}
		s.changeLeader(0)
	}
	if len(fenced) != 1024 {
		t.Errorf("%d fences took room on a full disk", len(fenced))
	}
	s.run(attemptLife + 4*time.Second)
	if s.setSpace(0, 0, 0); !s.tryCreate("later", true).GetEndsDoubt() {
		t.Error("fences that have ended leave no room for another")
	}
}

// The disks go back to just before the fence, and the shard rejoins while another gateway is still repeating an attempt.
func TestNoAttemptCreatesThoughTheDisksLoseItsFence(t *testing.T) {
	s := newSpaceStage(t)
	old, began := s.copyDisk(0), s.now
	s.setSpace(0, 0, 0)
	if err := s.tryCreate("k", true); !err.GetEndsDoubt() {
		t.Fatalf("the repeat got {%v}", err)
	}
	s.run(time.Second)
	s.leadOn(t, 0, old.data, true)
	for s.now-began < wire.MaxTimeout {
		if s.run(500 * time.Millisecond); s.leaders[0].dir.Serving() && s.tryCreate("k", false) == nil {
			t.Fatalf("an attempt created the actor %v after another was refused for certain", s.now-began)
		}
	}
}

// No witness is needed, since a shard cannot tell a power cut from a rollback that nobody saw.
func TestAfterARejoinOnlyWhoeverWaitsCreates(t *testing.T) {
	s := newSpaceStage(t)
	try := func(key string, fence uint64) *wire.Error {
		return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + key, Create: true, Fence: fence}).(*wire.Answer).Error
	}
	if err := try("before", 0); err != nil {
		t.Fatalf("with no rejoin, a create gets {%v}", err)
	}
	old := s.copyDisk(0)
	var fence uint64
	for round := range 2 { // the second time, the attempt names the first fence
		s.leadOn(t, 0, maps.Clone(old.data), true)
		for !s.leaders[0].dir.Serving() {
			s.run(tick)
		}
		rejoined := s.now
		s.run(time.Second)
		s.changeLeader(0)
		if round == 1 {
			s.run(rejoined + attemptLife - s.now)
		}
		err := try("k", fence)
		if err.GetFence() == 0 || err.Maybe || !err.Retryable() {
			t.Fatalf("an attempt from before the rejoin got {%v}", err)
		}
		fence = err.Fence
		if err := try(strconv.Itoa(round), fence); err != nil {
			t.Fatalf("a caller that still waits gets {%v}", err)
		}
		if err := try("before", 0); err != nil {
			t.Fatalf("a key that has an actor gets {%v}", err)
		}
	}
	if s.run(5 * time.Second); try("k", 0) != nil {
		t.Error("the fence outlasts every attempt")
	}
}

func TestARepeatedMoveThatFindsTheDiskFullIsNotLeftInDoubt(t *testing.T) {
	s := newSpaceStage(t)
	s.call(0)
	s.setSpace(1, 0, 0)
	b := s.leaders[0].dir.Binding(savedKey)
	answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 6, Repeat: true})
	if s.wantDiskFull(answer); !answer.(*wire.Answer).Error.EndsDoubt {
		t.Error("the refusal does not rule out an earlier attempt, so the caller is told maybe")
	}
}

func TestNoAttemptMovesAfterARepeatHasFoundTheDiskFull(t *testing.T) {
	s := newSpaceStage(t)
	s.call(0)
	s.setSpace(1, 0, 0)
	move := func(b *wire.Binding, token uint64, repeat bool) *wire.Answer {
		return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: token, Repeat: repeat}).(*wire.Answer)
	}
	before := s.leaders[0].dir.Binding(savedKey)
	if s.wantDiskFull(move(before, 6, false)); s.leaders[0].dir.Binding(savedKey).Version != before.Version {
		t.Fatal("a first attempt cost a version")
	}
	s.wantDiskFull(move(before, 6, true))
	s.setSpace(1, 1<<30, 1<<30)
	late := move(before, 6, false)
	if late.Binding.GetHome() != 0 || len(late.Binding.Moves) != len(before.Moves) {
		t.Fatalf("a late attempt got {%v}", late)
	}
	if next := move(late.Binding, 8, false); next.Binding.GetHome() != 1 {
		t.Errorf("another move got {%v}", next)
	}
}

func TestARepeatedCallThatWouldCreateOnAFullDiskIsNotLeftInDoubt(t *testing.T) {
	knownbug.Expect(t, "full-disk-leaves-doubt", "so the caller is told maybe")
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Create: true})
	if s.wantDiskFull(answer); !answer.(*wire.Answer).Error.EndsDoubt {
		t.Error("the refusal does not rule out an earlier attempt, so the caller is told maybe")
	}
}
