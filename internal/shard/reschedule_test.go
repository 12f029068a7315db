package shard

import (
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

func TestAFailedRescheduleSaysWhetherItMayHaveStoppedItsActor(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*homeStage)
		code   string
		maybe  bool
	}{
		"its handler outlasts the wait": {func(s *homeStage) { s.begin(s.route("k"), "slow") }, wire.CodeUnavailable, true},
		"it cannot wake again":          {func(*homeStage) {}, wire.CodeOverloaded, true},
		"it is asleep":                  {func(s *homeStage) { s.run(time.Minute) }, wire.CodeOverloaded, false},
	} {
		s := newHomeStage(t, &hosting.Kind{SleepAfter: 5 * time.Second, Methods: []string{"slow"}})
		s.takes = map[string]time.Duration{"slow": 9 * time.Second}
		s.handle = func(*hosting.Call) []byte { return nil }
		if err := s.invoke("k", "add"); err != nil {
			t.Fatal(err)
		}
		c.before(s)
		s.leaders[0].t.OutOfMemory = func() bool { return true }
		b := s.leaders[0].dir.Binding(kind + "k")
		err := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_RESCHEDULE, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7}).(*wire.Answer).Error
		if err.GetCode() != c.code || err.Maybe != c.maybe {
			t.Errorf("if %s, a reschedule gets %v, with maybe %t", name, err, err.GetMaybe())
		}
	}
}
