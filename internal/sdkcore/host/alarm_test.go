package host

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// A story's wall clock starts at 0.
func (s *story) wall() time.Time { return time.UnixMilli(0).Add(s.now - time.Hour) }

func (s *story) ring(now uint64) {
	s.hear(s.leader, &wire.Ring{Key: testKey, Id: testID, Generation: s.generation, Now: now})
}

func (s *story) set(name string, ms int64) {
	s.shard.SetAlarm(s.running, name, time.UnixMilli(ms), nil)
}

func describeAlarm(e *wire.Entry) string {
	switch {
	case e.Key[0] == wire.AlarmPrefix:
		return "alarm:" + string(e.Key[1:])
	case e.Deleted:
		return "due"
	}
	return fmt.Sprint("due=", binary.BigEndian.Uint64(e.Value))
}

// alarmStory has saved the alarms x and y, for 1 s and 2 s.
func alarmStory(t *testing.T) *story {
	s := awakeStory(t)
	s.call("a")
	s.set("y", 2000)
	s.set("x", 1000)
	s.finish("ok")
	s.ack()
	s.want("run a", "save 1 in term 1: alarm:x alarm:y due=1000 slot0", "#1 ok")
	return s
}

func TestAnAlarmGoesWithItsHooksWrites(t *testing.T) {
	s := alarmStory(t)
	s.restart()
	s.pass(2 * time.Second)
	s.ring(2000)
	s.ring(2000)
	s.finish("", "n=1")
	s.ack()
	s.want("alarm x after 0 failures", "save 1 in term 1: n=1 -alarm:x due=2000")

	s.ring(2000)
	s.set("y", 2000) // the home hears of it though nothing has changed
	s.finish("")
	s.ack()
	s.ring(2000)
	s.finish("")
	s.want("alarm y after 0 failures", "save 2 in term 1: alarm:y due=2000", "alarm y after 0 failures", "save 3 in term 1: -alarm:y -due")
}

func TestAnAlarmWaitsForBothClocks(t *testing.T) {
	s := alarmStory(t)
	s.pass(999 * time.Millisecond)
	s.ring(math.MaxUint64)
	s.pass(time.Minute)
	s.ring(999)
	s.want()
	s.ring(1000)
	s.want("alarm x after 0 failures")
}

func TestAnAlarmWaitsForALeaseAndItsGeneration(t *testing.T) {
	s := alarmStory(t)
	s.lapse(4 * time.Second)
	s.ring(4000)
	s.want()
	s.renew()
	s.want("alarm x after 0 failures")

	s.order(wire.Order_EVICT)
	s.finish("", "n=1")
	s.ring(4000)
	s.want()
}

func TestACallAheadOfARingCanCancelItsAlarm(t *testing.T) {
	s := alarmStory(t)
	s.pass(time.Second)
	s.call("b")
	s.ring(1000)
	s.shard.CancelAlarm(s.running, "x")
	if names := s.shard.AlarmNames(s.running); !slices.Equal(names, []string{"y"}) {
		t.Errorf("the handler sees %q", names)
	}
	s.finish("ok")
	s.want("run b", "save 2 in term 1: -alarm:x due=2000 slot1")
}

func TestAFailingHookBacksOff(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.set("x", 0)
	s.finish("ok")
	s.ack()
	s.skip()
	for i, seconds := range []time.Duration{1, 2, 4, 8, 16, 32, 64, 128, 240, 240, 240, 240} {
		s.ring(math.MaxUint64)
		s.write("n=1")
		s.set("y", 0)
		if i == 3 {
			s.pass(s.kind.CallTimeout)
		}
		s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no"))
		s.ack()
		if i == 3 { // its jitter, since only this turn took time
			s.pass((s.kind.CallTimeout * time.Duration(sha256.Sum256([]byte(testKey + "/4"))[0]) / 256).Truncate(time.Millisecond))
		}
		s.pass(seconds * time.Second)
		s.want(fmt.Sprintf("alarm x after %d failures", i), fmt.Sprintf("save %d in term 1: alarm:x due=%d", i+2, s.wall().UnixMilli()))
	}
}

func TestAFailureToWakeIsTheAlarms(t *testing.T) {
	s := alarmStory(t)
	s.kind.Wakes = true
	s.restart()
	s.ring(1000) // too soon to run any hook
	s.pass(time.Second)
	s.ring(1000)
	s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no"))
	s.ack()
	s.pass(time.Second)
	s.ring(2000)
	s.finish("")
	s.want("wake", "save 1 in term 1: alarm:x due=2000", "wake", "alarm x after 1 failures")
}

func TestAlarmsAreBounded(t *testing.T) {
	for name, set := range map[string]func(*Shard, *Call){
		"name":    func(s *Shard, c *Call) { s.SetAlarm(c, string(make([]byte, MaxAlarmName+1)), time.Time{}, nil) },
		"payload": func(s *Shard, c *Call) { s.SetAlarm(c, "z", time.Time{}, make([]byte, MaxAlarmPayload+1)) },
		"number": func(s *Shard, c *Call) {
			for i := range MaxAlarms - 1 {
				s.SetAlarm(c, fmt.Sprint(i), time.Time{}, nil)
			}
		},
		"bytes": func(s *Shard, c *Call) {
			s.SetAlarm(c, "z", time.Time{}, make([]byte, MaxAlarmPayload))
			c.Put("k", make([]byte, MaxWrites-MaxAlarmPayload))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := alarmStory(t)
			s.call("b")
			set(s.shard, s.running)
			s.finish("ok")
			s.want("run b", "#2 too_large")
		})
	}
}

func TestAWakeThatOutlastsItsRingPutsTheAlarmOff(t *testing.T) {
	s := alarmStory(t)
	s.kind.Wakes, s.kind.CallTimeout = true, time.Minute
	s.restart()
	s.pass(time.Second)
	s.ring(1000)
	s.pass(wire.MaxTimeout)
	s.want("wake", "save 1 in term 1: alarm:x due=2000")
}

func TestAnAlarmForTheEndOfTimeIsNotDue(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.shard.SetAlarm(s.running, "x", time.Unix(1<<62, 0), nil)
	s.finish("ok")
	s.ack()
	s.skip()
	s.pass(time.Second)
	s.ring(1000)
	s.want()
}

func TestAnAlarmDoesNotRingBeforeItsSettingIsSaved(t *testing.T) {
	s := alarmStory(t)
	s.pass(900 * time.Millisecond)
	s.call("b")
	s.finish("ok", "n=1")
	s.call("c")
	s.set("mail", 900)
	s.finish("ok")
	s.pass(100 * time.Millisecond)
	s.ring(1000) // for x
	for unsaved := 2; unsaved > 0; unsaved-- {
		if s.running != nil && s.running.Request.Method == AlarmMethod {
			t.Fatalf("an alarm rings with %d Saves to go", unsaved)
		}
		s.ack()
	}
	if name, _ := s.running.Ringing(); name != "mail" {
		t.Fatalf("%q rings first", name)
	}
}

func TestAnImportedAlarmKeepsItsCallsKeysToItself(t *testing.T) {
	keyOf := func(token string) string {
		s := awakeStory(t)
		s.disk["lbill"] = wire.Marshal(&wire.Alarm{Token: token})
		s.restart()
		s.ring(0)
		return s.running.outerKey()
	}
	if imported, own := keyOf("source/1.4"), keyOf("1.4"); imported != "source/$alarm/1.4" || own != testID+"/$alarm/1.4" {
		t.Errorf("the imported alarm is %q, and the actor's own %q", imported, own)
	}
}

func TestAFullActorTakesANewSchedulesAlarmAndKeepsItsOwnGoing(t *testing.T) {
	p := newPlayer()
	p.playAll("wake; call 1")
	for i := range MaxAlarms {
		p.playAll(fmt.Sprint("alarm ", i, " 1000"))
	}
	p.playAll("return; saved; evict; kind $wake; wake; call 2; alarm $schedule:daily 9000; return; saved; return")
	p.playAll("wait 1000; ring; alarm 0 5000; return; saved; call 3; alarm more 1000; return")
	said := strings.Join(p.said, "\n")
	if !strings.Contains(said, "Reply 2:\n") || !strings.Contains(said, "Save 2: d l/0\n") || !strings.HasSuffix(said, "Reply 3: too_large") {
		t.Error(p.said[3:])
	}
}
