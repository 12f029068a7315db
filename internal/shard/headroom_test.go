package shard

import (
	"fmt"
	"testing"
	"time"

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
		l.home.Recovery.MayAdopt(fmt.Sprint("default/local/", i))
	}
	admitted := 0
	for i := range 2000 {
		if l.home.Recovery.MayAdopt(fmt.Sprint(kind, "a", i)) {
			admitted++
		}
	}
	if admitted < 32 || admitted > 200 {
		t.Errorf("%d actors that fail over were adopted beside a flood of others", admitted)
	}
	if l.home.Recovery.MayAdopt("default/local/late") {
		t.Error("the others have gained places too")
	}
}

func TestTheSweepWaitsWhileWritesQueue(t *testing.T) {
	const orphans = 40
	s := newCopiedStage(t, 0)
	for i := range orphans {
		key := fmt.Sprint(kind, "b", i)
		h := s.create(key)
		s.say(h, &wire.Save{Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 1, Entries: []*wire.Entry{{Key: []byte("u")}}})
	}
	s.run(copyTime)
	holder, wait := s.standbyOf(0), 30*time.Millisecond
	adopted := func() (n int) {
		for i := range orphans {
			if dir := s.leaders[holder].dir; dir.Owns(dir.Binding(fmt.Sprint(kind, "b", i))) {
				n++
			}
		}
		return n
	}
	s.queueSaves(holder, &wait)
	s.destroyDatacenter(0, prologue)
	if s.run(5 * time.Second); adopted() == 0 || adopted() > 10 {
		t.Fatalf("%d uncalled orphans were adopted while writes queued", adopted())
	}
	wait = 0
	if s.run(5 * time.Second); adopted() != orphans {
		t.Errorf("only %d were adopted once there was room", adopted())
	}
}
