package host

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestTheLeastRecentlyUsedActorsSleepFirst(t *testing.T) {
	s := leasedStory(t)
	for generation := range uint64(10) {
		id := fmt.Sprint(generation)
		s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: "default/doc/" + id, Id: id, Generation: generation})
		s.pass(time.Second)
	}
	s.hear(nodeA, &wire.Request{Seq: 1, Op: wire.Op_CALL, Key: "default/doc/1", Id: "1", Generation: 1, Method: "edit"})
	s.finish("A")
	s.skip()
	relieve := func() {
		var idleness Idleness
		s.shard.AddIdleness(s.now, &idleness)
		s.shard.SleepIdle(s.now, idleness.Cutoff(0.3))
		s.shard.Tick(s.now)
	}
	relieve()
	s.want("stopped g0", "stopped g2", "stopped g3")
	relieve() // those count as freed already
	s.want()
}

func TestAHostThatIsOutOfMemoryRefusesNewWorkAndFinishesTheRest(t *testing.T) {
	s, out := awakeStory(t), false
	s.shard.cfg.OutOfMemory = func() bool { return out }
	s.call("a")
	out = true
	s.call("b")
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: "default/doc/late", Id: "late", Generation: 9})
	s.finish("A")
	out = false
	s.call("c")
	s.want("run a", "#2 overloaded", "stopped g9", "#1 A", "run c")
}

func TestIdleTimesFallInTheirOwnBuckets(t *testing.T) {
	for idle := time.Duration(0); idle < 1000*time.Hour; idle += 1 + idle/100 {
		if bucket := bucketOf(idle); shortestIn(bucket) > idle || shortestIn(bucket+1) <= idle {
			t.Fatalf("%v is in the bucket from %v to %v", idle, shortestIn(bucket), shortestIn(bucket+1))
		}
	}
}

func TestAHostThatRunsOutOfMemoryGivesUpALoad(t *testing.T) {
	s, out := leasedStory(t), false
	s.kind.Sleeps = true
	s.shard.cfg.OutOfMemory = func() bool { return out }
	s.call("a")
	out = true
	s.hear(nodeA, s.state())
	s.want("load g5", "#1 stale_route", "stopped g5")
}
