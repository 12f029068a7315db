package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *backupStage) releaseAfresh() { s.decide(&wire.Hold{Afresh: true}) }

// Its hook for lost state can set the alarm again. Nobody calls it.
func TestAnActorWhoseAlarmWasLostIsWokenToBeTold(t *testing.T) {
	for name, lose := range map[string]func(*backupStage){
		"empty disks":       (*backupStage).wipe,
		"a lost datacenter": func(s *backupStage) { s.declareALost() },
		"restored":          func(s *backupStage) { s.wipe(); s.wantVerdict(1, wire.Verdict_RESTORED) },
		"old disks": func(s *backupStage) {
			old := s.copyDisk(dcA)
			s.write(s.call(dcA), 2, 1)
			s.putBack(old)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBackupStage(t)
			var rung *host
			s.onRing = func(h *host, m *wire.Ring) {
				if m.TellsOfLoss {
					rung = h
				}
			}
			lose(s)
			if s.hold(false); rung != nil {
				t.Fatal("woken by a plain release, so its hook may shut its backup out")
			}
			s.releaseAfresh()
			if s.run(time.Second); rung == nil || !rung.woken.Lost {
				t.Fatal("lost alarm: nothing has woken the actor")
			}

			home := rung.dc // its hook has not succeeded
			s.changeLeader(home)
			rung = nil
			if s.run(5 * time.Second); rung == nil {
				t.Fatal("lost alarm: a new leader does not wake the actor")
			}
			h := s.call(home)
			h.saves++
			s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, LastSave: h.woken.LastSave, Entries: []*wire.Entry{
				{Key: []byte{wire.AgeKey}, Value: make([]byte, 8)}, {Key: []byte(wire.OlderKey), Deleted: true},
			}})
			s.run(time.Second)
			rung = nil
			if s.run(20 * time.Second); rung != nil || s.leaders[home].Losses().AfreshWoken == 0 {
				t.Fatal("woken again after it was told")
			}
		})
	}
}

func TestMoreOrphansThanFitOnePageAreAllWoken(t *testing.T) {
	t.Parallel()
	const actors = 300
	s := newBackupStage(t)
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u0"), Value: []byte{1}}})
	}
	rung := map[string]bool{}
	s.onRing = func(_ *host, m *wire.Ring) { rung[m.Key] = true }
	s.declareALost()
	s.releaseAfresh()
	if s.run(45 * time.Second); len(rung) != 1+actors { // no hook succeeds, and none may hold up the others for good
		t.Fatalf("%d of %d were woken", len(rung), 1+actors)
	}
}

func TestOnlyAReleaseThatSaysSoAcceptsHavingNoState(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	for loss := range 2 {
		s.wipeAndRelease()
		before := s.call(dcA).woken
		if before.Accepted {
			t.Fatalf("loss %d is accepted with no word of that", loss)
		}
		s.releaseAfresh()
		if after := s.call(dcA).woken; !after.Accepted || after.Generation <= before.Generation {
			t.Fatal("not accepted: the host of an actor that was awake does not hear of the release")
		}
	}
	s.declareALost()
	s.hold(false)
	if s.call(dcB).woken.Accepted {
		t.Fatal("an orphan's loss is accepted with no word of that")
	}
	if s.releaseAfresh(); !s.call(dcB).woken.Accepted {
		t.Fatal("not accepted, for an orphan that was adopted after a plain release")
	}
}

// The operator has released a's loss in b, and then asks in c, which has just come back, and has heard no beat of a's new life.
func TestALaterReleaseStartsAfreshALossOfWhichItsDatacenterHasNotHeard(t *testing.T) {
	s, rung := newBackupStage(t), false
	s.onRing = func(_ *host, m *wire.Ring) { rung = rung || m.TellsOfLoss }
	s.write(s.call(dcA), 2, 1)
	s.drops = func(f wire.Frame) bool {
		_, renew := f.Body.(*wire.Renew)
		return renew && f.From.DC() == dcA && f.To.DC() == dcC
	}
	s.wipeAndRelease()
	s.releaseOf(dcA, true)
	s.drops = nil
	if s.run(5 * time.Second); !rung {
		t.Fatal("the release succeeded, and woke nobody")
	}
}

// c was cut off when a created the actor, and hears of it from b only after it has woken all the orphans that it knew.
func TestAnOrphanThatIsLearnedOfAfterTheReleaseIsWoken(t *testing.T) {
	t.Parallel()
	const key = kind + "late"
	s, rung := newBackupStage(t), false
	s.onRing = func(h *host, m *wire.Ring) {
		if m.Key == key {
			rung = true
			return
		}
		h.saves++
		s.say(h, &wire.Save{Term: h.term, Key: m.Key, Id: m.Id, Generation: m.Generation, Seq: h.saves, LastSave: h.woken.LastSave, Entries: []*wire.Entry{
			{Key: []byte{wire.AgeKey}, Value: make([]byte, 8)}, {Key: []byte(wire.OlderKey), Deleted: true},
		}})
	}
	s.cut[dcC] = true
	s.run(prologue)
	s.create(key, []*wire.Entry{{Key: []byte("u0"), Value: []byte{1}}})
	s.run(time.Second)
	s.drops = func(f wire.Frame) bool {
		_, surveyed := f.Body.(*wire.Surveyed)
		return surveyed && f.To.DC() == dcC
	}
	s.cut[dcA], s.cut[dcC] = true, false
	s.run(prologue)
	s.declareLost(dcC, dcA)
	s.releaseOf(dcA, true)
	s.run(10 * time.Second)
	if c := s.leaders[dcC]; c.dir.Binding(key) != nil || c.Losses().AfreshWoken == 0 {
		t.Fatal("c knows of the actor already, or has not ended its pass")
	}
	s.drops = nil
	if s.run(10 * time.Second); !rung {
		t.Fatal("lost alarm: nothing has woken the orphan")
	}
}

// The datacenter that was to take the orphans is gone before it has woken them.
func TestARepeatOfAReleaseElsewhereWakesTheOrphansThatAreLeft(t *testing.T) {
	t.Parallel()
	s, rung := newBackupStage(t), false
	s.onRing = func(h *host, m *wire.Ring) { rung = rung || m.TellsOfLoss }
	s.declareALost()
	s.wipe() // its replacement
	id := s.latest().Id
	s.drops = func(f wire.Frame) bool { return f.From.DC() == dcC && strings.Contains(fmt.Sprint(f.Body), id) }
	s.releaseOf(dcA, true) // in c
	s.cut[dcC] = true
	if s.run(10 * time.Second); rung {
		t.Fatal("c has woken the orphan already")
	}
	s.releaseAfresh() // in b
	if s.run(10 * time.Second); !rung {
		t.Fatal("lost alarm: nothing has woken the orphan")
	}
}

// c was cut off for the declaration. The release still names the loss, since the command asks every datacenter for its losses.
func TestAnOrphanIsWokenIfItsDeclarationIsLearnedOfAfterTheRelease(t *testing.T) {
	t.Parallel()
	s, rung := newStageOfFive(t), false
	s.onRing = func(_ *host, m *wire.Ring) { rung = rung || m.TellsOfLoss }
	s.cut[dcA], s.cut[dcC] = true, true
	s.run(prologue)
	s.declareLost(dcB, dcA)
	s.drops = func(f wire.Frame) bool {
		_, renew := f.Body.(*wire.Renew)
		_, survey := f.Body.(*wire.Survey)
		_, surveyed := f.Body.(*wire.Surveyed)
		return (renew || survey || surveyed) && f.To.DC() == dcC
	}
	s.run(prologue)
	s.cut[dcC] = false
	s.run(time.Second)
	lives := s.ask(dcB, &wire.Hold{Decided: new(wire.Binding)}).(*wire.Held).Lives
	for m := (&wire.Hold{Afresh: true}); m != nil; {
		held := s.ask(dcC, m).(*wire.Held)
		if held.Error != nil {
			t.Fatal(held.Error)
		}
		held.Lives = wire.WithLife(nil, dcA, lives[dcA])
		m = m.Follow(held)
	}
	s.run(10 * time.Second)
	if c := s.leaders[dcC]; c.t.Progress.FirstLives[dcA] != 0 || c.Losses().AfreshWoken == 0 {
		t.Fatal("c knows of the declaration already, or has not ended its pass")
	}
	s.drops = nil
	if s.run(10 * time.Second); !rung {
		t.Fatal("lost alarm: nothing has woken the orphan")
	}
}
