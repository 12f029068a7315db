package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// knownKillTwice has two hosts die from outside, as by the loss of their machines, each while it owed the actor's caller an answer.
// The actor does nothing to them. It returns when a third host has a session.
func knownKillTwice(s *poisonStage, method string) {
	s.hang(neighbour)
	s.kill()
	s.try(s.hang(neighbour), method)
	s.kill()
}

// P7 and the table "How long faults cost": a host's death costs its actors seconds.
func TestTwoKilledHostsCostAnActorNoMoreThanAMinute(t *testing.T) {
	s := newPoisonStage(t)
	knownKillTwice(s, "add")
	s.run(time.Minute)
	if err := s.route(neighbour, 0).Error; err != nil {
		t.Fatalf("a minute after the last fault: %v", err)
	}
}

// P3: "A call is executed by its actor's current generation, or fails with a retryable error."
// The same process comes back each time, so it was only paused or cut off, and cannot have been killed by the actor.
func TestPausesOfAHostFailNoCallAsNotRetryable(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.crash()
	s.try(s.hang(neighbour), "add")
	s.crash()
	s.run(18 * time.Second)
	s.try(s.hang(neighbour), "add")
	s.crash()
	s.run(time.Minute)
	if err := s.route(neighbour, 0).Error; err != nil {
		t.Fatalf("a minute after the last pause (retryable: %v): %v", err.Retryable(), err)
	}
}

// Alarms: "An alarm is late by about one commit, or by what a fault costs", also "when hosts and leaders die".
func TestAnAlarmRingsThoughTwoHostsWereKilled(t *testing.T) {
	s := newPoisonStage(t)
	rings := 0
	s.onRing = func(*host, *wire.Ring) { rings++ }
	s.route(neighbour, 0)
	alarms := &alarmStage{stage: s.stage}
	alarms.setAlarm(s.host, &wire.Ring{Key: neighbour, Id: s.host.woken.Id, Generation: s.host.woken.Generation}, s.now)
	s.run(100 * time.Millisecond)
	s.kill()
	for s.host.woken.Generation == 1 {
		s.run(100 * time.Millisecond)
	}
	s.try(s.host.woken, "$alarm")
	s.kill()
	rings = 0
	if s.run(2 * time.Minute); rings == 0 {
		t.Fatal("the alarm has not rung two minutes after the last fault")
	}
}

// P6: the hook for lost state "is given the time up to which the state is known to be complete". The backup is taken after a
// loss and before its witness. Every datacenter has heard of that loss by the time of the restore.
func TestARestoreTellsOfALossThatShowedAfterItsBackup(t *testing.T) {
	withLateWitness(t, func(s *backupStage, old disk, show func()) {
		s.header, s.bundle = s.backUp(dcA, func() {})
		s.header.Taken = s.wall()
		show()
		s.wantOlder(s.call(dcA).woken.Entries, 1, old) // the actor itself is told the truth

		s.restartHosts()
		s.wipe()
		s.run(prologue)
		s.wantVerdict(1, wire.Verdict_RESTORED)
		entries := s.call(dcA).woken.Entries
		if value := entryOf(entries, "u0"); len(value) == 0 || value[0] != 1 {
			s.Fatal("the backup should lack the write that was lost")
		}
		if mark := markOf(entries); mark > old.taken {
			s.Fatalf("the state is said to be complete up to %d ms, and lacks a write that was acknowledged at %d ms", mark, old.taken+10)
		}
	})
}

// The nodes of a datacenter come back on empty disks before an operator has set a hold, and a caller reaches the actor.
// Its hook for lost state does nothing, as docs/operations/backup-and-restore.md advises. The backup now has the only
// copy of its acknowledged writes. Either the call must wait, or the restore must still be possible.
func TestACallAfterALossLeavesTheBackupRestorable(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.restartHosts()
	s.wipe()
	if h := s.call(dcA); h != nil {
		h.saves++
		s.say(h, &wire.Save{ // what a host saves for an empty hook, when the call only reads
			Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
			Entries: []*wire.Entry{{Key: []byte("a"), Value: make([]byte, 8)}},
		})
		s.run(10 * tick)
	}
	s.hold(true)
	if verdict := s.restore(1, 2*savedPages); verdict != wire.Verdict_RESTORED {
		t.Fatalf("the actor has saved nothing of its own since the loss, and the restore's verdict is %v", verdict)
	}
}

// An actor that has moved is in two files of a round. The runbook restores the lost datacenter's own file first, and that may be
// the older. The actor has not run in between, so nothing speaks against the newer.
func TestTheNewerOfTwoBackupsPrevails(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	olderHeader, olderBundle := s.header, s.bundle
	s.write(s.call(dcA), 2, savedPages)
	newerHeader, newerBundle := s.backUp(dcA, func() {})
	s.hold(true)
	s.restartHosts()
	s.wipe()

	s.header, s.bundle = olderHeader, olderBundle
	s.wantVerdict(1, wire.Verdict_RESTORED)
	s.header, s.bundle = newerHeader, newerBundle
	verdict := s.restore(2, 2*savedPages)
	s.hold(false)
	if value := entryOf(s.call(dcA).woken.Entries, "u0"); len(value) == 0 || value[0] != 2 {
		t.Fatalf("the actor has the older backup's state, and the newer one's verdict was %v", verdict)
	}
}

// P4: a routine lookup may return a destroyed ID, but only briefly. Here c misses the decision, and a is then out of reach.
// c is not cut off: it has a majority in reach, of which b knows of the destroy.
func TestALookupForgetsADestroyedActorWhileItsHomeIsAway(t *testing.T) {
	for name, homeIsAway := range map[string]bool{"the home is in reach": false, "the home is away": true} {
		t.Run(name, func(t *testing.T) {
			s := newStageOfFive(t)
			id := s.leaders[dcC].dir.Binding(savedKey).Id
			s.drops = func(f wire.Frame) bool { return f.From.DC() == dcC || f.To.DC() == dcC }
			s.change(wire.Op_DESTROY)
			if s.run(3 * time.Second); s.leaders[dcB].dir.Binding(savedKey).Live() {
				t.Fatal("the destroy was not decided")
			}
			s.drops, s.cut[dcA] = nil, homeIsAway
			var answer *wire.Answer
			for range 6 {
				s.run(10 * time.Second)
				answer = s.ask(dcC, &wire.Ask{Seq: 1, Op: wire.Op_LOOKUP, Key: savedKey}).(*wire.Answer)
			}
			if answer.Binding.Live() && answer.Binding.Id == id {
				t.Fatal("the sixth lookup, a minute after the destroy, still returns the destroyed ID")
			}
		})
	}
}

// Nobody asks c about the key, so only catching up can correct its listings. c has been away for a second, or for many.
func TestAMissedCreateIsLearnedWithinSecondsWhileItsMakerIsAway(t *testing.T) {
	for _, away := range []time.Duration{time.Second, 30 * time.Second} {
		s, key := newStageOfFive(t), savedKey+"-new"
		s.drops = func(f wire.Frame) bool { return f.From.DC() == dcC || f.To.DC() == dcC }
		created := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: key, Create: true, Home: dcA}).(*wire.Answer)
		s.run(away)
		s.drops, s.cut[dcA] = nil, true
		if s.run(5 * time.Second); !created.Created || s.leaders[dcC].dir.Binding(key).GetId() != created.Binding.Id {
			t.Errorf("5 s after an absence of %v, c has %v in place of %v", away, s.leaders[dcC].dir.Binding(key), created)
		}
	}
}

// A host's token that has leaked, or a bad deploy, announces 256 KiB of names once. That host is then gone for good.
// The namespace must be able to deploy a new method afterwards.
func TestANamespaceCanAddAMethodAfterABadHostHasGone(t *testing.T) {
	t.Parallel()
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	announce := func(h *host, methods []string) {
		s.say(h, &wire.Heartbeat{Methods: methods, AskedAt: int64(s.now)})
		s.run(10 * tick)
	}
	var junk []string
	for i := range 3000 {
		junk = append(junk, fmt.Sprintf("%sjunk%s%04d", kind, strings.Repeat("x", 50), i))
	}
	for i := range 900 { // short ones fill what is left
		junk = append(junk, fmt.Sprint(kind, "z", i))
	}
	for part := range 2 {
		bad := &host{addr: wire.HostAddr(uint64(1000 + part)), dc: dcA}
		s.hosts[bad.addr] = bad
		for i := range junk {
			junk[i] += fmt.Sprint(part)
		}
		announce(bad, junk)
		s.say(bad, &wire.Heartbeat{Gone: true})
		s.run(10 * time.Second)
		delete(s.hosts, bad.addr)
	}
	s.run(2 * time.Minute)

	good := &host{addr: wire.HostAddr(2000), dc: dcA}
	s.hosts[good.addr] = good
	method := "a_method_of_the_next_deploy_that_has_a_long_name_of_many_letters"
	for range 4 {
		announce(good, []string{kind + "add", kind + method})
		s.run(500 * time.Millisecond)
	}
	answer := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "new", Method: method, Create: true, Home: dcA}).(*wire.Answer)
	if answer.Error != nil {
		t.Fatalf("a running host has the method, and its call fails (retryable: %v): %v", answer.Error.Retryable(), answer.Error)
	}
}

// The good host starts while a bad one still fills the list, and is not restarted.
func TestARunningHostGetsItsMethodsListedOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	s := newBackupStage(t)
	s.run(6 * time.Second)
	var junk []string
	for i := range 2800 {
		junk = append(junk, fmt.Sprintf("default/junk/%s%04d", strings.Repeat("x", 80), i))
	}
	method, badRuns := strings.Repeat("m", 100), true
	s.homeEvery(500*time.Millisecond, func() {
		beat := func(host uint64, methods ...string) {
			s.deliver(wire.Frame{From: wire.HostAddr(host), To: wire.LeaderAddr(0), Body: &wire.Heartbeat{Methods: methods, AskedAt: int64(s.now)}}, tick)
		}
		if badRuns {
			beat(1000, junk...)
		}
		beat(1001, "default/next/"+method)
	})
	call := func() *wire.Error {
		return s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: "default/next/k", Method: method, Create: true, Home: dcA}).(*wire.Answer).Error
	}
	s.run(2 * time.Second)
	if err := call(); err.GetCode() != wire.CodeNoHost || !strings.Contains(err.Detail, "has been full") {
		t.Fatalf("a method that a running host has, and that the list has no room for: %v", err)
	}
	if s.run(20 * time.Second); s.leaders[dcA].dir.NeedMethod(dcA, "default/junk/k", strings.TrimPrefix(junk[0], "default/junk/")) != nil {
		t.Fatal("a running host has lost a method")
	}

	badRuns = false
	s.run(10 * time.Second)
	if err := call(); err != nil {
		t.Fatalf("the bad host has gone, and the call fails: %v", err)
	}
	if s.leaders[dcB].dir.NeedMethod(dcA, "default/next/k", method) != nil || s.leaders[dcA].dir.NeedMethod(dcA, savedKey, "") != nil {
		t.Error("another datacenter lacks the new method, or one that is in use has gone")
	}
	s.changeLeader(dcA)
	s.run(3 * time.Second)
	if err := call(); err != nil {
		t.Fatalf("under the next leader: %v", err)
	}
}

// The method's hosts are all down when a bad host fills the list. That is a fault, and must give no final error.
func TestAMethodThatHasMadeRoomIsNotRefusedForGood(t *testing.T) {
	s := newBackupStage(t)
	method := strings.Repeat("m", 100)
	beat := func(host uint64, methods ...string) {
		s.deliver(wire.Frame{From: wire.HostAddr(host), To: wire.LeaderAddr(0), Body: &wire.Heartbeat{Methods: methods, AskedAt: int64(s.now)}}, tick)
	}
	beat(1000, "default/down/"+method)
	s.run(10 * time.Second)
	if err := s.leaders[dcA].dir.NeedMethod(dcA, "default/mistyped/k", ""); err.GetCode() != wire.CodeUnknownName {
		t.Fatalf("a mistyped name, while the list has room: %v", err)
	}
	for host := range uint64(2) { // each fits, once the methods before it have made room
		var junk []string
		for i := range 1400 + 1290*host {
			junk = append(junk, fmt.Sprintf("default/junk/%s%d%04d", strings.Repeat("x", 79), host, i))
		}
		beat(1001+host, junk...)
		s.run(20 * time.Second)
	}
	check := func(when string) {
		t.Helper()
		for _, asked := range []wire.DC{dcA, dcB} {
			err := s.leaders[asked].dir.NeedMethod(dcA, "default/down/k", method)
			if err == nil {
				t.Fatalf("%s, the method is still listed", when)
			}
			if !err.Retryable() {
				t.Fatalf("%s, a method whose hosts are down gets a final error: %v", when, err)
			}
		}
		if err := s.leaders[dcA].dir.NeedMethod(dcA, "other/mistyped/k", ""); err.GetCode() != wire.CodeUnknownName {
			t.Fatalf("%s, another namespace's mistyped name: %v", when, err)
		}
	}
	check("at first")
	s.changeLeader(dcA)
	s.run(3 * time.Second)
	check("under the next leader")
}
