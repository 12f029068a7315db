package shard

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

func (s *backupStage) wantImport(claim bool, want wire.Verdict_Kind) {
	s.Helper()
	var got *wire.Verdict
	offer := backup.NewOffer(s.header, 1, s.bundle, func(_ string, v *wire.Verdict) { got = v })
	offer.Import, offer.Claim = true, claim
	for m, left := offer.Next(), 2*savedPages; m != nil && left > 0; m, left = offer.Next(), left-1 {
		offer.Take(s.ask(s.named(m.Datacenter, dcA), m).(*wire.Restored).Verdicts)
	}
	if got.GetKind() != want {
		s.Fatalf("wrong verdict: {%v}, and not %v", got, want)
	}
}

func TestAClaimedActorIsHeldUntilItHasItsState(t *testing.T) {
	s := newBackupStage(t)
	s.change(wire.Op_DESTROY)
	s.wantImport(true, wire.Verdict_CLAIMED)
	if s.call(0) != nil {
		t.Fatal("it runs with no state")
	}
	s.wantImport(false, wire.Verdict_RESTORED)
	if s.call(0) == nil {
		t.Fatal("it is still held")
	}
}

// The imported actor may have saved this batch itself, in a generation of the same number.
func TestAReaderStartsAgainAfterAnImport(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	batch := wire.Marshal(&wire.Output{Generation: 1, Events: []*wire.OutputEvent{{Data: []byte("one")}}})
	s.saveEntries(taskEntry(&wire.TaskRecord{Batches: 1}), &wire.Entry{Key: []byte(wire.OutputKey(savedTask, 0)), Value: batch})
	s.header, s.bundle = s.backUp(0, func() {})
	reader, seen := stream.ResumeOutput(stream.Position{}), ""
	read := func() {
		m := s.ask(0, reader.Ask(&wire.Tail{Seq: 1, Key: savedKey, Id: s.latest().Id, Task: savedTask})).(*wire.Tailed)
		reader.Take(m, func(e stream.Event) { seen += "[" + string(e.GetData()) + "]" })
	}
	read()
	s.change(wire.Op_DESTROY)
	s.wantImport(false, wire.Verdict_RESTORED)
	for range 3 {
		read()
	}
	if seen != "[one][][one]" {
		t.Errorf("the reader has had %s; want its event, a reset, and the event", seen)
	}
}

func TestAnImportedAlarmKeepsTheKeysOfItsCalls(t *testing.T) {
	s := newBackupStage(t)
	s.saveEntries(&wire.Entry{Key: []byte("lpay"), Value: wire.Marshal(&wire.Alarm{Due: 1 << 60, Token: "1.1", Failures: 1})})
	s.header, s.bundle = s.backUp(0, func() {})
	source := s.latest().Id
	s.change(wire.Op_DESTROY)
	s.wantImport(false, wire.Verdict_RESTORED)
	var setBy string
	for _, e := range s.stored(savedKey) {
		if alarm := new(wire.Alarm); string(e.Key) == "lpay" && alarm.UnmarshalVT(e.Value) == nil {
			setBy, _ = alarm.Setting(s.latest().Id)
		}
	}
	if setBy != source {
		t.Errorf("the alarm's keys are those of %q, and not of %q", setBy, source)
	}
}

// claim leaves the key with an actor whose import has been interrupted.
func (s *backupStage) claim() {
	s.change(wire.Op_DESTROY)
	s.wantImport(true, wire.Verdict_CLAIMED)
	s.run(time.Second)
}

func (s *backupStage) wantAwaitsImportAwayFrom(dc wire.DC) {
	s.Helper()
	if home := s.latest().Home; home == dc {
		s.Fatal("it has not left")
	} else if answer := s.tryCall(home, savedKey); !strings.Contains(answer.Error.GetDetail(), "being imported") {
		s.Fatalf("not held: a call gets {%v}", answer)
	}
}

func TestAnActorThatAwaitsItsImportIsEvacuatedAndStaysHeld(t *testing.T) {
	s := newBackupStage(t)
	s.claim()
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Evacuate{Close: 1 << dcA}})
	s.run(20 * time.Second)
	s.wantAwaitsImportAwayFrom(dcA)
	s.wantImport(false, wire.Verdict_RESTORED)
	if s.call(s.latest().Home) == nil {
		t.Fatal("it is still held")
	}
}

func TestAnActorThatMovedBeforeItsImportDoesNotStartEmptyAfterAFailover(t *testing.T) {
	s := newFailoverStage(t)
	s.header, s.bundle = s.backUp(dcA, func() {})
	s.claim()
	s.moveTo(dcC)
	s.run(copyTime)
	s.wantAwaitsImportAwayFrom(dcA)
	s.cut[dcC] = true
	s.run(10 * time.Second)
	s.cut[dcC] = false
	s.run(5 * time.Second)
	s.wantAwaitsImportAwayFrom(dcC)
}
