package shard

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// adoptWithoutRecovery cuts A off, and has the actor adopted by a datacenter that holds no copy. No search ends until s.drops is cleared.
func (s *failoverStage) adoptWithoutRecovery(standby wire.DC) {
	s.Helper()
	adopter := s.anyBut(dcA, standby)
	s.cut[dcA], s.drops = true, func(f wire.Frame) bool {
		_, found := f.Body.(*wire.FoundCopy)
		vote, _ := f.Body.(*wire.Consensus)
		return found || vote.GetKey() == savedKey && f.From.DC() == standby
	}
	s.awaitEnding(5 * time.Second)
	s.run(2 * remote)
	s.ask(adopter, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey})
}

func (s *failoverStage) putClocksAheadOfA() {
	for _, l := range s.leaders[dcB:] {
		right := l.t.Wall
		l.t.Wall = func() time.Time { return right().Add(time.Hour) }
	}
}

// wantNoEmptyStart allows the actor to be held, or to be told that it has lost everything.
func (s *failoverStage) wantNoEmptyStart() {
	s.Helper()
	s.drops = nil
	s.run(5 * time.Second)
	if h := s.call(s.latest().Home); h != nil && len(h.woken.Entries) > 0 && entryOf(h.woken.Entries, "u") == nil {
		s.Fatalf("wrong state: it had saved, and goes on with %v", h.woken.Entries)
	}
}

func TestNoClockMakesAWatermarkFromAfterAFailoverCount(t *testing.T) {
	s := newFailoverStage(t)
	standby := s.standbyOf(dcA)
	s.putClocksAheadOfA()
	s.adoptWithoutRecovery(standby)
	s.cut[dcA] = false
	s.lead(t, standby, true)
	s.lead(t, dcA, true)
	s.run(4 * prologue)
	s.wantNoEmptyStart()
}

// A is cut off before it has sent anything again. Once back, it seeds the standby with the actors that it has left.
func TestAStandbyThatIsSeededAfterAFailoverProvesNothing(t *testing.T) {
	s := newFailoverStage(t)
	s.putClocksAheadOfA()
	s.setStandby(false)
	s.run(3 * time.Second)
	s.setStandby(true)
	s.adoptWithoutRecovery(s.standbyOf(dcA))
	s.cut[dcA] = false
	s.run(5 * time.Second)
	s.wantNoEmptyStart()
	s.wantRunning("one")
}

func TestAFormerHomeDoesNotVouchForWhatItErasedWhileTheStandbyWasOff(t *testing.T) {
	for name, heardFirst := range map[string]time.Duration{"it kept a copy at first": 3 * time.Second, "it kept none": 0} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			s.adoptWithoutRecovery(s.standbyOf(dcA))
			s.cut[dcA] = false
			s.run(heardFirst)
			s.setStandby(false)
			s.run(5 * time.Second)
			s.setStandby(true)
			s.wantNoEmptyStart()
		})
	}
}

func TestAnActorThatHasSavedNothingFailsOverThoughTheStandbyWasOnceOff(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.setStandby(false)
	s.setStandby(true)
	s.deployAll(true)
	s.stage.create(wire.Op_GET_OR_CREATE, savedKey)
	s.run(2 * time.Second)
	s.changeLeader(dcA)
	s.drops = func(f wire.Frame) bool { _, grant := f.Body.(*wire.Grant); return grant && f.To.DC() == dcA }
	s.run(2 * time.Second) // so its last watermarks are sent with no lease
	s.cut[dcA] = true
	s.run(5 * time.Second)
	s.wantRunning("")
}

func TestAReleaseWakesAnActorThatHasFailedOverAndLostItsState(t *testing.T) {
	for name, metFirst := range map[string]bool{"its home lost it after the adoption": false, "just before": true} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			standby, told := s.standbyOf(dcA), false
			s.onRing = func(_ *host, m *wire.Ring) { told = told || m.TellsOfLoss }
			if metFirst { // the others meet its next life, and it falls silent before it has rejoined
				s.lead(t, dcA, true)
				s.run(remote + 10*tick)
			}
			s.adoptWithoutRecovery(standby)
			s.cut[dcA] = false
			if s.lead(t, standby, true); !metFirst {
				s.lead(t, dcA, true)
			}
			s.run(4 * prologue)
			s.drops = nil
			if s.run(5 * time.Second); told {
				t.Fatal("woken before any release, so its hook may shut its backup out")
			}
			s.releaseAfresh()
			if s.run(3 * time.Second); !told {
				t.Fatal("lost alarm: nothing has woken the actor")
			}
		})
	}
}

// While the inspection waits for its proof of the lead, A hears of a binding that needs no lease.
func TestAFormerHomeShowsNothingThatItReadBeforeItHeardOfTheFailover(t *testing.T) {
	s := newFailoverStage(t)
	b := s.latest()
	s.cut[dcA] = true
	s.put("never copied")
	s.run(4 * time.Second)
	now := s.latest()
	s.ask(now.Home, &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: now.Version, Token: 7})
	var shown *wire.Inspected
	s.onAnswer = func(m wire.Message) {
		if inspected, ok := m.(*wire.Inspected); ok {
			shown = inspected
		}
	}
	s.commitDelay = time.Second
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Inspect{Seq: 1, Key: b.Key, Id: b.Id, Limit: 8}})
	s.run(10 * tick)
	s.leaders[dcA].dir.Learn(s.latest())
	if s.run(4 * time.Second); shown.GetError() == nil {
		t.Errorf("not replicated: the inspection gets %v", shown)
	}
}

// Until the tombstone is durable, the decision may rest on a vote of A's that a crash would take back.
func TestAPostThatWasNotCopiedWaitsForItsActorsEndToCommit(t *testing.T) {
	for name, earlier := range map[string]bool{"this leader's": false, "an earlier leader's": true} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			a, b := &audience{stage: s.stage, host: s.first, parties: []string{party}}, s.latest()
			s.withholdCopies()
			a.post("", 1)
			if s.run(time.Second); earlier {
				s.changeLeader(dcA)
			}
			home, pushed := s.leaders[dcA].t, false
			transmit := home.Transmit
			home.Transmit = func(f wire.Frame) {
				if m, ok := f.Body.(*wire.Push); !ok {
					transmit(f)
				} else if pushed = pushed || len(m.Posts) > 0; pushed && !home.Durable(lead.Bindings, savedKey) {
					t.Errorf("not replicated: %v", m)
				}
			}
			s.drops = func(f wire.Frame) bool { return f.From.DC() != f.To.DC() && !f.From.IsHost() && !f.To.IsHost() }
			s.run(4 * time.Second)
			a.ask(0)
			s.run(10 * tick)
			s.commitDelay = 2 * time.Second
			s.leaders[dcA].dir.Learn(&wire.Binding{Key: b.Key, Id: b.Id, Version: b.Version + 1, Destroyed: true})
			if s.run(5 * time.Second); !pushed {
				t.Error("the post never leaves")
			}
		})
	}
}

// C votes with B alone, forgets that, and backs A again together with D. B then gets E's vote, and must not add C's to it.
func TestAVoteThatWasForgottenEndsNoLease(t *testing.T) {
	s := newFailoverStage(t)
	among := func(sets ...quorum.Set) func(wire.Frame) bool {
		return func(f wire.Frame) bool {
			ends := quorum.Of(f.From.DC(), f.To.DC())
			return !f.From.IsHost() && !f.To.IsHost() && !slices.ContainsFunc(sets, func(set quorum.Set) bool { return ends&^set == 0 })
		}
	}
	s.drops = among(quorum.Of(dcA, dcD, dcE), quorum.Of(dcB, dcC))
	s.run(4 * time.Second)
	old := s.copyDisk(dcC)
	var late []wire.Frame
	cut := s.drops
	s.drops = func(f wire.Frame) bool {
		if _, vote := f.Body.(*wire.Consensus); vote && f.To.DC() == dcE {
			late = append(late, f)
		}
		return cut(f)
	}
	s.proposeEndAtB()
	if s.run(3 * remote); !s.leaders[dcC].dir.InFlight("/failover/0") {
		t.Fatal("the story needs C to vote")
	}
	s.drops = among(quorum.Of(dcA, dcC, dcD), quorum.Of(dcC, dcD, dcE), quorum.Of(dcB))
	s.leadOn(t, dcC, old.data, true)
	if s.run(2 * prologue); s.leaders[dcA].dir.Failover.Held() != 1 {
		t.Fatal("the story needs C to grant")
	}
	s.drops = among(quorum.Of(dcA, dcC, dcD), quorum.Of(dcB, dcE))
	s.run(4 * time.Second) // E's own grant runs out
	for _, f := range late {
		s.send(f)
	}
	if s.run(8 * time.Second); !s.leaders[dcE].dir.InFlight("/failover/0") {
		t.Fatal("the story needs E to vote")
	}
	s.drops = nil
	s.awaitEnding(15 * time.Second)
	s.wantRunning("one")
}

func (s *failoverStage) moveTo(to wire.DC) {
	b := s.latest()
	s.ask(b.Home, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: to, Token: uint64(to) + 1})
}

// A never hears that the move to it was decided. C's restart leaves only A and the mover to show that nothing is missing.
func TestAFailoverJustAfterAMoveReportsNoLossBecauseOfARestart(t *testing.T) {
	s := newFailoverStage(t)
	s.moveTo(dcE)
	s.run(time.Second)
	s.drops = func(f wire.Frame) bool {
		switch f.Body.(type) {
		case *wire.Consensus, *wire.Decided, *wire.Feed:
			return f.To.DC() == dcA
		case *wire.FoundCopy:
			return true
		}
		return false
	}
	s.moveTo(dcA)
	s.cut[dcA] = true
	s.awaitEnding(8 * time.Second)
	s.run(2 * time.Second)
	s.cut[dcA] = false
	s.leaders[dcA].dir.Learn(s.latest())
	s.restart(dcC)
	s.run(2 * prologue)
	s.drops = nil
	s.run(3 * time.Second)
	s.wantRunning("one")
}

// C's restart leaves only A to show that nothing is missing, and A cannot until E has answered its own rejoin.
func TestAFailoverWaitsForItsFormerHomeToFinishARejoin(t *testing.T) {
	s := newFailoverStage(t)
	isFound := func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found }
	s.cut[dcA], s.drops = true, isFound
	s.awaitEnding(5 * time.Second)
	s.run(2 * time.Second)
	s.cut[dcA], s.drops = false, func(f wire.Frame) bool { return isFound(f) || linkBetween(dcA, dcE)(f) }
	s.restart(dcC)
	s.run(2 * prologue)
	s.restart(dcA)
	s.run(2 * prologue)
	s.drops = linkBetween(dcA, dcE)
	s.run(5 * time.Second)
	s.drops = nil
	s.run(3 * time.Second)
	s.wantRunning("one")
}

// A restore's last page erases the state, for which the next home may yet have to ask.
func TestAHomeWithNoLeaseRestoresNothing(t *testing.T) {
	s := newFailoverStage(t)
	file, id := s.homeBackUp(), s.latest().Id
	s.cut[dcA] = true
	s.awaitEnding(5 * time.Second)
	piece := &wire.Piece{Key: savedKey, Id: id, Last: true, Entries: []*wire.Entry{{Key: []byte("u"), Value: []byte("other")}}}
	s.ask(dcA, &wire.Restore{Backup: file.header, Token: 1, Overwrite: true, Pieces: []*wire.Piece{piece}})
	home := s.leaders[dcA]
	if value, _ := states.Open(home.t).Read(states.Of(home.dir.Binding(savedKey)), "u"); string(value) != "one" {
		t.Fatalf("wrong state: the former home has %q", value)
	}
}

func TestAHomeThatLosesItsLeaseDuringTheStopRestoresNothing(t *testing.T) {
	s := newFailoverStage(t)
	file, id := s.homeBackUp(), s.latest().Id
	s.first.deaf = true
	piece := &wire.Piece{Key: savedKey, Id: id, Last: true, Entries: []*wire.Entry{{Key: []byte("u"), Value: []byte("other")}}}
	s.ask(dcA, &wire.Restore{Backup: file.header, Token: 1, Overwrite: true, Pieces: []*wire.Piece{piece}})
	s.cut[dcA] = true
	s.awaitEnding(5 * time.Second)
	s.first.deaf = false
	s.run(2 * time.Second)
	home := s.leaders[dcA]
	if value, _ := states.Open(home.t).Read(states.Of(home.dir.Binding(savedKey)), "u"); string(value) != "one" {
		t.Fatalf("wrong state: the former home has %q", value)
	}
}

func TestAHomeThatLosesItsLeaseTakesNoFurtherPage(t *testing.T) {
	s := newFailoverStage(t)
	file, id := s.homeBackUp(), s.latest().Id
	takes := func(page uint32, key string) bool {
		piece := &wire.Piece{Key: savedKey, Id: id, Page: page, Entries: []*wire.Entry{{Key: []byte(key), Value: []byte("half")}}}
		s.ask(dcA, &wire.Restore{Backup: file.header, Token: 1, Overwrite: true, Pieces: []*wire.Piece{piece}})
		home := s.leaders[dcA]
		value, _ := states.Open(home.t).Read(states.StagedFor(home.dir.Binding(savedKey)), key)
		return string(value) == "half"
	}
	if !takes(0, "u1") {
		t.Fatal("the first page should be written")
	}
	s.cut[dcA] = true
	if s.awaitEnding(5 * time.Second); takes(1, "u2") {
		t.Fatal("wrong state: the former home has the second page")
	}
}

// Its move has given it an empty copy. The first adoption marks its binding, and that is no sign that the copy is what a loss left.
func TestAnActorThatHasSavedNothingFailsOverTwiceAfterAMove(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.deployAll(true)
	s.stage.create(wire.Op_GET_OR_CREATE, savedKey)
	s.run(time.Second)
	for _, to := range []wire.DC{dcE, dcA} {
		s.moveTo(to)
		s.run(2 * time.Second)
	}
	s.adoptWithoutRecovery(s.standbyOf(dcA))
	s.cut[dcA] = false
	s.run(3 * time.Second)
	s.cut[s.latest().Home], s.drops = true, nil
	s.run(6 * time.Second)
	if h := s.wantRunning(""); len(h.woken.Entries) == 0 {
		t.Fatalf("false loss: it wakes with %v", h.woken)
	}
}

// The standby never got the actor's one write, which was answered once another datacenter had it. That one and A then lose
// their disks. But A has lived on meanwhile, and its watermark under the ended lease has passed the time of the write.
func TestAWatermarkThatRoseAfterAFailoverDoesNotProveThatNothingWasSaved(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.deployAll(true)
	s.run(2 * time.Second)
	standby := s.standbyOf(dcA)
	toStandby := func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		return deltas && f.From.DC() == dcA && f.To.DC() == standby
	}
	s.drops = toStandby
	s.first = s.create(savedKey)
	s.put("one")
	answered := false
	s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(copied bool) { answered = copied })
	if s.run(2 * time.Second); !answered {
		t.Fatal("the write went to no other datacenter")
	}
	wroteBy := s.wall()
	var detour wire.DC
	for detour = range (s.leaders[dcA].dir.Failover.Holders(dcA) &^ quorum.Of(standby)).All() {
	}

	s.cut[dcA], s.drops = true, func(f wire.Frame) bool {
		_, found := f.Body.(*wire.FoundCopy)
		vote, _ := f.Body.(*wire.Consensus)
		return found || vote.GetKey() == savedKey && quorum.Of(standby, detour).Has(f.From.DC()) && vote.GetClaim().GetHome() == f.From.DC()
	}
	s.awaitEnding(5 * time.Second)
	s.run(2 * remote)
	s.ask(s.anyBut(dcA, standby, detour), &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey})
	s.leaders[dcA].dir.Learn(s.latest())
	s.cut[dcA] = false
	s.run(3 * time.Second)

	searching := s.drops
	s.lead(t, detour, true)
	s.run(2 * prologue) // the watermark rises past this loss too
	s.drops = func(f wire.Frame) bool { return searching(f) || toStandby(f) }
	s.lead(t, dcA, true)
	s.run(2 * prologue)
	s.drops = toStandby
	s.run(5 * time.Second)
	if h := s.call(s.latest().Home); h != nil {
		if mark := entryOf(h.woken.Entries, wire.OlderKey); mark != nil && lead.ParseNumber(mark) >= wroteBy {
			t.Fatalf("wrong time: an empty state passes for complete until %d, and a write was answered by %d", lead.ParseNumber(mark), wroteBy)
		}
	}
}

func TestAHomeThatReturnsTakesItsSleepersBackThoughTheStandbyIsOff(t *testing.T) {
	s := newFailoverStage(t)
	s.setStandby(false)
	s.wantWholeBackupAfterAnOutage()
}

func TestAHomeThatReturnsTakesItsSleepersBackThoughNoStandbyWasEverOn(t *testing.T) {
	t.Parallel()
	s := &failoverStage{backupStage: &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}}
	s.deployAll(true)
	s.stage.create(wire.Op_GET_OR_CREATE, savedKey)
	s.run(time.Second)
	s.wantWholeBackupAfterAnOutage()
}

func (s *failoverStage) wantWholeBackupAfterAnOutage() {
	s.Helper()
	s.cut[dcA] = true
	s.awaitEnding(10 * time.Second)
	s.cut[dcA] = false
	s.run(10 * time.Second)
	if _, bundle := s.backUp(dcA, func() {}); len(bundle.Actors)+len(bundle.Blank) != 1 {
		s.Fatalf("with no call after the heal, a backup has {%v}", bundle)
	}
}

// Its commits take 0.4 s, and whatever room one makes is taken at once.
func TestAHomeWhoseStoreIsFarBehindKeepsItsLease(t *testing.T) {
	s := newFailoverStage(t)
	term, until := s.leaders[dcA].t, s.now+12*time.Second
	s.commitDelay = 400 * tick
	s.homeEvery(tick, func() {
		for s.now < until && !term.Congested() {
			term.Confirm(func() {})
		}
	})
	for s.now < until+3*time.Second {
		if s.run(100 * tick); s.leaders[dcA].dir.Failover.NeedLease(s.latest()) != nil || s.latest().Version != 1 {
			t.Fatalf("load alone has cost it its lease, with %v to go", until-s.now)
		}
	}
}
