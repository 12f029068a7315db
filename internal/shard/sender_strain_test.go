package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// floodAStarvedStandby offers 600 writes a second to a standby that takes 500 while it runs, and stands still for one second in each period.
func floodAStarvedStandby(t *testing.T, period time.Duration) *floodStage {
	s := newFloodStage(t)
	s.leaders[0].t.StandbyQueueBytes = 1 << 20
	var busyUntil time.Duration
	s.drops = func(f wire.Frame) bool {
		m, ok := f.Body.(*wire.Deltas)
		if !ok || f.From.DC() != 0 {
			return false
		}
		busyUntil = max(busyUntil, s.now)
		for range m.Deltas {
			if busyUntil += 2 * time.Millisecond; busyUntil%period < time.Second {
				busyUntil += time.Second - busyUntil%period
			}
		}
		s.deliver(f, busyUntil-s.now+remote)
		return true
	}
	s.flood(45*time.Second, 600)
	return s
}

func TestAStarvedStandbyIsAtMostASecondBehindBesideItsSilences(t *testing.T) {
	if s := floodAStarvedStandby(t, 4*time.Second); s.longestLag > 2*time.Second {
		t.Fatalf("the lag reached %v", s.longestLag)
	}
}

// lumpyStage is a floodStage whose actors have one Save in flight, as on a host.
type lumpyStage struct {
	*floodStage
	saving            map[string]bool
	next, toldOfPause int
}

// floodInTurn offers 1,000 writes a second.
func (s *lumpyStage) floodInTurn(d time.Duration) {
	for end := s.now + d; s.now < end; s.run(20 * time.Millisecond) {
		s.longestLag = max(s.longestLag, s.lag())
		if pause, _ := s.leaders[0].sender.WritePause("default"); pause > 0 {
			s.paused++
		} else {
			s.write(20)
		}
	}
}

func (s *lumpyStage) write(actors int) {
	for range actors {
		s.next++
		if w := s.savers[s.next%len(s.savers)]; !s.saving[w.state.Id] {
			s.saving[w.state.Id], s.writes = true, s.writes+1
			s.save(w, &wire.Entry{Key: []byte("u"), Value: make([]byte, 8<<10)})
		}
	}
}

// newLumpyStage has a standby like a real one that is short of CPU. It takes all the frames that have come, at 250 deltas a second,
// and then answers them together. Every fourth time it first stands still. Its node is heard unless the stage has a cut.
func newLumpyStage(t *testing.T, standstill time.Duration) *lumpyStage {
	s := &lumpyStage{floodStage: newFloodStage(t), saving: map[string]bool{}}
	s.onSaved = func(m *wire.Saved) {
		if delete(s.saving, m.Id); m.Id == "" && m.Quota.GetWritePause() > 0 {
			s.toldOfPause++
		}
	}
	s.leaders[0].t.StandbyQueueBytes = 1 << 20
	s.leaders[0].t.Linked = func(wire.DC) bool { return s.loses == nil }
	var (
		inbox []wire.Frame
		turns int
		turn  func()
	)
	turn = func() {
		took, taken := 200*time.Millisecond, inbox
		for _, f := range taken {
			took += 4 * time.Millisecond * time.Duration(len(f.Body.(*wire.Deltas).Deltas))
		}
		if turns++; turns%4 == 0 {
			took += standstill
		}
		inbox = nil
		s.after(took, func() {
			for _, f := range taken {
				if s.loses == nil {
					s.deliver(f, remote)
				}
			}
			turn()
		})
	}
	s.drops = func(f wire.Frame) bool {
		_, ok := f.Body.(*wire.Deltas)
		if ok = ok && f.From.DC() == 0; ok {
			inbox = append(inbox, f)
		}
		return ok
	}
	turn()
	s.floodInTurn(20 * time.Second)
	s.longestLag, s.writes = 0, 0
	return s
}

// The writes of each standstill alone would be more than the standby takes.
func TestWritersWaitThroughTheSilencesOfAStandbyThatIsStillHeard(t *testing.T) {
	s := newLumpyStage(t, 1200*time.Millisecond)
	s.floodInTurn(30 * time.Second)
	t.Log(s.longestLag, s.writes)
	if s.longestLag > 3*time.Second || s.writes < 1500 {
		t.Fatalf("the lag reached %v, with %d writes", s.longestLag, s.writes)
	}
}

func TestACutLetsGoOfTheWritersOfAStarvedStandby(t *testing.T) {
	for phase := time.Duration(0); phase < 3*time.Second; phase += 700 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) {
			s := newLumpyStage(t, 1200*time.Millisecond)
			s.floodInTurn(phase)
			s.loses = isDeltas
			s.floodInTurn(time.Second)
			s.paused = 0
			s.floodInTurn(8 * time.Second)
			if waits := s.leaders[0].sender.Delays(&wire.Save{Key: s.savers[0].state.Key}); waits || s.paused > 0 {
				t.Fatalf("%d pauses in a cut, and Saves wait: %v", s.paused, waits)
			}
		})
	}
}

// A connection outlives a short cut, and then delivers all that was sent meanwhile.
func TestShortCutsThatLoseNoFrameRefuseNoWrite(t *testing.T) {
	s := newBusyStage(t, 2000, 256<<10)
	var healAt time.Duration
	s.loses = func(f wire.Frame) bool {
		held := s.now < healAt && f.From.DC() != f.To.DC()
		if held {
			s.deliver(f, healAt-s.now+remote)
		}
		return held
	}
	for length := 300 * time.Millisecond; length < 2400*time.Millisecond; length += 200 * time.Millisecond {
		healAt = s.now + length
		s.offer(2000, length+500*time.Millisecond)
	}
	if s.paused > 0 || s.longestWait > time.Second {
		t.Fatalf("a write waited for %v, and writers were refused for %d ms", s.longestWait, s.paused)
	}
}

// The host would otherwise hear only with its next lease, or once one of its Saves has had its turn.
func TestAHostWhoseSaveMustWaitHearsOfThePauseAtOnce(t *testing.T) {
	s := newLumpyStage(t, 0)
	home := s.leaders[0]
	home.t.Elsewhere = func(string) wire.Standing {
		return wire.Standing{Quotas: wire.Quotas{Actors: wire.Unlimited, Keys: wire.Unlimited, StateBytes: 1 << 40, ActorBytes: 1 << 30}}
	}
	s.write(500)
	if s.run(10 * tick); s.toldOfPause == 0 {
		t.Fatal("no host was told")
	}
}

// The home has next to no spare time, and its leader changes every 20 s, each time with the last Saves yet to be sent.
// Six actors of 200 KB write every 2 s. Four larger ones come first in the scan, and never write again.
func TestAStarvedHomeGoesOnCopyingTheActorsThatWrite(t *testing.T) {
	s := newSenderStage(t)
	all := s.newSavers(10)
	savers := all[4:]
	for i, w := range all {
		if s.fill(w, 3); i < 4 {
			s.fill(w, 12)
		}
	}
	s.run(3 * time.Second)
	var watch time.Duration
	for term := range 3 {
		s.loses = isDeltas
		s.writeAtOnce(all)
		s.run(10 * tick)
		s.loses = nil
		s.elect()
		home := s.leaders[0].t
		home.StandbyQueueBytes, home.Stopwatch = 64<<10, func() time.Duration {
			watch += time.Minute
			return watch
		}
		s.run(6 * time.Second)
		copiedAt := map[*saver]time.Duration{}
		for range 7 {
			s.writeAtOnce(savers)
			for end := s.now + 2*time.Second; s.now < end; s.run(250 * time.Millisecond) {
				for _, w := range savers {
					if s.isCopied(w, 1) {
						copiedAt[w] = s.now
					}
				}
			}
		}
		for _, w := range savers {
			if s.now-copiedAt[w] > 5*time.Second {
				t.Fatalf("in term %d, the copy of %s stood still", term, w.state.Key)
			}
		}
	}
}
