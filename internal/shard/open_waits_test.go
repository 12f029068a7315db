package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// wantServedWithin asks the actor's home for it each second, until it names a host.
func (s *backupStage) wantServedWithin(limit time.Duration) {
	s.Helper()
	served := false
	s.onAnswer = func(m wire.Message) {
		answer, _ := m.(*wire.Answer)
		served = served || answer.GetHost() != 0
	}
	began := s.now
	for ; !served; s.run(time.Second) {
		if s.now-began > 2*time.Minute {
			s.Fatal("never served")
		}
		home := s.latest().Home
		if s.cut[home] {
			home = s.anyBut()
		}
		s.send(wire.Frame{From: wire.NodeAddr(home, gatewayNode), To: wire.LeaderAddr(home), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
	}
	if took := s.now - began; took > limit {
		s.Fatalf("served only after %v", took)
	}
}

func TestAnActorWithLargeRepliesServesSoonAfterAShortRollback(t *testing.T) {
	knownbug.Expect(t, "recovery-waits-for-receipts", `served only after [12]\ds`)
	s := newCopyingReceiptsStage(t, 1)
	old := s.copyDisk(dcA)
	s.create(savedKey, []*wire.Entry{receiptSlot(1, wire.BriefReceipts, string(make([]byte, 64<<10)))})
	s.run(copyTime)
	s.putBack(old)
	s.wantServedWithin(10 * time.Second)
}

func TestARecoveryDoesNotWaitForAnEvacuatedDatacenter(t *testing.T) {
	knownbug.Expect(t, "recovery-waits-for-everyone", "never served")
	s := newCopiedStage(t, 1)
	s.cut[s.evacuateStandby()] = true
	s.destroyDatacenter(dcA, receiptsExpire)
	s.wantServedWithin(10 * time.Second)
	s.wantPages(1, 1)
}

func TestARecoveryDoesNotWaitForADatacenterThatNeverHeldACopy(t *testing.T) {
	knownbug.Expect(t, "recovery-waits-for-everyone", "never served")
	s := newCopiedStage(t, 1)
	s.cut[s.anyBut(s.standbyOf(dcA))] = true
	s.destroyDatacenter(dcA, receiptsExpire)
	s.wantServedWithin(time.Minute)
}

func TestAnOrphanThatSavedNothingStartsEmptyThoughItsAdopterHasYetToHearSo(t *testing.T) {
	knownbug.Expect(t, "lag-hides-orphans", "wrong hold: .*held_for_restore")
	s := newCopiedStage(t, 0)
	s.takeovers = false
	s.getOrCreate(dcA, "blank")
	standby := s.standbyOf(dcA)
	adopter := s.anyBut(standby)
	s.drops = func(f wire.Frame) bool {
		_, watermarks := f.Body.(*wire.LostWatermarks)
		return watermarks && f.To.DC() == adopter
	}
	s.destroyDatacenter(dcA, receiptsExpire)
	s.run(10 * time.Second)
	s.destroyDatacenter(standby, prologue)
	if err := s.tryCall(adopter, kind+"blank").Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}

func TestAnActorFailsOverToItsOwnVersionThoughItsHomeWasLeftWithAnOlder(t *testing.T) {
	s := newUnevenStage(t, true)
	s.replaceHosts(unfitHosts["older hosts"], dcA, dcC)
	s.run(prologue)
	s.cut[dcA] = true
	for range 60 {
		s.send(wire.Frame{From: wire.NodeAddr(dcC, gatewayNode), To: wire.LeaderAddr(dcC), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
		s.run(100 * time.Millisecond)
	}
	if home := s.latest().Home; s.tryCall(home, savedKey).Host == 0 {
		t.Errorf("stranded in %c", fiveNames[home])
	}
}

func TestAnActorWithNoReplicatedCallServesThoughManyOfItsKindHaveHadOne(t *testing.T) {
	knownbug.Expect(t, "one-replicated-call-stops-its-kind", "a local call gets .*not_replicated")
	s := newLocalStage(t)
	s.nameActors(600)
	s.wantALocalActorToServeWithoutTheStandby()
}

// The first read is one that a gateway has repeated, as it does after a second.
func TestAReadDoesNotWaitForTheCopyOfAnothersFence(t *testing.T) {
	s := newReplicatedStage(t, 1)
	route := s.route("k")
	s.withholdCopies()
	slow := s.beginSlowRead(route, "slow")
	seq := s.begin(route, "get")
	if s.run(time.Second); s.replies[seq] == nil {
		t.Error("the next read waits, though nothing has written")
	}
	if reply := s.replies[slow]; reply != nil {
		t.Errorf("before its fence is copied, the slow read gets %v", reply)
	}
}

func TestAReadWaitsForTheCopyOfAWriteAmongFences(t *testing.T) {
	for _, order := range []string{"wf", "fw", "fwf"} {
		s := newReplicatedStage(t, 1)
		route := s.route("k")
		s.withholdCopies()
		for i, step := range order {
			if step == 'f' {
				s.beginSlowRead(route, fmt.Sprint("slow", i))
			} else {
				s.begin(route, "add")
				s.run(100 * tick)
			}
		}
		seq := s.begin(route, "get")
		if s.run(time.Second); s.replies[seq] != nil {
			t.Errorf("%s: a read gets %v", order, s.replies[seq])
		}
	}
}

func TestASlowReadIsAnsweredWithNoCopy(t *testing.T) {
	knownbug.Expect(t, "slow-read-stops-reads-in-a-cut", "the slow read waits")
	s := newReplicatedStage(t, 1)
	route := s.route("k")
	s.withholdCopies()
	seq := s.beginSlowRead(route, "slow")
	if s.run(time.Second); s.replies[seq] == nil {
		t.Error("the slow read waits, though nothing has written")
	}
}

func (s *homeStage) beginSlowRead(route *wire.Answer, key string) uint64 {
	s.seq++
	seq := s.seq
	s.core.Receive(s.now, wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), Body: &wire.Request{
		Seq: seq, Op: wire.Op_CALL, Key: route.Binding.Key, Id: route.Binding.Id, Generation: route.Generation, Method: "get", IdempotencyKey: key, Repeat: true,
	}})
	s.run(100 * tick)
	return seq
}
