package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// releaseOf is the release of one datacenter's losses.
func (s *backupStage) releaseOf(dc wire.DC, afresh bool) {
	s.Helper()
	for m := (&wire.Hold{Afresh: afresh}); m != nil; {
		held := s.ask(dcC, m).(*wire.Held)
		if held.Error != nil {
			s.Fatal(held.Error)
		}
		held.Lives = wire.WithLife(nil, dc, held.Lives[dc])
		m = m.Follow(held)
	}
	s.run(time.Second)
}

// A vouch skips beats within a life, and the rejoin that reports its loss comes two lives later.
func TestAReleaseAfterAFalseVouchLetsBackupsGoOn(t *testing.T) {
	s := newBackupStage(t)
	old := s.diskOf(dcA)
	s.write(s.call(dcA), 2, 1)
	s.run(2 * time.Second)
	last := s.homeBackUp()
	s.restartHosts() // or they would show the loss at once
	s.serveOnAVouch(old)
	s.cut[dcA] = false
	s.run(2 * prologue)
	if s.wantRejoined(dcA, true); !s.lacksWritesOf(last.bundle) {
		t.Fatal("lost write: a backup may replace the only file that has it")
	}
	if s.hold(false); s.lacksWritesOf(last.bundle) {
		t.Fatal("a file is kept after the release, so every later backup fails")
	}
}

// The actor has come through a loss in a, which was released long ago with no word of starting afresh. Then b loses it.
func TestAReleaseStartsAfreshAnActorThatHadAnEarlierLossElsewhere(t *testing.T) {
	for name, first := range map[string]func(*backupStage){
		"a lost datacenter": func(s *backupStage) { s.declareALost(); s.wipe() },
		"empty disks":       (*backupStage).wipe,
		"old disks":         func(s *backupStage) { s.putBack(s.copyDisk(dcA)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBackupStage(t)
			rung := false
			s.onRing = func(_ *host, m *wire.Ring) { rung = rung || m.TellsOfLoss }
			first(s)
			s.releaseOf(dcA, false)
			s.write(s.call(dcA), 2, 1)
			if err := s.moveTo(dcB); err != nil {
				t.Fatal(err)
			}
			s.lead(t, dcB, true)
			s.run(prologue + time.Second)
			if s.releaseOf(dcA, false); rung || s.call(dcB) != nil {
				t.Fatal("not held for its second loss")
			}
			if s.releaseOf(dcB, true); !rung || !s.call(dcB).woken.Accepted {
				t.Fatal("not started afresh, though the release named the datacenter that lost its state")
			}
		})
	}
}

func TestAReleaseStartsAfreshAnOrphanThatHadAnEarlierLossElsewhere(t *testing.T) {
	s := newBackupStage(t)
	rung := false
	s.onRing = func(_ *host, m *wire.Ring) { rung = rung || m.TellsOfLoss }
	s.wipeAndRelease()
	s.write(s.call(dcA), 2, 1)
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}
	s.cut[dcB] = true
	s.run(prologue)
	s.declareLost(dcC, dcB)
	if s.releaseOf(dcB, true); !rung || !s.call(dcC).woken.Accepted {
		t.Fatal("not started afresh, though the release named the datacenter that lost its state")
	}
}

// a lost the actor, which b then adopted and lost too. The backup that the operator has of a must still serve.
func TestAReleaseStartsNoActorAfreshThatWaitsForAnothersBackup(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) { t.Error("woken") }
	s.declareALost()
	s.wipe()
	s.call(dcB)
	s.lead(t, dcB, true)
	s.run(prologue + time.Second)
	if s.releaseOf(dcB, true); s.call(dcB) != nil {
		t.Fatal("not held")
	}
}

// The true copy is backed up while the second takes writes, and its home then loses it.
func TestARestoreTellsOfTheWritesThatASecondCopyLost(t *testing.T) {
	for name, toldBefore := range map[string]bool{"a backup from before it was told": false, "one from after": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBackupStage(t)
			var written uint64
			backUp := func() {
				s.run(time.Second)
				taken := s.wall()
				s.header, s.bundle = s.backUp(dcB, func() {})
				s.header.Taken = taken
			}
			s.writeInASecondCopy(func() { written = s.wall(); backUp() })
			if toldBefore {
				s.wakeAgain(dcB)
				s.tell(s.call(dcB))
				s.write(s.call(dcB), 4, 1)
				backUp()
			}
			s.lead(t, dcB, true)
			s.run(prologue + time.Second)
			s.wantVerdict(1, wire.Verdict_RESTORED)
			if mark := markOf(s.call(dcB).woken.Entries); toldBefore && mark != s.header.Taken || !toldBefore && mark >= written {
				t.Fatalf("false time: told that it is complete until %d; the lost write was at %d, and the backup at %d", mark, written, s.header.Taken)
			}
		})
	}
}

// The operator finds backups after all, sets a hold, and restores an older file first. A hook that writes would shut the newer out.
func TestAHoldStopsTheWakingOfActors(t *testing.T) {
	s := newBackupStage(t)
	rung := false
	s.onRing = func(_ *host, m *wire.Ring) { rung = rung || m.TellsOfLoss }
	s.wipe()
	s.releaseAfresh() // its hook has yet to succeed
	s.hold(true)
	s.wantVerdict(1, wire.Verdict_RESTORED)
	rung = false
	if s.run(30 * time.Second); rung {
		t.Fatal("woken during a hold, so its hook may shut a newer backup out")
	}
	if s.hold(false); !rung {
		t.Fatal("lost alarm: the waking does not go on after the hold")
	}
}
