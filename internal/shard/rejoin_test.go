package shard

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const dcA, dcB, dcC, dcD, dcE wire.DC = 0, 1, 2, 3, 4

// leasesLapse is how long after its election a shard that has lost nothing must serve.
var leasesLapse = clock.Outlast(lead.LongestLease) + 10*tick

// newStageOfFive has one actor in a, whose state is all 1s.
func newStageOfFive(t *testing.T) *backupStage {
	s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
	s.onRing = func(*host, *wire.Ring) {}
	s.write(s.call(dcA), 1, 1)
	s.run(time.Second)
	return s
}

func (s *backupStage) diskOf(dc wire.DC) memory { return maps.Clone(s.leaders[dc].t.Reader.(memory)) }

func (s *backupStage) cutPower(dc wire.DC) { s.leadOn(s.T, dc, s.diskOf(dc), true) }

// electOn is for a leader that the store does not suspect.
func (s *backupStage) electOn(dc wire.DC, disk memory) {
	elected := s.leaders[dc].t.Elected + 1
	s.leadOn(s.T, dc, disk, false)
	s.leaders[dc].t.Elected = elected
}

func (s *backupStage) reportedLoss(dc wire.DC) bool {
	return s.leaders[dc].t.Progress.LossReportedIn != 0
}

func (s *backupStage) wantRejoined(dc wire.DC, withLoss bool) {
	s.Helper()
	if l := s.leaders[dc]; !l.dir.Serving() {
		s.Fatalf("has not rejoined: %v", l.Waiting())
	}
	if s.reportedLoss(dc) != withLoss {
		s.Fatalf("wrong report: a loss is reported: %v", !withLoss)
	}
}

// wantRefusal requires that a call in a is refused because a waits for the named datacenters.
func (s *backupStage) wantRefusal(waitsFor string) {
	s.Helper()
	err := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}).(*wire.Answer).Error
	if err == nil {
		s.Fatal("served with too few answers")
	}
	if !err.CutOff || !err.Retryable() || !strings.HasSuffix(err.Detail, "waits to hear from "+waitsFor) {
		s.Fatalf("wrong refusal: %v, cut off: %v", err, err.CutOff)
	}
}

// getOrCreate plays a caller that still waits, and so passes one fence.
func (s *backupStage) getOrCreate(dc wire.DC, name string) *wire.Answer {
	try := func(fence uint64) *wire.Answer {
		return s.ask(dc, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + name, Create: true, Home: dc, Fence: fence}).(*wire.Answer)
	}
	answer := try(0)
	if fence := answer.Error.GetFence(); fence != 0 {
		return try(fence)
	}
	return answer
}

func TestAPowerCutEndsWhenTheLeasesHaveLapsed(t *testing.T) {
	for name, c := range map[string]struct{ restart, silent []wire.DC }{
		"one":                 {restart: []wire.DC{dcA}},
		"all":                 {restart: []wire.DC{dcA, dcB, dcC, dcD, dcE}},
		"one_with_one_silent": {restart: []wire.DC{dcA}, silent: []wire.DC{dcE}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageOfFive(t)
			for _, dc := range c.silent {
				s.cut[dc] = true
			}
			for _, dc := range c.restart {
				s.cutPower(dc)
			}
			s.run(leasesLapse)
			for _, dc := range c.restart {
				s.wantRejoined(dc, false)
			}
			s.run(time.Second)
			if err := s.getOrCreate(dcA, "new").Error; err != nil || s.call(dcA) == nil {
				t.Fatalf("does not serve: %v", err)
			}
		})
	}
}

// a, d and e could have decided a move that a has forgotten, and b and c have not heard of.
func TestTwoOfTheOtherFourAreTooFew(t *testing.T) {
	s := newStageOfFive(t)
	s.cut[dcD], s.cut[dcE] = true, true
	s.cutPower(dcA)
	s.run(2 * prologue)
	s.wantRefusal("d, e")
	s.cut[dcD] = false
	s.run(time.Second)
	s.wantRejoined(dcA, false)
}

// b can reach e, and a cannot. So b rejoins first, and then counts for a.
func TestOnlyServingDatacentersMakeAQuorum(t *testing.T) {
	s := newStageOfFive(t)
	s.cut[dcE] = true
	s.cutPower(dcA)
	s.cutPower(dcB)
	s.run(2 * prologue)
	s.wantRefusal("e")
	s.cut[dcE] = false
	s.drops = func(f wire.Frame) bool { return f.From.DC() == dcE && f.To.DC() == dcA }
	s.run(2 * time.Second)
	s.wantRejoined(dcA, false)
}

func TestAWitnessedLossWaitsForEveryDatacenter(t *testing.T) {
	s := newStageOfFive(t)
	old := s.diskOf(dcA)
	s.run(2 * time.Second)
	s.cut[dcE] = true
	s.leadOn(t, dcA, old, true)
	s.run(2 * prologue)
	s.wantRefusal("e")
	s.cut[dcE] = false
	s.run(time.Second)
	s.wantRejoined(dcA, true)
}

func TestASilentDatacenterCatchesUpBothWays(t *testing.T) {
	s := newStageOfFive(t)
	s.cut[dcA] = true
	s.getOrCreate(dcE, "of-e")
	s.cut[dcA], s.cut[dcE] = false, true
	for i := range 2 {
		s.cutPower(dcA)
		s.run(prologue)
		s.getOrCreate(dcA, fmt.Sprint("of-a-", i))
	}
	s.cut[dcE] = false
	s.run(3 * time.Second)
	s.wantRejoined(dcA, false)
	for _, name := range []string{"of-e", "of-a-0", "of-a-1"} {
		if s.leaders[dcA].dir.Binding(kind+name) == nil || s.leaders[dcE].dir.Binding(kind+name) == nil {
			t.Errorf("out of date: a or e lacks %s", name)
		}
	}
	if !s.leaders[dcA].Stats().Standings[dcE].Leased || !s.leaders[dcE].Stats().Standings[dcA].Leased {
		t.Error("a and e hold no leases from each other")
	}
}

// a makes no first-round claim while e may hold one that it has forgotten.
func TestTheFastPathWaitsForTheSilentDatacenter(t *testing.T) {
	s := newStageOfFive(t)
	s.cut[dcE] = true
	s.cutPower(dcA)
	s.run(prologue)
	claims := 0
	s.drops = func(f wire.Frame) bool {
		if m, ok := f.Body.(*wire.Consensus); ok && m.Kind == wire.Consensus_CLAIM {
			claims++
		}
		return false
	}
	if err := s.getOrCreate(dcA, "slow").Error; err != nil || claims > 0 {
		t.Fatalf("took the fast path too early, or failed: %v", err)
	}
	s.cut[dcE] = false
	s.run(time.Second)
	if err := s.getOrCreate(dcA, "fast").Error; err != nil || claims == 0 {
		t.Fatalf("did not return to the fast path, or failed: %v", err)
	}
}

// Only e heard a's last seconds, and a restarts once more before e returns.
func TestASilentWitnessIsHeardWhenItReturns(t *testing.T) {
	s := newStageOfFive(t)
	old := s.diskOf(dcA)
	s.drops = func(f wire.Frame) bool { return f.From.DC() == dcA && f.To.DC() != dcE }
	s.run(2 * time.Second)
	s.drops, s.cut[dcE] = nil, true
	s.leadOn(t, dcA, old, true)
	s.run(2 * prologue)
	s.cutPower(dcA)
	s.run(2 * prologue)
	s.wantRejoined(dcA, false)
	s.cut[dcE] = false
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
}

// a proposes a destroy that reaches only e, and forgets it. e could get it decided later, while a runs the actor.
func TestAForgottenDestroyIsSettledBeforeTheActorRuns(t *testing.T) {
	s := newStageOfFive(t)
	s.run(100 * time.Millisecond) // so that no beat falls between the old disk and the proposal
	old, b := s.diskOf(dcA), s.leaders[dcA].dir.Binding(savedKey)
	s.drops = func(f wire.Frame) bool {
		_, consensus := f.Body.(*wire.Consensus)
		return consensus && f.To.DC() != dcE
	}
	s.send(wire.Frame{
		From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 7},
	})
	for !s.leaders[dcE].dir.InFlight(savedKey) {
		s.run(tick)
	}
	s.drops, s.cut[dcE] = nil, true
	s.leadOn(t, dcA, old, true)
	s.run(prologue)
	s.wantRejoined(dcA, false)
	if s.call(dcA) == nil {
		t.Fatal("the actor does not run")
	}
	s.cut[dcA], s.cut[dcE] = true, false
	s.run(2 * prologue)
	if got := s.leaders[dcE].dir.Binding(savedKey); !got.Live() {
		t.Fatal("destroyed behind its home's back")
	}
}

// rollBack puts a's disks back by five seconds, and keeps a cut off for a while. The store does not suspect them.
func rollBack(t *testing.T, cut time.Duration, meanwhile func(*backupStage)) *backupStage {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	old := s.diskOf(dcA)
	meanwhile(s)
	s.run(5 * time.Second)
	s.cut[dcA] = true
	s.run(100 * time.Millisecond)
	s.electOn(dcA, old)
	s.run(cut)
	s.cut[dcA] = false
	s.run(60 * time.Second)
	return s
}

func TestARollbackIsReportedHoweverLongTheCut(t *testing.T) {
	for _, cut := range []time.Duration{time.Second, 8 * time.Second} {
		t.Run(cut.String(), func(t *testing.T) {
			s := rollBack(t, cut, func(s *backupStage) { s.write(s.call(dcA), 2, savedPages) })
			s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_RESCHEDULE, Key: savedKey, Version: 1, Token: 9})
			if !s.call(dcA).woken.Lost {
				t.Error("old state is served as current")
			}
		})
	}
}

func TestARollbackLeavesOneCopy(t *testing.T) {
	for _, cut := range []time.Duration{time.Second, 9 * time.Second} {
		t.Run(cut.String(), func(t *testing.T) {
			s := rollBack(t, cut, func(s *backupStage) { s.change(wire.Op_MOVE) })
			if a, b := s.call(dcA), s.call(dcB); a != nil && b != nil {
				t.Errorf("two copies: in %s and in %s", name(a.addr), name(b.addr))
			}
		})
	}
}

func TestTheStoresReportOfALossCountsOnce(t *testing.T) {
	s := newBackupStage(t)
	reopenAsLost := func(epoch uint64) (reported bool) {
		cfg, before := s.leaders[dcA].t.Config, s.leaders[dcA].t.Progress.LossReportedIn
		cfg.Suspect, cfg.Lost, cfg.Epoch = true, true, epoch
		*s.leaders[dcA] = *Lead(cfg, s.now)
		s.run(prologue)
		return s.leaders[dcA].t.Progress.LossReportedIn != before
	}
	if !reopenAsLost(1) {
		t.Fatal("wrong report: the store's loss is ignored")
	}
	if !reopenAsLost(2) {
		t.Fatal("wrong report: the loss of one epoch hides that of the next")
	}
	if reopenAsLost(2) {
		t.Fatal("wrong report: one loss is reported twice")
	}
}

func TestASurveyReadsOnlyWhatWasMissed(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	for i := range 20 {
		s.getOrCreate(wire.DC(i%3), fmt.Sprint("old-", i))
	}
	s.run(time.Second)
	s.cut[dcA] = true
	s.getOrCreate(dcB, "missed")
	s.run(30 * time.Second)
	s.drops = func(f wire.Frame) bool {
		if page, ok := f.Body.(*wire.Surveyed); ok && len(page.Bindings) > 1 {
			t.Errorf("read too much: %s sends %d bindings to %s", name(f.From), len(page.Bindings), name(f.To))
		}
		return false
	}
	s.cut[dcA] = false
	s.cutPower(dcA)
	s.run(leasesLapse)
	if s.wantRejoined(dcA, false); s.leaders[dcA].dir.Binding(kind+"missed") == nil {
		t.Fatal("out of date: a lacks what it missed")
	}
	s.run(25 * time.Second)
	for _, l := range s.leaders {
		l.t.Scan(lead.Changes, "", nil, func(key, _ []byte) bool {
			t.Errorf("%s keeps position %d of its change log", name(l.t.Self), lead.ParseNumber(key))
			return false
		})
	}
}

func TestASurveyOfTheChangeLogTakesSeveralPages(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	s.cut[dcA] = true
	key := func(i int) string { return fmt.Sprint(kind, strings.Repeat("k", 500), i) }
	const keys = 800
	for i := range keys {
		s.leaders[dcB].dir.Learn(&wire.Binding{Key: key(i), Version: 1, Id: "id", Home: dcC})
	}
	s.run(time.Second)
	s.cut[dcA] = false
	s.cutPower(dcA)
	s.run(leasesLapse)
	s.wantRejoined(dcA, false)
	for i := range keys {
		if s.leaders[dcA].dir.Binding(key(i)) == nil {
			t.Fatalf("out of date: a lacks key %d", i)
		}
	}
}

// The actor is still marked at the other datacenters, for a destroy that the restart ended. After a heal their answers come at different times.
func TestAHealAfterAVouchWaitsForTheLastAnswerBeforeItStopsActors(t *testing.T) {
	s := newStageOfFive(t)
	s.run(100 * time.Millisecond) // so that no beat falls between this disk and the restart
	disk, b := s.diskOf(dcA), s.leaders[dcA].dir.Binding(savedKey)
	s.drops = func(f wire.Frame) bool {
		_, consensus := f.Body.(*wire.Consensus)
		return consensus
	}
	s.send(wire.Frame{
		From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 7},
	})
	for !s.leaders[dcA].dir.InFlight(savedKey) {
		s.run(tick)
	}
	s.restartCutOff(disk)
	s.leaders[dcA].Vouch()
	s.run(prologue)
	life := s.leaders[dcA].t.Life(dcA)

	s.drops = nil
	s.cut[dcA], s.cut[dcE] = false, true
	s.run(time.Second)
	s.cut[dcE] = false
	s.run(2 * prologue)
	s.wantRejoined(dcA, false)
	if s.leaders[dcA].t.Life(dcA) != life {
		t.Fatal("every actor was stopped for want of an answer that was on its way")
	}
}
