package host

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestEveryReplyWaitsForEarlierWrites(t *testing.T) {
	s := awakeStory(t)
	for _, name := range []string{"a", "read", "b", "c", "fail"} {
		s.call(name)
	}
	s.want("run a")
	s.finish("A", "x=1", "y=1")
	s.want("run read", "save 1 in term 1: x=1 y=1 slot0")
	s.finish("R")
	s.finish("B", "x=2", "z=2")
	s.write("x=3", "-y")
	s.sees("x=3 z=2")
	s.finish("C")
	s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no"))
	s.want("run b", "run c", "run fail")

	s.pass(resendEvery)
	s.want("save 1 in term 1: x=1 y=1 slot0")
	s.ack()
	s.want("#1 A", "#2 R", "save 2 in term 1: x=3 -y z=2 slot1")
	s.hear(nodeA, &wire.Saved{Term: 1, Id: testID, Generation: 5, Seq: 1})
	s.want()
	s.ack()
	s.want("#3 B", "#4 C", "#5 actor_error")
}

func TestAFailedCallLeavesNoTrace(t *testing.T) {
	for name, test := range map[string]struct {
		fail func(*story)
		code string
	}{
		"error": {func(s *story) {
			s.shard.Finish(s.now, s.running, []byte("A"), wire.Errorf(wire.CodeActorError, "no"))
		}, "actor_error"},
		"late":        {func(s *story) { s.spend(s.kind.CallTimeout); s.renew(); s.finish("A") }, "actor_timeout"},
		"never":       {func(s *story) { s.pass(s.kind.CallTimeout) }, "actor_timeout"},
		"large reply": {func(s *story) { s.finish(strings.Repeat("A", wire.MaxBody+1)) }, "too_large"},
		"large write": {func(s *story) { s.finish("A", "y="+strings.Repeat("1", MaxWrites+1), "y=1") }, "too_large"},
		"large key":   {func(s *story) { s.finish("A", strings.Repeat("y", MaxStateKey+1)+"=1") }, "too_large"},
	} {
		t.Run(name, func(t *testing.T) {
			s := awakeStory(t)
			s.edit(s.request("first"), "", "x=1")
			s.call("a")
			s.call("b")
			failed, ended := s.running, false
			failed.OnEnd(func() { ended = true })
			failed.SleepAfter(time.Second)
			s.write("x=2")
			test.fail(s)
			s.want("run a", "#2 "+test.code, "run b")
			if !ended {
				t.Error("the handler was not told")
			}

			failed.Put("x", []byte("3"))
			s.shard.Finish(s.now, failed, []byte("A"), nil)
			s.sees("x=1")
			s.finish("B")
			s.pass(time.Second)
			s.want("#3 B")
		})
	}
}

func TestTheCallersTimeoutBoundsTheWaitAndTheHandler(t *testing.T) {
	s := awakeStory(t)
	for _, name := range []string{"a", "b"} {
		m := s.request(name)
		m.TimeoutMs = 100
		s.hear(nodeA, m)
	}
	s.now += 100 * time.Millisecond
	s.finish("A")
	s.want("run a", "#1 timeout", "#2 timeout")
}

func TestTheQueueIsBounded(t *testing.T) {
	s := awakeStory(t)
	for i := range maxActorCalls + 1 {
		s.call(fmt.Sprint(i))
	}
	s.want("run 0", fmt.Sprintf("#%d overloaded", s.seq))
}

func TestSavesAreBounded(t *testing.T) {
	s := awakeStory(t)
	for _, name := range []string{"a", "b", "c", "d"} {
		s.call(name)
	}
	s.finish("A", "a=1")
	s.finish("B", "b="+strings.Repeat("2", maxBacklog-100))
	s.finish(strings.Repeat("C", wire.MaxBody), "c="+strings.Repeat("3", MaxWrites-100))
	s.want("run a", "run b", "save 1 in term 1: a=1 slot0", "run c")
	s.ack()
	s.want("#1 A", "run d", "save 2 in term 1: b=222 c=333 slot1")
	if size := s.save.SizeVT(); size > 4<<20 {
		t.Fatalf("a Save of %d bytes", size)
	}
}

func TestHeldRepliesAreBounded(t *testing.T) {
	s := awakeStory(t)
	s.call("write")
	s.finish("", "x=1")
	for i := range maxHeldBytes / wire.MaxBody {
		s.call(fmt.Sprint(i))
		s.finish(strings.Repeat("R", wire.MaxBody))
	}
	s.skip()
	s.call("one more")
	s.want()
}

func TestAttemptsJoinAnUnreleasedCall(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.call("b")
	s.hear(nodeB, s.request("a")) // running
	s.hear(nodeB, s.request("b")) // queued
	s.finish("A", "x=1")
	s.finish("B")
	s.call("a") // held
	s.want("run a", "run b", "save 1 in term 1: x=1 slot0")
	s.ack()
	s.want("#1 A", "#3 A to B", "#5 A", "#2 B", "#4 B to B")

	for range maxAttempts + 1 {
		s.call("c")
	}
	s.want("run c", fmt.Sprintf("#%d overloaded maybe", s.seq))
}

func TestAWriteThatTimedOutIsNotRunAgain(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.call("b")
	s.finish("B", "x=2") // its receipt is in no Save yet
	s.now += 8 * time.Second
	s.skip()
	s.lapse(0)
	s.want("#1 timeout maybe", "#2 timeout maybe", "save 1 in term 1: x=1 slot0")
	s.renew()
	s.call("b")
	s.ack()
	s.ack()
	s.want("save 2 in term 1: x=2 slot1", "#3 B")
}

func lostStory(t *testing.T, restores bool) *story {
	s := leasedStory(t)
	s.kind.Restores = restores
	s.call("a")
	s.call("b")
	s.want("load g5")
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: 5, Lost: true})
	return s
}

func TestLostStateIsReported(t *testing.T) {
	s := lostStory(t, false)
	s.pass(s.kind.SleepAfter)
	s.want("#1 state_lost", "#2 state_lost", "stopped g5") // and nothing saved, so it stays lost
}

func TestAHookDealsWithLostStateOnce(t *testing.T) {
	s := lostStory(t, true)
	s.write("x=1")
	s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no backup"))
	s.want("restore", "#1 state_lost", "restore")
	s.finish("")
	s.want("save 1 in term 1: slot0 age")
	s.ack()
	s.want("#2 unavailable")
	s.passFence("b")
	s.sees("")
	s.finish("B")
	s.want("run b", "#3 B")

	s.generation++
	s.call("c")
	state := s.state()
	state.Lost = true
	s.hear(nodeA, state)
	s.want("load g6", "#4 unavailable")
	s.passFence("c")
	s.want("run c")
}

// passFence sends a call again, with the fence that the last reply named.
func (s *story) passFence(name string) {
	m := s.request(name)
	m.Fence = s.reply.Error.GetFence()
	s.hear(nodeA, m)
}

// Call a was answered, and its receipt was lost with its write. Another attempt at it is still about.
func TestNoAttemptFromBeforeALossRuns(t *testing.T) {
	for name, hook := range map[string]bool{"with a hook": true, "accepted with none": false} {
		t.Run(name, func(t *testing.T) {
			s := leasedStory(t)
			s.kind.Restores = hook
			rollBack := func() {
				older := &wire.Entry{Key: []byte(wire.OlderKey), Value: []byte{7: 1}}
				s.hear(nodeA, &wire.State{
					Term: 1, Session: 1, Key: testKey, Id: testID, Generation: s.generation, Lost: true, Accepted: true, Entries: []*wire.Entry{older},
				})
				if s.call("waking"); hook {
					s.finish("")
				}
				s.ack()
				s.skip()
			}
			rollBack()
			first := s.refusal("a", 0)
			s.passFence("a") // only a caller that still waits can
			s.finish("A")
			s.skip()

			s.order(wire.Order_EVICT)
			s.generation++
			rollBack()
			s.refusal("a", first)

			s.restart()
			s.pass(attemptLife)
			s.skip()
			s.refusal("a", first)
			s.pass(receiptLife[brief] - attemptLife)
			s.skip()
			s.call("b")
			s.want("run b")
		})
	}
}

// The hook leaves no receipt, and its failure would reach the caller as state_lost, which is not retried.
func TestTooManyReceiptsDoNotFailTheHook(t *testing.T) {
	s := lostStory(t, true)
	s.shard.receipts = maxReceipts
	s.finish("", "x=1")
	s.want("restore", "save 1 in term 1: x=1 slot0 age")
	s.ack()
	s.want("#1 unavailable", "#2 unavailable")
	s.passFence("a")
	s.want("run a")
}

func TestAnActorWithNoHookStartsEmptyOnceThatIsAccepted(t *testing.T) {
	s := leasedStory(t)
	s.call("a")
	s.want("load g5")
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: 5, Lost: true, Accepted: true})
	s.want("save 1 in term 1: slot0 age")
	s.ack()
	s.want("#1 unavailable")
	s.passFence("a")
	s.want("run a")
}

func TestARingThatTellsOfALossRunsOnlyThatHook(t *testing.T) {
	s := leasedStory(t)
	s.kind.Restores, s.kind.Wakes = true, true
	tell := func() { s.hear(nodeA, &wire.Ring{Key: testKey, Id: testID, Generation: 5, TellsOfLoss: true}) }
	tell()
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: 5, Lost: true, Accepted: true})
	s.want("load g5", "restore")
	s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "not yet"))
	s.want()
	tell()
	s.finish("")
	s.want("restore", "save 1 in term 1: slot0 age")
	s.ack()
	tell()
	s.want()
}

// Its caller sends a copy whenever its patience ends, and a gateway repeats each copy until the deadline.
func TestEveryAttemptAtASlowCallFromAnActorMayWait(t *testing.T) {
	s := awakeStory(t)
	for copied := time.Duration(0); copied < wire.MaxTimeout; copied += outcallTimeout {
		for at := copied; at < wire.MaxTimeout; at += wire.HostTimeout {
			s.call("a")
		}
	}
	s.want("run a")
}
