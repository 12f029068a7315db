package shard

import (
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// One second of a shard's writes is lost. An actor that has slept since long before keeps everything.
func TestAShortRollbackSparesASleeper(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	s.say(h, &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(30 * time.Second)
	old := maps.Clone(s.leaders[0].t.Reader.(memory))
	s.run(time.Second)
	s.leadOn(t, 0, old, true)
	s.run(2 * prologue)
	if w := s.call(0).woken; len(w.Entries) == 0 {
		t.Errorf("erased: lost=%v, though no write was lost at all", w.Lost)
	}
}
