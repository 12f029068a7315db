package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// newMover returns a new actor whose home is neither a nor a's standby. No standby gets what it saves.
func newMover(t *testing.T) (*backupStage, *wire.Binding) {
	s := newCopiedStage(t, 0)
	s.dropDeltas()
	b := s.getOrCreate(s.anyBut(s.standbyOf(dcA)), "mover").Binding
	s.run(time.Second)
	return s, b
}

// proposeMoveToA returns once another datacenter has the proposal, and before the home can hear that it is decided.
func (s *backupStage) proposeMoveToA(b *wire.Binding) {
	s.Helper()
	s.send(wire.Frame{From: wire.NodeAddr(b.Home, gatewayNode), To: wire.LeaderAddr(b.Home), Body: &wire.Ask{
		Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: dcA, Token: 7,
	}})
	for end := s.now + prologue; !s.leaders[s.anyBut(b.Home)].dir.InFlight(b.Key); s.run(tick) {
		if s.now > end {
			s.Fatal("the move was not proposed")
		}
	}
}

// restartAndLoseA restarts the mover's old home on a disk, destroys a, and returns the answer to a call.
func (s *backupStage) restartAndLoseA(b *wire.Binding, disk memory) *wire.Answer {
	s.Helper()
	s.leadOn(s.T, b.Home, disk, true)
	s.run(3 * prologue)
	if moved := s.leaders[b.Home].dir.Binding(b.Key); moved.Home != dcA {
		s.Fatalf("the move was not decided: {%v}", moved)
	}
	s.destroyDatacenter(dcA, receiptsExpire)
	s.run(copyTime)
	return s.tryCall(s.tryCall(s.anyBut(b.Home), b.Key).Binding.Home, b.Key)
}

func TestAnActorThatSavedNothingStartsEmptyThoughAPowerCutInterruptedItsMove(t *testing.T) {
	s, b := newMover(t)
	s.proposeMoveToA(b)
	if err := s.restartAndLoseA(b, s.diskOf(b.Home)).Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}

// The loss has the old home recover its actors, which would give this one a generation of the new life.
func TestAnActorThatSavedNothingStartsEmptyThoughItsOldHomeLostDataDuringItsMove(t *testing.T) {
	s, b := newMover(t)
	s.proposeMoveToA(b)
	old := s.diskOf(b.Home)
	s.drops = func(f wire.Frame) bool { _, consensus := f.Body.(*wire.Consensus); return consensus }
	s.run(2 * time.Second)
	s.leadOn(t, b.Home, old, true)
	s.run(2 * prologue)
	if s.wantRejoined(b.Home, true); !s.leaders[b.Home].dir.InFlight(b.Key) {
		t.Fatal("it has heard of the move")
	}
	s.drops = nil
	if err := s.restartAndLoseA(b, s.diskOf(b.Home)).Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}

func TestDisksFromBeforeAMoveDoNotShowThatAnActorSavedNothing(t *testing.T) {
	entry := &wire.Entry{Key: []byte("u"), Value: []byte("v")}
	for name, write := range map[string]func(*backupStage, *wire.Binding){
		"a host saved": func(s *backupStage, b *wire.Binding) {
			h := s.hosts[wire.Addr(s.tryCall(b.Home, b.Key).Host)]
			s.run(10 * tick)
			s.say(h, &wire.Save{Term: h.term, Key: b.Key, Id: b.Id, Generation: h.woken.Generation, Seq: 1, Entries: []*wire.Entry{entry}})
		},
		// As a restore does. The move then takes the very generation that the old disks have reserved.
		"it was given state in its sleep": func(s *backupStage, b *wire.Binding) {
			states.Open(s.leaders[b.Home].t).Write(states.Of(b), entry)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, b := newMover(t)
			old := s.diskOf(b.Home)
			write(s, b)
			if s.run(time.Second); len(s.stored(b.Key)) == 0 {
				t.Fatal("nothing was written")
			}
			s.proposeMoveToA(b)
			if answer := s.restartAndLoseA(b, old); answer.Error.GetCode() != wire.CodeHeld {
				t.Fatalf("not held: the answer is {%v}", answer)
			}
		})
	}
}
