package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// askToSpread begins a new round, and answers its heartbeat.
func (s *story) askToSpread(m *wire.Spread) {
	s.pass(loadRound)
	s.shard.cfg.Load.Report(&wire.Heartbeat{AskedAt: int64(s.now)})
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, AskedAt: int64(s.now), Duration: int64(3 * time.Second), Spread: m})
	s.skip()
}

// movesAfterACall reports whether a call that takes a quarter of a round stops the actor.
func (s *story) movesAfterACall() bool {
	s.call("")
	s.spend(loadRound / 4)
	s.finish("")
	return s.shard.actors[testID].phase > serving
}

func anySpread() *wire.Spread { return &wire.Spread{Concurrency: 1, Largest: 1, Actors: 1} }

func TestAnActorThatMovesAnswersItsCallAndTurnsTheNextAway(t *testing.T) {
	s := awakeStory(t)
	s.askToSpread(anySpread())
	s.spend(busiestFirst)
	s.call("first")
	s.call("second")
	s.finish("done", "k=v")
	s.want("run first", "#2 stale_route", "save 1 in term 1: k=v slot0")
	s.ack()
	s.want("#1 done", "stopped g5")
}

func TestOnlyTheActorsThatASpreadAllowsMove(t *testing.T) {
	for name, c := range map[string]struct {
		story  func(*testing.T) *story
		change func(*wire.Spread)
		moves  bool
	}{
		"any":             {awakeTest, func(*wire.Spread) {}, true},
		"its kind":        {awakeTest, func(m *wire.Spread) { m.Kinds = []string{"default/doc"} }, true},
		"another kind":    {awakeTest, func(m *wire.Spread) { m.Kinds = []string{"default/other"} }, false},
		"smaller actors":  {awakeTest, func(m *wire.Spread) { m.Largest = 0.2 }, false},
		"no more actors":  {awakeTest, func(m *wire.Spread) { m.Actors = 0 }, false},
		"with its socket": {boundStory, func(*wire.Spread) {}, false},
	} {
		s, m := c.story(t), anySpread()
		c.change(m)
		if s.askToSpread(m); s.movesAfterACall() != c.moves {
			t.Errorf("%s: moved: %v", name, !c.moves)
		}
	}
}

func awakeTest(t *testing.T) *story { return awakeStory(t) }

func TestAnActorThatHasMovedStaysUnlessItIsAskedAgainLater(t *testing.T) {
	s := leasedStory(t)
	state := s.state()
	state.Spread = true
	s.hear(s.leader, state)
	again := anySpread()
	again.Again = true
	if s.askToSpread(again); s.movesAfterACall() {
		t.Fatal("back and forth: it moved again at once")
	}
	s.pass(settleTime)
	if s.askToSpread(anySpread()); s.movesAfterACall() {
		t.Fatal("back and forth: it moved again for a small gain")
	}
	if s.askToSpread(again); !s.movesAfterACall() {
		t.Fatal("it never moves again")
	}
}

func TestAnActorThatIsSeldomCalledIsTheLastToGo(t *testing.T) {
	s := awakeStory(t)
	s.askToSpread(anySpread())
	for call, moves := range []bool{false, true} {
		s.call("")
		if s.finish(""); s.shard.actors[testID].phase > serving != moves {
			t.Fatalf("after call %d, moved: %v", call+1, !moves)
		}
	}
}

func TestLateTicksAreDelayButOnePauseIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		late func(tick int) int // in ms
		sure bool
	}{
		"always":    {func(int) int { return 20 }, true},
		"one pause": {func(tick int) int { return map[int]int{90: 1000}[tick] }, false},
		"no longer": {func(tick int) int { return 20 * min(1, 50/tick) }, false},
	} {
		var l Load
		var beat wire.Heartbeat
		for tick := 1; tick <= 105; tick++ {
			if l.Ticked(time.Duration(c.late(tick)) * time.Millisecond); tick%5 == 0 {
				beat.AskedAt = int64(tick) * int64(TickEvery)
				l.Report(&beat)
			}
		}
		if m := beat.Concurrency; m.Delay-2*m.DelayError > 0 != c.sure {
			t.Errorf("%s: %v", name, m)
		}
	}
}

func TestAShardIsIdleOnlyOnceItHasHadALeaseAndForgottenItsActors(t *testing.T) {
	s := newStory(t)
	wantIdle := func(when string, want bool) {
		t.Helper()
		beat := new(wire.Heartbeat)
		if s.shard.Report(s.now, beat); beat.IdleIn(3) != want {
			t.Fatalf("%s it says that it is idle: %v", when, !want)
		}
	}
	wantIdle("at first", false)
	s.renew()
	wantIdle("with a lease", true)
	s.hear(s.leader, s.state())
	wantIdle("with an actor", false)
	s.order(wire.Order_EVICT)
	wantIdle("with an actor that is over", false)
	s.pass(2 * wire.MaxFrameAge)
	wantIdle("later", true)
	s.lapse(time.Minute)
	s.skip()
	s.call("astray")
	s.want("heartbeat")
}
