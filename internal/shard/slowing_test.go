package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// floodStage has more writers than its link can carry, which is half of the sender's queue in a round trip.
// They pause when the home says so, as hosts do.
type floodStage struct {
	*senderStage
	savers         []*saver
	writes, paused int
	longestLag     time.Duration
	valueBytes     int // in keepWriting
}

func newFloodStage(t *testing.T) *floodStage {
	s := &floodStage{senderStage: newSenderStage(t), valueBytes: 8 << 10}
	s.savers = s.newSavers(1500)
	s.writeAtOnce(s.savers)
	s.run(3 * time.Second)
	s.leaders[0].t.StandbyQueueBytes = 64 << 10
	var busyUntil time.Duration
	drops := s.drops
	s.drops = func(f wire.Frame) bool {
		m, ok := f.Body.(*wire.Deltas)
		if !ok || f.From.DC() != 0 {
			return drops(f)
		}
		busyUntil = max(busyUntil, s.now) + 4*remote*time.Duration(m.SizeVT())/time.Duration(s.leaders[0].t.StandbyQueueBytes)
		s.after(tick+(busyUntil-s.now).Truncate(tick), func() {
			if !drops(f) { // a cut takes the frames that wait for the link too
				s.deliver(f, remote-tick)
			}
		})
		return true
	}
	return s
}

func (s *floodStage) flood(d time.Duration, perSecond int) {
	for end := s.now + d; s.now < end; s.run(20 * time.Millisecond) {
		s.longestLag = max(s.longestLag, s.lag())
		if pause, _ := s.leaders[0].sender.WritePause("default"); pause > 0 {
			s.paused++
			continue
		}
		for range perSecond / 50 {
			s.save(s.savers[s.writes%len(s.savers)], &wire.Entry{Key: []byte("u"), Value: make([]byte, 8<<10)})
			s.writes++
		}
	}
}

func TestWritersThatOutrunTheCopyAreSlowed(t *testing.T) {
	s := newFloodStage(t)
	s.flood(30*time.Second, 400)
	t.Log(s.longestLag, s.writes, s.paused)
	if s.paused == 0 || s.longestLag > 10*time.Second || s.writes < 1500 {
		t.Fatalf("the lag reached %v, with %d writes and %d pauses", s.longestLag, s.writes, s.paused)
	}
}

func TestACutEndsASlowingAndItsBacklogBeginsNone(t *testing.T) {
	s := newFloodStage(t)
	if s.flood(6*time.Second, 400); s.paused == 0 {
		t.Fatal("nobody was slowed")
	}
	s.loses = isDeltas
	s.flood(1200*time.Millisecond, 400)
	s.paused = 0
	s.flood(5*time.Second, 400)
	s.loses = nil
	if s.flood(10*time.Second, 50); s.paused > 0 {
		t.Fatalf("%d pauses", s.paused)
	}
}

func TestASeedingSlowsNobody(t *testing.T) {
	s := newFloodStage(t)
	s.setStandby(false)
	s.writeAtOnce(s.savers)
	s.run(time.Second)
	s.setStandby(true)
	s.run(500 * time.Millisecond)
	if s.flood(6*time.Second, 50); s.paused > 0 || s.longestLag < 3*time.Second {
		t.Fatalf("%d pauses, at a lag of %v", s.paused, s.longestLag)
	}
}

// keepWriting has each actor save again once its last Save is answered, whatever the home says of a pause. So do alarms,
// tasks, sockets and older hosts. It returns the longest time for which one had to wait.
func (s *floodStage) keepWriting(savers []*saver, d time.Duration) (longestWait time.Duration) {
	sentAt := map[string]time.Duration{}
	s.onSaved = func(m *wire.Saved) { delete(sentAt, m.Id) }
	for end := s.now + d; s.now < end; s.run(20 * time.Millisecond) {
		s.longestLag = max(s.longestLag, s.lag())
		if pause, _ := s.leaders[0].sender.WritePause("default"); pause > 0 {
			s.paused++
		}
		for _, w := range savers {
			if at, waits := sentAt[w.state.Id]; waits {
				longestWait = max(longestWait, s.now-at)
				continue
			}
			sentAt[w.state.Id], w.size = s.now, w.size+int64(s.valueBytes)
			s.save(w, &wire.Entry{Key: fmt.Append(nil, "u", w.saves), Value: make([]byte, s.valueBytes)})
			s.writes++
		}
	}
	return longestWait
}

func TestWritersThatHeedNoPauseAreSlowedAndNobodyIsRefused(t *testing.T) {
	s := newFloodStage(t)
	wait := s.keepWriting(s.savers[:8], 30*time.Second)
	t.Log(s.longestLag, s.writes, s.paused, wait)
	if s.paused > 0 || s.longestLag > 10*time.Second || s.writes < 500 || wait > 3*time.Second {
		t.Fatalf("the lag reached %v, with %d writes, %d pauses and a wait of %v", s.longestLag, s.writes, s.paused, wait)
	}
}

// A narrow link stands in for the slow acknowledgements of a home that is short of CPU.
func TestTheCopyOfSlowedWritersIsAtMostASecondBehind(t *testing.T) {
	s := newFloodStage(t)
	if s.keepWriting(s.savers[:8], 30*time.Second); s.longestLag > time.Second {
		t.Fatalf("the lag reached %v", s.longestLag)
	}
}

// The writers offer 8 MB before the sender's first tick, and its link carries 650 KB a second.
func TestABurstLeavesTheCopyAtMostASecondBehind(t *testing.T) {
	s := newFloodStage(t)
	if s.keepWriting(s.savers[:200], 12*time.Second); s.longestLag > time.Second {
		t.Fatalf("the lag reached %v", s.longestLag)
	}
}

func TestACutLetsGoOfTheSavesThatWaitForTheCopy(t *testing.T) {
	s := newFloodStage(t)
	s.keepWriting(s.savers[:200], 6*time.Second)
	if !s.leaders[0].sender.Delays(&wire.Save{Key: s.savers[0].state.Key}) {
		t.Fatal("no Save waits")
	}
	s.loses = isDeltas
	if s.run(1300 * time.Millisecond); s.leaders[0].sender.Delays(&wire.Save{Key: s.savers[0].state.Key}) {
		t.Fatal("Saves still wait")
	}
	for _, w := range s.savers[:200] {
		if last := s.leaders[0].states.Last(w.state.Id); last.Seq != w.saves {
			t.Fatalf("%d of %d Saves were written", last.Seq, w.saves)
		}
	}
}

// A host sends only two such Saves at a time, however many of its actors have one.
func TestAFewBulkySavesThatWaitForALateCopyPauseTheirWriters(t *testing.T) {
	s := newFloodStage(t)
	s.leaders[0].t.StandbyQueueBytes, s.valueBytes = 1<<20, 400<<10
	if s.keepWriting(s.savers[:2], 4*time.Second); s.paused == 0 {
		t.Fatalf("no pause, at a lag of %v", s.longestLag)
	}
}

// Callers come at a fixed rate, and their host refuses them during a pause. It sends 512 KiB of their Saves at a time, and keeps the rest.
func TestBulkyWritersThatOutrunTheCopyAreRefusedOrSoonSaved(t *testing.T) {
	const saveBytes, hostsWindow = 100 << 10, 6
	s := newFloodStage(t)
	s.leaders[0].t.StandbyQueueBytes = 1 << 20
	var (
		queued      []time.Duration
		longestWait time.Duration
	)
	sent := map[string]time.Duration{}
	s.onSaved = func(m *wire.Saved) {
		if admitted, bulky := sent[m.Id]; bulky {
			longestWait = max(longestWait, s.now-admitted)
			delete(sent, m.Id)
		}
	}
	for end, step := s.now+20*time.Second, 0; s.now < end; s.run(10 * time.Millisecond) {
		s.longestLag = max(s.longestLag, s.lag())
		if pause, _ := s.leaders[0].sender.WritePause("default"); pause == 0 {
			queued = append(queued, s.now, s.now)
		}
		for ; len(queued) > 0 && len(sent) < hostsWindow; queued = queued[1:] {
			w := s.savers[s.writes%500]
			sent[w.state.Id], w.size = queued[0], saveBytes
			s.save(w, &wire.Entry{Key: []byte("u"), Value: make([]byte, saveBytes)})
			s.writes++
		}
		step++ // others' small Saves share the line
		s.save(s.savers[500+step%1000], &wire.Entry{Key: []byte("u"), Value: []byte("small")})
	}
	t.Log(s.longestLag, s.writes, longestWait, len(queued))
	if longestWait > 2*time.Second || len(queued) > 100 || s.longestLag > 2*time.Second || s.writes < 500 {
		t.Fatalf("the lag reached %v, with %d writes, a wait of %v and %d left", s.longestLag, s.writes, longestWait, len(queued))
	}
}

// A round trip has five queues' worth of these Saves. Each is its actor's last, so nothing but the sender mends the loss of one.
func TestAShortQueueSlowsNobodyAndMendsTheLossOfWhatItHasFreed(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(1000)
	s.writeAtOnce(savers)
	s.run(3 * time.Second)
	s.leaders[0].t.StandbyQueueBytes = 64 << 10
	for i, w := range savers {
		if s.loses = nil; i%300 == 299 {
			s.loses = isDeltas
		}
		s.save(w, &wire.Entry{Key: []byte("u"), Value: make([]byte, 30_000)})
		s.run(5 * tick)
		if pause, _ := s.leaders[0].sender.WritePause("default"); pause > 0 {
			t.Fatalf("write %d is refused", i)
		}
	}
	s.run(2 * time.Second)
	s.wantCopied(1, savers...)
}
