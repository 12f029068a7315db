package shard

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
	"berth.dev/berth/test/knownbug"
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
	for _, h := range s.hosts {
		h.knowsTasks = true
	}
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

func TestAnImportGivesAnOlderHostNoAlarmWhoseCallsItWouldRepeat(t *testing.T) {
	for name, c := range map[string]struct {
		oldHost  bool
		failures uint32
		want     string
	}{
		"a new host": {false, 1, "the source's"}, "an untried alarm": {true, 0, "its own"}, "one between tries": {true, 1, wire.CodeNotUpgraded},
	} {
		s := newBackupStage(t)
		s.saveEntries(&wire.Entry{Key: []byte("lpay"), Value: wire.Marshal(&wire.Alarm{Due: 1 << 60, Token: "1.1", Failures: c.failures})})
		s.header, s.bundle = s.backUp(0, func() {})
		for _, h := range s.hosts {
			h.rekeysAlarms = c.oldHost
		}
		s.change(wire.Op_DESTROY)
		var got string
		offer := backup.NewOffer(s.header, 1, s.bundle, func(_ string, v *wire.Verdict) { got = v.Error.GetCode() })
		offer.Import = true
		for m, left := offer.Next(), 2*savedPages; m != nil && left > 0; m, left = offer.Next(), left-1 {
			offer.Take(s.ask(0, m).(*wire.Restored).Verdicts)
		}
		_, after := s.backUp(0, func() {})
		for _, a := range after.GetActors() {
			for _, e := range a.Entries {
				if alarm := new(wire.Alarm); string(e.Key) == "lpay" && alarm.UnmarshalVT(e.Value) == nil && alarm.Token != "1.1" {
					setBy, _ := alarm.Setting(a.Id)
					got = map[string]string{a.Id: "its own", s.bundle.Actors[0].Id: "the source's"}[setBy]
				}
			}
		}
		if got != c.want {
			t.Errorf("wrong verdict: with %s, the alarm's keys are %q, and not %q", name, got, c.want)
		}
	}
}

func TestAnOlderHostThatStartsAfterAnImportGetsNoAlarmBetweenTries(t *testing.T) {
	s := newBackupStage(t)
	s.saveEntries(&wire.Entry{Key: []byte("lpay"), Value: wire.Marshal(&wire.Alarm{Due: 1 << 60, Token: "1.1", Failures: 1})})
	s.header, s.bundle = s.backUp(0, func() {})
	s.change(wire.Op_DESTROY)
	s.wantImport(false, wire.Verdict_RESTORED)
	for _, h := range s.hosts {
		h.rekeysAlarms = true
	}
	s.run(time.Second)
	if answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}).(*wire.Answer); answer.Host != 0 {
		t.Error("it runs on an older host")
	}
	for _, h := range s.hosts {
		h.rekeysAlarms = false
	}
	s.run(time.Second)
	if s.call(0) == nil {
		t.Error("it does not run once the hosts are upgraded")
	}
}

func TestADestroyThatAnImportedAlarmKeepsFromEveryHostFailsAsNoHost(t *testing.T) {
	s := newBackupStage(t)
	s.saveEntries(&wire.Entry{Key: []byte("lpay"), Value: wire.Marshal(&wire.Alarm{Due: 1 << 60, Token: "1.1"})})
	s.header, s.bundle = s.backUp(0, func() {})
	s.change(wire.Op_DESTROY)
	s.wantImport(false, wire.Verdict_RESTORED)
	b := s.leaders[0].dir.Binding(savedKey)
	destroy := func(oldHosts bool) (err *wire.Error, askedForHook bool) {
		for _, h := range s.hosts {
			h.rekeysAlarms, h.hooked = oldHosts, true
			s.deploy(h, h.version)
		}
		s.run(6 * time.Second)
		err = s.ask(0, &wire.Ask{Seq: 2, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 8}).(*wire.Answer).Error
		for _, h := range s.hosts {
			askedForHook = askedForHook || h.askedForHook
		}
		return err, askedForHook
	}
	if err, asked := destroy(true); err.GetCode() != wire.CodeNoHost || asked {
		t.Fatalf("with only older hosts, a destroy got %v", err)
	}
	if err, asked := destroy(false); !asked {
		t.Errorf("with newer hosts a destroy got %v, and did not ask for its hook", err)
	}
}

// Its first try may have made calls, and been cut off before it could save a failure.
func TestAnAlarmThatWasDueKeepsItsKeysOrIsRefusedBesideAnOlderHost(t *testing.T) {
	knownbug.Expect(t, "import-charges-again-on-old-hosts", "gets new keys")
	s := newBackupStage(t)
	s.saveEntries(&wire.Entry{Key: []byte("lpay"), Value: wire.Marshal(&wire.Alarm{Due: 1, Token: "1.1"})})
	s.header, s.bundle = s.backUp(0, func() {})
	for _, h := range s.hosts {
		h.rekeysAlarms = true
	}
	s.change(wire.Op_DESTROY)
	s.wantImport(false, wire.Verdict_RESTORED)
	for _, e := range s.stored(savedKey) {
		if alarm := new(wire.Alarm); string(e.Key) == "lpay" && alarm.UnmarshalVT(e.Value) == nil && !strings.Contains(alarm.Token, "/") {
			t.Error("it gets new keys")
		}
	}
}

func TestANewLeaderTakesNoAlarmBeforeItKnowsItsHosts(t *testing.T) {
	s := newBackupStage(t)
	s.saveEntries(&wire.Entry{Key: []byte("lpay"), Value: wire.Marshal(&wire.Alarm{Due: 1 << 60, Token: "1.1", Failures: 1})})
	s.header, s.bundle = s.backUp(0, func() {})
	for _, h := range s.hosts {
		h.rekeysAlarms = true
	}
	s.claim()
	for _, h := range s.hosts {
		h.frozen = true
		s.after(1500*time.Millisecond, func() { h.frozen = false })
	}
	s.changeLeader(dcA)
	var got *wire.Verdict
	offer := backup.NewOffer(s.header, 1, s.bundle, func(_ string, v *wire.Verdict) { got = v })
	offer.Import = true
	for m, left := offer.Next(), 1000; m != nil && left > 0; m, left = offer.Next(), left-1 {
		offer.Take(s.ask(dcA, m).(*wire.Restored).Verdicts)
	}
	if got.GetError().GetCode() != wire.CodeNotUpgraded {
		t.Errorf("wrong verdict: {%v}", got)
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

func TestAnActorWithTasksIsNotImportedToHostsThatKnowNone(t *testing.T) {
	s := newBackupStage(t)
	s.change(wire.Op_DESTROY)
	a := s.bundle.Actors[0]
	a.Entries = append([]*wire.Entry{taskEntry(&wire.TaskRecord{})}, a.Entries...)
	backup.StripForClaim(nil, a)
	offer := backup.NewOffer(s.header, 1, s.bundle, func(_ string, v *wire.Verdict) { t.Fatalf("its verdict is %v", v) })
	offer.Import, offer.Claim = true, true
	offer.Take(s.ask(dcA, offer.Next()).(*wire.Restored).Verdicts) // which name the tombstone
	if v := s.ask(dcA, offer.Next()).(*wire.Restored).Verdicts[0]; v.Error.GetCode() != wire.CodeNoHost {
		t.Fatalf("its verdict is %v", v)
	}
	for _, h := range s.hosts {
		h.knowsTasks = true
	}
	s.run(time.Second)
	s.wantImport(true, wire.Verdict_CLAIMED)
}
