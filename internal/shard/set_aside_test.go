package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func (s *backupStage) setAside() (copies int) {
	for _, l := range s.leaders {
		var r wire.CopyRecord
		l.t.Stored(lead.Copies, savedKey, &r)
		copies += len(r.SetAside)
	}
	return copies
}

func TestAMoveAfterACleanRestartSetsNothingAside(t *testing.T) {
	s := newLocalStage(t)
	s.restart(dcA)
	s.run(2 * prologue)
	if err := s.backupStage.moveTo(s.anyBut()); err != nil {
		t.Fatal(err)
	}
	if s.run(4 * prologue); s.setAside() != 0 || len(s.holders()) != 1 {
		t.Fatalf("%d copies are set aside, and %v hold one", s.setAside(), s.holders())
	}
}

func TestAMoveFromOldDisksSetsTheNewerCopyAside(t *testing.T) {
	s := newLocalStage(t)
	standby := s.goBackUnwitnessed(func() { s.put("two") })
	if err := s.backupStage.moveTo(s.anyBut()); err != nil {
		t.Fatal(err)
	}
	s.cut[standby] = false
	if s.run(6 * prologue); s.setAside() != 1 {
		t.Fatalf("%d copies are set aside", s.setAside())
	}
}

func TestOnlyADiscardErasesACopyThatIsSetAside(t *testing.T) {
	s := newLocalStage(t)
	standby := s.goBackUnwitnessed(func() { s.put("two") })
	if err := s.backupStage.moveTo(s.anyBut()); err != nil {
		t.Fatal(err)
	}
	s.cut[standby] = false
	s.run(6 * prologue)
	others := uint32(1<<len(fiveNames)-1) &^ (1 << standby)
	for _, step := range []struct {
		on   bool
		list uint32
	}{{false, 0}, {true, 0}, {false, others}, {true, others}, {false, others}} {
		s.standbyVersion++
		settings := wire.NewStandbySettings(&wire.Namespace{
			Name: "default", Standby: wire.ChooseStandby(step.on), StandbyVersion: s.standbyVersion, Datacenters: step.list,
		})
		for dc := range s.standby {
			s.standby[dc] = settings
		}
		if s.run(2 * prologue); s.setAside() != 1 {
			t.Fatalf("%d copies are set aside after %+v", s.setAside(), step)
		}
	}
	if answer := s.ask(standby, &wire.Discard{Seq: 1}).(*wire.Discarded); answer.Copies != 1 || s.setAside() != 0 {
		t.Fatalf("a discard is answered with {%v}, and leaves %d copies", answer, s.setAside())
	}
}

func TestAWriteAfterACleanRestartSetsNothingAside(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.wantNothingAsideAfterARestart()
	s.destroyDatacenter(dcA, receiptsExpire)
	s.run(copyTime)
	s.wantPages(3, 1)
}

func TestAWriteAfterACleanRestartSetsNothingAsideThoughADatacenterIsAway(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.cut[s.anyBut(s.standbyOf(dcA))] = true
	s.wantNothingAsideAfterARestart()
}

// The standby lacks the last Save from before the restart, so the next cannot be applied, and the state is sent whole.
func (s *backupStage) wantNothingAsideAfterARestart() {
	s.dropDeltas()
	s.write(s.call(dcA), 2, 1)
	s.run(time.Second)
	s.restart(dcA)
	s.run(2 * prologue)
	s.write(s.call(dcA), 3, 1)
	s.drops = nil
	if s.run(4 * prologue); s.setAside() != 0 {
		s.Fatalf("%d copies are set aside", s.setAside())
	}
}

func TestAWriteOnOldDisksSetsTheNewerCopyAside(t *testing.T) {
	s := newLocalStage(t)
	standby := s.goBackUnwitnessed(func() { s.put("two") })
	s.onRing = func(*host, *wire.Ring) {}
	s.write(s.call(dcA), 3, 1)
	s.cut[standby] = false
	if s.run(receiptsExpire + 6*prologue); s.setAside() == 0 {
		t.Fatal("the only copy of the lost write is gone")
	}
}

func TestTheOnlyCopyOfALostWriteIsKeptUntilItIsDiscarded(t *testing.T) {
	s := newLocalStage(t)
	standby := s.goBackUnwitnessed(func() { s.put("two") })
	s.onRing = func(*host, *wire.Ring) {}
	s.write(s.call(dcA), 3, 1)
	s.cut[standby] = false
	s.run(receiptsExpire + 6*prologue)

	aged, month := s.copyDisk(standby).data, 30*24*time.Hour
	aged[string([]byte{byte(lead.Ages)})] = binary.BigEndian.AppendUint64(nil, uint64(s.leaders[standby].t.Age()+month))
	s.leadOn(t, standby, aged, false)
	if s.run(6 * prologue); s.setAside() == 0 {
		t.Fatal("the only copy of the lost write is gone")
	}
	s.releaseOf(dcA, false)
	if s.run(6 * prologue); s.setAside() == 0 {
		t.Fatal("the only copy of the lost write went with the release")
	}
	if s.ask(standby, &wire.Discard{Seq: 1, OlderThanMs: uint64(month.Milliseconds())}); s.setAside() != 0 {
		t.Fatal("the copy outlasts a discard")
	}
}

// The home finds no loss, since the only datacenter that knew of the write answers its rejoin from old disks too.
func TestAHolderThatGetsItsDisksBackKeepsTheOnlyCopyOfAWrite(t *testing.T) {
	for name, off := range map[string]bool{"it is sent the state": false, "it is told to release its copy": true} {
		t.Run(name, func(t *testing.T) {
			s := newLocalStage(t)
			standby := s.standbyOf(dcA)
			pair := quorum.Of(dcA, standby)
			s.drops = func(f wire.Frame) bool { return pair.Has(f.From.DC()) != pair.Has(f.To.DC()) }
			s.run(time.Second)
			oldHome, oldStandby := s.copyDisk(dcA), s.copyDisk(standby)
			s.put("two")
			s.run(copyTime)
			right := s.copyDisk(standby)
			s.restartHosts()
			s.leadOn(t, dcA, oldHome.data, true)
			s.leadOn(t, standby, oldStandby.data, true)
			s.drops, s.onRing = nil, func(*host, *wire.Ring) {}
			s.run(3 * prologue)
			if s.write(s.call(dcA), 3, 1); s.reportedLoss(dcA) {
				t.Fatal("the loss has had a witness")
			}
			if s.cut[standby] = true; off {
				s.setStandby(false)
			}
			s.leadOn(t, standby, right.data, true)
			s.cut[standby] = false
			s.run(receiptsExpire + 6*prologue)
			var r wire.CopyRecord
			s.leaders[standby].t.Stored(lead.Copies, savedKey, &r)
			if len(r.SetAside) != 1 {
				t.Fatalf("the only copy of the lost write is gone: %v", &r)
			}
		})
	}
}

func TestACopyFromBeforeSeveralCleanRestartsIsReleasedWithNothingSetAside(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.dropDeltas()
	for value := range byte(3) {
		s.write(s.call(dcA), 2+value, 1)
		s.restart(dcA)
		s.run(2 * prologue)
	}
	s.write(s.call(dcA), 5, 1)
	s.setStandby(false)
	if s.run(4 * prologue); s.setAside() != 0 || len(s.holders()) != 0 {
		t.Fatalf("%d copies are set aside, and %v hold one", s.setAside(), s.holders())
	}
}

func TestAFailoverSetsAsideNoWriteThatWasNeverAnswered(t *testing.T) {
	for name, closed := range map[string]bool{"the former home is sent the state": false, "it is told to release its copy": true} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "failover-blocks-list-for-a-week", "1 copies are set aside")
			s := newFailoverStage(t)
			s.cut[dcA] = true
			s.put("never copied")
			s.awaitEnding(5 * time.Second)
			if s.wantRunning("one"); closed {
				s.send(wire.Frame{From: wire.NodeAddr(dcB, gatewayNode), To: wire.LeaderAddr(dcB), Body: &wire.Evacuate{Close: 1 << dcA}})
			}
			s.run(prologue)
			s.cut[dcA] = false
			if s.run(time.Minute); s.setAside() != 0 || len(s.holders()) != 1 || closed == (s.holders()[0] == dcA) {
				t.Fatalf("%d copies are set aside, and %v hold one", s.setAside(), s.holders())
			}
		})
	}
}

func TestAMoveAfterACleanRestartSetsNothingAsideThoughTheStandbyIsAway(t *testing.T) {
	knownbug.Expect(t, "failover-blocks-list-for-a-week", "1 copies are set aside")
	s := newLocalStage(t)
	standby := s.standbyOf(dcA)
	s.restart(dcA)
	s.run(2 * prologue)
	s.cut[standby], s.onRing = true, func(*host, *wire.Ring) {}
	s.write(s.call(dcA), 2, 1)
	if err := s.backupStage.moveTo(s.anyBut(standby)); err != nil {
		t.Fatal(err)
	}
	s.cut[standby] = false
	if s.run(time.Minute); s.setAside() != 0 {
		t.Fatalf("%d copies are set aside", s.setAside())
	}
}
