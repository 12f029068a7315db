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

func TestTasksAtWorkAreStoppedLastAndNeverAll(t *testing.T) {
	p := newPlayer()
	p.playAll("tasks; wake; call 1; start a; return; saved")
	task := &wire.Entry{Key: []byte(wire.TaskKey(taskID("a"))), Value: p.disk[wire.TaskKey(taskID("a"))]}
	ids := []string{testID, "1", "2", "3"}
	for _, id := range ids[1:] {
		p.playAll("wait 1000")
		p.hear(&wire.State{Term: 1, Session: 1, Key: "default/doc/" + id, Id: id, Generation: 1, Entries: []*wire.Entry{task}})
	}
	for _, c := range []struct {
		overflow float64
		spared   int
	}{{0, 4}, {0.2, 3}, {1, 1}} {
		var idleness Idleness
		p.shard.AddIdleness(p.now, &idleness)
		p.shard.SleepIdle(p.now, idleness.Cutoff(0.3))
		p.shard.SleepWorking(p.now, idleness.WorkCutoff(c.overflow))
		p.playAll("wait 100")
		for i, id := range ids {
			if a := p.shard.actors[id]; (a != nil && a.phase == serving) != (i < c.spared) {
				t.Fatalf("an overflow of %v should spare the first %d, and is wrong about number %d", c.overflow, c.spared, i+1)
			}
		}
	}
}
