package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

var (
	briefSave = []*wire.Entry{receiptSlot(1, wire.BriefReceipts, "brief"), entry("u", "1")}
	keptSave  = []*wire.Entry{receiptSlot(2, wire.BriefReceipts+1, "kept"), entry("u", "2")}
)

func TestOnlyACopyThatLacksRecentReceiptsWaits(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*backupStage)
		waits bool
	}{
		"a Save with no receipt": {story: func(s *backupStage) { s.create(savedKey, briefSave[1:]) }},
		"a caller's own key":     {story: func(s *backupStage) { s.create(savedKey, keptSave) }},
		"a receipt that has expired": {story: func(s *backupStage) {
			s.create(savedKey, briefSave)
			s.run(receiptsExpire)
			s.create(savedKey, keptSave)
		}},
		"a receipt before the last Save": {waits: true, story: func(s *backupStage) {
			s.create(savedKey, briefSave)
			s.run(copyTime)
			s.create(savedKey, keptSave)
		}},
		"a holder with a new leader": {waits: true, story: func(s *backupStage) {
			s.create(savedKey, briefSave)
			s.run(copyTime)
			s.electOn(s.standbyOf(0), s.disk(s.standbyOf(0)))
			s.create(savedKey, keptSave)
		}},
		"a kind that has since become replicated": {waits: true, story: func(s *backupStage) {
			s.create(savedKey, briefSave)
			s.run(copyTime)
			s.leaders[0].sender.KeepsBrief = func(string) bool { return true }
			s.create(savedKey, []*wire.Entry{receiptSlot(3, wire.BriefReceipts, "copied")})
		}},
		"a receipt in a state that went in pages": {waits: true, story: func(s *backupStage) {
			s.dropDeltas()
			s.create(savedKey, briefSave)
			s.electOn(0, s.disk(0))
			s.drops = nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, 2)
			s.run(receiptsExpire)
			c.story(s)
			s.run(copyTime)
			adopter := s.standbyOf(0)
			s.destroyDatacenter(0, prologue)
			s.run(time.Second)
			if err := s.tryCall(adopter, savedKey).Error; (err != nil) != c.waits {
				t.Fatalf("wrong wait: a call gets %v", err)
			}
		})
	}
}

// Either the old home's state, which it keeps as a copy, or the new standby's may be the one that is recovered.
func TestAnActorThatIsLostAfterAMoveHasItsReceiptOrWaits(t *testing.T) {
	for _, copiedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("copiedAgain=", copiedAgain), func(t *testing.T) {
			s := newCopiedStage(t, 0)
			s.run(receiptsExpire)
			s.create(savedKey, briefSave)
			s.run(copyTime)
			next := s.standbyOf(0)
			if !copiedAgain {
				s.dropDeltas()
			}
			if err := s.moveTo(next); err != nil {
				t.Fatal(err)
			}
			s.run(copyTime)
			s.destroyDatacenter(next, prologue)
			s.run(time.Second)
			err := s.tryCall(0, savedKey).Error
			if has := entryOf(s.stored(savedKey), string(briefSave[0].Key)) != nil; has == copiedAgain || (err != nil) != copiedAgain {
				t.Fatalf("wrong wait: has=%v, and a call gets %v", has, err)
			}
		})
	}
}

func TestAReplicatedKindIsRecoveredAtOnceWithItsReceipts(t *testing.T) {
	s := newReplicatedStage(t, 1)
	route := s.route("k")
	s.core.Receive(s.now, wire.Frame{From: wire.NodeAddr(dcA, leaderNode), Body: &wire.Request{
		Seq: 99, Op: wire.Op_CALL, Key: kind + "k", Id: route.Binding.Id, Generation: route.Generation, Method: "add", IdempotencyKey: "chosen",
	}})
	s.run(time.Second)
	b := &backupStage{stage: s.stage, T: t}
	b.destroyDatacenter(dcA, prologue)
	s.run(2 * time.Second)
	for _, e := range b.stored(kind + "k") {
		if e.Key[0] == wire.ReceiptPrefix && e.Value[0] == wire.BriefReceipts && strings.Contains(string(e.Value), "chosen") {
			return
		}
	}
	t.Fatalf("not recovered with its receipt: %v", b.stored(kind+"k"))
}

func TestACallThatCannotOutlastARecoveryIsToldWhyAtOnce(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.create(savedKey, briefSave)
	s.run(copyTime)
	adopter := s.standbyOf(0)
	s.destroyDatacenter(0, prologue)
	for _, hopeless := range []bool{true, false} {
		s.run(time.Second)
		ask := &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Deadline: int64(s.now + wire.MaxTimeout)}
		if err := s.ask(adopter, ask).(*wire.Answer).Error; !err.Retryable() || err.CutOff != hopeless || !strings.Contains(err.Detail, "recovered in") {
			t.Fatalf("hopeless=%v, and the error is %v", hopeless, err)
		}
		s.run(22*time.Second - prologue)
	}
}

// At an idle pass's pace, the new leader would need 5 s to read as far as its binding.
func TestANewLeaderSoonFindsAnAdoptedActorThatNobodyCalls(t *testing.T) {
	s := newCopiedStage(t, 0)
	adopter := s.standbyOf(0)
	s.destroyDatacenter(0, prologue)
	s.run(time.Second)
	l := s.leaders[adopter]
	for i := range 5000 {
		key := fmt.Sprint(kind, "a", i)
		l.t.Put(lead.Bindings, key, &wire.Record{Binding: &wire.Binding{Version: 1, Id: fmt.Sprintf("%020d", i), Home: 4}})
	}
	s.drops = func(f wire.Frame) bool {
		_, found := f.Body.(*wire.FoundCopy)
		return found
	}
	s.run(receiptsExpire)
	s.leadOn(t, adopter, s.copyDisk(adopter).data, false)
	s.drops = nil
	if s.run(3 * time.Second); s.leaders[adopter].home.Recovery.Awaits(s.latest()) {
		t.Fatal("not recovered")
	}
}

func TestCallersAdoptOrphansOnlyAsFastAsTheHolderKeepsUp(t *testing.T) {
	const orphans = 3000
	for _, c := range []struct {
		commitDelay time.Duration
		least, most int
	}{{0, 500, 1024}, {150 * time.Millisecond, 32, 32}} {
		t.Run(c.commitDelay.String(), func(t *testing.T) {
			s := newCopiedStage(t, 0)
			s.takeovers = false
			caller := s.anyBut(0, s.standbyOf(0))
			s.destroyDatacenter(0, prologue)
			s.run(receiptsExpire)
			callAll := func() int { return s.callOrphans(caller, orphans) }
			if first := callAll(); first != 128 {
				t.Fatalf("%d were adopted at once", first)
			}
			s.commitDelay = c.commitDelay
			callAll()
			if third := callAll(); third < c.least || third > c.most {
				t.Errorf("then %d were adopted at once, and not %d to %d", third, c.least, c.most)
			}
		})
	}
}

func TestAConnectHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	receipt := receiptSlot(1, wire.BriefReceipts, wire.ConnectKeyPrefix+"k")
	s.create(savedKey, []*wire.Entry{receipt, {Key: []byte("u"), Value: []byte("one")}})
	s.loseHome()
	if s.wantValue("one"); entryOf(s.stored(savedKey), string(receipt.Key)) == nil {
		t.Fatal("a repeat of the connect would take effect again")
	}
}
