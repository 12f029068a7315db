package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// restartCutOff starts a on a disk while it is cut off.
func (s *backupStage) restartCutOff(disk memory) {
	s.onRing = func(*host, *wire.Ring) {}
	s.cut[dcA] = true
	s.leadOn(s.T, dcA, disk, true)
}

func TestAnOperatorsWordLetsACutOffShardServeItsOwn(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(s.diskOf(dcA))
	s.run(prologue)
	s.wantRefusal("b, c")

	s.leaders[dcA].Vouch()
	s.run(time.Second)
	h := s.call(dcA)
	if h.woken.Lost || len(h.woken.Entries) == 0 {
		t.Fatal("the actor woke without its state")
	}
	s.write(h, 2, 1)
	generation := h.woken.Generation

	s.electOn(dcA, s.diskOf(dcA))
	s.run(10 * tick)
	if s.call(dcA) != h {
		t.Fatal("the actor did not keep its host through an election")
	}
	if err := s.getOrCreate(dcA, "new").Error; err.GetCode() != wire.CodeNoMajority || err.Maybe {
		t.Fatalf("claimed a key before rejoining: %v", err)
	}

	s.cut[dcA] = false
	s.run(time.Second)
	s.wantRejoined(dcA, false)
	if s.call(dcA) != h || h.woken.Generation != generation {
		t.Fatal("the actor was stopped by the end of the rejoin")
	}
}

// Two disks were empty, and the cut began between the takeover and the end of the rejoin.
func TestAnOperatorsWordDoesNotServeDisksThatMayLackCommits(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(s.diskOf(dcA))
	cfg := s.leaders[dcA].t.Config
	cfg.Incomplete = true
	*s.leaders[dcA] = *Lead(cfg, s.now)
	s.leaders[dcA].Vouch()
	if s.run(2 * prologue); s.leaders[dcA].Waiting() == nil {
		t.Fatal("served from disks that may lack commits")
	}
	s.cut[dcA] = false
	s.run(time.Second)
	s.wantRejoined(dcA, false)
	if s.leaders[dcA].Losses().DoubtedAt == 0 {
		t.Fatal("the status is not told that a loss cannot be ruled out")
	}
}

func TestAnOperatorsWordWaitsForTheOldLeases(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].Vouch()
	if s.run(3 * time.Second); s.leaders[dcA].Waiting() == nil {
		t.Fatal("served while a host may hold a lease from the last life")
	}
	if s.run(leasesLapse - 3*time.Second); s.leaders[dcA].Waiting() != nil {
		t.Fatal(s.leaders[dcA].Waiting())
	}
}

func TestAnOperatorsWordDoesNotOutlastARestart(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].Vouch()
	s.run(prologue)
	s.cutPower(dcA)
	s.run(prologue)
	s.wantRefusal("b, c")
}

func TestAnOperatorCannotVouchForAnEmptyDisk(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(memory{})
	s.leaders[dcA].Vouch()
	s.run(prologue)
	s.wantRefusal("b, c")
}

// The shard saves far more under the operator's word than it had lost.
func TestAWrongOperatorIsFoundOut(t *testing.T) {
	s := newBackupStage(t)
	old := s.diskOf(dcA)
	s.run(2 * time.Second)
	s.restartCutOff(old)
	s.leaders[dcA].Vouch()
	s.run(prologue)
	for range 100 {
		s.write(s.call(dcA), 2, 0)
		s.leaders[dcA].t.Beat()
	}
	s.cut[dcA] = false
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
}

func TestAnOperatorsWordDoesNotWakeAnActorWhoseMoveWasProposed(t *testing.T) {
	s := newBackupStage(t)
	b := s.leaders[dcA].dir.Binding(savedKey)
	s.send(wire.Frame{
		From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: dcB, Token: 7},
	})
	for !s.leaders[dcB].dir.InFlight(savedKey) {
		s.run(tick)
	}
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].Vouch()
	s.run(prologue)
	if answer := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}).(*wire.Answer); answer.Host != 0 {
		t.Fatal("two copies: a woke an actor that has moved to b")
	}
	s.cut[dcA] = false
	s.run(time.Second)
	if s.wantRejoined(dcA, false); s.call(dcA) != nil || s.call(dcB) == nil {
		t.Fatal("the actor does not run in b alone")
	}
}

// No other datacenter hears of what is saved on an operator's word, so only a host can show that it was lost.
func TestALifeThatWasVouchedForAndForgottenIsNotRepeated(t *testing.T) {
	s := newBackupStage(t)
	old := maps.Clone(s.diskOf(dcA))
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].Vouch()
	s.run(prologue)
	generation := s.call(dcA).woken.Generation
	s.write(s.call(dcA), 2, 1)

	s.restartCutOff(old)
	s.cut[dcA] = false
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
	if next := s.call(dcA).woken.Generation; next <= generation {
		t.Fatalf("generation %d follows %d", next, generation)
	}
}

// The same, but the secret that would prove the hosts' word has gone with the disks.
func TestALifeThatWasVouchedForAndWipedIsNotRepeated(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].Vouch()
	s.run(prologue)
	generation := s.call(dcA).woken.Generation

	s.restartCutOff(memory{})
	s.leaders[dcA].t.Progress.Secret = []byte("another")
	s.run(prologue)
	s.cut[dcA] = false
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
	s.hold(false)
	if next := s.call(dcA).woken.Generation; next <= generation {
		t.Fatalf("generation %d follows %d", next, generation)
	}
}

// restartHosts makes a's hosts forget all that they have heard.
func (s *backupStage) restartHosts() {
	for _, h := range s.hosts {
		if h.dc == dcA {
			*h = host{addr: h.addr, dc: h.dc}
		}
	}
}

// serveOnAVouch starts a on a disk while it is cut off, and returns the host of the actor's third generation from there.
func (s *backupStage) serveOnAVouch(disk memory) host {
	s.restartCutOff(maps.Clone(disk))
	s.leaders[dcA].Vouch()
	s.run(prologue)
	s.wakeAgain(dcA)
	s.wakeAgain(dcA)
	return *s.call(dcA)
}

func (s *backupStage) wantNumbersAbove(before, after host) {
	s.Helper()
	if after.woken.Generation <= before.woken.Generation {
		s.Fatalf("generation %d follows %d", after.woken.Generation, before.woken.Generation)
	}
	if after.term <= before.term || after.session <= before.session {
		s.Fatalf("term %x and session %x follow %x and %x", after.term, after.session, before.term, before.session)
	}
}

func TestNumbersFromAVouchAreNotRepeatedThoughNobodyRemembersThem(t *testing.T) {
	for name, next := range map[string]func(s *backupStage, old memory){
		"a rejoin on the old disk": func(s *backupStage, old memory) { s.leadOn(s.T, dcA, old, true); s.cut[dcA] = false },
		"a rejoin on empty disks":  func(s *backupStage, _ memory) { s.leadOn(s.T, dcA, memory{}, true); s.cut[dcA] = false },
		"another vouch":            func(s *backupStage, old memory) { s.restartCutOff(old); s.leaders[dcA].Vouch() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			old := s.diskOf(dcA)
			unvouched := *s.call(dcA)
			vouched := s.serveOnAVouch(old)
			s.wantNumbersAbove(unvouched, vouched)
			s.restartHosts()
			next(s, old)
			s.run(2 * prologue)
			if s.leaders[dcA].Holding() {
				s.hold(false)
			}
			s.wantNumbersAbove(vouched, *s.call(dcA))
		})
	}
}

// The disks are current, so the wall clock must not matter.
func TestNumbersRiseFromVouchToVouchThoughTheClockGoesBack(t *testing.T) {
	s := newBackupStage(t)
	s.run(10 * time.Second)
	first := s.serveOnAVouch(s.diskOf(dcA))
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].t.Wall = func() time.Time { return time.UnixMilli(1) }
	s.leaders[dcA].t.Elected++
	s.leaders[dcA].Vouch()
	s.run(prologue)
	second := *s.call(dcA)
	s.wantNumbersAbove(first, second)

	s.cut[dcA] = false
	s.run(prologue)
	s.wantRejoined(dcA, false)
	s.wantNumbersAbove(second, s.serveOnAVouch(s.diskOf(dcA)))
}

// The disks are from before a move, so the operator's word is false, and the actor runs in its old home too.
func TestAnActorIsToldOfTheWritesThatASecondCopyLost(t *testing.T) {
	s := newBackupStage(t)
	old := s.diskOf(dcA)
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}
	s.restartCutOff(old)
	s.leaders[dcA].Vouch()
	s.run(prologue)
	s.write(s.call(dcA), 2, 1)
	s.cut[dcA] = false
	s.run(prologue)
	if !s.call(dcB).woken.Lost {
		t.Fatal("not told: the old home's acknowledged write was dropped, and the actor goes on as if it had lost nothing")
	}
}

// writeInASecondCopy has the actor move to b, and then write in a too, on disks from before that.
func (s *backupStage) writeInASecondCopy(meanwhile func()) {
	old := s.diskOf(dcA)
	if err := s.moveTo(dcB); err != nil {
		s.Fatal(err)
	}
	s.write(s.call(dcB), 3, 1)
	s.restartCutOff(old)
	s.leaders[dcA].Vouch()
	s.run(prologue)
	s.write(s.call(dcA), 2, 1)
	meanwhile()
	s.cut[dcA] = false
	s.run(prologue)
}

func TestARunningActorIsToldOnceOfItsSecondCopy(t *testing.T) {
	for name, named := range map[string]int{"by name": 0, "with all that left": 256} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.writeInASecondCopy(func() {
				var others []*wire.Loss
				for i := range named {
					others = append(others, &wire.Loss{Datacenter: dcC, SecondCopyOf: fmt.Sprint("other", i)})
				}
				s.leaders[dcA].home.OnLateLosses(others)
			})
			if late := s.leaders[dcB].home.LateLosses(); len(late) != named+1 || (late[named].SecondCopyOf == "*") != (named > 0) {
				t.Fatalf("b knows of %d late losses", len(late))
			}
			if woken := s.wakeAgain(dcB); markOf(woken.Entries) == 0 {
				t.Fatal("the actor's state has no mark")
			}
			s.tell(s.call(dcB))
			if err := s.moveTo(dcC); err != nil {
				t.Fatal(err)
			}
			if markOf(s.call(dcC).woken.Entries) != 0 {
				t.Fatal("the actor's next home tells it again")
			}
		})
	}
}

func TestAnActorThatMovesAfterATrueVouchIsToldNothing(t *testing.T) {
	s := newBackupStage(t)
	s.restartCutOff(s.diskOf(dcA))
	s.leaders[dcA].Vouch()
	s.run(prologue)
	s.write(s.call(dcA), 2, 1)
	s.cut[dcA] = false
	s.run(prologue)
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}
	if s.run(prologue); s.call(dcB).woken.Lost {
		t.Fatal("the actor is told of a loss, and took all its writes along")
	}
}
