package host

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestOnlyStateLetsAnActorRun(t *testing.T) {
	s := newStory(t)
	s.call("a")
	s.want() // nobody to ask yet
	s.renew()
	s.want("load g5", "heartbeat")
	s.lapse(resendEvery)
	s.want("load g5")

	first := &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: 5, Next: []byte("uy"),
		Entries: []*wire.Entry{{Key: []byte("ux"), Value: []byte("1")}}}
	s.hear(nodeA, first)
	s.want("load g5 uy")
	s.hear(nodeA, first)
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: 4, From: []byte("uy")})
	s.want()
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: 5, From: []byte("uy"), Entries: []*wire.Entry{{Key: []byte("uy")}}})
	s.want("run a")
	s.sees("x=1 y=")
}

func TestACallThatOvertakesItsStateWaitsForIt(t *testing.T) {
	s := leasedStory(t)
	m := s.request("a")
	m.StateSent = true
	s.hear(nodeA, m)
	s.call("b")
	s.want()
	s.pass(TickEvery) // the State was lost after all
	s.want("load g5")
	s.hear(nodeA, s.state())
	s.want("run a")
}

func TestNothingStartsOrLeavesWithoutALease(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.call("b")
	s.want("run a")
	s.now += 3 * time.Second // frozen in the handler: no tick has noticed
	s.finish("A")
	s.want()
	s.renew()
	s.want("#1 A", "run b")
}

func TestHeldResultsFailAtTheirDeadline(t *testing.T) {
	s := awakeStory(t)
	s.call("write")
	s.finish("W", "x=1")
	s.call("read")
	s.finish("R")
	s.now += 3 * time.Second
	s.ack()
	s.call("queued")
	s.want("run write", "save 1 in term 1: x=1 slot0", "run read")
	s.lapse(8 * time.Second)
	s.want("#3 timeout", "#1 timeout maybe", "#2 timeout")

	s.renew()
	s.call("write")
	s.want("#4 W") // the actor was not dropped
}

func TestALeaseIsTimedFromTheAskingAndNeverShortened(t *testing.T) {
	s := awakeStory(t)
	asked := s.now
	s.now += 2 * time.Second
	s.hear(nodeA, &wire.Lease{Term: 1, Session: 1, AskedAt: int64(asked - time.Second), Duration: int64(time.Second)})
	s.hear(nodeB, &wire.Lease{Term: 2, Session: 1}) // a new leader's announcement
	s.call("a")
	s.finish("A")
	s.want("heartbeat", "run a", "#1 A")

	s.now += time.Second
	s.hear(nodeB, &wire.Lease{Term: 2, Session: 1, AskedAt: int64(asked), Duration: int64(3 * time.Second)})
	s.call("b")
	s.want()
}

func TestANewTermIsFollowedAndAnOldOneIgnored(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.want("run a", "save 1 in term 1: x=1 slot0")
	s.hear(nodeB, &wire.Lease{Term: 2})
	s.want("heartbeat", "save 1 in term 2: x=1 slot0 to B")

	s.ack()
	s.order(wire.Order_EVICT)
	s.now += 3 * time.Second
	s.renew()
	s.want()

	s.term, s.leader = 2, nodeB
	s.ack()
	s.want() // the old leader's lease did not count
	s.renew()
	s.want("#1 A")
}

// A deposed leader may start a reservation at any time, even after its successor has ended it and the host has forgotten that.
func TestADeposedLeadersStateRevivesNothing(t *testing.T) {
	s := leasedStory(t)
	late := s.state()
	s.term, s.leader = 2, nodeB
	s.order(wire.Order_STOP)
	s.order(wire.Order_EVICT)
	s.pass(2 * wire.MaxFrameAge)
	s.renew()
	s.skip()
	s.hear(nodeA, late)
	s.call("a")
	s.want("load g5 to B")
}

func TestAHigherSessionDropsActorsAndTheOldLease(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.call("b")
	s.call("c")
	s.skip()
	s.hear(nodeA, &wire.Lease{Term: 1, Session: 2})
	s.want("#1 stale_route maybe", "#2 stale_route", "#3 stale_route")
	s.finish("B", "x=2")
	s.ack()
	s.renew() // of session 1
	s.generation++
	s.call("d")
	s.want()
	s.session = 2
	s.renew()
	s.want("load g6")
}

func TestStateFromAnEarlierSessionLetsNothingRun(t *testing.T) {
	s := leasedStory(t)
	late := s.state()
	s.call("a")
	s.session++
	s.renew()
	s.hear(nodeA, late)
	s.want("load g5")
	s.order(wire.Order_EVICT)
	s.want("#1 stale_route")
}

func TestStateFromALaterSessionIsAskedForAgain(t *testing.T) {
	s := leasedStory(t)
	s.session++
	s.hear(nodeA, s.state())
	s.call("a")
	s.renew()
	s.pass(resendEvery)
	s.want("load g5", "load g5")
	s.hear(nodeA, s.state())
	s.want("run a")
}

func TestAnEvictThatOvertakesStateIsRemembered(t *testing.T) {
	s := leasedStory(t)
	s.order(wire.Order_EVICT)
	s.hear(nodeA, s.state())
	s.call("a")
	s.want("#1 stale_route")
}

func TestLateFramesDoNotReviveAnEvictedGeneration(t *testing.T) {
	s := awakeStory(t)
	s.order(wire.Order_EVICT)
	s.pass(wire.MaxFrameAge)
	s.call("a")
	s.hear(nodeA, s.state())
	s.want("#1 stale_route")

	s.pass(time.Second)
	if len(s.shard.actors) != 0 || s.shard.Awake() != 0 {
		t.Fatal("the generation is remembered for ever")
	}
	s.call("a")
	s.order(wire.Order_EVICT)
	s.want("load g5", "#2 stale_route")
}

func TestGenerationsOnlyRise(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.skip()

	s.generation = 4
	s.call("b")
	s.order(wire.Order_EVICT)
	s.order(wire.Order_STOP)
	s.want("#2 stale_route", "stopped g4")

	s.generation = 6
	s.call("c")
	s.want("#1 stale_route maybe", "load g6")
	s.hear(nodeA, s.state())
	s.want("run c")
	s.sees("")
}

func TestCallsThatNameTheWrongThingAreRefused(t *testing.T) {
	s := awakeStory(t)
	otherKey, otherMethod, otherKind := s.request("a"), s.request("b"), s.request("c")
	otherKey.Key = "default/doc/licence"
	otherMethod.Method = "shred"
	otherKind.Key, otherKind.Id = "default/cat/tom", "other"
	s.hear(nodeA, otherKey)
	s.hear(nodeA, otherMethod)
	s.hear(nodeA, otherKind)
	s.want("#1 stale_route", "#2 unknown_method", "#3 stale_route", "stopped g5")
}

func TestStopFinishesWhatItStarted(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.call("b")
	s.order(wire.Order_STOP)
	s.call("c")
	s.call("a")
	s.want("run a", "#2 stale_route", "#3 stale_route")
	s.finish("A", "x=1")
	s.want("save 1 in term 1: x=1 slot0")
	s.ack()
	s.want("#1 A", "#4 A", "stopped g5")

	s.call("a") // not even its receipt
	s.hear(nodeA, s.state())
	s.pass(resendEvery)
	s.want("#5 stale_route", "stopped g5")
	s.order(wire.Order_EVICT)
	s.pass(resendEvery)
	s.want()
}

func TestStopOutlastsARunawayHandler(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.order(wire.Order_STOP)
	s.pass(s.kind.CallTimeout)
	s.want("run a", "#1 actor_timeout", "stopped g5")
	s.finish("A", "x=1")
	s.want()
}

func TestStopOfAnUnknownOrLoadingActor(t *testing.T) {
	s := leasedStory(t)
	s.order(wire.Order_STOP)
	s.call("a")
	s.want("stopped g5", "#1 stale_route")

	s.generation++
	s.call("b")
	s.order(wire.Order_STOP)
	s.hear(nodeA, s.state())
	s.call("c")
	s.want("load g6", "#2 stale_route", "stopped g6", "#3 stale_route")
}

func TestAnIdleActorSleeps(t *testing.T) {
	s := leasedStory(t)
	s.kind.SleepAfter = time.Minute
	s.wake()
	s.pass(59 * time.Second)
	s.call("a")
	s.finish("A")
	s.pass(59 * time.Second)
	s.want("run a", "#1 A")
	s.pass(time.Second)
	s.want("stopped g5")
}

func TestAHandlerSetsItsOwnSleep(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.running.SleepAfter(time.Second)
	s.finish("A")
	s.pass(time.Second)
	s.want("run a", "#1 A", "stopped g5")
}

func TestDrainThenClose(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.shard.Drain(s.now, time.Second)
	s.finish("A", "x=1")
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: "default/doc/late", Id: "late", Generation: 9})
	s.want("run a", "save 1 in term 1: x=1 slot0", "stopped g9")

	s.shard.Close(s.now)
	s.ack()
	s.renew()
	s.generation++
	s.call("b")
	s.want("#1 stale_route maybe", "#2 stale_route")
	if n := s.shard.Awake(); n != 0 {
		t.Fatalf("%d actors are awake", n)
	}
}

func TestADrainIsPaced(t *testing.T) {
	const actors, grace = 1000, 2 * time.Second
	s := awakeStory(t)
	for i := range actors - 1 {
		s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: fmt.Sprint("default/doc/", i), Id: fmt.Sprint(i), Generation: 1})
	}
	serves := func() (n int) {
		s.shard.eachActor(func(a *actor) {
			if a.phase == serving {
				n++
			}
		})
		return n
	}
	s.shard.Drain(s.now, grace)
	for want := actors * 9 / 10; want >= 0; want -= actors / 10 {
		if n := serves(); n > want || n < want-1 {
			t.Fatalf("%d actors serve, want %d", n, want)
		}
		s.pass(TickEvery)
	}
}
