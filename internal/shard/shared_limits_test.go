package shard

import (
	"fmt"
	"os"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const homeOtherKind = "other/thing/"

// homeOtherTenant starts a host of another namespace in the first datacenter, and wakes actors on it.
// The host renews its lease until it is stopped, and does nothing else.
func homeOtherTenant(s *backupStage, actors int) (keys []string, stop func()) {
	stopped := false
	s.homeEvery(500*time.Millisecond, func() {
		if !stopped {
			beat := &wire.Heartbeat{Methods: []string{homeOtherKind + "do"}, AskedAt: int64(s.now)}
			s.deliver(wire.Frame{From: wire.HostAddr(77), To: wire.LeaderAddr(0), Body: beat}, tick)
		}
	})
	s.run(time.Second)
	for i := range actors {
		keys = append(keys, fmt.Sprint(homeOtherKind, i))
	}
	homeAskAll(s.stage, keys, func(key string) wire.Frame {
		return wire.Frame{From: wire.NodeAddr(0, 2), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true}}
	})
	return keys, func() { stopped = true }
}

// A host that misbehaves "can break these promises only in its own namespace". This one never answers a STOP.
func TestOneNamespaceCannotStopAnothersDestroys(t *testing.T) {
	t.Parallel()
	for _, reschedules := range []int{1000, 1024} {
		t.Run(fmt.Sprint(reschedules, " reschedules"), func(t *testing.T) {
			s := newBackupStage(t)
			keys, _ := homeOtherTenant(s, reschedules)
			homeAskAll(s.stage, keys, func(key string) wire.Frame {
				b := s.leaders[0].dir.Binding(key)
				return wire.Frame{From: wire.NodeAddr(0, 2), Body: &wire.Ask{Seq: 1, Op: wire.Op_RESCHEDULE, Key: key, Id: b.Id, Version: b.Version, Token: 9}}
			})
			b := s.leaders[0].dir.Binding(savedKey)
			answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 7}).(*wire.Answer)
			if answer.Error != nil {
				t.Fatalf("another namespace's destroy fails: %v", answer.Error)
			}
		})
	}
}

// A call "is given up after it has killed or frozen two hosts", whatever has happened to another namespace's host before.
func TestOneNamespaceCannotSwitchOffAnothersQuarantine(t *testing.T) {
	t.Parallel()
	for _, unanswered := range []int{8000, 8192} {
		t.Run(fmt.Sprint(unanswered, " unanswered calls"), func(t *testing.T) {
			s := newPoisonStage(t)
			keys, stop := homeOtherTenant(s.backupStage, unanswered)
			stop()
			homeAskAll(s.stage, keys, func(key string) wire.Frame {
				return wire.Frame{From: wire.NodeAddr(0, 2), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, UnansweredBy: 1}}
			})
			s.run(4 * time.Second)

			for killed := 0; s.route(poison, 0).Error == nil; killed++ {
				if killed == 6 {
					t.Fatalf("the call has killed %d hosts, and its actor is woken again", killed)
				}
				if a := s.hang(poison); a.Crashes > 0 { // a host holds a trial only for a suspect
					s.try(a, "add")
				}
				s.kill()
			}
		})
	}
}

// The other namespace has more alarms due than a shard rings at a time, and its host answers none.
func TestOneNamespaceCannotHoldUpAnothersAlarms(t *testing.T) {
	t.Parallel()
	const neighbour = kind + "neighbour"
	s := newBackupStage(t)
	alarms := &alarmStage{stage: s.stage, rungAt: map[string]time.Duration{}}
	keys, _ := homeOtherTenant(s, 10_000)
	s.wake("neighbour")
	term, answers := s.leaders[0].t, false
	term.Transmit = func(f wire.Frame) {
		m, rings := f.Body.(*wire.Ring)
		if !rings {
			s.send(f)
		} else if alarms.rungAt[m.Key] = s.now; answers {
			alarms.setAlarm(&host{addr: f.To, term: term.Number()}, m, 0)
		}
	}
	alarms.due = s.now + 100*time.Millisecond
	for _, key := range keys {
		alarms.setFor(key, alarms.due)
	}
	alarms.setFor(neighbour, alarms.due+time.Millisecond)
	s.run(2100 * time.Millisecond)
	if len(alarms.rungAt) < 500 {
		t.Fatal("the other namespace's alarms are not being rung")
	}
	if _, rung := alarms.rungAt[neighbour]; !rung {
		t.Fatal("an alarm has not rung 2 s after it was due")
	}

	answers = true
	alarms.wantRung(t, 6*time.Second, len(keys)+1, len(keys)+1) // also those that were passed over
}

// The neighbour's host answers no ring either, so after 13 s its alarm is left to be rung again, which takes 2 s more.
func TestOneNamespaceCannotHoldUpAnothersLateAlarms(t *testing.T) {
	if os.Getenv("BERTH_SOAK") == "" {
		t.Skip("it runs in the soak")
	}
	t.Parallel()
	if late := lastRingBeside(t, 100); late < 14*time.Second {
		t.Fatalf("even with no backlog, the last ring comes %v after the alarm was due", late)
	}
	if late := lastRingBeside(t, 14_000); late < 14*time.Second {
		t.Fatalf("the alarm is not rung again: the last ring came %v after it was due", late)
	}
}

// lastRingBeside returns when, in its first 19 s, an unanswered alarm is last rung beside so many of another namespace.
func lastRingBeside(t *testing.T, others int) time.Duration {
	const neighbour = kind + "neighbour"
	s := newBackupStage(t)
	alarms := &alarmStage{stage: s.stage, rungAt: map[string]time.Duration{}}
	keys, _ := homeOtherTenant(s, others)
	s.wake("neighbour")
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if m, rings := f.Body.(*wire.Ring); rings {
			alarms.rungAt[m.Key] = s.now
		} else {
			s.send(f)
		}
	}
	due := s.now + 100*time.Millisecond
	for _, key := range keys {
		alarms.setFor(key, due)
	}
	alarms.setFor(neighbour, due+time.Millisecond)
	s.run(19 * time.Second)
	return alarms.rungAt[neighbour] - due
}

// The other namespace's host writes 40 MiB while the disk takes nothing.
func TestOneNamespacesSavesCannotShutOutAnothers(t *testing.T) {
	s := newBackupStage(t)
	neighbour, l := s.wake("neighbour"), s.leaders[0]
	var saves []*wire.Save
	saved := map[string]bool{}
	l.t.Transmit = func(f wire.Frame) {
		switch m := f.Body.(type) {
		case *wire.State:
			entries := []*wire.Entry{{Key: []byte("s"), Value: make([]byte, 512<<10)}}
			saves = append(saves, &wire.Save{Key: m.Key, Id: m.Id, Generation: m.Generation, Term: m.Term, Seq: 1, LastSave: m.LastSave, Entries: entries})
		case *wire.Saved:
			saved[m.Id] = true
		default:
			s.send(f)
		}
	}
	keys, _ := homeOtherTenant(s, 80)
	if len(saves) != len(keys) {
		t.Fatalf("%d actors have been sent their states", len(saves))
	}
	flood := func() {
		for _, m := range saves {
			s.deliver(wire.Frame{From: wire.HostAddr(77), To: wire.LeaderAddr(0), Body: m}, tick)
		}
		s.run(100 * time.Millisecond)
	}

	resume := s.stall()
	flood()
	s.save(neighbour, "hello", "")
	s.run(10 * tick)
	resume()
	if s.run(100 * time.Millisecond); !saved[neighbour.woken.Id] {
		t.Fatal("another namespace's Save was dropped")
	}
	for range 10 {
		flood()
	}
	if len(saved) != len(keys)+1 {
		t.Fatalf("only %d Saves were answered, though the rest were repeated", len(saved))
	}
}
