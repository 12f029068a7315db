package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Each story leaves a watermark of a's in a datacenter that is no longer its standby, and that had no copy to release.
func TestAnActorWhoseHomeAndStandbyAreBothLostIsHeld(t *testing.T) {
	const key = kind + "new"
	change := func(s *backupStage) (former wire.DC) {
		former = s.standbyOf(0)
		s.leaders[0].t.StandbyTimeout, s.cut[former] = 10*time.Second, true
		s.run(20 * time.Second)
		return former
	}
	for name, story := range map[string]func(*backupStage){
		"a former standby has come back": func(s *backupStage) { s.cut[change(s)] = false; s.run(time.Minute) },
		"a former standby is still away": func(s *backupStage) { change(s) },
		"the home replaces one that was lost": func(s *backupStage) {
			s.destroyDatacenter(0, prologue)
			s.run(prologue)
			s.cut[0] = false
			s.wipe()
			s.run(prologue)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
			s.setStandby(true)
			s.run(prologue)
			story(s)
			s.create(key, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
			s.run(copyTime)
			standby := s.standbyOf(0)
			for dc := range wire.DC(len(s.leaders)) {
				s.cut[dc] = dc == 0 || dc == standby
			}
			s.destroyDatacenter(0, prologue)
			s.destroyDatacenter(standby, 0)
			s.run(prologue)
			if err := s.tryCall(s.anyBut(), key).Error; err.GetCode() != wire.CodeHeld {
				t.Fatalf("not held: it had state, and the error is %v", err)
			}
		})
	}
}

// The actor loses a write in a, goes on from there in b, and outlives b. Only then does a find its loss.
func TestARecoveredActorIsToldOfALateLossInAnEarlierHome(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two beats
	old := s.copyDisk(dcA)
	s.drops = func(f wire.Frame) bool { return f.From.DC() == dcA && f.To.DC() != dcA }
	s.write(s.call(dcA), 2, 1)
	s.takeOver(old.data)
	s.wantRejoined(dcA, false)
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}
	s.write(s.call(dcB), 1, 1)
	s.run(copyTime)
	s.destroyDatacenter(dcB, receiptsExpire)
	s.run(copyTime)
	home := s.latest().Home
	s.tell(s.call(home))

	s.replicaReturns(0)
	s.wantRejoined(dcA, true)
	s.wantOlder(s.call(home).woken.Entries, 1, old)
}

// stateSize has the actor's host say how large it is.
func (s *backupStage) stateSize(seq uint64, bytes int64) {
	h := s.call(dcA)
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: seq,
		Entries: []*wire.Entry{{Key: []byte("u")}}, StateBytes: bytes,
	})
	s.run(100 * time.Millisecond)
}

// A replica is weighed by its counts, which drop at the destroy. One that then filled up with the state that they leave out
// would never be found stale, and would stay full.
func TestALargeStateIsErasedWithItsDestroy(t *testing.T) {
	s := newStageOfFive(t)
	s.stateSize(2, wire.PageBytes)
	s.change(wire.Op_DESTROY)
	s.run(100 * time.Millisecond)
	for key, value := range s.disk(dcA) {
		if len(value) >= wire.PageBytes {
			t.Fatalf("uncounted state: %q has %d bytes", key, len(value))
		}
	}
}

// A node that copies have filled gets its room back only if it weighs more than its shard does after their erasure.
func TestAShardIsWeighedWithItsCopies(t *testing.T) {
	s := newCopiedStage(t, 0)
	holder := s.standbyOf(0)
	wantPages := func(pages int64) {
		t.Helper()
		s.run(prologue)
		if weight := lead.Weigh(s.disk(holder)); weight/wire.PageBytes != pages {
			t.Fatalf("uncounted state: %d pages weigh %d", pages, weight)
		}
	}
	s.stateSize(2, 3*wire.PageBytes)
	wantPages(3)
	s.stateSize(3, 5*wire.PageBytes)
	wantPages(5)
	s.change(wire.Op_DESTROY)
	wantPages(0)
}

func TestARecoveryThatIsInterruptedNeverRunsPartOfACopy(t *testing.T) {
	const pages = 20
	for name, c := range map[string]struct {
		fault func(s *backupStage, holder wire.DC)
		held  bool
	}{
		"the holder has an election": {fault: func(s *backupStage, holder wire.DC) { s.electOn(holder, s.disk(holder)) }},
		"the holder is cut off for a while": {fault: func(s *backupStage, holder wire.DC) {
			s.cut[holder] = true
			s.run(time.Minute)
			s.cut[holder] = false
		}},
		"the holder is lost":        {held: true, fault: func(s *backupStage, holder wire.DC) { s.destroyDatacenter(holder, prologue) }},
		"the standby is turned off": {fault: func(s *backupStage, _ wire.DC) { s.setStandby(false); s.run(copyTime) }},
		"the standby is turned off and on": {fault: func(s *backupStage, _ wire.DC) {
			s.setStandby(false)
			s.run(prologue)
			s.setStandby(true)
		}},
	} {
		for loss, lose := range map[string]func(*backupStage, disk){
			"old disks":   (*backupStage).putBack,
			"empty disks": func(s *backupStage, _ disk) { s.wipe() },
			"lost home":   func(s *backupStage, _ disk) { s.destroyDatacenter(0, prologue) },
		} {
			t.Run(loss+"/"+name, func(t *testing.T) {
				s := newCopiedStage(t, pages)
				old, holder := s.copyDisk(0), s.standbyOf(0)
				s.write(s.call(0), 2, pages)
				s.run(receiptsExpire)
				fetched := 0
				s.drops = func(f wire.Frame) bool {
					switch f.Body.(type) {
					case *wire.FetchedCopy:
						fetched++
						return fetched > 3
					case *wire.Consensus: // or the holder would adopt it, and fetch from itself
						return f.From.DC() == holder
					}
					return false
				}
				lose(s, old)
				home := wire.DC(0)
				if s.cut[0] {
					home = s.anyBut(holder)
					s.send(wire.Frame{From: wire.NodeAddr(home, gatewayNode), To: wire.LeaderAddr(home), Body: &wire.Ask{Seq: 9, Op: wire.Op_CALL, Key: savedKey}})
				}
				if s.run(time.Second); fetched <= 3 {
					t.Fatal("no pages were fetched")
				}
				c.fault(s, holder)
				s.drops = nil
				s.run(receiptsExpire)
				if !s.standby[home].Of("default").On { // a copy that has outlasted an "off" is held
					s.hold(false)
					s.run(time.Second)
				}
				held, with := c.held, byte(2)
				if held && loss == "old disks" { // it has its older state still
					held, with = false, 1
				}
				if err := s.tryCall(home, savedKey).Error; held && err.GetCode() != wire.CodeHeld || !held && err != nil {
					t.Fatalf("wrong hold: the error is %v", err)
				}
				if !held {
					s.wantPages(with, pages)
				}
				if with == 1 {
					s.wantMarkBetween(1, old.taken)
				}
			})
		}
	}
}

// The former standby has a watermark, and the datacenter that has the actor's only copy has none yet.
func TestAnActorWhoseHomeAndUnseededStandbyAreBothLostIsHeld(t *testing.T) {
	const key, blank = kind + "new", kind + "blank"
	for _, standbyIsLost := range []bool{true, false} {
		t.Run(fmt.Sprint("standbyIsLost=", standbyIsLost), func(t *testing.T) {
			t.Parallel()
			s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
			s.setStandby(true)
			s.create(blank)
			s.run(prologue)
			former := s.standbyOf(0)
			s.drops = func(f wire.Frame) bool { // as if the seeding took long
				if m, ok := f.Body.(*wire.Deltas); ok && f.From.DC() == 0 {
					m.Watermarks = nil
				}
				return false
			}
			s.leaders[0].t.StandbyTimeout, s.cut[former] = 10*time.Second, true
			s.run(20 * time.Second)
			s.create(key, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
			s.run(copyTime)
			standby := s.standbyOf(0)
			s.cut[former], s.cut[standby] = false, standbyIsLost
			s.destroyDatacenter(0, prologue)
			if !standbyIsLost {
				s.run(prologue)
				if err := s.tryCall(s.anyBut(), blank).Error; err != nil {
					t.Fatalf("held: it had saved nothing, and every holder has answered: %v", err)
				}
				return
			}
			s.destroyDatacenter(standby, 0)
			s.run(prologue)
			if err := s.tryCall(s.anyBut(), key).Error; err.GetCode() != wire.CodeHeld {
				t.Fatalf("not held: it had state, and the error is %v", err)
			}
		})
	}
}

// A replicated kind's tasks go on from a copy that is said to be the newest. Here a former home has the only one that is left.
func TestACopyIsNotCalledTheNewestIfANewerMayHaveBeenLost(t *testing.T) {
	for _, standbyToo := range []bool{false, true} {
		s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
		s.setStandby(true)
		s.run(prologue)
		s.create(savedKey, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
		s.drops = func(f wire.Frame) bool { _, release := f.Body.(*wire.ReleaseCopies); return release }
		b := s.latest()
		s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: dcE, Token: 1})
		s.run(time.Second)
		s.write(s.call(dcE), 2, 1)
		s.run(copyTime)
		if standbyToo {
			s.lead(t, s.standbyOf(dcE), true)
		}
		s.lead(t, dcE, true)
		s.run(3*prologue + wire.BriefReceiptLife)
		s.hold(false)
		if woken := s.call(dcE).woken; !woken.Restored || woken.NewestCopy == standbyToo {
			t.Errorf("wrong claim: with its standby lost too (%v), it is restored (%v) from the newest copy (%v)", standbyToo, woken.Restored, woken.NewestCopy)
		}
	}
}

// The home's loss is declared while all others are in reach, so a former standby takes its own watermark for final.
// The last holder is lost afterwards, before it has adopted the actor.
func TestAnActorIsHeldIfItsLastHolderIsLostAfterItsHome(t *testing.T) {
	const key = kind + "new"
	for name, seeded := range map[string]bool{"seeded": true, "unseeded": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
			s.takeovers = false
			s.setStandby(true)
			s.run(prologue)
			former := s.standbyOf(0)
			s.drops = func(f wire.Frame) bool {
				if m, ok := f.Body.(*wire.Deltas); ok && f.From.DC() == 0 && !seeded {
					m.Watermarks = nil
				}
				return false
			}
			s.leaders[0].t.StandbyTimeout, s.cut[former] = 10*time.Second, true
			s.run(20 * time.Second)
			s.create(key, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
			s.run(copyTime)
			last := s.standbyOf(0)
			s.cut[former], s.drops = false, func(f wire.Frame) bool {
				vote, _ := f.Body.(*wire.Consensus)
				return vote.GetKey() == key
			}
			s.destroyDatacenter(0, prologue)
			s.run(4 * prologue)
			s.destroyDatacenter(last, prologue)
			s.drops = nil
			s.run(prologue)
			if err := s.tryCall(s.anyBut(former), key).Error; err.GetCode() != wire.CodeHeld {
				t.Fatalf("not held: it had state, and the error is %v", err)
			}
		})
	}
}
