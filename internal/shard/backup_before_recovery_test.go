package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// A release does not end the wait for a recovery. A backup that passed for whole meanwhile would replace one that has the actor.
func TestABackupNamesAnActorWhoseStateIsOnlyInACopy(t *testing.T) {
	for name, adopted := range map[string]bool{"it awaits recovery": true, "it awaits adoption": false} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, 1)
			holder := s.standbyOf(0)
			if !adopted {
				s.drops = func(f wire.Frame) bool {
					m, is := f.Body.(*wire.Consensus)
					return is && m.Key == savedKey
				}
			}
			s.destroyDatacenter(0, prologue)
			s.run(copyTime)
			for m := (&wire.Hold{}); m != nil; {
				m = m.Follow(s.ask(holder, m).(*wire.Held))
			}
			if _, bundle := s.backUp(holder, func() {}); len(bundle.GetOmitted()) != 1 {
				t.Fatalf("passes for whole: %v", bundle)
			}
			s.drops = nil
			s.run(time.Minute)
			if _, bundle := s.backUp(holder, func() {}); len(bundle.GetActors()) != 1 || len(bundle.GetOmitted()) > 0 {
				t.Fatalf("once it is recovered, the backup has %d actors, and omits %v", len(bundle.GetActors()), bundle.GetOmitted())
			}
		})
	}
}
