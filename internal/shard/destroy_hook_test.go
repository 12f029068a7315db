package shard

import (
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A rejoin ends every session, and a host gets its next at its next heartbeat. It is alive all the while.
func TestADestroyJustAfterARejoinRunsItsHook(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"a second later": time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			skipped, tries := 0, 0
			for phase := time.Duration(0); phase < hosting.HeartbeatEvery; phase += 50 * time.Millisecond {
				s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Hour, Destroys: true}), false
				s.handle = func(c *hosting.Call) []byte {
					ran = ran || c.Request.Method == hosting.HookDestroy
					c.Put("k", []byte("v"))
					return nil
				}
				if err := s.invoke("k", "add"); err != nil {
					t.Fatal(err)
				}
				s.run(time.Second + phase)
				s.cutPower(0)
				s.attach()
				for s.leaders[0].Waiting() != nil {
					s.run(tick)
				}
				s.wantRejoined(0, false)
				s.run(wait)
				for s.destroy("k") != nil { // a gateway repeats it
				}
				if tries++; !ran {
					skipped++
				}
			}
			if skipped > 0 {
				t.Errorf("%d of %d destroys were acknowledged without their hook, although the actor's host was alive", skipped, tries)
			}
		})
	}
}

// A leader that has been paused ends its sessions before it reads the heartbeats that are waiting for it.
func TestADestroyRunsItsHookThoughItsHostWasJustTakenForDead(t *testing.T) {
	for unread, want := range map[time.Duration]bool{3600 * time.Millisecond: true, 5 * time.Second: true, time.Hour: false} {
		s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Hour, Destroys: true}), false
		s.handle = func(c *hosting.Call) []byte {
			ran = ran || c.Request.Method == hosting.HookDestroy
			return nil
		}
		if err := s.invoke("k", "add"); err != nil {
			t.Fatal(err)
		}
		s.run(10 * time.Second)
		s.unreadUntil = s.now + unread
		s.run(2 * time.Second)
		b := s.leaders[0].dir.Binding(kind + "k")
		s.send(wire.Frame{
			From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
			Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7},
		})
		s.run(wire.MaxTimeout)
		if destroyed := s.leaders[0].dir.Binding(b.Key).Destroyed; !destroyed || ran != want {
			t.Errorf("with the host unheard for %v, whether the actor was destroyed is %t, and whether its hook ran is %t", unread, destroyed, ran)
		}
	}
}

// A host that is restarted in good order ends its session itself.
func TestADestroyRunsItsHookAcrossARestartOfItsOnlyHost(t *testing.T) {
	for away, want := range map[time.Duration]bool{2 * time.Second: true, time.Hour: false} {
		s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Second, Destroys: true}), false
		s.handle = func(c *hosting.Call) []byte {
			ran = ran || c.Request.Method == hosting.HookDestroy
			return nil
		}
		if err := s.invoke("k", "add"); err != nil {
			t.Fatal(err)
		}
		s.run(10 * time.Second)
		s.unreadUntil = s.now + away
		s.run(10 * tick)
		s.send(wire.Frame{From: s.config.Addr, To: wire.LeaderAddr(0), Body: &wire.Heartbeat{Gone: true}})
		s.run(100 * time.Millisecond)
		b := s.leaders[0].dir.Binding(kind + "k")
		s.send(wire.Frame{
			From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
			Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7},
		})
		s.run(5 * time.Second)
		if destroyed := s.leaders[0].dir.Binding(b.Key).Destroyed; !destroyed || ran != want {
			t.Errorf("with no host for %v, whether the actor was destroyed is %t, and whether its hook ran is %t", away, destroyed, ran)
		}
	}
}

// pause stops every process. All that was on its way arrives that much later.
func (s *stage) pause(length time.Duration) {
	later := map[time.Duration][]func(){}
	for at, events := range s.inFlight {
		later[at+length] = events
	}
	s.inFlight, s.now = later, s.now+length
}

// The host is back within a second, but its paused node cannot let it in.
func TestADestroyRunsItsHookIfItsOnlyHostRestartsWhileTheLeaderIsPaused(t *testing.T) {
	for unread, want := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Second, Destroys: true}), false
		s.handle = func(c *hosting.Call) []byte {
			ran = ran || c.Request.Method == hosting.HookDestroy
			return nil
		}
		if err := s.invoke("k", "add"); err != nil {
			t.Fatal(err)
		}
		s.run(10 * time.Second)
		s.unreadUntil = s.now + unread
		s.run(10 * tick)
		s.send(wire.Frame{From: s.config.Addr, To: wire.LeaderAddr(0), Body: &wire.Heartbeat{Gone: true}})
		s.run(100 * time.Millisecond)
		b := s.leaders[0].dir.Binding(kind + "k")
		s.send(wire.Frame{
			From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
			Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7},
		})
		s.run(500 * time.Millisecond)
		s.pause(3200 * time.Millisecond)
		s.unreadUntil += 3200 * time.Millisecond
		s.run(5 * time.Second)
		if !want { // the wait has outlasted the request
			if err := s.destroy("k"); err != nil {
				t.Fatal(err)
			}
		}
		if destroyed := s.leaders[0].dir.Binding(b.Key).Destroyed; !destroyed || ran != want {
			t.Errorf("with the host unheard for %v besides the pause, whether the actor was destroyed is %t, and whether its hook ran is %t", unread, destroyed, ran)
		}
	}
}

func TestADestroyRunsItsHookUnderAQuarantineForAnotherMethod(t *testing.T) {
	for method, want := range map[string]bool{"add": true, wire.MethodDestroy: false} {
		s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Second, Destroys: true}), false
		s.handle = func(c *hosting.Call) []byte {
			ran = ran || c.Request.Method == hosting.HookDestroy
			return nil
		}
		if err := s.invoke("k", "add"); err != nil {
			t.Fatal(err)
		}
		s.run(5 * time.Second)
		disk, until := s.diskOf(0), int64(time.Hour)
		disk[string(rune(lead.Suspects))+kind+"k"] = wire.Marshal(&wire.Suspect{
			Key: kind + "k", Method: method, Crashes: 3, QuarantinedUntil: until, AlarmsWaitUntil: until, Expires: until,
		})
		s.electOn(0, disk)
		s.attach()
		s.run(5 * time.Second)
		if s.route("k").Error == nil {
			t.Fatal("the actor is not quarantined")
		}
		if err := s.destroy("k"); err != nil || ran != want {
			t.Errorf("under a quarantine for %s, the destroy got {%v}, and its hook ran: %v", method, err, ran)
		}
	}
}

// As when a deploy's first new host dies, or a backup is restored where the deploy has yet to begin.
func TestADestroyWaitsForAHostOfItsActorsVersion(t *testing.T) {
	for name, c := range map[string]struct{ hookedOld, hookedNew bool }{
		"both versions have the hook": {true, true}, "the new version added it": {false, true}, "neither has it": {},
	} {
		t.Run(name, func(t *testing.T) {
			s := &backupStage{stage: newStage(t, 3), T: t}
			hosts := []*host{s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]}
			deploy := func(version uint64, hooked bool) {
				for _, h := range hosts {
					h.hooked = hooked
					s.deploy(h, version)
				}
				s.run(6 * time.Second)
			}
			deploy(2, c.hookedNew)
			b := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "k", Create: true}).(*wire.Answer).Binding
			destroy := func() *wire.Error {
				return s.ask(0, &wire.Ask{Seq: 2, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7}).(*wire.Answer).Error
			}
			deploy(1, c.hookedOld)
			err := destroy()
			if !c.hookedNew {
				if err != nil {
					t.Fatalf("a destroy that needs no host got %v", err)
				}
				return
			}
			if err.GetCode() != wire.CodeNoHost || !s.leaders[0].dir.Binding(b.Key).Live() {
				t.Fatalf("with only older hosts, which may not run the hook, a destroy got %v", err)
			}
			deploy(3, true)
			if err := destroy(); !hosts[0].askedForHook && !hosts[1].askedForHook {
				t.Errorf("with newer hosts a destroy got %v, and did not ask for its hook", err)
			}
		})
	}
}

// The hook must wait for the restore, and a restore waits for any other change of its actor.
func TestADestroyOfAHeldActorDoesNotBlockItsRestore(t *testing.T) {
	s := newBackupStage(t)
	for _, h := range s.hosts {
		s.deploy(h, 1)
		h.hooked = true
	}
	s.wipe()
	b := s.leaders[dcA].dir.Binding(savedKey)
	destroy := &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 7}
	began := s.now
	if err := s.ask(dcA, destroy).(*wire.Answer).Error; err.GetCode() != wire.CodeHeld || err.Maybe || s.now-began > time.Second {
		t.Errorf("not refused as held: after %v the destroy gets {%v}", s.now-began, err)
	}

	tryAgain := func() {
		s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: destroy})
		s.run(time.Second)
	}
	tryAgain()
	s.wantVerdict(1, wire.Verdict_RESTORED)

	tryAgain()
	for _, h := range s.hosts {
		if h.askedForHook {
			return
		}
	}
	t.Fatal("after the restore, no host is asked for the hook")
}

func TestAHeldActorWithNoHookCanBeDestroyed(t *testing.T) {
	s := newBackupStage(t)
	s.wipe()
	s.run(10 * time.Second)
	if s.change(wire.Op_DESTROY); s.leaders[dcA].dir.Binding(savedKey).Live() {
		t.Fatal("not destroyed")
	}
}

func (s *backupStage) hookAllHosts() {
	for _, h := range s.hosts {
		s.deploy(h, 1)
		h.hooked = true
	}
}

func (s *backupStage) destroyIn(dc wire.DC) *wire.Ask {
	b := s.leaders[dc].dir.Binding(savedKey)
	return &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Home: dc, Token: 7}
}

func TestADestroyOfAnOrphanIsHeldForItsRestore(t *testing.T) {
	s := newBackupStage(t)
	s.hookAllHosts()
	s.cut[dcA] = true
	s.run(prologue)
	s.declareLost(1, dcA)
	s.ask(1, s.destroyIn(1)) // which has it adopted
	if err := s.ask(1, s.destroyIn(1)).(*wire.Answer).Error; err.GetCode() != wire.CodeHeld || !s.latest().Live() {
		t.Fatalf("the destroy gets {%v}", err)
	}
}

func TestAHoldThatComesDuringADestroyEndsIt(t *testing.T) {
	s := newBackupStage(t)
	s.hookAllHosts()
	s.putBack(s.copyDisk(dcA))
	for _, h := range s.hosts {
		h.draining = true // so that the hook has to wait
	}
	s.run(time.Second)
	repeat := func() {
		s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: s.destroyIn(dcA)})
		s.run(time.Second)
	}
	repeat()
	s.hold(true)
	for range 7 {
		repeat()
	}
	began := s.now
	if err := s.ask(dcA, s.destroyIn(dcA)).(*wire.Answer).Error; err.GetCode() != wire.CodeHeld || s.now-began > time.Second {
		t.Fatalf("after %v the destroy gets {%v}", s.now-began, err)
	}
}

// A suspension disconnects hosts that are alive. They need a moment to return, unless an operator has revoked their subject.
func TestADestroyInASuspendedNamespaceSkipsNoHook(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hooked, hostsReturn bool }{
		"it has no hook":    {},
		"its hosts return":  {hooked: true, hostsReturn: true},
		"they are kept out": {hooked: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			if c.hooked {
				s.hookAllHosts()
				s.run(time.Second)
			}
			h := s.call(dcA)
			s.run(time.Second)
			suspended, resumedAt := true, time.Duration(0)
			s.leaders[dcA].t.Suspension = func(string) (bool, time.Duration) { return suspended, resumedAt }
			for _, h := range s.hosts {
				h.frozen = true
			}
			s.run(20 * time.Second)
			err := s.ask(dcA, s.destroyIn(dcA)).(*wire.Answer).Error
			if c.hooked {
				if err.GetCode() != wire.CodeSuspended || err.Maybe || !s.latest().Live() {
					t.Fatalf("skipped the hook: the destroy gets {%v}", err)
				}
				suspended, resumedAt = false, s.now
				s.after(time.Second, func() { h.frozen = !c.hostsReturn })
				s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: s.destroyIn(dcA)})
				s.run(5 * time.Second)
			}
			if h.askedForHook != c.hostsReturn {
				t.Fatalf("skipped the hook: whether the host was asked for it is %t", h.askedForHook)
			}
			if !c.hostsReturn && s.latest().Live() { // the stage's hosts never finish a hook
				t.Fatal("not destroyed")
			}
		})
	}
}

func TestAHeldActorWhoseHostsHaveGoneCanBeDestroyed(t *testing.T) {
	s := newBackupStage(t)
	s.hookAllHosts()
	s.wipe()
	for _, h := range s.hosts {
		h.frozen = true
	}
	s.run(20 * time.Second)
	if s.change(wire.Op_DESTROY); s.latest().Live() {
		t.Fatal("not destroyed")
	}
}

// Such a destroy outlasts its request. If the home gave up on it, the actor could never be destroyed.
func TestADestroyWaitsForASlowHookForWaking(t *testing.T) {
	for wake, want := range map[time.Duration]bool{2500 * time.Millisecond: true, 9900 * time.Millisecond: true, time.Hour: false} {
		s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Hour, Wakes: true, Destroys: true}), false
		s.takes = map[string]time.Duration{hosting.HookWake: wake, hosting.HookDestroy: 1900 * time.Millisecond}
		s.handle = func(c *hosting.Call) []byte {
			ran = ran || c.Request.Method == hosting.HookDestroy
			return nil
		}
		s.begin(s.route("k"), "add") // a hook that hangs runs twice: for this call, and then for the destroy
		s.run(100 * time.Millisecond)
		b := s.leaders[0].dir.Binding(kind + "k")
		s.send(wire.Frame{
			From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
			Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7},
		})
		s.run(25 * time.Second)
		if destroyed := s.leaders[0].dir.Binding(b.Key).Destroyed; !destroyed || ran != want {
			t.Errorf("with a hook for waking of %v, whether the actor was destroyed is %t, and whether its hook ran is %t", wake, destroyed, ran)
		}
	}
}

func TestASlowDestroyKeepsOnlyTheRequestsThatStillWait(t *testing.T) {
	s := newHomeStage(t, &hosting.Kind{SleepAfter: time.Hour, Wakes: true, Destroys: true})
	s.takes = map[string]time.Duration{hosting.HookWake: 9 * time.Second}
	s.handle = func(*hosting.Call) []byte { return nil }
	b := s.route("k").Binding
	ask := func(op wire.Op, token uint64) {
		s.send(wire.Frame{
			From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
			Body: &wire.Ask{Seq: 1, Op: op, Key: b.Key, Id: b.Id, Version: b.Version, Token: token},
		})
	}
	ask(wire.Op_DESTROY, 7)
	s.run(3 * time.Second)
	before := s.leaders[0].home.Pending()
	for range 50 {
		ask(wire.Op_CALL, 0)
		ask(wire.Op_RESCHEDULE, 8)
	}
	s.run(askLife - 100*time.Millisecond)
	if held := s.leaders[0].home.Pending() - before; held != 100 {
		t.Errorf("the home holds %d of 100 requests that have not expired", held)
	}
	s.run(time.Second)
	if held := s.leaders[0].home.Pending() - before; held != 0 {
		t.Errorf("the home holds %d requests that have expired", held)
	}
}

// A node that may have missed a revocation drops the heartbeats of hosts that are alive, while its shards still lead.
func TestADestroyWaitsWhileItsLeadersNodeIsNotCurrent(t *testing.T) {
	t.Parallel()
	for name, hostsReturn := range map[string]bool{"its hosts return": true, "they have died": false} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.hookAllHosts()
			s.run(time.Second)
			h := s.call(dcA)
			s.run(time.Second)
			currentAt := s.now + time.Hour
			s.leaders[dcA].t.Suspension = func(string) (bool, time.Duration) { return false, min(s.now, currentAt) }
			for _, h := range s.hosts {
				h.frozen = true
			}
			destroy := func(wait time.Duration) {
				s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: s.destroyIn(dcA)})
				s.run(wait)
			}
			s.run(20 * time.Second)
			if destroy(20 * time.Second); !s.latest().Live() {
				t.Fatal("skipped the hook while the node was not current")
			}
			currentAt = s.now
			s.after(time.Second, func() { h.frozen = !hostsReturn })
			destroy(5 * time.Second)
			if h.askedForHook != hostsReturn || !hostsReturn && s.latest().Live() { // the stage's hosts never finish a hook
				t.Fatalf("whether the host was asked for the hook is %t, and whether the actor lives is %t", h.askedForHook, s.latest().Live())
			}
		})
	}
}
