package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/backup"
	"berth.dev/berth/internal/wire"
)

// overwrite asks at most so many questions of a restore that may replace any state.
func (s *backupStage) overwrite(file homeBackup, token uint64, questions int) (verdict wire.Verdict_Kind) {
	offer := backup.NewOffer(file.header, token, file.bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	offer.Overwrite = true
	for m := offer.Next(); m != nil && questions > 0; m = offer.Next() {
		offer.Take(s.ask(0, m).(*wire.Restored).Verdicts)
		questions--
	}
	return verdict
}

func TestAnIntactActorIsOverwrittenWhollyAndOnce(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	file := s.homeBackUp() // has 1s
	s.write(s.call(0), 2, savedPages)
	if got := s.homeRestore(file, 1, 2*savedPages); got != wire.Verdict_INTACT {
		t.Fatalf("a plain restore gets %v", got)
	}

	s.overwrite(file, 2, savedPages-1)
	if s.run(wire.MaxTimeout); s.homeFill() != 0 {
		t.Fatal("the actor runs on a restore that was interrupted")
	}
	if got := s.overwrite(file, 3, 2*savedPages); got != wire.Verdict_RESTORED || s.homeFill() != 1 {
		t.Fatalf("the restore gets %v, and the actor has write %d", got, s.homeFill())
	}

	s.write(s.call(0), 4, savedPages)
	s.overwrite(file, 3, 2*savedPages)
	if _, bundle := s.backUp(0, func() {}); entryOf(bundle.Actors[0].Entries, "u0")[0] != 4 {
		t.Fatal("a late repeat undid a later write")
	}
}
