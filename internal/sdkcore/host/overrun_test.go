package host

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// knownSettle acknowledges every Save that the host has sent. If the host has stopped the generation, it wakes the next.
func knownSettle(s *story) {
	for s.save != nil {
		save := s.save
		s.apply()
		s.save = nil
		s.hear(s.leader, &wire.Saved{Term: s.term, Id: save.Id, Generation: save.Generation, Seq: save.Seq})
	}
	if slices.ContainsFunc(s.log, func(line string) bool { return strings.HasPrefix(line, "stopped") }) {
		s.restart()
	}
	s.skip()
	s.running = nil
}

// Alarms: a hook that fails "is tried again after 1 s, and then twice as long each time up to 10 minutes, without end".
// Errors: "A slow handler or a dead host is not overload."
//
// The hook waits for an outside service with no timeout of its own, and the first few tries never return. A caller reads the
// actor every 20 s for five minutes, and then nobody does. The home rings whenever the alarm is due.
func TestAnActorOutlivesAnAlarmHookThatHangs(t *testing.T) {
	for _, hangs := range []int{7, 8} {
		t.Run(fmt.Sprint(hangs, " tries hang"), func(t *testing.T) {
			s := leasedStory(t)
			s.kind.SleepAfter = 30 * time.Second
			s.wake()
			s.call("a")
			s.set("x", 0)
			s.finish("ok")

			tries, began, lastRead := 0, s.now, s.now
			for ; s.now < began+time.Hour && tries <= hangs; s.pass(time.Second) {
				knownSettle(s)
				if s.now-lastRead >= 20*time.Second && s.now < began+5*time.Minute {
					lastRead = s.now
					if s.call(fmt.Sprint("read at ", s.now)); s.running != nil {
						s.finish("ok")
					}
					knownSettle(s)
				}
				if due := s.disk[wire.DueKey]; len(due) == 8 && binary.BigEndian.Uint64(due) <= wire.Millis(s.wall()) {
					s.ring(math.MaxUint64)
				}
				if s.running == nil {
					continue
				}
				if tries++; tries > hangs {
					s.finish("")
				} else {
					s.pass(s.kind.CallTimeout)
				}
			}
			if tries <= hangs {
				t.Errorf("after an hour the alarm has been tried only %d times", tries)
			}
			knownSettle(s)
			if s.call("b"); s.running == nil {
				t.Errorf("after an hour a call gets %q", s.log)
			}
		})
	}
}

// P8: "The close hook runs for every connection that was accepted", and P7: a pause costs time and nothing else.
// The hook needs no time at all, but its host is paused just as it starts, for less than its lease.
func TestACloseHooksWritesOutlastAPauseOfItsHost(t *testing.T) {
	for _, pause := range []time.Duration{900 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			s := connectedStory(t)
			s.kind.CallTimeout = time.Second
			s.renew()
			s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE})
			s.now += pause // no tick, and no frame
			s.finish("", "left=ann")
			knownSettle(s)

			s.renew()
			if s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE}); s.running != nil { // its gateway's repeat
				s.finish("", "left=ann")
			}
			knownSettle(s)
			if _, saved := s.disk["uleft"]; !saved {
				t.Error("the connection is gone, and its close hook has left no trace")
			}
		})
	}
}

// P8: a message whose handler "overran its deadline" closes its socket with 1011, and is not handled again.
// Its request's time is up just before a CallTimeout of 10 s is. That must not excuse the handler, or the gateway repeats the message.
func TestAMessageThatOverrunsIsNotHandledAgainWhateverTheCallTimeout(t *testing.T) {
	for _, limit := range []time.Duration{5 * time.Second, 10 * time.Second} {
		t.Run(limit.String(), func(t *testing.T) {
			s := connectedStory(t)
			s.kind.CallTimeout = limit
			send := func() {
				m := s.request("")
				m.Method, m.TimeoutMs, m.TimeoutFrom = wire.SocketMethod, uint32(wire.MaxTimeout.Milliseconds()), int64(s.now-time.Millisecond)
				m.Body = wire.Marshal(&wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Connection: visitor, Number: 1})
				s.running = nil
				s.hear(nodeA, m)
			}
			send()
			for range 11 { // the handler needs 12 s
				s.pass(time.Second)
			}
			knownSettle(s)
			if send(); s.running != nil {
				t.Error("the message is handled a second time, and no close was posted")
			}
		})
	}
}

// A destroy fails after its hook has run, and the actor lives on and changes. The next destroy's hook calls another actor with
// what it has now. Under the first one's idempotency key that call is answered with success, and never runs.
func TestTheCallsOfASecondDestroysHookTakeEffect(t *testing.T) {
	s := leasedStory(t)
	s.kind.Destroys = true
	s.wake()
	destroy := func(balance string) (idempotencyKey string) {
		s.doom()
		s.shard.Call(s.now, s.running, "default/ledger/main", "credit", []byte(balance), nil, func(*wire.Reply) {})
		idempotencyKey = s.inner.IdempotencyKey
		s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq})
		s.finish("", "balance=0")
		knownSettle(s) // the destroy is not decided, and the next generation wakes
		return idempotencyKey
	}
	s.edit(s.request("a"), "ok", "balance=10")
	first := destroy("10")
	s.edit(s.request("b"), "ok", "balance=25")
	if second := destroy("25"); first == second {
		t.Error("the credit of 25 has the idempotency key of the credit of 10, so the ledger answers it from that receipt")
	}
}

// Handlers of other actors have hung for good, as on a lock or a call with no timeout. The host still has its lease, so the home
// goes on waking actors there. It must run this one, or give it up so that it can wake elsewhere.
func TestHandlersThatNeverReturnStopNoOtherActor(t *testing.T) {
	for _, hung := range []int{1000, 1024} {
		t.Run(fmt.Sprint(hung, " have hung"), func(t *testing.T) {
			s := leasedStory(t)
			for i := range hung {
				state, m := s.state(), s.request("hangs")
				state.Key, state.Id = fmt.Sprint(testKey, i), fmt.Sprint("hung", i)
				m.Key, m.Id = state.Key, state.Id
				s.hear(s.leader, state)
				s.hear(nodeA, m)
			}
			for range 600 {
				s.pass(time.Second)
			}
			s.skip()
			s.hear(s.leader, s.state())
			if s.call("a"); !slices.Contains(s.log, "run a") && !slices.Contains(s.log, "stopped g5") {
				t.Errorf("ten minutes later, an actor that has just woken gets %q", s.log)
			}
		})
	}
}

func TestHandlersThatDoNotReturnAreReportedUntilTheyDo(t *testing.T) {
	s := awakeStory(t)
	overruns, hung := 0, ""
	s.shard.cfg.Overran = func(*Call, *wire.Error) { overruns++ }
	s.shard.cfg.Hung = func(key string, _ int) { hung += key }
	reported := func() string {
		beat := new(wire.Heartbeat)
		s.shard.Report(s.shard.now, beat)
		return fmt.Sprint(beat.HungActors, beat.HungKeys)
	}
	var calls []*Call
	for i := range 300 {
		s.call(fmt.Sprint(i))
		calls = append(calls, s.running)
		s.write("x=1")
		s.pass(s.kind.CallTimeout)
		s.want(fmt.Sprint("run ", i), fmt.Sprintf("#%d actor_timeout", s.seq))
		if i == 0 && reported() != "0 []" {
			t.Error("a handler is reported before it has had time to return")
		}
	}
	s.restart()
	if got := reported(); overruns != len(calls) || hung != testKey || got != "1 ["+testKey+"]" {
		t.Errorf("the log has %d overruns and %q as hung, and a heartbeat %s", overruns, hung, got)
	}
	s.call("a")
	for _, c := range calls {
		c.View().Put("y", nil)
		s.shard.Finish(s.now, c, nil, nil)
	}
	s.sees("")
	s.finish("A")
	s.want("run a", "#301 A")
	if got := reported(); got != "0 []" {
		t.Errorf("all have returned, and a heartbeat has %s", got)
	}
}

func TestAPauseOfTheHostIsNotAnOverrun(t *testing.T) {
	failure := wire.Errorf(wire.CodeActorError, "context deadline exceeded")
	for name, test := range map[string]struct {
		pause, then time.Duration
		err         *wire.Error
		want        string
	}{
		"within its own time":        {2 * time.Second, 400 * time.Millisecond, nil, "#1 A"},
		"past its own time":          {2 * time.Second, 500 * time.Millisecond, nil, "#1 actor_timeout"},
		"past its caller's time":     {8 * time.Second, 0, nil, "#1 timeout"},
		"failed by the pause":        {2 * time.Second, 0, failure, "#1 timeout"},
		"failed in spite of a pause": {200 * time.Millisecond, 0, failure, "#1 actor_error"},
	} {
		t.Run(name, func(t *testing.T) {
			s := awakeStory(t)
			s.kind.CallTimeout = time.Second
			s.call("a")
			s.pass(500 * time.Millisecond)
			s.now += test.pause
			s.renew()
			s.pass(test.then)
			s.shard.Finish(s.now, s.running, []byte("A"), test.err)
			s.want("run a", test.want)
		})
	}
}

// A handler that has been told of its deadline may return with half of its work done.
func TestAPauseDoesNotReviveAHandlerThatIsOutOfTime(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.spend(s.kind.CallTimeout)
	s.now += time.Second
	s.renew()
	s.finish("A", "x=1")
	s.want("run a", "#1 actor_timeout")
}

func TestTheWritesOfAHookForSleepOutlastAPauseOfItsHost(t *testing.T) {
	s := awakeStory(t)
	s.kind.Sleeps = true
	s.edit(s.request("a"), "", "x=0")
	s.order(wire.Order_STOP)
	s.now += sleepLimit
	s.finish("", "x=1")
	s.want("sleep", "save 2 in term 1: x=1")
}

// A loop that runs until nothing is left must end, and nothing that it does may be saved.
func TestAHandlerThatWasGivenUpOnSeesItsWritesAndSavesNone(t *testing.T) {
	s := connectedStory(t)
	s.call("a")
	s.set("ring", 3_600_000)
	s.finish("", "x=1", "y=1")
	s.ack()
	s.message(1)
	s.write("-x")
	late := s.running
	s.pass(s.kind.CallTimeout)
	s.ack()
	s.call("b")
	s.skip()

	view := late.View()
	view.Delete("y")
	view.Disconnect(visitor, 1000, "")
	s.shard.CancelAlarm(view, "ring")
	if key, _, some := view.Seek(""); some || view.Connected(visitor) || len(s.shard.AlarmNames(view)) > 0 {
		t.Errorf("it still sees the key %q, its connection or its alarm", key)
	}
	s.shard.Finish(s.now, late, nil, nil)
	s.sees("x=1 y=1")
	if !s.running.Connected(visitor) || s.shard.Alarm(s.running, "ring") == nil {
		t.Error("the next handler sees what it did")
	}
	s.finish("B")
	s.want(fmt.Sprintf("#%d B", s.seq))
}
