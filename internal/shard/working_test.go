package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// workStage has actors in a whose hosts answer each Ring as for a task at work.
type workStage struct {
	*alarmStage
	rings  int
	hostOf map[string]*host // as of the last Ring
}

func newWorkStage(t *testing.T, actors int) *workStage {
	s := &workStage{alarmStage: newAlarmStage(t, actors), hostOf: map[string]*host{}}
	s.hook(func(h *host, m *wire.Ring) {
		s.rings, s.hostOf[m.Key] = s.rings+1, h
		s.work(h, m, wire.NeverDue)
	})
	s.wantRung(t, time.Second, actors*99/100, actors) // these hosts do not repeat a Save that was dropped
	s.rings = 0
	return s
}

func (s *workStage) work(h *host, of *wire.Ring, ringAt uint64) {
	s.saves[of.Key]++
	s.say(h, &wire.Save{
		Term: s.leaders[0].t.Number(), Key: of.Key, Id: of.Id, Generation: of.Generation, Seq: s.saves[of.Key], RingAt: ringAt,
		Entries: []*wire.Entry{{Key: []byte(wire.DueKey), Value: []byte(lead.Number(wire.DueAtWork))}},
	})
}

func TestAnActorAtWorkIsRungOnlyWhenItAsks(t *testing.T) {
	s := newWorkStage(t, 100)
	b := s.leaders[0].dir.Binding(kind + "0")
	s.work(s.hostOf[b.Key], &wire.Ring{Key: b.Key, Id: b.Id, Generation: 1}, uint64((s.now-prologue).Milliseconds())+5000)
	if s.run(4990 * time.Millisecond); s.rings != 0 {
		t.Fatalf("actors at work were rung %d times", s.rings)
	}
	if s.run(30 * time.Millisecond); s.rings != 1 {
		t.Fatalf("there were %d rings once one was due", s.rings)
	}
}

func TestThousandsOfActorsAtWorkMakeNoAlarmLateAfterAnElection(t *testing.T) {
	const actors = 2000
	s := newWorkStage(t, actors)
	last := fmt.Sprint(kind, actors-1)
	s.due = s.now + 100*time.Millisecond
	s.setFor(last, s.due)
	s.run(50 * time.Millisecond)
	working := len(s.rungAt)
	clear(s.rungAt)
	s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
	s.wantRung(t, 5*time.Second, working, working)
	if late := s.rungAt[last] - s.due; late > 100*time.Millisecond {
		t.Errorf("the alarm was %v late", late)
	}
}

func TestAnActorAtWorkLeavesADeadHostWithNoCallButNotOneThatPauses(t *testing.T) {
	s := newSilenceStage(t)
	var rung *host
	s.onRing = func(h *host, _ *wire.Ring) { rung = h }
	working := workStage{alarmStage: &alarmStage{stage: s.stage, saves: map[string]uint64{}}}
	working.work(s.host, &wire.Ring{Key: uncalled, Id: s.leaders[0].dir.Binding(uncalled).Id, Generation: 1}, wire.NeverDue)
	s.run(490 * time.Millisecond) // just before its next heartbeat
	s.host.frozen = true
	s.run(time.Second)
	s.host.frozen = false
	if s.run(11 * time.Second); rung != nil { // by when its lease is short again
		t.Fatal("a pause shorter than the lease had the actor rung")
	}
	s.awaitHeartbeat()
	s.host.frozen = true
	if s.run(1800 * time.Millisecond); rung != s.other {
		t.Fatal("the task was not resumed")
	}
}

func TestOutputSharesItsCommits(t *testing.T) {
	commits := func(entry byte) uint64 {
		s := newWorkStage(t, 100)
		term := s.leaders[0].t
		before := term.OwnBeat()
		for i := range 100 {
			b := s.leaders[0].dir.Binding(fmt.Sprint(kind, i))
			s.say(s.hostOf[b.Key], &wire.Save{
				Term: term.Number(), Key: b.Key, Id: b.Id, Generation: 1, Seq: s.saves[b.Key] + 1, RingAt: wire.NeverDue,
				Entries: []*wire.Entry{{Key: []byte{entry, 1}, Value: []byte("word")}},
			})
			s.run(time.Millisecond)
		}
		return term.OwnBeat() - before
	}
	if output, writes := commits(wire.OutputPrefix), commits(wire.UserPrefix); output > 25 || writes < 50 {
		t.Errorf("in 100 ms, output took %d commits and handlers' writes %d", output, writes)
	}
}
