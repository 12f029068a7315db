package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func TestASeedingOutlastsElections(t *testing.T) {
	t.Parallel()
	s := newUncopiedStage(t)
	savers := s.newSavers(1200)
	s.writeAtOnce(savers)
	s.run(time.Second)
	const queueBytes = 8 << 10 // so that no one term can ask about all
	s.leaders[0].t.StandbyQueueBytes = queueBytes
	s.setStandby(true)
	s.run(3 * time.Second)

	// The seeding has passed this actor, and only this term knows that it has written since.
	s.wantCopied(1, savers[0])
	s.loses = isDeltas
	s.put(savers[0], entry("u", "later"))
	s.stop(savers[0])
	s.run(1500 * time.Millisecond)
	for terms := 0; s.leaders[0].sender.Report().Seeding; terms++ {
		if terms == 12 {
			t.Fatalf("still seeding: %v", s.leaders[0].sender.Report())
		}
		s.elect()
		s.loses, s.leaders[0].t.StandbyQueueBytes = nil, queueBytes
		s.run(3 * time.Second)
	}
	s.wantCopied(1, savers[1:]...)
	s.run(3 * time.Second)
	s.wantCopied(1, savers[0])
}

func TestARestartSeedsTheStandbyAgainOnlyIfDataMayHaveBeenLost(t *testing.T) {
	staleWatermark := func(s *senderStage, _, old memory) { // the home has yet to hear of the next life
		s.loses = nil
		s.run(3 * time.Second)
		last := s.sent[len(s.sent)-1]
		s.loses = isDeltas
		s.leadOn(s.T, 1, old, true)
		s.run(prologue)
		s.leaders[1].holder.Receive(0, last)
	}
	cases := map[string]struct {
		restart func(s *senderStage, home, standby memory)
		seeds   bool
	}{
		"of the home":                      {func(s *senderStage, _, _ memory) { s.restart(0) }, false},
		"of the standby":                   {func(s *senderStage, _, _ memory) { s.restart(1) }, false},
		"of both":                          {func(s *senderStage, _, _ memory) { s.restart(0); s.restart(1) }, false},
		"of the standby, gone back":        {func(s *senderStage, _, old memory) { s.leadOn(s.T, 1, old, true) }, false},
		"of the standby, emptied":          {func(s *senderStage, _, _ memory) { s.lead(s.T, 1, true) }, true},
		"of the home, gone back":           {func(s *senderStage, old, _ memory) { s.leadOn(s.T, 0, old, true) }, true},
		"with a datacenter silent":         {func(s *senderStage, _, _ memory) { s.cut[2] = true; s.restart(0) }, true},
		"with a watermark for a past life": {staleWatermark, true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newUncopiedStageOf(t, fiveNames) // so that a rejoin can end without one
			s.setStandby(true)
			s.run(2 * time.Second)
			idle, asleep, awake, late := s.newSaver("idle"), s.newSaver("asleep"), s.newSaver("awake"), s.newSaver("late")
			s.writeAtOnce(s.newSavers(40)) // these come first, and fill the queue of a seeding
			s.put(idle, entry("u", "1"))
			s.stop(idle)
			s.run(3 * time.Second)
			home, standby := maps.Clone(s.disk(0)), maps.Clone(s.disk(1))
			s.put(asleep, entry("u", "1"))
			s.stop(asleep)
			s.put(awake, entry("u", "1"))
			s.put(late, entry("u", "1"))
			s.run(3 * time.Second)
			s.loses = isDeltas
			s.put(late, entry("u", "2"))
			s.leaders[0].t.StandbyQueueBytes = 4 << 10
			c.restart(s, home, standby)
			s.leaders[0].t.StandbyQueueBytes = 4 << 10
			s.loses = func(f wire.Frame) bool { // or so small a seeding would end before the standby had been asked
				m, ok := f.Body.(*wire.Deltas)
				return ok && len(m.Deltas) > 0
			}
			s.run(2 * prologue)
			s.loses = nil
			s.run(2 * prologue)
			s.wantCopied(1, idle, asleep, awake, late)
			var mark wire.Watermark
			s.leaders[0].t.Stored(lead.Watermarks, "default", &mark)
			if mark.Stream != s.leaders[0].t.Progress.Streams[0].Number || (mark.FirstStream == 0) != c.seeds {
				t.Fatalf("wrong watermark: {%v}", &mark)
			}
		})
	}
}

func TestAnElectionAsksOnlyAboutTheAwakeActorsThatHaveWritten(t *testing.T) {
	withEitherScan(t, func(t *testing.T, s *senderStage, elect func()) {
		quiet, late := s.newSaver("quiet"), s.newSaver("late")
		s.put(quiet, entry("u", "1"))
		s.put(late, entry("u", "1"))
		s.run(3 * time.Second)
		s.loses = isDeltas
		s.put(late, entry("u", "2"))
		elect()
		s.loses = nil
		s.sentSince()
		s.run(prologue)
		s.wantCopied(1, quiet, late)
		if deltas, _ := s.sentSince(); slices.ContainsFunc(deltas, func(d *wire.Delta) bool { return d.Key == quiet.state.Key }) {
			t.Fatal("it has asked about an actor that has not written")
		}
	})
}
