package shard

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// alarmStage has actors in a, each with an alarm for the same moment, and hosts that run no hook until told to.
type alarmStage struct {
	*stage
	due    time.Duration
	rungAt map[string]time.Duration // first
	saves  map[string]uint64        // by key
}

func newAlarmStage(t *testing.T, actors int) *alarmStage {
	s := &alarmStage{stage: newStage(t, 3), rungAt: map[string]time.Duration{}}
	for i := range actors {
		s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, i), Create: true}})
	}
	s.run(200 * time.Millisecond)
	s.due = s.now + time.Second
	for i := range actors {
		b := s.leaders[0].dir.Binding(fmt.Sprint(kind, i))
		route, _ := s.leaders[0].home.Wake(b, 0)
		s.setAlarm(s.hosts[route.Host], &wire.Ring{Key: b.Key, Id: b.Id, Generation: route.Generation}, s.due)
	}
	s.hook(func(*host, *wire.Ring) {})
	return s
}

func (s *alarmStage) hook(run func(*host, *wire.Ring)) {
	s.onRing = func(h *host, m *wire.Ring) {
		if _, again := s.rungAt[m.Key]; !again {
			s.rungAt[m.Key] = s.now
		}
		run(h, m)
	}
}

// setAlarm saves when an actor's earliest is due, or with 0 that it has none.
func (s *alarmStage) setAlarm(h *host, of *wire.Ring, due time.Duration) {
	if s.saves == nil {
		s.saves = map[string]uint64{}
	}
	s.saves[of.Key]++
	s.say(h, &wire.Save{Term: h.term, Key: of.Key, Id: of.Id, Generation: of.Generation, Seq: s.saves[of.Key], Entries: []*wire.Entry{
		{Key: []byte(wire.DueKey), Value: binary.BigEndian.AppendUint64(nil, uint64((due - prologue).Milliseconds())), Deleted: due == 0},
	}})
}

func (s *alarmStage) wantRung(t *testing.T, within time.Duration, least, most int) {
	t.Helper()
	s.run(s.due + within - s.now)
	if n := len(s.rungAt); n < least || n > most {
		t.Fatalf("%d actors were rung within %v, want %d to %d", n, within, least, most)
	}
}

func TestABacklogOfAlarmsIsPaced(t *testing.T) {
	const actors = 600
	s := newAlarmStage(t, actors)
	s.hook(func(h *host, m *wire.Ring) { s.setAlarm(h, m, 0) })
	s.wantRung(t, -tick, 0, 0)
	if n := s.leaders[0].home.Pending(); n != actors {
		t.Errorf("the home has %d things in memory for %d awake actors whose alarms are not due", n, actors)
	}
	s.wantRung(t, 5*tick, 1, 32)
	s.wantRung(t, 15*tick, 33, 96) // the window grows only by what has been answered
	s.wantRung(t, 100*time.Millisecond, actors, actors)
}

// listed returns how many alarms the home has taken, out of so many. The stage's hosts do not repeat a Save that it drops.
func (s *alarmStage) listed(t *testing.T, set int) (count int) {
	s.run(s.due - tick - s.now)
	s.leaders[0].t.Scan(lead.Alarms, "", nil, func(_, _ []byte) bool { count++; return true })
	if count < set*99/100 {
		t.Fatalf("%d of %d alarms are listed", count, set)
	}
	return count
}

// serveAt has the hosts together run so many hooks in each tick, in order, and returns the most that have ever waited.
func (s *alarmStage) serveAt(perTick int) (longest *int) {
	var queue []func()
	queued := map[string]bool{}
	longest = new(int)
	s.hook(func(h *host, m *wire.Ring) {
		if !queued[m.Key] {
			queued[m.Key], queue = true, append(queue, func() { s.setAlarm(h, m, 0) })
			*longest = max(*longest, len(queue))
		}
	})
	var serve func()
	serve = func() {
		for n := 0; n < perTick && len(queue) > 0; n++ {
			queue[0]()
			queue = queue[1:]
		}
		s.after(tick, serve)
	}
	serve()
	return longest
}

// A call would wait behind the same queue.
func TestABacklogGoesAsFastAsItsHostsAndKeepsTheirQueueShort(t *testing.T) {
	t.Parallel()
	for _, perTick := range []int{1, 4, 12} {
		const ticks = 400
		s := newAlarmStage(t, perTick*ticks)
		longest := s.serveAt(perTick)
		listed := s.listed(t, perTick*ticks)
		s.wantRung(t, ticks*tick*5/4, listed, listed)
		if allowed := 32 + perTick*int(20*time.Millisecond/tick); *longest > allowed {
			t.Errorf("%d rings waited for hosts that run %d in a tick; want at most %d", *longest, perTick, allowed)
		}
	}
}

func TestAnAlarmAmidABacklogIsOnTime(t *testing.T) {
	t.Parallel()
	const actors = 12_000
	s := newAlarmStage(t, actors)
	// The stage's hosts say in each heartbeat that they have only one kind.
	s.homeEvery(500*time.Millisecond, func() {
		beat := &wire.Heartbeat{Methods: []string{kind[:len(kind)-1] + "z/add"}, AskedAt: int64(s.now)}
		s.deliver(wire.Frame{From: wire.HostAddr(77), To: wire.LeaderAddr(0), Body: beat}, tick)
	})
	s.run(600 * time.Millisecond)
	others := []struct {
		key string
		due time.Duration
	}{
		{kind[:len(kind)-1] + "z/at the same time", s.due},
		{kind[:len(kind)-1] + "z/later", s.due + 300*time.Millisecond},
		{kind + "of the same kind, later", s.due + time.Second},
	}
	for _, o := range others {
		s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: o.key, Create: true}})
	}
	s.run(200 * time.Millisecond)
	send := s.leaders[0].t.Transmit
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if m, rings := f.Body.(*wire.Ring); rings && f.To == wire.HostAddr(77) {
			s.onRing(&host{addr: f.To, term: s.leaders[0].t.Number()}, m)
		} else {
			send(f)
		}
	}
	for _, o := range others {
		s.setFor(o.key, o.due)
	}
	s.serveAt(4)
	listed := s.listed(t, actors+len(others))
	s.wantRung(t, 1100*time.Millisecond, actors/4, actors/2)
	for _, o := range others {
		if at, rung := s.rungAt[o.key]; !rung || at-o.due > 50*time.Millisecond {
			t.Errorf("%q is not on time: it has been rung (%v) %v after it was due", o.key, rung, at-o.due)
		}
	}
	s.wantRung(t, 3500*time.Millisecond, listed, listed)
}

func TestUnansweredRingsSlowABacklogAndDoNotStopIt(t *testing.T) {
	s := newAlarmStage(t, 600)
	s.wantRung(t, 70*time.Millisecond, 32, 32)
	s.wantRung(t, 1600*time.Millisecond, 600, 600)
}

func TestActorsThatRingWithoutEndStarveNoOthers(t *testing.T) {
	s := newAlarmStage(t, 600)
	s.hook(func(h *host, m *wire.Ring) { s.setAlarm(h, m, prologue) }) // long past
	s.wantRung(t, time.Second, 600, 600)
}

// setFor wakes an actor, and sets its alarm.
func (s *alarmStage) setFor(key string, due time.Duration) {
	leader := s.leaders[0]
	b := leader.dir.Binding(key)
	route, _ := leader.home.Wake(b, 0)
	s.setAlarm(&host{addr: route.Host, term: leader.t.Number()}, &wire.Ring{Key: key, Id: b.Id, Generation: route.Generation}, due)
}

// A new actor of a kind with schedules is listed under that same time, so that it starts them.
func TestAnAlarmForTheZeroTimeOutlastsItsActorsStart(t *testing.T) {
	s := newHomeStage(t, &hosting.Kind{SleepAfter: time.Hour, Schedules: true, Wakes: true, Alarms: true})
	transmit := s.leaders[0].t.Transmit
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if _, rings := f.Body.(*wire.Ring); !rings {
			transmit(f)
		}
	}
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == hosting.HookWake {
			s.core.SetAlarm(c, "at once", time.Time{}, nil)
		}
		return nil
	}
	s.begin(s.route("k"), "add")
	s.run(2 * time.Second)
	listed := false
	s.leaders[0].t.Scan(lead.Alarms, "", nil, func(_, _ []byte) bool { listed = true; return false })
	if !listed {
		t.Error("the alarm has yet to run, and the next leader would not find it")
	}
}

func TestATaskThatIsDueLaterIsNotTakenForAnAlarm(t *testing.T) {
	for _, alarm := range []bool{false, true} {
		s, starts := newStage(t, 3), 0
		old := s.wake("k")
		for _, h := range []*host{s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]} {
			if h != old {
				h.scheduled = true
				s.deploy(h, 0)
			}
		}
		s.onRing = func(*host, *wire.Ring) { starts++ }
		s.run(time.Second)
		entries := []*wire.Entry{{Key: []byte(wire.DueKey), Value: binary.BigEndian.AppendUint64(nil, 3_600_000)}}
		if alarm {
			entries = append(entries, &wire.Entry{Key: []byte{wire.AlarmPrefix, 'a'}, Value: wire.Marshal(&wire.Alarm{Due: 3_600_000})})
		}
		s.say(old, &wire.Save{Term: old.term, Key: old.woken.Key, Id: old.woken.Id, Generation: old.woken.Generation, Seq: 1, Entries: entries})
		s.run(time.Second)
		s.drain(old)
		if s.run(10 * time.Second); (starts > 0) == alarm {
			t.Errorf("with alarm=%v, its schedules were started %d times", alarm, starts)
		}
	}
}

// The host's clock is right, so it ignores each ring until the alarm is due.
func TestAnAlarmIsOnTimeThoughItsNodesClockIsAhead(t *testing.T) {
	for name, setRight := range map[string]bool{"for good": false, "for a while": true} {
		t.Run(name, func(t *testing.T) {
			s := newAlarmStage(t, 1)
			s.due = s.now + 8*time.Second
			s.setFor(kind+"0", s.due)
			s.wallError = time.Hour
			s.run(s.due - 100*tick - s.now)
			if setRight {
				s.wallError = 0
			}
			s.run(100 * tick)
			clear(s.rungAt)
			s.wantRung(t, time.Second, 1, 1)
		})
	}
}
