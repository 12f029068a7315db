package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/wire"
)

// callOrphans makes one attempt at each of some actors of the first datacenter, and returns for how many that begins an adoption.
func (s *backupStage) callOrphans(caller wire.DC, orphans int) (adopted int) {
	l := s.leaders[caller]
	for i := range orphans {
		key := fmt.Sprint(kind, "a", i)
		for _, survivor := range s.leaders[1:] {
			survivor.dir.Learn(&wire.Binding{Key: key, Version: 1, Id: fmt.Sprintf("%020d", i)})
		}
		if l.dir.Orphan(l.dir.Binding(key)) {
			l.Receive(s.now, wire.Frame{From: wire.NodeAddr(caller, gatewayNode), Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: key}})
		}
		if l.dir.InFlight(key) {
			adopted++
		}
	}
	s.run(2 * time.Second)
	return adopted
}

// queueSaves has a leader find from now on that Saves wait in its inbox for as long as wait says.
func (s *backupStage) queueSaves(dc wire.DC, wait *time.Duration) {
	l := s.leaders[dc]
	l.t.Every(20*time.Millisecond, func() { l.Waited(l.t.Now, new(wire.Save), *wait) })
}

func TestCallersAdoptFewOrphansWhileAnotherSurvivorsWritesQueue(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.takeovers = false
	holder, wait := s.standbyOf(0), 50*time.Millisecond
	caller := s.anyBut(0, holder)
	s.destroyDatacenter(0, prologue)
	s.queueSaves(holder, &wait)
	s.run(receiptsExpire)
	for range 6 {
		s.callOrphans(caller, 1000)
	}
	if adopted := s.callOrphans(caller, 1000); adopted != 2 {
		t.Fatalf("%d were adopted at once while the holder had no room", adopted)
	}
	wait = 0
	for range 10 {
		s.callOrphans(caller, 1000)
	}
	if adopted := s.callOrphans(caller, 1000); adopted < 100 {
		t.Errorf("only %d were adopted at once when it had room again", adopted)
	}
}

func TestALeaderThatIsShortOfCoresBeginsWithFewAdoptions(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.takeovers = false
	caller := s.anyBut(0, s.standbyOf(0))
	s.leaders[caller].t.ShortOfCores = func() bool { return true }
	s.destroyDatacenter(0, prologue)
	s.run(receiptsExpire)
	if adopted := s.callOrphans(caller, 200); adopted != 8 {
		t.Errorf("%d were adopted at once", adopted)
	}
}

func TestOtherOrphansDoNotKeepOneThatFailsOverWaiting(t *testing.T) {
	s := newFailoverStage(t)
	caller := s.anyBut(dcA, s.standbyOf(dcA))
	s.destroyDatacenter(dcA, prologue)
	s.run(receiptsExpire)
	l := s.leaders[caller]
	for i := range 2000 {
		l.home.Recovery.MayAdopt(&wire.Binding{Key: fmt.Sprint("default/local/", i)})
	}
	admitted := 0
	for i := range 2000 {
		if l.home.Recovery.MayAdopt(&wire.Binding{Key: fmt.Sprint(kind, "a", i), FailoverLease: 1}) {
			admitted++
		}
	}
	if admitted < 32 || admitted > 200 {
		t.Errorf("%d actors that fail over were adopted beside a flood of others", admitted)
	}
	if l.home.Recovery.MayAdopt(&wire.Binding{Key: "default/local/late"}) {
		t.Error("the others have gained places too")
	}
}

// A sweep that waited for the queue to end would leave a million actors with one copy for days.
func TestTheSweepGoesByTheBudgetWhileWritesQueue(t *testing.T) {
	const orphans = 1500
	for name, takeovers := range map[string]bool{"after a takeover": true, "by adoptions": false} {
		t.Run(name, func(t *testing.T) {
			s, holder := newOrphanStage(t, orphans)
			s.takeovers = takeovers
			counted := func(step recovery.Step) int { return int(s.leaders[holder].Stats().Recovery.Counts[step]) }
			sweptIn := func(period time.Duration) int {
				before := counted(recovery.Swept)
				s.run(period)
				return counted(recovery.Swept) - before
			}
			wait := 50 * time.Millisecond
			s.queueSaves(holder, &wait)
			s.destroyDatacenter(dcA, prologue)
			s.run(2 * time.Second)
			// The budget's floor is a twentieth of a thread, and the stage charges half a millisecond for writing each state.
			if swept := sweptIn(4 * time.Second); swept < 4*20 {
				t.Fatalf("starved: %d in 4 s", swept)
			} else if swept > 4*110 {
				t.Fatalf("not paced: %d in 4 s", swept)
			}
			wait = 0
			if s.run(5 * time.Second); counted(recovery.Recovered) <= orphans {
				t.Errorf("only %d were recovered once there was room", counted(recovery.Recovered))
			}
		})
	}
}

// callFrom makes one attempt at a call, and does not wait for its answer.
func (s *failoverStage) callFrom(caller wire.DC, key string) {
	s.send(wire.Frame{From: wire.NodeAddr(caller, gatewayNode), To: wire.LeaderAddr(caller), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key}})
}

// The calls are in a datacenter that holds no copy, so the holder knows of them only by their adoptions.
func TestTheSweepWaitsForTheCallersOfAFailover(t *testing.T) {
	const actors, called = 300, 200
	s := newFailoverStage(t)
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u")}})
	}
	s.create(kind+"due", []*wire.Entry{{Key: []byte(wire.DueKey), Value: []byte(lead.Number(s.wall() + 30_000))}})
	s.run(copyTime)
	holder := s.standbyOf(dcA)
	caller := s.anyBut(dcA, holder)
	s.cut[dcA] = true
	s.awaitEnding(5 * time.Second)
	next := 0
	callFor := func(d time.Duration) (swept int) {
		for end := s.now + d; s.now < end; s.run(100 * time.Millisecond) {
			s.callFrom(caller, fmt.Sprint(kind, next))
			next++
		}
		for i := called; i < actors; i++ {
			if s.leaders[holder].dir.Binding(fmt.Sprint(kind, i)).Home != dcA {
				swept++
			}
		}
		return swept
	}
	if swept := callFor(8 * time.Second); swept > 10 {
		t.Errorf("%d actors that nobody had called were adopted during the callers' rush", swept)
	}
	if s.leaders[holder].dir.Binding(kind+"due").Home == dcA {
		t.Error("an actor whose alarm is due has waited too")
	}
	if swept := callFor(5 * time.Second); swept != actors-called {
		t.Errorf("calls that never end have kept the sweep from all but %d actors", swept)
	}
}

// A and its standby hold each other's copies. The standby dies, and A adopts its actors as they are called.
func TestCopyingAwakeActorsAgainMakesWayForAFailover(t *testing.T) {
	const awake, orphans = 1500, 40
	s := newFailoverStage(t)
	lost := s.standbyOf(dcA)
	for i := range awake {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u")}})
	}
	for i := range orphans {
		s.ask(lost, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, "lost", i), Create: true, Home: lost})
	}
	s.run(copyTime)
	copiedAgain := func() (n int) {
		for i := range awake {
			if slices.ContainsFunc(s.leaders, func(l *Leader) bool { return l.t.DC() != lost && l.holder.HasCopy(fmt.Sprint(kind, i)) }) {
				n++
			}
		}
		return n
	}
	s.cut[lost] = true
	s.run(3 * time.Second)
	for i := range orphans {
		s.callFrom(dcA, fmt.Sprint(kind, "lost", i))
		s.run(50 * time.Millisecond)
	}
	if home := s.leaders[dcA].dir.Binding(fmt.Sprint(kind, "lost", orphans/2)).Home; home != dcA {
		t.Fatalf("the story needs a failover, and an actor is in %d", home)
	}
	if n := copiedAgain(); n == 0 || n > awake/2 {
		t.Errorf("%d of %d awake actors were copied again while callers waited for the failover", n, awake)
	}
	if s.run(3 * time.Second); copiedAgain() != awake {
		t.Errorf("only %d were copied again once it was over", copiedAgain())
	}
}

func TestEveryActorFailsOverInTimeThoughTheSurvivorsAreBusy(t *testing.T) {
	const actors = 1000
	s, wait := newFailoverStage(t), 50*time.Millisecond
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u")}})
	}
	s.run(copyTime)
	for dc := range wire.DC(len(s.leaders)) {
		s.queueSaves(dc, &wait)
	}
	s.run(prologue)
	caller, served := s.anyBut(), 0
	s.cut[dcA] = true
	for range 40 {
		for i := range actors {
			s.callFrom(caller, fmt.Sprint(kind, i))
		}
		s.run(250 * time.Millisecond)
	}
	for i := range actors {
		if s.leaders[caller].dir.Binding(fmt.Sprint(kind, i)).Home != dcA {
			served++
		}
	}
	if served < actors {
		t.Fatalf("after 10 s, only %d of %d called actors have a new home", served, actors)
	}
}

// No copy reaches A once it is back, so it learns only from the feeds that its actors have left.
func TestAHomeThatReturnsLearnsOfItsLostActorsAFewAtATime(t *testing.T) {
	const actors = 400
	s := newFailoverStage(t)
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u")}})
	}
	s.run(copyTime)
	s.cut[dcA] = true
	s.run(10 * time.Second)
	dir, left, most := s.leaders[dcA].dir, 0, 0
	changed := dir.Changed
	dir.Changed = func(was *wire.Record, next *wire.Binding) {
		if changed(was, next); dir.Owns(was.Binding) && !dir.Owns(next) {
			left++
		}
	}
	s.withholdCopies()
	s.cut[dcA] = false
	for end := s.now + 3*time.Second; s.now < end; {
		before := left
		s.run(tick)
		most = max(most, left-before)
	}
	if left < actors || most > 40 {
		t.Errorf("it has learned that %d of %d actors have left, and of %d at once", left, actors, most)
	}
}

// Either would bring it the same decisions again, outside its budget.
func TestAHomeThatReturnsNeitherSurveysNorClaimsWhatItsFeedsWillBring(t *testing.T) {
	const actors = 1500
	s := newFailoverStage(t)
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u")}})
	}
	s.run(copyTime)
	s.cut[dcA] = true
	s.run(20 * time.Second)
	s.withholdCopies()
	surveys, claimed, drops := 0, map[string]bool{}, s.drops
	s.drops = func(f wire.Frame) bool {
		switch m := f.Body.(type) {
		case *wire.Feed:
			if m.Pulled && f.To.DC() == dcA { // as if its budget were small
				s.deliver(f, 800*tick)
				return true
			}
		case *wire.Survey:
			if f.From.DC() == dcA {
				surveys++
			}
		case *wire.Consensus:
			if f.From.DC() == dcA {
				claimed[m.Key] = true
			}
		}
		return drops(f)
	}
	s.cut[dcA] = false
	s.run(15 * time.Second)
	for i := range actors {
		if dir := s.leaders[dcA].dir; dir.Owns(dir.Binding(fmt.Sprint(kind, i))) {
			t.Fatalf("it has not learned that actor %d has left", i)
		}
	}
	if t.Log(surveys, len(claimed)); surveys > 0 || len(claimed) > actors/20 {
		t.Errorf("work done twice: %d questions of surveys, and %d claims", surveys, len(claimed))
	}
}
