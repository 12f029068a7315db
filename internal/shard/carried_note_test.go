package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// offer asks an actor's present home a few times to take a backup, and returns the final verdict, if there is one.
func (s *backupStage) offer(file homeBackup, token uint64, overwrite bool) (verdict wire.Verdict_Kind) {
	offer := backup.NewOffer(file.header, token, file.bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	offer.Overwrite = overwrite
	for m, left := offer.Next(), 5; m != nil && left > 0; m, left = offer.Next(), left-1 {
		offer.Take(s.ask(s.latest().Home, m).(*wire.Restored).Verdicts)
	}
	return verdict
}

func (s *backupStage) wantOffer(file homeBackup, token uint64, overwrite bool, want wire.Verdict_Kind) {
	s.Helper()
	if got := s.offer(file, token, overwrite); got != want {
		s.Fatalf("wrong verdict: %v, and not %v", got, want)
	}
}

func (s *backupStage) wantValue(want string) {
	s.Helper()
	if got := entryOf(s.stored(savedKey), "u"); string(got) != want {
		s.Fatalf("wrong state: it has %q, and not %q", got, want)
	}
}

// failOver cuts an actor's home off until it has another.
func (s *failoverStage) failOver() {
	s.Helper()
	s.run(prologue)
	home := s.latest().Home
	s.cut[home] = true
	if s.run(6 * time.Second); s.latest().Home == home {
		s.Fatal("nobody has adopted it")
	}
	s.cut[home] = false
	s.run(prologue)
}

func (s *failoverStage) loseHome() {
	s.run(prologue)
	s.destroyDatacenter(s.latest().Home, prologue)
	s.run(prologue)
}

// newLocalStage is newFailoverStage for a kind that does not fail over.
func newLocalStage(t *testing.T) *failoverStage {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.first = s.create(savedKey)
	s.put("one")
	return s
}

// afterEachRecovery tells a story once for each way in which an actor gets its state from a copy.
func afterEachRecovery(t *testing.T, story func(s *failoverStage, fromCopy func())) {
	t.Run("failover", func(t *testing.T) { s := newFailoverStage(t); story(s, s.failOver) })
	t.Run("declaration", func(t *testing.T) { s := newLocalStage(t); story(s, s.loseHome) })
	t.Run("empty disks", func(t *testing.T) {
		s := newLocalStage(t)
		story(s, func() {
			s.run(prologue)
			s.wipe()
			s.run(copyTime)
		})
	})
}

// wipeHomeAndStandby leaves the actor with no state anywhere, in A.
func (s *failoverStage) wipeHomeAndStandby() {
	s.lead(s.T, s.standbyOf(dcA), true)
	s.wipe()
	s.run(2 * prologue)
}

func TestAnOverwriteIsNotRepeatedAfterARecovery(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		file := s.homeBackUp()
		s.wantOffer(file, 5, true, wire.Verdict_RESTORED)
		for _, value := range []string{"two", "three"} {
			fromCopy()
			s.first = s.call(s.latest().Home)
			s.tell(s.first)
			s.put(value)
			s.wantOffer(file, 5, true, wire.Verdict_RESTORED)
			s.wantValue(value)
		}
	})
}

func TestAnOverwriteStaysNewerThanEarlierBackups(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		one := s.homeBackUp()
		s.put("two")
		two := s.homeBackUp()
		s.wantOffer(one, 5, true, wire.Verdict_RESTORED)
		between := s.homeBackUp()
		s.wantOffer(two, 6, true, wire.Verdict_RESTORED)
		fromCopy()
		s.offer(between, 7, false)
		s.wantValue("two")
	})
}

func TestRestoredStateGetsNoNewerByBeingRecovered(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		one := s.homeBackUp()
		s.put("two")
		two := s.homeBackUp()
		s.wipeHomeAndStandby()
		s.wantOffer(one, 5, false, wire.Verdict_RESTORED)
		s.tell(s.call(s.latest().Home))
		fromCopy()
		s.wantOffer(two, 6, false, wire.Verdict_RESTORED)
		s.wantValue("two")
	})
}

func TestWritesSinceARestoreStayNewerThanBackups(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		s.wantOffer(s.homeBackUp(), 5, true, wire.Verdict_RESTORED)
		s.first = s.call(dcA)
		s.tell(s.first)
		s.put("two")
		two := s.homeBackUp()
		s.put("three")
		fromCopy()
		s.offer(two, 6, false)
		s.wantValue("three")
	})
}

func TestAnActorThatStartedAfreshStillTakesItsBackupAfterARecovery(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		file := s.homeBackUp()
		s.wipeHomeAndStandby()
		s.hold(false)
		s.run(time.Second)
		s.read(s.call(s.latest().Home))
		fromCopy()
		if _, bundle := s.backUp(s.latest().Home, func() {}); len(bundle.GetActors()) > 0 {
			s.Fatalf("a backup has its empty state, as the newest: {%v}", bundle)
		}
		s.wantOffer(file, 5, false, wire.Verdict_RESTORED)
	})
}

func TestAFailoverAcceptsNoLoss(t *testing.T) {
	for name, failsOverFirst := range map[string]bool{"an earlier one": false, "one of its own": true} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			standby := s.standbyOf(dcA)
			oldHome, oldStandby := s.copyDisk(dcA), s.copyDisk(standby)
			s.put("two")
			if failsOverFirst {
				s.adoptWithoutRecovery(standby)
				s.cut[dcA], s.drops = false, nil
			}
			s.leadOn(t, dcA, oldHome.data, true)
			s.leadOn(t, standby, oldStandby.data, true)
			if s.run(5 * prologue); !failsOverFirst {
				s.failOver()
			}
			home := s.latest().Home
			if woken := s.call(home).woken; woken.Accepted || markOf(woken.Entries) == 0 {
				t.Fatalf("not told: it wakes with {%v}", woken)
			}
			s.hold(false)
			s.run(time.Second)
			if !s.wakeAgain(home).Accepted {
				t.Fatal("no release accepts its state")
			}
		})
	}
}

func TestARestoreSucceedsOnlyOnceNoFailoverCanUndoIt(t *testing.T) {
	for name, election := range map[string]bool{"a slow copy": false, "an election": true} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			file := s.homeBackUp()
			s.put("two")
			s.dropDeltas()
			if election {
				s.overwrite(file, 5, 1)
				s.changeLeader(dcA)
			}
			s.wantOffer(file, 5, true, wire.Verdict_KIND_UNSPECIFIED)
			s.wantOffer(file, 6, false, wire.Verdict_KIND_UNSPECIFIED)
			s.drops = nil
			s.run(copyTime)
			s.wantOffer(file, 5, true, wire.Verdict_RESTORED)
		})
	}
}

// goBackUnwitnessed has A forget what only its standby has heard of, and rejoin while that is cut off.
func (s *failoverStage) goBackUnwitnessed(forgotten func()) (standby wire.DC) {
	standby = s.standbyOf(dcA)
	pair := quorum.Of(dcA, standby)
	s.drops = func(f wire.Frame) bool { return pair.Has(f.From.DC()) != pair.Has(f.To.DC()) }
	s.run(time.Second)
	old := s.copyDisk(dcA)
	forgotten()
	s.restartHosts()
	s.leadOn(s.T, dcA, old.data, true)
	s.cut[standby], s.drops = true, nil
	s.run(3 * prologue)
	return standby
}

func TestAReadOnOldDisksOutranksNoNewerState(t *testing.T) {
	for _, source := range []string{"copy", "copy, though the read was copied too", "backup"} {
		t.Run(source, func(t *testing.T) {
			s := newLocalStage(t)
			var file homeBackup
			standby := s.goBackUnwitnessed(func() {
				if alone := s.drops; source == "backup" {
					s.drops = func(f wire.Frame) bool { _, deltas := f.Body.(*wire.Deltas); return deltas || alone(f) }
				}
				s.put("two")
				file = s.homeBackUp()
			})
			h := s.call(dcA)
			if s.read(h); s.reportedLoss(dcA) {
				t.Fatal("the loss has had a witness")
			}
			if s.sleep(h); source != "copy" {
				s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(bool) {})
				s.run(copyTime)
			}
			s.cut[standby] = false
			if s.run(3 * prologue); source == "backup" {
				s.wantOffer(file, 5, false, wire.Verdict_RESTORED)
			}
			s.wantValue("two")
		})
	}
}

func TestAnActorThatHasFailedOverMayDeleteAllItsEntries(t *testing.T) {
	s := newFailoverStage(t)
	s.failOver()
	if entries := s.wantRunning("one").woken.Entries; entryOf(entries, string(wire.AgeKey)) == nil {
		t.Fatalf("it would then look lost, since it has only %v", entries)
	}
}

func TestABlankActorWhoseHomeIsDeclaredLostBeforeItsFailoverHasLostNothing(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.deployAll(true)
	s.stage.create(wire.Op_GET_OR_CREATE, savedKey)
	s.run(copyTime)
	s.drops = aboutTheEnding
	s.loseHome()
	if s.latest().Home == dcA {
		t.Fatal("nobody adopts it, so its schedules never start")
	}
	if s.wantRunning(""); s.latest().Adoption.Undeclared {
		t.Fatal("it failed over first")
	}
}

func TestAMoverThatNeverSavedIsNotHeldAfterTwoLosses(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.stage.create(wire.Op_GET_OR_CREATE, savedKey)
	s.run(copyTime)
	if err := s.backupStage.moveTo(dcC); err != nil {
		t.Fatal(err)
	}
	s.run(copyTime)
	s.putBack(s.copyDisk(dcC))
	s.loseHome()
	if s.call(s.latest().Home) == nil {
		t.Fatal("it is held, though its standby shows that it had saved nothing")
	}
}

func TestARestoreNamesAnActorThatNeededItThoughThatWasRecoveredSince(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		file := s.homeBackUp()
		s.wipeHomeAndStandby()
		s.hold(false)
		s.run(time.Second)
		s.first = s.call(s.latest().Home)
		s.put("two")
		later := s.homeBackUp()
		fromCopy()
		s.wantOffer(file, 5, false, wire.Verdict_WRITTEN_SINCE)
		if s.offer(later, 6, false) == wire.Verdict_WRITTEN_SINCE {
			s.Fatal("a backup from after the loss is said to have writes that it took")
		}
	})
}
