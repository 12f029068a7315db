package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// fillWithKeys gives every datacenter the same idle keys, and waits until the change logs have been trimmed.
func (s *backupStage) fillWithKeys(n int) {
	s.onRing = func(*host, *wire.Ring) {}
	for _, l := range s.leaders {
		for i := range n {
			l.dir.Learn(&wire.Binding{Key: fmt.Sprint(kind, "idle-", i), Version: 1, Id: "an-id-of-twenty-bytes", Home: dcB})
		}
	}
	s.run(25 * time.Second)
}

func (s *backupStage) lose(dc, declaredAt wire.DC) {
	s.cut[dc] = true
	s.run(prologue)
	s.declareLost(declaredAt, dc)
}

func (s *backupStage) surveyedAfterLoss(by, of wire.DC) bool {
	return s.leaders[by].t.Progress.Seats[of].SurveyedLosses > 0
}

func TestADeclarationMakesSurvivorsReadNoIdleKey(t *testing.T) {
	s := newBackupStage(t)
	s.fillWithKeys(100)
	s.drops = func(f wire.Frame) bool {
		if page, ok := f.Body.(*wire.Surveyed); ok && len(page.Bindings) > 0 {
			t.Errorf("read too much: %s sends %d bindings to %s", name(f.From), len(page.Bindings), name(f.To))
		}
		return false
	}
	s.lose(dcC, dcA)
	s.run(2 * time.Second)
	if !s.surveyedAfterLoss(dcA, dcB) || !s.surveyedAfterLoss(dcB, dcA) {
		t.Fatal("the survivors have not surveyed each other")
	}
}

// a's disk is as the last release left it, with no position from which to read. So it must read all of b's bindings.
func TestAShardThatServesPacesASurveyOfAllBindings(t *testing.T) {
	const keys, largestPage, shortestGap = 5000, 64 << 10, 2*remote + 20*time.Millisecond
	s := newBackupStage(t)
	s.fillWithKeys(keys)
	s.drops = isSurvey
	s.lose(dcC, dcA)
	s.leaders[dcA].t.Progress.Seats[dcB].FollowedBeforeLoss = 0
	s.run(time.Second)
	s.electOn(dcA, s.diskOf(dcA))

	read, last := 0, time.Duration(0)
	s.drops = func(f wire.Frame) bool {
		if page, ok := f.Body.(*wire.Surveyed); ok && f.To.DC() == dcA {
			if page.SizeVT() > largestPage || s.now-last < shortestGap {
				t.Errorf("not paced: %d bytes follow the last page after %v", page.SizeVT(), s.now-last)
			}
			read, last = read+len(page.Bindings), s.now
		}
		return false
	}
	s.run(5 * time.Second)
	if read < keys || !s.surveyedAfterLoss(dcA, dcB) {
		t.Fatalf("a has read %d of %d bindings", read, keys)
	}
}

// Only d has one of e's decisions when e is lost. It tells c after b has surveyed c, and is lost before b can survey it.
// b has meanwhile taken all of c's change log for known, since every feed that is left is complete.
func TestADecisionOutlastsTheLossOfItsMakerAndThenOfItsOnlyWitness(t *testing.T) {
	s := newStageOfFive(t)
	s.fillWithKeys(1)
	surveys := func(allowed func(from, to wire.DC) bool) {
		s.drops = func(f wire.Frame) bool { return isSurvey(f) && !allowed(f.From.DC(), f.To.DC()) }
	}
	surveys(func(_, to wire.DC) bool { return to != dcD })
	s.cut[dcE] = true
	decided := &wire.Binding{Key: kind + "rare", Version: 1, Id: "id", Home: dcA}
	s.leaders[dcD].dir.Learn(decided)
	s.lose(dcE, dcA)
	s.run(2 * time.Second)
	surveys(func(from, _ wire.DC) bool { return from == dcC })
	s.run(25 * time.Second)
	if s.leaders[dcC].dir.Binding(decided.Key) == nil || s.leaders[dcB].dir.Binding(decided.Key) != nil {
		t.Fatal("the decision has not reached c alone")
	}
	s.lose(dcD, dcA)
	s.drops = func(f wire.Frame) bool {
		if page, ok := f.Body.(*wire.Surveyed); ok && page.Trimmed {
			t.Errorf("trimmed too soon: %s no longer has what %s asks for", name(f.From), name(f.To))
		}
		return false
	}
	s.run(25 * time.Second)
	if s.leaders[dcB].dir.Binding(decided.Key) == nil {
		t.Fatal("out of date: b never learns the decision")
	}
	s.leaders[dcC].t.Scan(lead.Changes, "", nil, func(key, _ []byte) bool {
		t.Errorf("c keeps position %d of its change log", lead.ParseNumber(key))
		return false
	})
}

func isSurvey(f wire.Frame) bool {
	_, ok := f.Body.(*wire.Survey)
	return ok
}

// countingReader counts the bindings in scans of the whole table. The seeding of a new standby scans one namespace.
type countingReader struct {
	memory
	bindings int
}

func (r *countingReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.memory.Scan(from, to, func(key, value []byte) bool {
		if key[0] == byte(lead.Bindings) && len(to) == 1 {
			r.bindings++
		}
		return visit(key, value)
	})
}

func TestTheSearchForOrphansReadsIdleKeysSlowly(t *testing.T) {
	s := newCopiedStage(t, 1)
	holder := s.standbyOf(dcA)
	for i := range 4000 {
		s.disk(holder)[string(byte(lead.Bindings))+fmt.Sprint(kind, "idle-", i)] = wire.Marshal(&wire.Record{Binding: &wire.Binding{Version: 1, Id: "id", Home: holder}})
	}
	s.cut[dcA] = true
	s.run(prologue)
	reader := &countingReader{memory: s.disk(holder)}
	s.leaders[holder].t.Reader = reader
	s.declareLost(s.anyBut(), dcA)
	for deadline := s.now + prologue; reader.bindings == 0 && s.now < deadline; {
		s.run(tick)
	}
	s.run(500 * time.Millisecond)
	if reader.bindings == 0 || reader.bindings > 3000 {
		t.Errorf("not paced: %d bindings are read in half a second", reader.bindings)
	}
	if !s.leaders[holder].dir.Owns(s.leaders[holder].dir.Binding(savedKey)) {
		t.Error("the orphan waits behind the idle keys")
	}
}

func TestAHomeThatLostItsDisksPassesIdleKeysQuickly(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.fillWithKeys(4000)
	s.run(10 * time.Second) // the copy's receipts expire
	s.wipe()
	s.run(time.Second)
	s.wantPages(1, 1)
}
