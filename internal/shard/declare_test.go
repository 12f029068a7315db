package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// restart starts a datacenter's leader again on its own disk, which it must then suspect.
func (s *backupStage) restart(dc wire.DC) { s.leadOn(s.T, dc, s.disk(dc), true) }

func (s *backupStage) disk(dc wire.DC) memory { return s.leaders[dc].t.Reader.(memory) }

// stepOfDeclaration asks one datacenter once to check a declaration, if firstLife is 0, or else to save it.
func (s *backupStage) stepOfDeclaration(at, lost wire.DC, firstLife uint32) *wire.Answer {
	s.Helper()
	return s.ask(at, &wire.Ask{Seq: 1, Op: wire.Op_DECLARE_LOST, Home: lost, FirstLife: firstLife}).(*wire.Answer)
}

// repeatDeclaration repeats a step as a gateway does, and returns the last answer.
func (s *backupStage) repeatDeclaration(at, lost wire.DC, firstLife uint32) *wire.Answer {
	s.Helper()
	for deadline := s.now + wire.MaxTimeout; ; s.run(200 * time.Millisecond) {
		answer := s.stepOfDeclaration(at, lost, firstLife)
		if answer.Error.GetCode() != wire.CodeUnavailable || s.now > deadline {
			return answer
		}
	}
}

// askToDeclare asks for each step once.
func (s *backupStage) askToDeclare(at, lost wire.DC) *wire.Error {
	s.Helper()
	checked := s.stepOfDeclaration(at, lost, 0)
	if checked.Error != nil {
		return checked.Error
	}
	return s.stepOfDeclaration(at, lost, checked.FirstLife).Error
}

// tryToDeclare does what an operator's node does.
func (s *backupStage) tryToDeclare(at, lost wire.DC) *wire.Error {
	s.Helper()
	checked := s.repeatDeclaration(at, lost, 0)
	if checked.Error != nil {
		return checked.Error
	}
	return s.repeatDeclaration(at, lost, checked.FirstLife).Error
}

func (s *backupStage) declareLost(at, lost wire.DC) {
	s.Helper()
	if err := s.tryToDeclare(at, lost); err != nil {
		s.Fatalf("cannot declare the loss: %v", err)
	}
}

// c is gone for good. Some of the others restart before anyone has declared that, and wait for c.
func TestADeclarationPassesWhileSurvivorsRejoin(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*backupStage){
		"the one that is asked": func(s *backupStage) { s.restart(0) },
		"the other":             func(s *backupStage) { s.restart(1) },
		"both":                  func(s *backupStage) { s.restart(0); s.restart(1) },
		"one on an empty disk":  func(s *backupStage) { s.lead(s.T, 1, true) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.cut[2] = true
			s.run(prologue)
			restart(s)
			s.run(prologue)
			s.declareLost(0, 2)
			s.run(prologue)
			for dc := range wire.DC(2) {
				answer := s.getOrCreate(dc, fmt.Sprint(dc))
				if !answer.Created {
					t.Errorf("%c creates no actor: %v", names[dc], answer.Error)
				}
			}
			_, bundle := s.backUp(0, func() {})
			if bundle == nil {
				t.Error("a survivor's actor has lost its state")
			}
		})
	}
}

// Shards that have only just started have heard nobody yet, which does not show that anybody is gone.
func TestALiveDatacenterIsNotDeclaredLostAfterAPowerCut(t *testing.T) {
	s := newBackupStage(t)
	s.cut[2] = true
	s.restart(0)
	s.restart(1)
	s.after(2*time.Second, func() { s.cut[2] = false })
	if err := s.tryToDeclare(0, 2); err.GetCode() != wire.CodeStillHeard {
		t.Fatalf("declared too soon: the answer is %v", err)
	}
}

// Only b, which is rejoining, gets what c sends.
func TestADeclarationDoesNotWaitForNewLeadersWhoseNodesAreCutOffFromTheDatacenter(t *testing.T) {
	s := newBackupStage(t)
	s.cut[dcA] = true
	s.run(prologue)
	for _, dc := range []wire.DC{dcB, dcC} {
		s.electOn(dc, s.diskOf(dc))
		s.leaders[dc].t.Silent = func(other wire.DC) bool { return s.cut[other] }
	}
	began := s.now
	if s.declareLost(dcB, dcA); s.now-began > time.Second {
		t.Errorf("slow: it took %v", s.now-began)
	}
}

// Only c hears a, and b's new leader has yet to hear c.
func TestANewLeaderWaitsForEveryDatacenterThatItsNodeReaches(t *testing.T) {
	s := newStageOfFive(t)
	muted := false
	s.drops = func(f wire.Frame) bool {
		from, to := f.From.DC(), f.To.DC()
		return from == dcA && to != dcC || muted && from == dcC && to == dcB
	}
	s.run(prologue)
	muted = true
	s.electOn(dcB, s.diskOf(dcB))
	s.leaders[dcB].t.Silent = func(other wire.DC) bool { return other == dcA }
	s.after(time.Second, func() { muted = false })
	if err := s.tryToDeclare(dcB, dcA); err.GetCode() != wire.CodeStillHeard {
		t.Errorf("declared too soon: the answer is {%v}", err)
	}
}

func TestADeclarationIsRefusedWhileARejoiningShardHearsTheDatacenter(t *testing.T) {
	s := newBackupStage(t)
	s.cut[2] = true
	s.restart(1)
	var speak func()
	speak = func() {
		s.leaders[1].Receive(s.now, wire.Frame{From: wire.NodeAddr(2, leaderNode), Body: new(wire.Renew)})
		s.after(500*time.Millisecond, speak)
	}
	speak()
	s.run(prologue)
	if err := s.tryToDeclare(0, 2); !strings.Contains(err.GetDetail(), "b still hears c") {
		t.Fatalf("declared while it is heard: the answer is %v", err)
	}
}

func TestAMinorityCannotDeclareALoss(t *testing.T) {
	s := newBackupStage(t)
	s.cut[0] = true
	s.restart(0)
	s.run(prologue)
	if err := s.tryToDeclare(0, 2); err.GetCode() != wire.CodeNoMajority || s.leaders[0].Lost() != 0 {
		t.Fatalf("declared by a minority: the answer is %v", err)
	}
}

// declareAloneAtB has b record that c is lost, and cuts a off before it can learn that.
func (s *backupStage) declareAloneAtB() {
	s.cut[2] = true
	s.run(prologue)
	s.askToDeclare(1, 2)
	s.run(4 * remote)
	s.cut[0] = true
	s.askToDeclare(1, 2)
	if s.leaders[1].Lost() == 0 {
		s.Fatal("b has not recorded the declaration")
	}
}

func TestADeclarationSucceedsOnlyOnceAMajorityHasSavedIt(t *testing.T) {
	s := newBackupStage(t)
	s.declareAloneAtB()
	if err := s.askToDeclare(1, 2); !err.GetMaybe() {
		t.Fatalf("answered too soon: the answer is %v", err)
	}
}

// a moves an actor with an alarm to b, which misses the claim and the decision. Only a's feed has the decision, and a is lost.
func TestTheTargetOfAMoveLearnsOfItWhenTheOldHomeIsLost(t *testing.T) {
	s := newBackupStage(t) // its alarm is due after a minute
	rang := false
	s.onRing = func(h *host, _ *wire.Ring) { rang = rang || h.dc == 1 }
	b := s.leaders[0].dir.Binding(savedKey)
	s.send(wire.Frame{
		From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 7},
	})
	for !s.leaders[0].dir.InFlight(savedKey) {
		s.run(tick)
	}
	s.cut[1] = true
	s.run(200 * time.Millisecond)
	if s.leaders[2].dir.Binding(savedKey).Home != 1 {
		t.Fatal("the move was not decided")
	}
	s.cut[0], s.cut[1] = true, false
	s.drops = func(f wire.Frame) bool { _, ok := f.Body.(*wire.Survey); return ok } // or b would catch up before the declaration
	s.run(prologue)
	s.declareLost(1, 0)
	s.drops = nil
	s.leadOn(t, 1, s.disk(1), false) // a new leader must take up the work
	s.leaders[1].t.Elected = 2
	s.run(time.Minute)
	if !rang {
		t.Fatalf("the alarm never rings: b knows version %d", s.leaders[1].dir.Binding(savedKey).Version)
	}
}

// orphanOfAKindThatRunsIn makes an actor in a, of a kind that only some datacenters run, and then loses a.
func (s *backupStage) orphanOfAKindThatRunsIn(datacenters ...wire.DC) *wire.Binding {
	for _, dc := range datacenters {
		s.say(&host{addr: wire.HostAddr(100 + uint64(dc)), dc: dc}, &wire.Heartbeat{Methods: []string{"default/board/add"}})
	}
	s.run(2 * time.Second)
	created := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: "default/board/k", Create: true, Home: 0}).(*wire.Answer)
	s.run(time.Second)
	s.cut[0] = true
	s.run(prologue)
	s.declareLost(1, 0)
	return created.Binding
}

func TestAnOrphanIsAdoptedWhereItsKindRuns(t *testing.T) {
	s := newBackupStage(t)
	orphan := s.orphanOfAKindThatRunsIn(0, 1)
	answer := s.ask(2, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: orphan.Key, Home: 2}).(*wire.Answer)
	if b := answer.Binding; b.GetId() != orphan.Id || b.Home != 1 || !b.StateLost {
		t.Fatalf("not adopted by b, which runs the kind: the answer is {%v}", answer)
	}
	s.run(time.Second)
	if !s.leaders[1].dir.Owns(s.leaders[1].dir.Binding(orphan.Key)) {
		t.Fatal("b does not know that it is the home")
	}
}

func TestAnOrphanWhoseKindRunsNowhereWaitsForAHost(t *testing.T) {
	s := newBackupStage(t)
	orphan := s.orphanOfAKindThatRunsIn(0)
	err := s.ask(2, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: orphan.Key, Home: 2}).(*wire.Answer).Error
	if err.GetCode() != wire.CodeNoHost {
		t.Fatalf("the actor exists, but the answer is %v", err)
	}
}

// b declares c lost, and is cut off before a learns of that. a meets c's replacement, and then c's old disks.
func TestALostLifeStopsAtADatacenterThatKnowsOnlyItsReplacement(t *testing.T) {
	for _, rejoins := range []bool{false, true} {
		s := newBackupStage(t)
		old := s.disk(2)
		s.declareAloneAtB()
		s.cut[2] = false
		s.lead(t, 2, true)
		s.run(prologue)
		s.cut[0], s.cut[1] = false, true
		replacement := s.leaders[2].t.Life(2)
		for deadline := s.now + prologue; s.leaders[0].t.Life(2) != replacement; s.run(tick) {
			if s.now > deadline {
				t.Fatal("a has not met the replacement")
			}
		}
		s.leadOn(t, 2, old, rejoins)
		s.run(2 * prologue)
		if !strings.Contains(fmt.Sprint(s.leaders[2].Waiting()), "was declared lost") || s.leaders[0].t.Life(2) != replacement {
			t.Fatalf("the lost life goes on: it says %v, and a has met life %d after %d", s.leaders[2].Waiting(), s.leaders[0].t.Life(2), replacement)
		}
	}
}

// c saves a declaration against a, and is lost before anyone hears of that. a comes back. Later c's old nodes are switched on.
func TestALostLifeCannotDeclareALiveDatacenterLost(t *testing.T) {
	for _, rejoins := range []bool{false, true} {
		s := newBackupStage(t)
		s.cut[dcA] = true
		s.run(prologue)
		s.askToDeclare(dcC, dcA)
		s.run(4 * remote)
		s.cut[dcC] = true
		s.askToDeclare(dcC, dcA)
		if s.leaders[dcC].Lost() == 0 {
			t.Fatal("c has not recorded the declaration")
		}
		s.cut[dcA] = false
		s.run(prologue)
		s.declareLost(dcB, dcC)

		s.cut[dcC] = false
		s.leadOn(t, dcC, s.disk(dcC), rejoins)
		s.run(prologue)
		if err := s.leaders[dcA].Waiting(); err != nil {
			t.Fatalf("stopped by a lost life: a %v", err)
		}
		if s.leaders[dcC].Waiting() == nil {
			t.Fatal("the lost life serves on")
		}
	}
}

// The others meet the first life of c's replacement, lose touch with it, and declare c lost before it has served.
func TestAReplacementLeavesALifeThatWasDeclaredLost(t *testing.T) {
	s := newBackupStage(t)
	s.drops = func(f wire.Frame) bool { return f.To.DC() == dcC }
	s.lead(t, dcC, true)
	s.run(time.Second)
	s.drops, s.cut[dcC] = nil, true
	s.run(prologue)
	s.declareLost(dcB, dcC)
	s.cut[dcC] = false
	s.wantCToServe()
}

// b and c have each been lost and replaced. Then a loses its disks, and hears of both declarations before any survey is answered.
func TestAnEmptyDatacenterDoesNotTakeReplacementsForLost(t *testing.T) {
	for name, tell := range map[string]func(*backupStage){
		"by a Renew": func(*backupStage) {},
		"by a poll":  func(s *backupStage) { s.cut[dcC] = true; s.run(prologue); s.askToDeclare(dcB, dcC) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			for _, dc := range []wire.DC{dcB, dcC} {
				s.cut[dc] = true
				s.run(prologue)
				s.declareLost(dcA, dc)
				s.cut[dc] = false
				s.lead(t, dc, true)
				s.run(2 * prologue)
			}
			s.drops = func(f wire.Frame) bool {
				_, surveyed := f.Body.(*wire.Surveyed)
				_, renew := f.Body.(*wire.Renew)
				return surveyed || renew && name == "by a poll"
			}
			s.lead(t, dcA, true)
			tell(s)
			s.run(2 * prologue)
			if s.leaders[dcA].Waiting() == nil {
				t.Fatal("a votes again, though nobody has told it what it has forgotten")
			}
			s.drops, s.cut[dcC] = nil, false
			s.run(2 * prologue)
			if err := s.leaders[dcA].Waiting(); err != nil || s.leaders[dcA].dir.Binding(savedKey) == nil {
				t.Fatalf("a has not learned its bindings: %v", err)
			}
		})
	}
}
