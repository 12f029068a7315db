package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// failoverStage has five datacenters, and one actor in A that fails over. It fails the test if A ever holds a lease that has ended.
type failoverStage struct {
	*backupStage
	first *host
}

func newStageWithoutFailover(t *testing.T) *failoverStage {
	s := &failoverStage{backupStage: &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}}
	s.setStandby(true)
	s.homeEvery(10*tick, func() {
		number, until := s.leaders[dcA].dir.Failover.Lease()
		if s.now < until && s.endedLeases() >= number {
			t.Fatalf("broken failover lease: number %d has ended, and its home holds it for another %v", number, until-s.now)
		}
	})
	return s
}

func newFailoverStage(t *testing.T) *failoverStage {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.deployAll(true)
	s.first = s.create(savedKey)
	s.put("one")
	return s
}

func (s *failoverStage) deployAll(failsOver bool) {
	for _, h := range s.hosts {
		s.deploy(h, 0)
		h.failsOver = failsOver
	}
	s.run(2 * time.Second)
}

// put saves a value, and lets it be copied.
func (s *failoverStage) put(value string) {
	h := s.first
	h.saves++
	entries := []*wire.Entry{{Key: []byte("u"), Value: []byte(value)}}
	s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: entries})
	s.run(time.Second)
}

func (s *failoverStage) endedLeases() (ended uint64) {
	for _, l := range s.leaders {
		ended = max(ended, l.dir.Binding("/failover/0").GetVersion())
	}
	return ended
}

func (s *failoverStage) awaitEnding(limit time.Duration) {
	s.Helper()
	for end := s.now + limit; s.endedLeases() == 0; s.run(tick) {
		if s.now > end {
			s.Fatalf("no failover within %v", limit)
		}
	}
	s.run(10 * tick) // for the check of the lease
}

// wantRunning wakes the actor wherever it is homed, and requires a value, and no sign of a loss.
func (s *failoverStage) wantRunning(value string) *host {
	s.Helper()
	s.tryCall(dcB, savedKey)
	s.run(time.Second)
	answer := s.tryCall(s.latest().Home, savedKey)
	h := s.hosts[wire.Addr(answer.Host)]
	if h == nil {
		s.Fatalf("it does not run: %v", answer)
	}
	if got := entryOf(h.woken.Entries, "u"); string(got) != value || entryOf(h.woken.Entries, wire.OlderKey) != nil {
		s.Fatalf("wrong state: it wakes with %v, and had saved %q", h.woken.Entries, value)
	}
	return h
}

// proposeEndAtB has B, which must not have heard A for seconds, go ahead whatever the others say.
func (s *failoverStage) proposeEndAtB() {
	s.leaders[dcB].dir.Propose(&wire.Binding{Key: "/failover/0", Version: 1, Destroyed: true, Failover: &wire.Failover{FirstLife: 1}})
}

func linkBetween(a, b wire.DC) func(wire.Frame) bool {
	return func(f wire.Frame) bool { return quorum.Of(f.From.DC(), f.To.DC()) == quorum.Of(a, b) }
}

func TestAnActorFailsOverWithNoCallAndNoSignOfALoss(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcA] = true
	if s.run(4500 * time.Millisecond); s.latest().Home == dcA {
		t.Fatal("nobody has adopted it")
	}
	h := s.wantRunning("one")
	s.cut[dcA] = false
	if s.run(5 * time.Second); s.reportedLoss(dcA) || s.leaders[dcA].dir.Binding(savedKey).Home != h.dc {
		t.Errorf("once it is back, its first home has %v", s.leaders[dcA].dir.Binding(savedKey))
	}
}

func TestAnActorThatHasSavedNothingFailsOverWithNoCall(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.deployAll(true)
	s.stage.create(wire.Op_GET_OR_CREATE, savedKey)
	s.run(time.Second)
	s.cut[dcA] = true
	if s.run(5 * time.Second); s.latest().Home == dcA {
		t.Fatal("nobody has adopted it")
	}
}

func TestAFormerHomeSendsNoPostThatWasNotCopied(t *testing.T) {
	s := newFailoverStage(t)
	a := &audience{stage: s.stage, host: s.first, parties: []string{party}}
	home := s.leaders[dcA].t
	transmit := home.Transmit
	home.Transmit = func(f wire.Frame) {
		if m, ok := f.Body.(*wire.Push); !ok {
			transmit(f)
		} else if len(m.Posts) > 0 {
			t.Errorf("not replicated: %v", m)
		}
	}
	s.cut[dcA] = true
	a.post("", 1)
	s.run(5 * time.Second)
	a.ask(0)
	s.run(10 * tick)
	s.commitDelay = 2 * time.Second // the followers stay until the news has committed
	s.leaders[dcA].dir.Learn(s.latest())
	s.run(3 * time.Second)
}

func TestAHomeWithNoLeaseAnswersNothingAboutAnActorThatFailsOver(t *testing.T) {
	s := newFailoverStage(t)
	b := s.latest()
	s.cut[dcA] = true
	s.run(3 * time.Second)
	for _, op := range []wire.Op{wire.Op_CALL, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP_AUTHORITATIVE, wire.Op_MOVE, wire.Op_RESCHEDULE} {
		if answer := s.ask(dcA, &wire.Ask{Seq: 1, Op: op, Key: b.Key, Version: b.Version, Token: 7}).(*wire.Answer); answer.Error == nil {
			t.Errorf("answered with no lease: %v gets %v", op, answer)
		}
	}
	if shown := s.ask(dcA, &wire.Inspect{Seq: 1, Key: b.Key, Id: b.Id, Limit: 8}).(*wire.Inspected); !strings.Contains(shown.Error.GetDetail(), "no lease") {
		t.Errorf("answered with no lease: an inspection gets %v", shown)
	}
}

// A's feed lacks the adoption, so its freshness lease must not stand for that binding.
func TestAReturningHomeDoesNotVouchForAnActorThatHasFailedOver(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcA] = true
	s.run(2 * time.Second)
	leasesOnly := func(f wire.Frame) bool {
		switch f.Body.(type) {
		case *wire.Renew, *wire.Grant, *wire.ReadResult:
			return false
		}
		return f.To.DC() == dcE || f.To.DC() == dcA || f.From.DC() == dcE && !isRead(f)
	}
	s.drops = leasesOnly
	s.awaitEnding(5 * time.Second)
	s.run(200 * tick)
	s.ask(dcB, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey})
	s.cut[dcA] = false
	s.run(time.Second)
	answer := s.ask(dcE, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey}).(*wire.Answer)
	if answer.Binding.GetHome() == dcA {
		t.Errorf("stale binding: E answers %v, after %v", answer, s.latest())
	}
}

func isRead(f wire.Frame) bool { _, ok := f.Body.(*wire.Read); return ok }

func TestAHomeThatIsHeardButDeafFailsOver(t *testing.T) {
	s := newFailoverStage(t)
	s.drops = func(f wire.Frame) bool { return f.To.DC() == dcA }
	s.awaitEnding(13 * time.Second)
	if h := s.wantRunning("one"); h.dc == dcA || !s.leaders[dcB].dir.Binding("/failover/0").Failover.Heard {
		t.Errorf("it runs in %d, after %v", h.dc, s.leaders[dcB].dir.Binding("/failover/0"))
	}
}

// Whoever has voted grants nothing more, so the lease must end. But the actor need not move.
func TestAProposalAgainstAHealthyHomeCostsItsActorsOnlyAPause(t *testing.T) {
	s := newFailoverStage(t)
	before := s.first.woken.Generation
	s.drops = linkBetween(dcA, dcB)
	if s.run(8 * time.Second); s.endedLeases() != 0 {
		t.Fatal("needless failover: one dead link has ended the lease")
	}
	s.proposeEndAtB()
	s.drops = nil
	s.awaitEnding(8 * time.Second)
	if h := s.wantRunning("one"); h.dc != dcA || h.woken.FailoverLease != 2 || h.woken.Generation <= before {
		t.Errorf("needless move: it runs in %d, as %v", h.dc, h.woken)
	}
}

// The votes are cast while A is away, and are counted only once it is back.
func TestNoGrantFollowsAVote(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcA] = true
	counted := s.now + 6*time.Second
	s.drops = func(f wire.Frame) bool {
		m, ok := f.Body.(*wire.Consensus)
		return ok && m.Kind != wire.Consensus_CLAIM && s.now < counted || ok && f.To.DC() == dcA
	}
	s.run(4 * time.Second)
	s.cut[dcA] = false
	s.awaitEnding(10 * time.Second)
	s.wantRunning("one")
}

func TestANewLeaderWaitsForTheLastOnesFailoverGrant(t *testing.T) {
	s := newFailoverStage(t)
	s.drops = linkBetween(dcA, dcB)
	s.run(4 * time.Second)
	s.cut[dcA] = true
	for _, dc := range []wire.DC{dcC, dcD, dcE} {
		s.leadOn(t, dc, s.disk(dc), false)
	}
	s.proposeEndAtB()
	s.awaitEnding(8 * time.Second)
}

// B has the only vote. C learns of it when it surveys B at last, and must not join in while its own grant runs.
func TestALateSurveyCastsNoVoteAgainstARunningGrant(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcB] = true
	s.restart(dcC)
	s.run(prologue + time.Second)
	s.proposeEndAtB()
	s.run(time.Second)
	s.cut[dcB], s.drops = false, func(f wire.Frame) bool { _, vote := f.Body.(*wire.Consensus); return vote }
	if s.run(1500 * time.Millisecond); s.leaders[dcC].dir.InFlight("/failover/0") {
		t.Fatal("broken failover lease: C has voted within its grant")
	}
	s.drops = nil
	s.awaitEnding(10 * time.Second)
	if s.run(2 * time.Second); !s.leaders[dcC].dir.Hears(dcB) {
		t.Error("C never finishes its survey")
	}
}

func TestNoLeaseEndsUnlessItsActorsCouldBeRecovered(t *testing.T) {
	for name, hinder := range map[string]func(*failoverStage){
		"the standby is away":        func(s *failoverStage) { s.cut[s.standbyOf(dcA)] = true },
		"the standby has been wiped": func(s *failoverStage) { s.lead(s.T, s.standbyOf(dcA), true) },
		"the standby has restarted":  func(s *failoverStage) { s.restart(s.standbyOf(dcA)) },
		"there is no such actor": func(s *failoverStage) {
			b := s.latest()
			s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			hinder(s)
			s.cut[dcA] = true
			if s.run(15 * time.Second); s.endedLeases() != 0 {
				t.Error("needless failover: the lease has ended")
			}
		})
	}
}

func TestAFailoverNeedsNoDatacenterThatHoldsNoCopies(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcA], s.cut[dcE] = true, true
	s.awaitEnding(4 * time.Second)
	s.run(time.Second)
	s.wantRunning("one")
}

// The standby takes nothing, so the last write goes to C, which is then cut off together with A.
func TestACopyCountsOnlyOnceAMajorityKnowsItsHolder(t *testing.T) {
	s := newFailoverStage(t)
	standby, named := s.standbyOf(dcA), false
	s.drops = func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		renew, _ := f.Body.(*wire.Renew)
		return deltas && f.To.DC() == standby || !named && quorum.Set(renew.GetFailover().GetHolders()).Len() > 1
	}
	confirms := func() (confirmed bool) {
		s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(copied bool) { confirmed = copied })
		s.run(time.Second)
		return confirmed
	}
	if s.put("two"); confirms() {
		t.Fatal("confirmed a copy whose holder nobody knows of")
	}
	named = true
	if s.run(time.Second); !confirms() {
		t.Fatal("the copy is never confirmed")
	}
	s.cut[dcA], s.cut[dcC] = true, true
	if s.run(8 * time.Second); s.endedLeases() != 0 {
		t.Fatal("needless failover: the lease has ended")
	}
	s.cut[dcC], s.drops = false, nil
	s.run(6 * time.Second)
	s.wantRunning("two")
}

func TestAHolderIsNeededOnlyUntilTheStandbyHasCaughtUp(t *testing.T) {
	s := newFailoverStage(t)
	resume := s.withholdCopies()
	s.put("two")
	s.leaders[dcA].dir.Failover.Name(s.latest(), dcE, func(bool) {})
	if s.run(5 * time.Second); !s.leaders[dcC].dir.Failover.Holders(dcA).Has(dcE) {
		t.Fatal("its name is taken back too soon")
	}
	resume()
	s.run(8 * time.Second)
	s.cut[dcA], s.cut[dcE] = true, true
	s.awaitEnding(4 * time.Second)
	s.run(time.Second)
	s.wantRunning("two")
}

// B has an older copy. Only E and A have the last write, and A has never named E.
func TestAFailoverJustAfterAMoveWaitsForEveryone(t *testing.T) {
	s := newFailoverStage(t)
	move := func(to wire.DC) {
		b := s.latest()
		s.ask(b.Home, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: to, Token: uint64(to) + 1})
		s.run(time.Second)
	}
	s.withholdCopies()
	move(dcE)
	s.first = s.wantRunning("one")
	s.put("two")
	move(dcA)
	s.cut[dcA], s.cut[dcE] = true, true
	s.run(5 * time.Second)
	s.tryCall(dcB, savedKey)
	if answer := s.tryCall(s.latest().Home, savedKey); answer.Error == nil {
		t.Fatalf("wrong state: it goes on without its last write: %v", answer)
	}
	s.cut[dcE], s.drops = false, nil
	s.run(2 * time.Second)
	s.wantRunning("two")
}

// B has the only copy, adopts the actor, and falls silent before it has recovered it. Meanwhile A has lost its disks.
func TestASecondFailoverDoesNotForgetTheFirst(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcA], s.drops = true, func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found && f.To.DC() == dcB }
	s.awaitEnding(5 * time.Second)
	s.run(2 * remote)
	s.leaders[dcB].dir.Resolve(&directory.Query{Key: savedKey, Need: directory.Current, AdoptHere: true, Done: func(directory.Result) {}, Expires: s.now})
	s.run(time.Second)
	s.cut[dcA] = false
	s.lead(t, dcA, true)
	if s.run(2 * prologue); s.latest().Home != dcB {
		t.Fatalf("the story needs B to adopt it: %v", s.latest())
	}
	// Its own doubts about B would hide the mistake.
	s.leaders[dcA].Receive(s.now, wire.Frame{From: wire.LeaderAddr(dcB), ToLife: s.leaders[dcA].t.Life(dcA), Body: &wire.Renew{CopiedUnder: 1}})
	s.cut[dcB] = true
	s.run(5 * time.Second)
	s.tryCall(dcC, savedKey)
	if answer := s.tryCall(s.latest().Home, savedKey); s.latest().Home == dcB || answer.Error == nil {
		t.Fatalf("wrong state: it must fail over, and then wait for B: %v", answer)
	}
	s.cut[dcB], s.drops = false, nil
	s.run(3 * time.Second)
	s.wantRunning("one")
}

func TestAnActorWithNoHostElsewhereStaysWithItsHome(t *testing.T) {
	s := newFailoverStage(t)
	const lone = "default/lone/"
	methods := []string{lone + "add", lone + wire.MethodReplicated, lone + wire.MethodFailover}
	s.homeEvery(500*tick, func() { s.say(&host{addr: wire.HostAddr(99)}, &wire.Heartbeat{Methods: methods}) })
	s.run(time.Second)
	s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: lone + "k", Create: true})
	s.run(time.Second)
	s.cut[dcA] = true
	if s.run(5 * time.Second); s.tryCall(dcB, lone+"k").Error.GetCode() != wire.CodeNoHost {
		t.Errorf("a call gets %v", s.tryCall(dcB, lone+"k"))
	}
	s.cut[dcA] = false
	s.run(3 * time.Second)
	if b := s.leaders[dcB].dir.Binding(lone + "k"); b.Home != dcA || b.FailoverLease != 2 || b.StateLost {
		t.Errorf("with no call after the heal, it has %v", b)
	}
}

func TestAFailoverWaitsForItsFormerHomeIfTheStandbyHasGoneBackInTime(t *testing.T) {
	s := newFailoverStage(t)
	old := s.copyDisk(s.standbyOf(dcA))
	s.put("two")
	s.cut[dcA], s.drops = true, func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found }
	s.awaitEnding(5 * time.Second)
	s.run(2 * remote)
	s.ask(dcE, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey})
	// Only the copy goes back, so that nobody but A is a witness.
	for key, value := range old.data {
		if key[0] == 'h' || key[0] == 'a' {
			s.disk(old.dc)[key] = value
		}
	}
	s.restart(old.dc)
	s.drops = nil
	s.run(2 * prologue)
	s.tryCall(dcE, savedKey)
	if answer := s.tryCall(s.latest().Home, savedKey); !strings.Contains(answer.Error.GetDetail(), "may have the newest copy") {
		t.Fatalf("wrong state: it goes on without its last write: %v", answer)
	}
	s.cut[dcA] = false
	s.run(3 * time.Second)
	s.wantRunning("two")
}

func TestAWatermarkFromAfterAFailoverDoesNotProveThatNothingWasSaved(t *testing.T) {
	s := newFailoverStage(t)
	standby := s.standbyOf(dcA)
	adopter := s.anyBut(dcA, standby)
	s.cut[dcA], s.drops = true, func(f wire.Frame) bool {
		_, found := f.Body.(*wire.FoundCopy)
		vote, _ := f.Body.(*wire.Consensus)
		return found || vote.GetKey() == savedKey && f.From.DC() == standby
	}
	s.awaitEnding(5 * time.Second)
	s.lead(t, standby, true)
	s.run(2 * remote)
	s.ask(adopter, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey})
	s.cut[dcA] = false
	s.lead(t, dcA, true)
	s.run(4 * prologue)
	s.drops = nil
	s.run(5 * time.Second)
	if mark := entryOf(s.callOnceReleased(s.latest().Home).woken.Entries, wire.OlderKey); mark != nil && lead.ParseNumber(mark) != 0 {
		t.Fatalf("wrong time: an empty state passes for complete until %d", lead.ParseNumber(mark))
	}
}

func TestAHomeThatRestartsDuringItsFailoverReportsNoLoss(t *testing.T) {
	s := newFailoverStage(t)
	s.cut[dcA], s.drops = true, func(f wire.Frame) bool { m, ok := f.Body.(*wire.Consensus); return ok && m.Key == savedKey }
	s.awaitEnding(5 * time.Second)
	s.run(time.Second)
	s.send(wire.Frame{From: wire.NodeAddr(dcB, gatewayNode), To: wire.LeaderAddr(dcB), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
	s.cut[dcA] = false
	s.restart(dcA)
	if s.run(2 * prologue); s.reportedLoss(dcA) || !s.leaders[dcA].dir.InFlight(savedKey) {
		t.Fatalf("false loss: %v, with the adoption in flight: %v", s.reportedLoss(dcA), s.leaders[dcA].dir.InFlight(savedKey))
	}
	s.drops = nil
	s.run(3 * time.Second)
	s.wantRunning("one")
}

func TestAFailoverRepeatsNoGenerationOfAHomeThatHasRestarted(t *testing.T) {
	s := newFailoverStage(t)
	s.restart(dcA)
	s.run(3 * prologue)
	before := s.wantRunning("one").woken.Generation
	if s.endedLeases() != 0 {
		t.Fatal("needless failover: a quick restart has ended the lease")
	}
	s.cut[dcA] = true
	s.awaitEnding(5 * time.Second)
	if after := s.wantRunning("one").woken.Generation; after <= before {
		t.Errorf("repeated generation: %d follows %d", after, before)
	}
}

func TestAChangeOfVotersOutlastsTheLeasesOfTheOldOnes(t *testing.T) {
	s := newFailoverStage(t)
	g, voters := growthStage{s.stage, t}, quorum.Of(dcC, dcD, dcE)
	if g.askForVoters(voters); g.changesWithin(directory.FailoverLease, voters) {
		t.Fatal("broken failover lease: the new voters decide alone while a lease from the old ones may run")
	}
	g.awaitVoters(voters)
	s.cut[dcA] = true // it has no vote now
	s.awaitEnding(5 * time.Second)
	s.wantRunning("one")
}

func TestAKindThatFailsOverIsRefusedWithTwoVoters(t *testing.T) {
	s := newFailoverStage(t)
	g := growthStage{s.stage, t}
	g.askForVoters(oldVoters)
	g.awaitVoters(oldVoters)
	s.sleep(s.first)
	s.wantRunning("one")
	answer := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "new", Create: true}).(*wire.Answer)
	if !strings.Contains(answer.Error.GetDetail(), "three voting datacenters") {
		t.Errorf("a new actor gets %v", answer)
	}
}

func TestADeployTurnsFailoverOnAndOff(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	const sleepers = 300
	for i := range sleepers {
		s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, i), Create: true}})
	}
	s.run(time.Second)
	s.first = s.create(savedKey)
	s.put("one")
	s.deployAll(true)
	if s.run(2 * time.Second); s.leaders[dcE].dir.Failover.Report()[0].Actors != sleepers+1 {
		t.Fatalf("with no call, these fail over: %v", s.leaders[dcE].dir.Failover.Report())
	}

	// A host of an earlier deploy would ignore the lease.
	s.deploy(s.first, 0)
	s.first.failsOver = false
	s.run(time.Second)
	for range 10 {
		h := s.wantRunning("one")
		if h == s.first || h.woken.FailoverLease == 0 {
			t.Fatalf("it runs with no regard for a lease: %v", h.woken)
		}
		s.sleep(h)
	}

	s.deployAll(false)
	s.tryCall(dcA, savedKey)
	if h := s.wantRunning("one"); h.woken.FailoverLease != 0 {
		t.Errorf("it still needs a lease: %v", h.woken)
	}
}
