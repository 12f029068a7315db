package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const inAB, inAC, inBC wire.Within = 0b011, 0b101, 0b110

// list tells some datacenters' nodes, or else all, of a version of the list. The standby stays on.
func (s *senderStage) list(within wire.Within, version uint64, heardBy ...wire.DC) {
	settings := wire.NewStandbySettings(&wire.Namespace{
		Name: "default", Standby: wire.StandbyOn, StandbyVersion: s.standbyVersion, Datacenters: uint32(within), DatacentersVersion: version,
	})
	if len(heardBy) == 0 {
		heardBy = []wire.DC{0, 1, 2}
	}
	for _, dc := range heardBy {
		s.standby[dc] = settings
	}
}

func (s *senderStage) createFrom(dc wire.DC, key string, named bool) *wire.Answer {
	return s.ask(dc, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + key, Create: true, Home: dc, NamedHome: named}).(*wire.Answer)
}

func (s *senderStage) met(dc wire.DC) bool {
	r := s.leaders[dc].Residency()
	return r != nil && len(r.Unmet) == 0
}

// wantMet requires that every shard reports the list as met, and that the datacenter outside has nothing.
func (s *senderStage) wantMet(outside wire.DC) {
	s.Helper()
	for dc := range wire.DC(len(s.leaders)) {
		if !s.met(dc) {
			s.Fatalf("not met: %c reports {%v}", names[dc], s.leaders[dc].Residency())
		}
	}
	if n := s.entries(outside); n > 0 {
		s.Fatalf("outside the list: %c has %d entries", names[outside], n)
	}
}

func TestACreateFromOutsideGetsAHomeInsideUnlessItNamesOne(t *testing.T) {
	s := newSenderStage(t)
	s.list(inBC, 5)
	if a := s.createFrom(0, "named", true); a.Error.GetCode() != wire.CodeUnknownHome {
		t.Errorf("outside the list: a create that names a gets {%v}", a)
	}
	if a := s.createFrom(0, "k", false); !a.Created || a.Binding.Home == 0 {
		t.Errorf("outside the list: a create from a gets {%v}", a)
	}
}

func TestALeaderWhoseNodeHasMissedTheListWaits(t *testing.T) {
	s := newSenderStage(t)
	earlier := s.standby[0]
	s.list(inBC, 5)
	s.run(time.Second)
	s.wantMet(0)
	for _, known := range []*wire.StandbySettings{earlier, nil} {
		s.standby[0] = known
		s.elect()
		s.run(time.Second)
		if a := s.createFrom(0, "k", false); !a.Error.Retryable() {
			t.Fatalf("guessed: a create gets {%v}", a)
		}
	}
}

func TestADatacenterOutsideRefusesStateFromAHomeThatHasYetToHear(t *testing.T) {
	s := newSenderStage(t)
	s.list(inAC, 5, 1)
	s.create(savedKey, []*wire.Entry{entry("u", "1")})
	s.run(time.Second)
	if err := s.moveTo(1); s.entries(1) > 0 || err.GetCode() != wire.CodeUnknownHome {
		t.Fatalf("outside the list: b has %d entries, and a move there gets %v", s.entries(1), err)
	}
}

func TestActorsAndCopiesMoveIntoANewList(t *testing.T) {
	for outside, within := range []wire.Within{inBC, inAC} { // the home, and its standby
		s := newUncopiedStage(t)
		s.setStandby(true)
		s.run(2 * time.Second)
		w := s.newSaver("k")
		s.put(w, entry("u", "1"))
		s.stop(w)
		s.run(time.Second)
		s.wantCopied(1, w)
		s.list(within, 5)
		s.run(15 * time.Second)
		s.wantMet(wire.DC(outside))
		for dc := range wire.DC(len(s.leaders)) {
			if within.Allows(dc) && s.entries(dc) == 0 {
				t.Errorf("not copied: %c has nothing", names[dc])
			}
		}
	}
}

// The actor's home knows nothing of it, and so finds nothing.
func TestAProposerReportsAnActorThatItHasCreatedOutside(t *testing.T) {
	s := newSenderStage(t)
	s.cut[0] = true
	if a := s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey, Create: true, Home: 0, NamedHome: true}).(*wire.Answer); !a.Created {
		t.Fatal(a)
	}
	s.list(inBC, 5)
	s.run(5 * time.Second)
	if !s.met(0) || s.met(1) {
		t.Fatalf("met too soon: a reports {%v}, and b {%v}", s.leaders[0].Residency(), s.leaders[1].Residency())
	}
	s.cut[0] = false
	s.run(20 * time.Second)
	s.wantMet(0)
}

func TestAProposerReportsAClaimThatIsStillInFlight(t *testing.T) {
	s := newSenderStage(t)
	s.cut[1] = true
	s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey, Create: true, Home: 0, NamedHome: true})
	s.list(inBC, 5)
	s.run(5 * time.Second)
	if !s.leaders[1].dir.InFlight(savedKey) || s.met(1) {
		t.Fatalf("met too soon: b reports {%v}", s.leaders[1].Residency())
	}
	s.cut[1] = false
	s.run(20 * time.Second)
	s.wantMet(0)
}

func TestThePagesOfAMoveThatWasGivenUpAreErased(t *testing.T) {
	s := newSenderStage(t)
	s.create(savedKey, []*wire.Entry{entry("u", "1")})
	s.loses = func(f wire.Frame) bool {
		_, answer := f.Body.(*wire.Copied)
		return answer
	}
	if err := s.moveTo(2); err == nil || s.records(2, lead.Arrivals) != 1 {
		t.Fatalf("the move has left no pages: %v", err)
	}
	s.loses = nil
	s.list(inAB, 5)
	s.run(10 * time.Second)
	s.wantMet(2)
}

func TestAWholeCopyOfAMoveThatWasNeverProposedIsErased(t *testing.T) {
	s := newSenderStage(t)
	s.create(savedKey, []*wire.Entry{entry("u", "1")})
	s.loses = func(f wire.Frame) bool {
		_, answer := f.Body.(*wire.Copied)
		return answer
	}
	if err := s.moveTo(2); err == nil || s.records(2, lead.Arrivals) != 1 {
		t.Fatalf("the move has left no pages: %v", err)
	}
	s.loses = nil
	s.run(3 * time.Minute)
	if b := s.leaders[2].dir.Binding(savedKey); s.records(2, lead.Arrivals) != 0 || b.Home != 0 {
		t.Fatalf("the next home still has the pages, or the actor has moved: {%v}", b)
	}
}

// b's copy is released while c is the standby, and c's seeding never ends. So the saved watermark is still that of b's stream.
func TestANamespaceThatReturnsToAStandbyIsSeededAgain(t *testing.T) {
	s := newSenderStage(t)
	s.list(inAB, 5)
	w, withheld := s.newSaver("k"), s.newSaver("withheld")
	s.put(w, entry("u", "1"))
	s.put(withheld, entry("u", "1"))
	s.stop(w)
	s.run(5 * time.Second)
	s.wantCopied(1, w)
	s.leaders[0].sender.Withheld = func(b *wire.Binding) bool { return b.Key == withheld.state.Key }
	s.list(inAC, 6)
	s.run(10 * time.Second)
	if s.isCopied(w, 1) {
		t.Fatal("b has kept its copy")
	}
	s.cut[2] = true // or its asking about its spare copy would have that sent to b anyway
	s.list(inAB, 7)
	s.run(5 * time.Second)
	s.wantCopied(1, w)
}

// With the standby off, no sweep gives the actors of an ended lease another binding.
func TestAListMovesTheActorsWhoseLeaseHasEnded(t *testing.T) {
	s := newFailoverStage(t)
	s.setStandby(false)
	s.cut[dcA] = true
	s.awaitEnding(5 * time.Second)
	s.cut[dcA] = false
	s.run(3 * time.Second)
	settings := wire.NewStandbySettings(&wire.Namespace{
		Name: "default", Standby: wire.StandbyOff, StandbyVersion: s.standbyVersion, Datacenters: uint32(inBC), DatacentersVersion: 5,
	})
	for dc := range s.standby {
		s.standby[dc] = settings
	}
	if s.run(5 * time.Second); s.latest().Home == dcA {
		t.Errorf("outside the list: {%v}, and A reports {%v}", s.latest(), s.leaders[dcA].Residency())
	}
}
