package shard

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const takeoversKey = "/takeovers"

// newOrphanStage has some more actors in a, whose state its standby has. That will be their heir.
func newOrphanStage(t *testing.T, actors int) (s *backupStage, heir wire.DC) {
	s = newCopiedStage(t, 1)
	for i := range actors {
		s.create(orphan(i), []*wire.Entry{{Key: []byte("u"), Value: []byte(orphan(i))}})
	}
	s.run(receiptsExpire)
	return s, s.standbyOf(dcA)
}

func orphan(i int) string { return fmt.Sprint(kind, "orphan", i) }

func (s *backupStage) takeoversIn(dc wire.DC) *wire.Takeovers {
	return s.leaders[dc].dir.Binding(takeoversKey).GetTakeovers()
}

func (s *backupStage) runUntil(what string, done func() bool) {
	s.Helper()
	for limit := s.now + time.Minute; !done(); s.run(tick) {
		if s.now > limit {
			s.Fatalf("never: %s", what)
		}
	}
}

func (s *backupStage) awaitTakeover(in wire.DC) {
	s.Helper()
	s.runUntil("a takeover is decided", func() bool { return len(s.takeoversIn(in).GetDecided()) > 0 })
}

// wantOneBinding returns a key's binding, which all survivors must have to the byte.
func (s *backupStage) wantOneBinding(key string) *wire.Binding {
	s.Helper()
	want := s.leaders[s.anyBut()].dir.Binding(key)
	for dc, l := range s.leaders {
		if b := l.dir.Binding(key); !s.cut[dc] && string(wire.Marshal(b)) != string(wire.Marshal(want)) {
			s.Fatalf("two decisions: {%v} and {%v}", b, want)
		}
	}
	return want
}

// dropsAbout loses whatever datacenters tell each other of a key, but in a survey.
func dropsAbout(key string) func(wire.Frame) bool {
	return func(f wire.Frame) bool {
		switch m := f.Body.(type) {
		case *wire.Consensus:
			return m.Key == key
		case *wire.Decided:
			return m.Binding.Key == key
		case *wire.FindCopy:
			return strings.Contains(fmt.Sprint(m), key+`"`)
		}
		return false
	}
}

// holdCensus keeps a takeover pending, and lets all else through.
func holdCensus(f wire.Frame) bool {
	m, ok := f.Body.(*wire.Survey)
	return ok && len(m.Kinds) > 0
}

func TestATakeoverGivesEveryOrphanToItsHeirWithNoVoteOnAny(t *testing.T) {
	const actors = 100
	s, heir := newOrphanStage(t, actors)
	s.getOrCreate(dcA, "blank")
	s.run(copyTime)
	s.drops = func(f wire.Frame) bool {
		if m, ok := f.Body.(*wire.Consensus); ok && m.Key != takeoversKey {
			t.Fatalf("voted on %s", m.Key)
		}
		return false
	}
	s.destroyDatacenter(dcA, prologue)
	began := s.now
	s.awaitTakeover(s.anyBut(heir))
	if took := s.now - began; took > 12*remote {
		t.Errorf("slow: the takeover took %v", took)
	}
	s.run(2 * time.Second)
	for i := range actors {
		if b := s.wantOneBinding(orphan(i)); b.Home != heir || string(entryOf(s.stored(orphan(i)), "u")) != orphan(i) {
			t.Fatalf("not recovered: {%v} has %v", b, s.stored(orphan(i)))
		}
	}
	if b := s.wantOneBinding(kind + "blank"); b.Home != heir {
		t.Errorf("an actor with no copy is left as {%v}", b)
	}
}

// a's destroy has won, but only one survivor heard of that before a was lost.
func TestATakeoverSparesAnActorThatOnlyOneSurvivorKnowsToBeDestroyed(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	tombstone := directory.Successor(s.leaders[heir].dir.Binding(orphan(0)))
	tombstone.Destroyed = true
	s.drops = func(f wire.Frame) bool { return isSurvey(f) && !holdCensus(f) || dropsAbout(orphan(0))(f) }
	s.cut[dcA] = true
	s.leaders[s.anyBut(heir)].dir.Learn(tombstone)
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	s.run(2 * time.Second)
	if b := s.wantOneBinding(orphan(0)); b.Live() {
		t.Fatalf("a destroyed actor is back: {%v}", b)
	}
}

// claimDestroy has a propose to destroy an actor, which only one datacenter hears. Nothing more is said of it until drops is changed.
func (s *backupStage) claimDestroy(key string, heardBy wire.DC) {
	tombstone := directory.Successor(s.leaders[dcA].dir.Binding(key))
	tombstone.Destroyed = true
	s.drops = func(f wire.Frame) bool { return dropsAbout(key)(f) && (f.From.DC() != dcA || f.To.DC() != heardBy) }
	s.leaders[dcA].dir.Propose(tombstone)
	s.run(4 * remote)
	s.cut[dcA], s.drops = true, dropsAbout(key)
}

func TestATakeoverLeavesOutAnActorWhoseDestroyIsInFlight(t *testing.T) {
	s, heir := newOrphanStage(t, 2)
	s.claimDestroy(orphan(0), s.anyBut(dcA, heir))
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	s.run(time.Second)
	s.drops = nil
	s.run(10 * time.Second)
	if b := s.wantOneBinding(orphan(0)); b.Adoption.GetInherited() || b.Version == 1 {
		t.Errorf("not left to a vote: {%v}", b)
	}
	if b := s.wantOneBinding(orphan(1)); !b.Adoption.GetInherited() {
		t.Errorf("not inherited: {%v}", b)
	}
}

// The only witness of a claim forgets it, so no census shows it. Its disk with the claim is put back after the takeover.
func TestAClaimThatAnOldDiskBringsBackCannotUndoATakeover(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	witness := s.anyBut(dcA, heir)
	without := s.copyDisk(witness)
	s.claimDestroy(orphan(0), witness)
	with := s.copyDisk(witness)
	s.drops = func(f wire.Frame) bool { return dropsAbout(orphan(0))(f) || dropsAbout(takeoversKey)(f) }
	s.destroyDatacenter(dcA, prologue)
	s.putBack(without)
	s.drops = dropsAbout(orphan(0))
	s.awaitTakeover(heir)
	s.run(time.Second)
	inherited := s.leaders[heir].dir.Binding(orphan(0))
	if !inherited.Adoption.GetInherited() {
		t.Fatalf("the story needs an inherited actor, and has {%v}", inherited)
	}
	s.drops = nil
	s.putBack(with)
	s.run(10 * time.Second)
	if b := s.wantOneBinding(orphan(0)); !b.Live() || s.leaders[witness].dir.InFlight(orphan(0)) {
		t.Fatalf("the claim has come back: {%v}", b)
	}
}

func TestALookupWaitsWhileATakeoverIsPending(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	caller := s.anyBut(heir)
	lookUp := func() *wire.Answer {
		return s.ask(caller, &wire.Ask{Seq: 1, Op: wire.Op_LOOKUP_AUTHORITATIVE, Key: orphan(0)}).(*wire.Answer)
	}
	s.drops = holdCensus
	s.destroyDatacenter(dcA, prologue)
	s.runUntil("a takeover is pending", func() bool { return s.takeoversIn(caller).GetPending() != nil })
	if answer := lookUp(); !answer.Error.Retryable() {
		t.Fatalf("may be stale: {%v}", answer)
	}
	s.drops = dropsAbout(orphan(0))
	s.awaitTakeover(caller)
	if answer := lookUp(); answer.Error != nil || answer.Binding.Home != heir {
		t.Fatalf("stale: {%v}", answer)
	}
}

func TestATakeoverThatCannotEndIsCalledOffAndTriedAgain(t *testing.T) {
	for name, silent := range map[string]func(s *backupStage, heir wire.DC) wire.DC{
		"its heir":         func(_ *backupStage, heir wire.DC) wire.DC { return heir },
		"another survivor": func(s *backupStage, heir wire.DC) wire.DC { return s.anyBut(heir) },
	} {
		t.Run(name, func(t *testing.T) {
			s, heir := newOrphanStage(t, 1)
			s.drops = holdCensus
			s.destroyDatacenter(dcA, prologue)
			s.runUntil("a takeover is pending", func() bool { return s.takeoversIn(heir).GetPending() != nil })
			s.run(2 * remote)
			away := silent(s, heir)
			s.cut[away], s.drops = true, nil
			caller, began := s.anyBut(heir), s.now
			if s.runUntil("it is called off", func() bool { return s.takeoversIn(caller).GetPending() == nil }); s.now-began > 5*time.Second {
				t.Errorf("slow: it was called off after %v", s.now-began)
			}
			answer := s.ask(caller, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: orphan(0)}).(*wire.Answer)
			if answer.Error != nil || answer.Binding.Home == dcA || answer.Binding.Adoption.Inherited {
				t.Fatalf("not adopted: {%v}", answer)
			}
			s.cut[away] = false
			s.awaitTakeover(caller)
		})
	}
}

func TestThereIsNoTakeoverUntilTheUpgradeIsFinished(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	s.clusterVersion = wire.Version3
	s.destroyDatacenter(dcA, prologue)
	s.run(20 * time.Second)
	if b := s.wantOneBinding(orphan(0)); s.leaders[heir].dir.Binding(takeoversKey) != nil || b.Home != heir {
		t.Fatalf("release 0.3.0 would meet a takeover, or {%v} is not adopted", b)
	}
	s.clusterVersion = wire.Version4
	s.awaitTakeover(heir)
}

func TestATakeoverNamesNoHeirThatCannotRunTheKind(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	for _, h := range s.hosts {
		h.frozen = h.dc == heir
	}
	s.destroyDatacenter(dcA, 2*prologue)
	s.run(5 * time.Second)
	if b := s.wantOneBinding(orphan(0)); b.Home == heir || b.Home == dcA {
		t.Fatalf("it cannot run as {%v}", b)
	}
}

// The heir has recovered the orphan, and has told nobody.
func TestAnActorIsHeldIfItsHeirIsLostJustAfterATakeover(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	s.dropDeltas()
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	s.run(time.Second)
	inherited := s.leaders[heir].dir.Binding(orphan(0))
	s.destroyDatacenter(heir, prologue)
	s.drops = nil
	answer := s.tryCall(s.anyBut(), orphan(0))
	if answer.Error.GetCode() != wire.CodeHeld || answer.Binding.Version != inherited.Version+1 || answer.Binding.Generation <= inherited.Generation {
		t.Fatalf("not held: after {%v} the answer is {%v}", inherited, answer)
	}
}

// writeByDetour has an actor's last write go to another datacenter, which stands in while the standby is silent. Then a is cut off.
func (s *backupStage) writeByDetour(h *host, key string, heir wire.DC) {
	s.cut[heir] = true
	s.run(prologue)
	s.say(h, &wire.Save{Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 2, Entries: []*wire.Entry{{Key: []byte("u"), Value: []byte("newer")}}})
	s.run(10 * tick)
	b := s.leaders[dcA].dir.Binding(key)
	copied := false
	s.leaders[dcA].sender.Await(b, func(_ standby.Copied, ok bool) { copied = ok })
	s.runUntil("the write is copied", func() bool { return copied })
	s.cut[dcA], s.cut[heir] = true, false
}

func TestAfterATakeoverTheHeirAsksOnlyAboutActorsThatOthersHaveCopiesOf(t *testing.T) {
	const key = kind + "detoured"
	s, heir := newOrphanStage(t, 20)
	h := s.create(key, []*wire.Entry{{Key: []byte("u"), Value: []byte("older")}})
	s.run(copyTime)
	s.writeByDetour(h, key, heir)
	s.drops = func(f wire.Frame) bool {
		m, _ := f.Body.(*wire.FindCopy)
		for _, q := range m.GetQueries() {
			if q.Binding.Key != key {
				t.Fatalf("asked %s about %s", name(f.To), q.Binding.Key)
			}
		}
		return false
	}
	s.destroyDatacenter(dcA, receiptsExpire)
	s.awaitTakeover(heir)
	s.run(5 * time.Second)
	for key, want := range map[string]string{key: "newer", orphan(1): orphan(1)} {
		if b, has := s.wantOneBinding(key), entryOf(s.stored(key), "u"); !b.Adoption.GetInherited() || string(has) != want {
			t.Errorf("wrong recovery: {%v} has %q, and not %q", b, has, want)
		}
	}
}

func TestAfterATakeoverTheHeirDoesNotAskAFormerStandbyAboutWhatItHasGivenUp(t *testing.T) {
	s, former := newOrphanStage(t, 5)
	s.leaders[dcA].t.StandbyTimeout, s.cut[former] = 10*time.Second, true
	s.run(20 * time.Second)
	s.cut[former] = false
	s.runUntil("the former standby gives up its copies", func() bool { return !s.leaders[former].holder.HasCopy(orphan(4)) })
	s.run(copyTime)
	heir := s.standbyOf(dcA)
	s.drops = func(f wire.Frame) bool {
		if m, _ := f.Body.(*wire.FindCopy); len(m.GetQueries()) > 0 {
			t.Fatalf("asked %s about %s", name(f.To), m.Queries[0].Binding.Key)
		}
		return false
	}
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	if s.run(2 * time.Second); heir == former || s.wantOneBinding(orphan(4)).Home != heir || entryOf(s.stored(orphan(4)), "u") == nil {
		t.Fatalf("not recovered in %d", heir)
	}
}

// The third datacenter hears of the heir's destroy while it has only the orphan's binding.
func TestAGetOrCreateAfterATakeoverReturnsNoActorThatTheHeirHasDestroyed(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	third := s.anyBut(dcA, heir)
	s.drops = func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		return deltas || isSurvey(f) && !holdCensus(f)
	}
	for i := range 6000 { // so that its sweep comes to the orphan late
		s.disk(third)[string(byte(lead.Bindings))+fmt.Sprint(kind, "idle-", i)] = wire.Marshal(&wire.Record{Binding: &wire.Binding{Version: 1, Id: "id", Home: third}})
	}
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(third)
	s.run(time.Second)
	earlier := s.drops
	s.drops = func(f wire.Frame) bool {
		_, feed := f.Body.(*wire.Feed)
		return earlier(f) || f.To.DC() == third && (feed || dropsAbout(orphan(0))(f))
	}
	b := s.leaders[heir].dir.Binding(orphan(0))
	if answer := s.ask(heir, &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7}).(*wire.Answer); answer.Binding.Live() {
		t.Fatalf("not destroyed: {%v}", answer)
	}
	if s.leaders[third].dir.Binding(b.Key).Version >= b.Version {
		t.Fatal("the story needs a datacenter that has only the orphan")
	}
	if answer := s.ask(third, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: b.Key}).(*wire.Answer); answer.Binding.Live() {
		t.Fatalf("a destroyed actor is back: {%v}", answer)
	}
}

// The blank actor sorts after many keys of another home, so the heir's sweep comes to it late.
func TestLagShowsAfterATakeoverUntilTheHeirHasEveryActor(t *testing.T) {
	for _, elects := range []bool{false, true} {
		t.Run(fmt.Sprint("elects=", elects), func(t *testing.T) {
			s, heir := newOrphanStage(t, 0)
			blank := s.getOrCreate(dcA, "z-blank").Binding.Key
			for i := range 3000 {
				s.disk(heir)[string(byte(lead.Bindings))+fmt.Sprint(kind, "y", i)] = wire.Marshal(&wire.Record{Binding: &wire.Binding{Version: 1, Id: "id", Home: heir}})
			}
			s.destroyDatacenter(dcA, prologue)
			s.awaitTakeover(heir)
			s.run(time.Second)
			if elects {
				s.electOn(heir, s.diskOf(heir))
				s.run(time.Second)
			}
			s.runUntil("the heir has the blank actor", func() bool {
				l := s.leaders[heir]
				owns := l.dir.Owns(l.dir.Binding(blank))
				if lag := l.home.Recovery.Lag(0); !owns && lag < recovery.LeastLag {
					t.Fatalf("hidden: the lag is %v", lag)
				}
				return owns
			})
		})
	}
}

// askHeir makes one attempt at each of some actors that a had, and returns how many the heir takes up.
func (s *backupStage) askHeir(heir wire.DC, from, to int, crowded bool) (inherited int) {
	l := s.leaders[heir]
	for i := from; i < to; i++ {
		l.dir.Learn(&wire.Binding{Key: orphan(i), Version: 1, Id: fmt.Sprintf("%020d", i)})
		l.Receive(s.now, wire.Frame{From: wire.NodeAddr(heir, gatewayNode), Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: orphan(i), Crowded: crowded}})
		if l.dir.Owns(l.dir.Binding(orphan(i))) {
			inherited++
		}
	}
	return inherited
}

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

// Writes queue everywhere, for some other reason, which cuts adoptions to two at a time.
func TestAfterATakeoverTheHeirKeepsItsPaceThoughWritesQueue(t *testing.T) {
	s, heir := newOrphanStage(t, 0)
	wait := 100 * time.Millisecond
	for dc := range wire.DC(len(s.leaders)) {
		s.queueSaves(dc, &wait)
	}
	s.leaders[heir].t.Budget = budget.New(noLock{}, 4)
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	s.run(time.Second)
	next := 0
	askForASecond := func(perStep int, crowded bool) (inherited int) {
		for range 10 {
			inherited += s.askHeir(heir, next, next+perStep, crowded)
			next += perStep
			s.run(100 * time.Millisecond)
		}
		return inherited
	}
	if inherited := askForASecond(100, true); inherited == 0 || inherited > 45 {
		t.Errorf("not paced: it takes %d of a flood in its first second, while its gateways have no room", inherited)
	}
	s.run(10 * time.Second)
	if inherited := askForASecond(8, true); inherited < 80 {
		t.Errorf("starved: after 10 s the heir takes only %d called actors a second", inherited)
	}
	if inherited := askForASecond(100, true); inherited > 130 {
		t.Errorf("not paced: it takes %d of a flood in a second", inherited)
	}
	if inherited := askForASecond(100, false); inherited < 1000 {
		t.Errorf("held back: though its gateways have room, the heir takes only %d called actors", inherited)
	}
}

// The calls that it would pass on are refused at the same gateways as those to its own actors.
func TestAfterATakeoverAnotherSurvivorWithNoRoomPassesFewCallsOn(t *testing.T) {
	s, heir := newOrphanStage(t, 0)
	other := s.anyBut(dcA, heir)
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(other)
	s.run(time.Second)
	for from, crowded := range []bool{true, false} {
		s.askHeir(other, 200*from, 200*from+200, crowded)
		if putOff := s.leaders[other].Stats().Recovery.Counts[recovery.PutOffBusy]; putOff < 50 || putOff >= 200 {
			t.Errorf("it has put off %d calls, of 200 for which it had no room", putOff)
		}
	}
}

func TestARequestThatLacksATurnGivesNoOrphanAHome(t *testing.T) {
	s, heir := newOrphanStage(t, 0)
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	l := s.leaders[heir]
	l.dir.Learn(&wire.Binding{Key: orphan(0), Version: 1, Id: fmt.Sprintf("%020d", 0)})
	for _, lacks := range []bool{true, false, true} {
		had := l.dir.Owns(l.dir.Binding(orphan(0)))
		l.Receive(s.now, wire.Frame{From: wire.NodeAddr(heir, gatewayNode), Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: orphan(0), LacksTurn: lacks}})
		if has := l.dir.Owns(l.dir.Binding(orphan(0))); has != (had || !lacks) {
			t.Errorf("out of turn: inherited is %v, after a request for which lacking a turn is %v", has, lacks)
		}
	}
	if putOff := l.Stats().Recovery.Counts[recovery.PutOffTurn]; putOff != 1 {
		t.Errorf("%d requests were sent back for a turn, want only the first", putOff)
	}
}

// Most of these stories meet a takeover when they run by themselves.
func TestStoriesOfALossWithNoTakeover(t *testing.T) {
	for _, story := range []func(*testing.T){
		TestABackupNamesAnActorWhoseStateIsOnlyInACopy,
		TestARecoveredActorHasItsBriefReceiptsOrWaits,
		TestAnActorIsHeldThoughItsHomeAndNewStandbyWereCutOffBeforeTheirLoss,
		TestAnActorGoesOnlyWhereItCanRun,
		TestAnOrphansAlarmRingsThoughTheSweepWaitsForRoom,
		TestAnOddSaveIsCopiedAndRecoveredExactly,
		TestARecoveredActorIsChargedOnceToItsNamespace,
		TestAnOrphanComesBackWithItsState,
		TestAnOrphanRingsAndIsCopiedAgainWithNoCall,
		TestACopyIsNotUsedWhileACallThatItSavedMayBeRepeated,
		TestARecoveryWaitsForEveryDatacenterThatIsNotLost,
		TestAnActorThatIsHeldStaysHeldThroughASecondLoss,
		TestAMoveEndsAnAdoption,
		TestAKeysNextActorIsNotGivenTheLastOnesCopy,
		TestARecoveryWhoseHolderIsLostLeavesTheOlderState,
		TestAReplicatedWriteAfterTheLastBackupSurvivesTheLossOfItsDatacenter,
		TestAnOrphanThatSavedNothingStartsEmptyAfterItsStandbyIsLostToo,
		TestADatacenterThatWasAwayCanStartAnOrphanThatSavedNothing,
		TestLagShowsFromADeclarationUntilTheOrphansAreCopiedAgain,
		TestAnOrphanWhoseOnlyCopyIsLostBeforeItIsRecoveredIsHeld,
		TestAnActorThatHasLostItsStateNeverPassesForOneThatSavedNothing,
		TestAnActorWithHalfAStateNeverPassesForOneThatSavedNothing,
		TestAnActorThatIsLostAfterAMoveHasItsReceiptOrWaits,
		TestANewLeaderSoonFindsAnAdoptedActorThatNobodyCalls,
		TestAReleaseStartsAfreshAnOrphanThatHadAnEarlierLossElsewhere,
		TestALargeActorSurvivesTheLossOfItsHomeWhileItMovesIntoAList,
		TestARecoveryDoesNotFillADiskThatIsFull,
		TestAnOffErasesACopyOnlyOnceItsActorIsRecovered,
		TestAnActorWhoseHomeAndStandbyAreBothLostIsHeld,
		TestARecoveredActorIsToldOfALateLossInAnEarlierHome,
		TestARecoveryThatIsInterruptedNeverRunsPartOfACopy,
		TestAnActorWhoseHomeAndUnseededStandbyAreBothLostIsHeld,
		TestTheSearchForOrphansReadsIdleKeysSlowly,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name()
		t.Run(name[strings.LastIndex(name, ".")+1:], story)
	}
}

// stateScans counts the scans of one copy of a state.
type stateScans struct {
	memory
	of    func() states.Copy
	scans int
}

func (r *stateScans) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if first, _ := r.of().Span(); bytes.HasPrefix(from, first) {
		r.scans++
	}
	r.memory.Scan(from, to, visit)
}

func TestAnInheritedActorWakesWithTheStoredStateThoughThatIsNotReadBack(t *testing.T) {
	s, heir := newOrphanStage(t, 1)
	s.destroyDatacenter(dcA, prologue)
	s.awaitTakeover(heir)
	l := s.leaders[heir]
	if l.dir.Owns(l.dir.Binding(orphan(0))) {
		t.Fatal("the sweep came first")
	}
	reader := &stateScans{memory: s.disk(heir), of: func() states.Copy { return states.Of(l.dir.Binding(orphan(0))) }}
	l.t.Reader = reader
	woken := s.hosts[wire.Addr(s.tryCall(heir, orphan(0)).Host)].woken
	if reader.scans != 0 {
		t.Errorf("read back: its state was scanned %d times", reader.scans)
	}
	stored, _ := l.states.Page(reader.of(), []byte{wire.RestorationKey[0] + 1}, wire.PageBytes)
	if len(stored) < 2 || !slices.EqualFunc(woken.Entries, stored, func(a, b *wire.Entry) bool { return bytes.Equal(wire.Marshal(a), wire.Marshal(b)) }) {
		t.Errorf("it woke with %v, and the store has %v", woken.Entries, stored)
	}
}
