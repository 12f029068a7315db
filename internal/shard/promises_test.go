package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// askForCopy is a gateway's question about the reply to a replicated call.
func (s *failoverStage) askForCopy() *wire.Answer {
	id := s.latest().Id
	return s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_AWAIT_COPY, Key: savedKey, Id: id, LastSave: s.leaders[dcA].states.Last(id).Encode()}).(*wire.Answer)
}

func (s *failoverStage) putReplicated(value string) {
	s.Helper()
	s.put(value)
	if answer := s.askForCopy(); !answer.Done {
		s.Fatalf("not replicated: %v", answer)
	}
}

func TestOldDisksWaitForTheHolderOfAReplicatedWrite(t *testing.T) {
	s := newLocalStage(t)
	s.putReplicated("one")
	standby := s.goBackUnwitnessed(func() { s.putReplicated("two") })
	if answer := s.tryCall(dcA, savedKey); answer.Error.GetCode() != wire.CodeNotReplicated {
		t.Fatalf("replicated write lost: a call gets {%v}", answer)
	}
	on := s.standby[dcA]
	s.standby[dcA], s.staleSince[dcA] = wire.NewStandbySettings(&wire.Namespace{Name: "default", StandbyVersion: 2}), 1
	if answer := s.tryCall(dcA, savedKey); answer.Error == nil {
		t.Fatal(`replicated write lost: it trusts an "off" from before its restart`)
	}
	s.standby[dcA], s.staleSince[dcA] = on, 0
	if s.backupStage.moveTo(s.anyBut()) == nil {
		t.Fatal("replicated write lost: it has moved without it")
	}
	if s.create(kind+"new") == nil {
		t.Error("an actor that is newer than the restart waits too")
	}
	s.cut[standby] = false
	s.run(3 * prologue)
	s.wantValue("two")
}

func TestARestartWaitsForNoOtherDatacenterThanAHolder(t *testing.T) {
	for name, absent := range map[string]func(*failoverStage) wire.DC{
		"one that never was": func(s *failoverStage) wire.DC { return s.anyBut(s.standbyOf(dcA)) },
		"one from before an off": func(s *failoverStage) wire.DC {
			s.setStandby(false)
			s.run(prologue)
			return s.standbyOf(dcA)
		},
		"a former one": func(s *failoverStage) wire.DC { return s.evacuateStandby() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLocalStage(t)
			s.putReplicated("one")
			s.cut[absent(s)] = true
			s.restart(dcA)
			s.run(3 * prologue)
			s.call(dcA)
		})
	}
}

func TestAKindsFirstReplicatedAnswerNeedsAMajority(t *testing.T) {
	s := newLocalStage(t)
	pair := quorum.Of(dcA, s.standbyOf(dcA))
	alone := func(f wire.Frame) bool { return pair.Has(f.From.DC()) != pair.Has(f.To.DC()) }
	s.drops = alone
	if answer := s.askForCopy(); answer.Error.GetCode() != wire.CodeNotReplicated {
		t.Fatalf("no rejoin would hear of {%v}", answer)
	}
	s.drops = nil
	s.run(prologue)
	s.drops = alone
	s.changeLeader(dcA)
	if s.run(prologue); !s.askForCopy().Done {
		t.Fatal("so does a later one")
	}
}

func TestOldDisksWaitThoughAKindIsNoLongerReplicated(t *testing.T) {
	s := newLocalStage(t)
	for _, h := range s.hosts {
		h.replicated = true
	}
	s.deployAll(false)
	s.first = s.call(dcA)
	standby := s.goBackUnwitnessed(func() {
		s.put("two")
		for _, h := range s.hosts {
			h.replicated = false
		}
	})
	if answer := s.tryCall(dcA, savedKey); answer.Error.GetCode() != wire.CodeNotReplicated {
		t.Fatalf("replicated write lost: a call gets {%v}", answer)
	}
	s.cut[standby] = false
	s.run(3 * prologue)
	s.wantValue("two")
}

// nameActors does what the first replicated answers of so many actors do, one at each tick. It returns the longest wait.
func (s *failoverStage) nameActors(count int) (longest time.Duration) {
	holder, left := s.standbyOf(dcA), count
	for i := range count {
		began := s.now
		s.leaders[dcA].dir.Promises.Name(fmt.Sprint(kind, i), holder, func(named bool) {
			if longest = max(longest, s.now-began); named {
				left--
			}
		})
		s.run(tick)
	}
	if s.run(time.Second); left > 0 {
		s.Fatalf("%d were never named", left)
	}
	return longest
}

func (s *failoverStage) wantALocalActorToServeWithoutTheStandby() {
	const key = kind + "local"
	s.create(key, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
	s.run(copyTime)
	s.cut[s.standbyOf(dcA)] = true
	s.restart(dcA)
	s.run(3 * prologue)
	if err := s.tryCall(dcA, key).Error; err != nil {
		s.Fatalf("a local call gets %v", err)
	}
}

func TestAnActorWithNoReplicatedCallServesAfterARestartWithItsStandbyAway(t *testing.T) {
	s := newLocalStage(t)
	s.putReplicated("one")
	s.wantALocalActorToServeWithoutTheStandby()
}

func TestAStreamOfNewNamesKeepsNoneWaiting(t *testing.T) {
	s := newLocalStage(t)
	alone := s.nameActors(1)
	if longest := s.nameActors(500); longest > 2*alone+2*tick {
		t.Fatalf("one waited for %v, and for %v by itself", longest, alone)
	}
}

func TestOldDisksWaitForAHolderThoughThereAreTooManyActorsToName(t *testing.T) {
	s := newLocalStage(t)
	s.nameActors(600)
	s.goBackUnwitnessed(func() { s.putReplicated("two") })
	if answer := s.tryCall(dcA, savedKey); answer.Error.GetCode() != wire.CodeNotReplicated {
		t.Fatalf("replicated write lost: a call gets {%v}", answer)
	}
}

func TestOldDisksShowNoStateWhileTheyWaitForAHolder(t *testing.T) {
	s := newLocalStage(t)
	s.putReplicated("one")
	standby := s.goBackUnwitnessed(func() { s.putReplicated("two") })
	inspect := func() *wire.Inspected {
		return s.ask(dcA, &wire.Inspect{Seq: 1, Key: savedKey, Id: s.latest().Id}).(*wire.Inspected)
	}
	if m := inspect(); m.Error.GetCode() != wire.CodeNotReplicated {
		t.Errorf("an inspection lacks a replicated write: {%v}", m)
	}
	if _, bundle := s.backUp(dcA, func() {}); len(bundle.Actors) != 0 || len(bundle.Omitted) != 1 {
		t.Error("a backup that lacks a replicated write passes for whole")
	}
	s.cut[standby] = false
	if s.run(3 * prologue); inspect().Error != nil {
		t.Error("it still waits")
	}
}

// After a power cut the holder's datacenter is often a second or two later than the home.
func TestALocalCallWaitsForAHolderThatIsOnlyLate(t *testing.T) {
	s := newLocalStage(t)
	s.putReplicated("one")
	standby, silent := s.standbyOf(dcA), false
	s.restartHosts()
	s.leadOn(t, dcA, s.copyDisk(dcA).data, true)
	s.leaders[dcA].t.Silent = func(dc wire.DC) bool { return silent && dc == standby }
	s.cut[standby] = true
	want := func(when, code string, cutOff bool) {
		t.Helper()
		err := s.tryCall(dcA, savedKey).Error
		if err.GetCode() != code || err.GetCutOff() != cutOff || !strings.Contains(err.Detail, "waits to hear whether") {
			t.Fatalf("%s, a call gets {%v}", when, err)
		}
	}
	s.run(prologue + time.Second)
	want("while the holder may be restarting", wire.CodeUnavailable, false)
	silent = true
	want("once it is silent", wire.CodeNotReplicated, true)
	silent = false
	s.run(2 * prologue)
	want("long after the restart", wire.CodeNotReplicated, true)
	s.cut[standby] = false
	if s.run(prologue); s.tryCall(dcA, savedKey).Error != nil {
		t.Error("it still waits")
	}
}
