package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A number that was stored before the upgrade was finished has no beat, and a watermark of release 0.3.0 has no lives.
func TestAWriteFromBeforeAnUpgradeIsCopiedAfterIt(t *testing.T) {
	cases := map[string]struct {
		interrupt        func(*senderStage)
		oldMarks, goesOn bool
	}{
		"and an election":                      {func(s *senderStage) { s.elect() }, false, false},
		"and an election, on an old watermark": {func(s *senderStage) { s.elect() }, true, false},
		"and a restart":                        {func(s *senderStage) { s.restart(0) }, false, true},
		"and a restart, on an old watermark":   {func(s *senderStage) { s.restart(0) }, true, false},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newUncopiedStageOf(t, fiveNames)
			s.clusterVersion = wire.Version3
			s.setStandby(true)
			s.run(2 * time.Second)
			quiet, late := s.newSaver("quiet"), s.newSaver("late")
			s.writeAtOnce(s.newSavers(40)) // these come first, and fill the queue of a seeding
			s.put(quiet, entry("u", "1"))
			s.put(late, entry("u", "1"))
			s.run(3 * time.Second)
			s.loses = isDeltas
			s.put(late, entry("u", "2"))
			var mark wire.Watermark
			if c.oldMarks {
				s.leaders[0].t.Stored(lead.Watermarks, "default", &mark)
				mark.Life, mark.StandbyLife = nil, nil
				value, _ := mark.MarshalVT()
				s.disk(0)[string(append([]byte{byte(lead.Watermarks)}, "default"...))] = value
			}

			s.clusterVersion = wire.Version4
			c.interrupt(s)
			s.leaders[0].t.StandbyQueueBytes = 4 << 10
			s.loses = func(f wire.Frame) bool { // or so small a seeding would end before the standby had been asked
				m, ok := f.Body.(*wire.Deltas)
				return ok && len(m.Deltas) > 0
			}
			s.run(2 * prologue)
			s.loses = nil
			s.run(2 * prologue)
			s.wantCopied(1, quiet, late)
			mark.Reset()
			if s.leaders[0].t.Stored(lead.Watermarks, "default", &mark); mark.Life == nil || (mark.FirstStream != 0) != c.goesOn {
				t.Fatalf("wrong watermark: {%v}", &mark)
			}
		})
	}
}
