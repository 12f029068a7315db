package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *backupStage) census(dc wire.DC) *wire.Namespaces {
	s.Helper()
	return s.ask(dc, &wire.Census{Seq: 1}).(*wire.Namespaces)
}

func TestAShardInTouchWithAMajorityLetsItsNodesDenyNames(t *testing.T) {
	s := newStageOfFive(t)
	s.cut[dcD], s.cut[dcE] = true, true
	for range 50 {
		s.run(130 * time.Millisecond)
		if staleness := time.Duration(s.census(dcA).Staleness); staleness > time.Second {
			t.Fatalf("a node's lease would lapse between two answers: they are %v old", staleness)
		}
	}
}

// The others decide a namespace and save it. a and b do not, and may not claim to know what a majority has had since.
func TestAShardThatLacksARecordSaysHowStaleItIs(t *testing.T) {
	lacks := func(dc wire.DC) bool { return dc == dcA || dc == dcB }
	for name, drops := range map[string]func(wire.Frame) bool{
		"in a minority": func(f wire.Frame) bool { return lacks(f.From.DC()) != lacks(f.To.DC()) },
		"behind in the feeds": func(f wire.Frame) bool {
			_, grant := f.Body.(*wire.Grant)
			_, renew := f.Body.(*wire.Renew)
			return lacks(f.To.DC()) && !grant && !renew
		},
		"hearing from deposed leaders": func(f wire.Frame) bool {
			grant, ok := f.Body.(*wire.Grant)
			if ok && lacks(f.To.DC()) {
				grant.Position, grant.Duration = 0, 0
			}
			_, renew := f.Body.(*wire.Renew)
			return lacks(f.To.DC()) && !ok && !renew
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageOfFive(t)
			s.drops = drops
			s.define(dcC, &wire.Namespace{Name: "acme", Version: 1})
			s.run(4 * remote)
			saved := s.now
			if len(s.census(dcE).Namespaces) != 1 {
				t.Fatal("a majority has not saved the record")
			}
			for range 50 {
				s.run(130 * time.Millisecond)
				asked := s.now
				if m := s.census(dcA); len(m.Namespaces) > 0 || time.Duration(m.Staleness) < min(asked-saved, wire.DenialLease) {
					t.Fatalf("too sure: %v after a majority saved a record, a answers {%v}", asked-saved, m)
				}
			}
		})
	}
}
