package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func hookedStory(t testing.TB) *story {
	s := leasedStory(t)
	s.kind.Wakes, s.kind.Sleeps, s.kind.Destroys = true, true, true
	return s
}

func (s *story) failHandler() {
	s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no"))
}

func (s *story) doom() {
	s.hear(s.leader, &wire.Order{Term: s.term, Kind: wire.Order_STOP, Key: testKey, Id: testID, Generation: s.generation, Destroying: true})
}

func TestAGenerationWakesOnceAndSleepsOnce(t *testing.T) {
	s := hookedStory(t)
	s.wake()
	s.call("a")
	s.call("b")
	s.failHandler()
	s.want("wake", "#1 actor_error", "wake")
	s.finish("", "k=v")
	s.sees("k=v")
	s.finish("ok")
	s.want("run b", "save 1 in term 1: k=v")
	s.ack()
	s.order(wire.Order_STOP)
	s.finish("", "k=w")
	s.want("#2 ok", "sleep", "save 2 in term 1: k=w")
	s.ack()
	s.want("stopped g5")
}

func TestAHookCannotKeepAnActorFromStopping(t *testing.T) {
	s := hookedStory(t)
	s.kind.Wakes = false
	s.wake()
	s.edit(s.request("a"), "ok", "k=v")
	s.order(wire.Order_STOP)
	s.pass(sleepLimit)
	s.want("sleep", "stopped g5")

	s.restart()
	s.doom()
	s.pass(destroyLimit)
	s.want("destroy", "stopped g6, ready to destroy")
}

func TestADestroyLoadsAndWakesItsActor(t *testing.T) {
	s := hookedStory(t)
	s.doom()
	s.hear(s.leader, s.state())
	s.doom()
	s.finish("")
	s.finish("", "k=v")
	s.want("load g5", "wake", "destroy", "save 1 in term 1: k=v")
	s.ack()
	s.want("stopped g5, ready to destroy")
}

func TestAGenerationThatNeverLoadedRunsNoHook(t *testing.T) {
	s := hookedStory(t)
	s.doom()
	s.shard.Drain(s.now, time.Second)
	s.want("load g5", "stopped g5")
}

// One local may hold another, so a call that used one may have changed any.
func TestAllLocalsAreDroppedWhenACallThatUsedOneFails(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	for _, name := range []string{"x", "y"} {
		s.shard.Keep(s.running, name, name, func() { s.note("dropped %s", name) })
	}
	s.finish("ok")
	s.call("b")
	s.skip()
	s.failHandler()
	s.want("#2 actor_error")
	if _, ok := s.shard.Local(s.running, "y"); ok {
		t.Error("a handler whose turn is over reached a local")
	}
	s.call("c")
	s.skip()
	s.shard.Local(s.running, "x")
	s.failHandler()
	s.want("dropped x", "dropped y", "#3 actor_error")
	s.call("d")
	s.shard.Keep(s.running, "z", "z", func() { s.note("dropped z") })
	s.finish("ok")
	s.skip()
	s.order(wire.Order_EVICT)
	s.want("dropped z")
}

// A home ignores a Save that is too large, so its generation would never stop.
func TestAFarewellWaitsForABacklogAsACallDoes(t *testing.T) {
	s := hookedStory(t)
	s.kind.Wakes = false
	s.wake()
	s.call("a")
	s.finish("ok", "k=v")
	s.call("b")
	s.running.Put("big", make([]byte, maxBacklog))
	s.finish("ok")
	s.skip()
	s.doom()
	s.want()
	s.ack()
	s.want("#1 ok", "destroy", "save 2 in term 1: big=\x00\x00\x00 slot1")
}

// The hook runs for one call, which has no receipt. If that call leaves the queue, the next may have one.
func TestARepeatGetsItsReplyThoughTheHookForWakingFails(t *testing.T) {
	s := awakeStory(t)
	s.edit(s.request("a"), "first", "k=v")
	s.kind.Wakes = true
	s.restart()
	s.call("b")
	hurried := s.request("c")
	hurried.TimeoutMs = 2000
	s.hear(nodeA, hurried)
	s.call("a")
	s.pass(TickEvery)
	s.failHandler()
	s.want("wake", "#2 actor_error", "wake")
	s.pass(1700 * time.Millisecond)
	s.failHandler()
	s.renew()
	s.want("#3 actor_error", "#4 first")
}

func TestTheHookForWakingHasItsOwnLimitBeforeADestroy(t *testing.T) {
	s := hookedStory(t)
	s.wake()
	s.doom()
	s.pass(s.kind.CallTimeout - TickEvery)
	s.finish("")
	s.want("wake", "destroy")
	s.pass(destroyLimit)
	s.want("stopped g5, ready to destroy")
}

// Its overrun would skip the hook for the destroy.
func TestAPauseDoesNotCountAgainstTheHookForWakingBeforeADestroy(t *testing.T) {
	s := hookedStory(t)
	s.kind.CallTimeout = wire.MaxTimeout
	s.wake()
	s.doom()
	for range 9 {
		s.pass(time.Second)
		s.now += 800 * time.Millisecond // no tick, and no frame
		s.renew()
	}
	s.finish("")
	s.want("wake", "destroy")
}

func TestNoNumberOfPausesSkipsTheHookForADestroy(t *testing.T) {
	s := hookedStory(t)
	s.kind.CallTimeout = wire.MaxTimeout
	s.wake()
	s.doom()
	for range 18 {
		s.pass(500 * time.Millisecond)
		s.now += 800 * time.Millisecond // no tick, and no frame
		s.renew()
	}
	s.finish("")
	s.want("wake", "destroy")
}

// Its calls to other actors are given its first deadline.
func TestAWakeThatAPauseMadeFailIsRunAgainBeforeADestroy(t *testing.T) {
	s := hookedStory(t)
	s.wake()
	s.doom()
	s.now += 800 * time.Millisecond // no tick, and no frame
	s.renew()
	s.failHandler()
	s.want("wake", "wake")
	s.failHandler() // with no pause to blame
	s.want("stopped g5, ready to destroy")
}
