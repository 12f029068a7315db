package shard

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// a creates an actor, and loses its disks before anyone hears that its claim won. The actor may have written meanwhile.
func TestNoWatermarkCoversAnActorWhoseCreateIsStillInFlight(t *testing.T) {
	s := growthStage{newStageOf(t, names, 1), t}
	s.setStandby(true)
	s.run(prologue)
	s.drops = spreadsTheKey
	s.claim(dcA)
	s.run(3 * remote)
	watermarks, inFlight := 0, true
	s.drops = func(f wire.Frame) bool {
		if m, ok := f.Body.(*wire.Deltas); ok && f.From.DC() == dcA {
			watermarks += len(m.Watermarks)
		}
		_, ballot := f.Body.(*wire.Consensus)
		return ballot && inFlight
	}
	s.lead(t, dcA, true)
	if s.run(3 * prologue); watermarks > 0 {
		t.Fatal("too soon: a says that its standby lacks nothing")
	}
	inFlight = false
	if s.run(4 * prologue); watermarks == 0 {
		t.Fatal("a sends no watermark, though the version is decided")
	}
}
