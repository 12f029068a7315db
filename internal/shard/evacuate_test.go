package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

// C claims a key for a, and is cut off before anyone has heard of that.
func TestAnEvacuationWaitsForAnEarlierClaim(t *testing.T) {
	const key = kind + "late"
	s := newBackupStage(t)
	s.cut[dcC] = true
	s.send(wire.Frame{
		From: wire.NodeAddr(dcC, gatewayNode), To: wire.LeaderAddr(dcC),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, Home: dcA, NamedHome: true},
	})
	s.send(wire.Frame{From: wire.NodeAddr(dcB, gatewayNode), To: wire.LeaderAddr(dcB), Body: &wire.Evacuate{Close: 1 << dcA}})
	s.run(20 * time.Second)
	dir := s.leaders[dcA].dir
	if dir.Closure.Emptied(dcA) {
		t.Fatal("emptied too soon")
	}
	if r := s.leaders[dcA].evacuator.Report(); r.Actors != 0 || r.Awaited != 1<<dcC || dir.Owns(dir.Binding(savedKey)) {
		t.Fatalf("it should have moved its actor, and wait for c: %v", r)
	}
	s.cut[dcC] = false
	s.run(20 * time.Second)
	if b := dir.Binding(key); !dir.Closure.Emptied(dcA) || b.GetVersion() != 2 || dir.Owns(b) {
		t.Fatalf("the late actor should have come and gone: {%v}, {%v}", b, dir.Closure.Record())
	}
}

// B keeps the copy of a's actor through its evacuation, since c is closed too.
func TestARetirementWaitsUntilKeptCopiesAreElsewhere(t *testing.T) {
	for name, reopened := range map[string]uint32{"the other has just been opened": 1 << dcC, "it is still closed": 0} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.setStandby(true)
			s.run(10 * time.Second)
			closure := s.leaders[dcA].dir.Closure
			ask := func(m *wire.Evacuate) {
				m.Version = closure.Record().GetVersion()
				s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: m})
				s.run(time.Second)
			}
			retire := func() bool {
				for range 20 {
					ask(&wire.Evacuate{Close: 1 << dcB, Retire: true})
				}
				return closure.Retired(dcB)
			}
			ask(&wire.Evacuate{Close: 1<<dcB | 1<<dcC})
			growthStage{s.stage, t}.askForVoters(quorum.Of(dcA, dcC))
			if s.run(10 * time.Second); !closure.Emptied(dcB) || !s.leaders[dcB].holder.HasCopy(savedKey) {
				t.Fatalf("b should be emptied, and keep the copy: {%v}", closure.Record())
			}
			s.leaders[dcC].t.Space = func() *wire.Space { return &wire.Space{Node: "n7", Reserve: 32 << 20} }
			ask(&wire.Evacuate{Open: reopened})
			if retire() {
				t.Fatal("retired with the only second copy")
			}
			s.leaders[dcC].t.Space = nil
			if !retire() || !s.leaders[dcC].holder.HasCopy(savedKey) {
				t.Fatalf("b should be retired, and c have the copy: {%v}", closure.Record())
			}
		})
	}
}

func TestAReplicatedWriteDoesNotCountOnADatacenterThatIsAboutToBeRetired(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.setStandby(true)
	s.run(10 * time.Second)
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Evacuate{Close: 1 << dcB, Retire: true}})
	if s.run(20 * time.Second); !s.leaders[dcA].dir.Closure.Emptied(dcB) {
		t.Fatal("b should be emptied")
	}
	s.leaders[dcC].t.Space = func() *wire.Space { return &wire.Space{Node: "n7", Reserve: 32 << 20} }
	s.write(s.call(dcA), 2, 1)
	var copied bool
	s.leaders[dcA].sender.Await(s.latest(), func(_ standby.Copied, ok bool) { copied = ok })
	if s.run(2 * wire.MaxTimeout); copied {
		t.Fatal("not replicated: its only second copy is in b")
	}
	s.leaders[dcC].t.Space = nil
	s.run(copyTime)
	s.replicate()
}

func TestARetirementWaitsForAnActorThatCannotLeave(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	growthStage{s.stage, t}.askForVoters(quorum.Of(dcB, dcC))
	for _, l := range s.leaders[dcB:] {
		l.t.Space = func() *wire.Space { return &wire.Space{Node: "n7", Reserve: 32 << 20} }
	}
	dir := s.leaders[dcB].dir
	retire := func() bool {
		for range 20 {
			m := &wire.Evacuate{Close: 1 << dcA, Retire: true, Version: dir.Closure.Record().GetVersion()}
			s.send(wire.Frame{From: wire.NodeAddr(dcB, gatewayNode), To: wire.LeaderAddr(dcB), Body: m})
			s.run(time.Second)
		}
		return dir.Closure.Retired(dcA)
	}
	if retire() {
		t.Fatalf("retired too soon: {%v}", dir.Binding(savedKey))
	}
	s.leaders[dcC].t.Space = nil
	if !retire() || dir.Binding(savedKey).Home != dcC {
		t.Fatalf("a should be retired, and c have its actor: {%v}, {%v}", dir.Closure.Record(), dir.Binding(savedKey))
	}
}

func TestAnEmptiedDatacenterCountsTheCopiesThatItTakesLater(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.ask(dcA, &wire.Evacuate{Close: 1<<dcB | 1<<dcC})
	s.run(10 * time.Second)
	s.setStandby(true)
	s.run(10 * time.Second)
	if r := s.leaders[dcB].evacuator.Report(); !s.leaders[dcB].holder.HasCopy(savedKey) || r.Kept != 1 || r.Counting {
		t.Fatalf("b should have a copy, and count it: {%v}", r)
	}
}

func TestARepeatedDefinitionIsNotConfirmedFromAReplacedRecord(t *testing.T) {
	s := newBackupStage(t)
	suspend := &wire.Define{Binding: (&wire.Namespace{Name: "acme", Version: 1, Suspended: true}).Claim()}
	s.ask(dcA, suspend)
	s.run(time.Second)
	s.cut[dcA] = true
	s.ask(dcB, &wire.Define{Binding: (&wire.Namespace{Name: "acme", Version: 2}).Claim()})
	s.run(5 * time.Second)
	if answer := s.ask(dcA, suspend).(*wire.Defined); answer.Error.GetCode() != wire.CodeNoMajority {
		t.Fatalf("a answers {%v}", answer)
	}
}

// The actor's new home may have had its turn in the round before the actor came.
func TestABackupCoversTheActorsThatHaveLeftARetiredDatacenter(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.ask(dcB, &wire.Evacuate{Close: 1 << dcA, Retire: true})
	s.run(20 * time.Second)
	for _, dc := range []wire.DC{dcB, dcC} {
		if _, bundle := s.backUp(dc, func() {}); len(bundle.GetActors()) == 0 {
			t.Errorf("the backup of %c lacks the actor", names[dc])
		}
	}
}
