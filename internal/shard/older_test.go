package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// One second of a shard's writes is lost. An actor that has slept since long before keeps everything.
func TestAShortRollbackSparesASleeper(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	s.say(h, &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(30 * time.Second)
	old := maps.Clone(s.leaders[0].t.Reader.(memory))
	s.run(time.Second)
	s.leadOn(t, 0, old, true)
	s.run(2 * prologue)
	if w := s.call(0).woken; len(w.Entries) == 0 {
		t.Errorf("erased: lost=%v, though no write was lost at all", w.Lost)
	}
}

// disk is a copy of a datacenter's store, and the wall clock's time when that was made.
type disk struct {
	dc    wire.DC
	data  memory
	taken uint64
}

func (s *backupStage) wall() uint64 { return uint64((s.now - prologue).Milliseconds()) }

func (s *backupStage) copyDisk(dc wire.DC) disk {
	return disk{dc, maps.Clone(s.leaders[dc].t.Reader.(memory)), s.wall()}
}

// putBack waits until the other datacenters have witnessed more than a disk has, and then starts from it.
func (s *backupStage) putBack(d disk) {
	s.run(2 * time.Second)
	s.leadOn(s.T, d.dc, maps.Clone(d.data), true)
	s.run(2 * prologue)
}

// changeLeader goes on from the same store.
func (s *backupStage) changeLeader(dc wire.DC) {
	s.leadOn(s.T, dc, s.leaders[dc].t.Reader.(memory), false)
	s.run(time.Second)
}

// wakeAgain returns the first page that the actor's next generation is given.
func (s *backupStage) wakeAgain(dc wire.DC) *wire.State {
	s.Helper()
	h := s.call(dc)
	s.say(h, &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(10 * tick)
	return s.call(dc).woken
}

// tell saves what a host does once the hook for lost state has succeeded.
func (s *backupStage) tell(h *host) {
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte(wire.OlderKey), Deleted: true}},
	})
	s.run(10 * tick)
}

func entryOf(entries []*wire.Entry, key string) []byte {
	for _, e := range entries {
		if string(e.Key) == key {
			return e.Value
		}
	}
	return nil
}

func markOf(entries []*wire.Entry) uint64 {
	if value := entryOf(entries, wire.OlderKey); value != nil {
		return lead.ParseNumber(value)
	}
	return 0
}

// wantOlder requires state that was filled with a byte, and is said to be complete up to shortly before a disk was copied.
func (s *backupStage) wantOlder(entries []*wire.Entry, with byte, d disk) {
	s.Helper()
	if value := entryOf(entries, "u0"); len(value) == 0 || value[0] != with {
		s.Fatalf("wrong state: it starts with %.1q, and not %d", value, with)
	}
	if mark := markOf(entries); mark > d.taken || mark+600 < d.taken || mark == 0 {
		s.Fatalf("not told: the state is marked with the time %d, and the disk is from %d", mark, d.taken)
	}
}

// newRollbackStage has lost the write of 2s, and kept that of 1s.
func newRollbackStage(t *testing.T, beforePuttingBack func(*backupStage)) (*backupStage, disk) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(3 * time.Second)
	old := s.copyDisk(0)
	s.write(s.call(0), 2, savedPages)
	beforePuttingBack(s)
	s.putBack(old)
	return s, old
}

func TestOlderStateStaysMarkedUntilItsActorIsTold(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage) wire.DC{
		"at once":         func(*backupStage) wire.DC { return 0 },
		"another leader":  func(s *backupStage) wire.DC { s.changeLeader(0); return 0 },
		"a move":          func(s *backupStage) wire.DC { s.change(wire.Op_MOVE); return 1 },
		"a second loss":   func(s *backupStage) wire.DC { s.putBack(s.copyDisk(0)); return 0 },
		"a wake and loss": func(s *backupStage) wire.DC { s.call(0); s.putBack(s.copyDisk(0)); return 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s, old := newRollbackStage(t, func(*backupStage) {})
			home := story(s)
			if got := s.leaders[home].home.Inspect(s.leaders[home].dir.Binding(savedKey), nil, 1); got.StateLost || got.StateAsOf == 0 {
				t.Errorf("an inspection shows lost: %v, as of %d", got.StateLost, got.StateAsOf)
			}
			_, bundle := s.backUp(home, func() {})
			s.wantOlder(bundle.Actors[0].Entries, 1, old)
			woken := s.wakeAgain(home)
			s.wantOlder(woken.Entries, 1, old)
			if woken.Restored || slices.ContainsFunc(woken.Entries, func(e *wire.Entry) bool { return e.Key[0] == wire.ConnectionPrefix }) {
				t.Error("the state has a connection from before the loss, or is said to be from a backup")
			}

			s.tell(s.call(home))
			if mark := markOf(s.wakeAgain(home).Entries); mark != 0 {
				t.Fatalf("told twice, of %d", mark)
			}
			s.run(time.Second)
			later := s.copyDisk(home)
			s.putBack(later)
			s.wantOlder(s.call(home).woken.Entries, 1, later)
		})
	}
}

func TestAnAlarmOutlivesARollback(t *testing.T) {
	s, old := newRollbackStage(t, func(*backupStage) {})
	var rung *host
	s.onRing = func(h *host, _ *wire.Ring) { rung = h }
	if s.run(time.Minute); rung == nil {
		t.Fatal("lost alarm")
	}
	s.wantOlder(rung.woken.Entries, 1, old)
}

func TestAShardRemembersItsLosses(t *testing.T) {
	s, old := newRollbackStage(t, func(*backupStage) {})
	for range 20 {
		s.putBack(s.copyDisk(0))
	}
	s.changeLeader(0)
	losses := s.leaders[0].Losses().Losses
	if last := losses[len(losses)-1]; last.Number != 21 || len(losses) != 21 || last.FoundAt <= last.CompleteUntil {
		t.Errorf("of %d losses the last is {%v}", len(losses), last)
	}
	s.wantOlder(s.call(0).woken.Entries, 1, old)
}

func TestARollbackLeavesNoStateOfAnActorThatLeft(t *testing.T) {
	for _, op := range []wire.Op{wire.Op_MOVE, wire.Op_DESTROY} {
		s, _ := newRollbackStage(t, func(s *backupStage) { s.change(op) })
		s.leaders[0].t.Scan(lead.States, "", nil, func(key, _ []byte) bool {
			t.Fatalf("after a %v, %q is left", op, key)
			return false
		})
	}
}

// b's disks go back to each moment of a move to b.
func TestARollbackKeepsAnArrivalOnlyIfItIsWhole(t *testing.T) {
	newMove := func() *backupStage {
		s := newBackupStage(t)
		b := s.leaders[0].dir.Binding(savedKey)
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
			Body: &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 7}})
		return s
	}
	for pages := 1; pages <= savedPages; pages++ {
		s := newMove()
		for s.pagesIn(1) < pages {
			s.run(tick)
		}
		if s.pagesIn(1) != pages || s.leaders[1].dir.Binding(savedKey).Home == 1 {
			t.Fatalf("the test missed the moment at which %d pages had arrived", pages)
		}
		s.putBack(s.copyDisk(1))
		call := s.call
		if pages < savedPages {
			call = s.callOnceReleased
		}
		woken := call(1).woken
		if pages == savedPages && (s.pagesIn(1) != pages || markOf(woken.Entries) == 0) {
			t.Error("a whole copy is erased, or not marked")
		} else if pages < savedPages && (len(woken.Entries) > 0 || !woken.Lost) {
			t.Errorf("torn state: a host is given %d pages of %d", pages, savedPages)
		}
	}
}

// The posts that follow a rollback would otherwise reuse the numbers of those that it lost.
func TestARollbackEndsAnOutbox(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Outbox: &wire.Outbox{Epoch: 1, Next: 1, Parties: []string{"p"}, Posts: []*wire.Post{{}}},
	})
	s.run(10 * tick)
	s.putBack(s.copyDisk(0))
	for channel := range uint64(2) { // before the actor has woken, and after
		follow := &wire.Follow{Channel: 1 + channel, Seq: 1, Party: "p", Key: savedKey, Id: h.woken.Id, Epoch: 1, From: 1}
		if push := s.ask(0, follow).(*wire.Push); !push.Gone {
			t.Fatalf("a socket goes on from the past: {%v}", push)
		}
		s.call(0)
	}
}

func TestOnlyANewerBackupReplacesOlderState(t *testing.T) {
	t.Parallel()
	backUpNow := func(s *backupStage) {
		s.header, s.bundle = s.backUp(0, func() {})
		s.header.Taken = s.wall()
	}
	s, old := newRollbackStage(t, func(*backupStage) {})
	s.wantVerdict(1, wire.Verdict_NEWER)
	backUpNow(s) // of the same older state
	s.wantVerdict(2, wire.Verdict_NEWER)
	s.wantOlder(s.call(0).woken.Entries, 1, old)

	s, _ = newRollbackStage(t, backUpNow)
	s.tell(s.call(0))
	s.write(s.call(0), 3, 1)
	s.wantVerdict(1, wire.Verdict_WRITTEN_SINCE)

	s, old = newRollbackStage(t, backUpNow)
	s.tell(s.call(0)) // a hook that changes nothing
	newerHeader, newerBundle := s.header, s.bundle
	backUpNow(s) // of the older state, though it has no mark
	s.wantOlder(s.bundle.Actors[0].Entries, 1, old)
	s.wantVerdict(1, wire.Verdict_NEWER)
	s.header, s.bundle = newerHeader, newerBundle
	s.wantVerdict(2, wire.Verdict_RESTORED)
	s.wantOlder(s.call(0).woken.Entries, 2, disk{taken: s.header.Taken})

	s, _ = newRollbackStage(t, backUpNow)
	if s.hold(true); s.call(0) != nil {
		t.Fatal("not held")
	}
	s.hold(false)
	s.restore(3, savedPages-1)
	s.run(wire.MaxTimeout)
	s.wantPages(1, savedPages)
	s.clusterVersion = wire.Version1 // which writes in place
	s.restore(1, savedPages-1)
	if s.run(wire.MaxTimeout); s.call(0) != nil {
		t.Fatal("erased: an actor starts afresh, since a restore over its older state was interrupted")
	}
	s.wantVerdict(2, wire.Verdict_RESTORED)
	woken := s.call(0).woken
	s.wantOlder(woken.Entries, 2, disk{taken: s.header.Taken})
	if !woken.Restored {
		t.Error("the state is not said to be from a backup")
	}
}

// A rejoin finds nothing, and the shard serves on. Only later does a witness show what it lost before that.
func TestALossThatShowsLateIsDatedAtItsRejoin(t *testing.T) {
	s := newBackupStage(t)
	s.run(3 * time.Second)
	atRestart := s.copyDisk(0)
	s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), true)
	s.run(3 * prologue)
	if mark := markOf(s.call(0).woken.Entries); mark != 0 {
		t.Fatal("a restart is taken for a loss")
	}
	s.leaders[0].dir.Witness(s.leaders[0].t.Progress.Seats[0].Beat + 1000)
	s.run(2 * prologue)
	s.wantOlder(s.call(0).woken.Entries, 1, atRestart)
}

// The shard has three replicas, and no other datacenter has heard from it since the date of its disks.
func TestAHostWitnessesTheLossOfOneSave(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	s.run(3 * time.Second)
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two heartbeats to the others
	old := s.copyDisk(0)
	s.write(h, 2, 1)
	s.leadOn(t, 0, old.data, true)
	s.run(2 * prologue)
	s.wantOlder(s.call(0).woken.Entries, 1, old)
}

// The store goes on without one replica, which later returns with more than the others had.
func TestADiskThatReturnsLateDatesTheLossAtItsRejoin(t *testing.T) {
	s := newBackupStage(t)
	s.run(3 * time.Second)
	atRestart := s.copyDisk(0)
	s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), true)
	s.run(3 * prologue)
	cfg := s.leaders[0].t.Config
	cfg.Lost = true
	*s.leaders[0] = *Lead(cfg, s.now)
	s.run(2 * prologue)
	s.wantOlder(s.call(0).woken.Entries, 1, atRestart)
}

// A frozen leader thaws after the others have gone on without it, and writes to its own log. If their disks are lost, that log is the newest.
func TestALeaderThatThawsDoesNotDateItsDiskToThePresent(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	frozenAt, l := s.wall(), s.leaders[0]
	s.now += 5 * time.Second
	l.Settle(s.now)
	if complete := l.t.Progress.CompleteUntil; complete > frozenAt {
		t.Fatalf("the disk claims to be complete until %d, though its leader froze at %d", complete, frozenAt)
	}
}

// e moves an actor to a, whose disks then go back by less than half a second. Only e has heard a later beat, and it is silent.
func TestAMoveThatLostItsCopyIsALoss(t *testing.T) {
	for _, c := range []struct {
		name         string
		pages        int  // that are on the old disk
		decidedLater bool // than the rejoin
	}{
		{name: "no page"},
		{name: "one page", pages: 1},
		{name: "decided after the rejoin", decidedLater: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
			s.onRing = func(*host, *wire.Ring) {}
			s.write(s.call(dcE), 1, savedPages)
			s.run(s.now.Truncate(time.Second) + time.Second + 50*time.Millisecond - s.now) // just after a beat
			s.drops = func(f wire.Frame) bool {
				m, _ := f.Body.(*wire.Consensus)
				_, feed := f.Body.(*wire.Feed)
				return feed || c.decidedLater && m.GetKind() == wire.Consensus_VOTED
			}
			b := s.leaders[dcE].dir.Binding(savedKey)
			s.send(wire.Frame{
				From: wire.NodeAddr(dcE, gatewayNode), To: wire.LeaderAddr(dcE),
				Body: &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: dcA, Token: 7},
			})
			for s.pagesIn(dcA) < c.pages {
				s.run(tick)
			}
			old := s.copyDisk(dcA)
			for !s.leaders[dcB].dir.InFlight(savedKey) {
				s.run(tick)
			}
			s.cut[dcE] = true
			s.drops = func(f wire.Frame) bool {
				_, consensus := f.Body.(*wire.Consensus)
				return c.decidedLater && consensus
			}
			s.leadOn(t, dcA, old.data, true)
			s.run(prologue)
			s.drops = nil
			answered := false
			s.onAnswer = func(m wire.Message) {
				answer, _ := m.(*wire.Answer)
				answered = answered || answer.GetSeq() == 1 && answer.GetGeneration() != 0
			}
			for range 10 { // some of these wait for the decision
				s.send(wire.Frame{
					From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA),
					Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Version: b.Version + 1},
				})
				s.run(time.Second)
			}
			if answered {
				t.Fatal("not told: the actor runs without its state, and no loss is reported")
			}
			s.declareLost(dcB, dcE)
			s.run(prologue)
			s.wantRejoined(dcA, true)
			if woken := s.callOnceReleased(dcA).woken; len(woken.Entries) > 0 || !woken.Lost {
				t.Errorf("not told: the actor has %d entries, and is told of a loss: %v", len(woken.Entries), woken.Lost)
			}
		})
	}
}

// pagesIn counts the full pages of state in a datacenter's store.
func (s *backupStage) pagesIn(dc wire.DC) (n int) {
	s.leaders[dc].t.Scan(lead.States, "", nil, func(_, value []byte) bool {
		n += len(value) / wire.PageBytes
		return true
	})
	return n
}

// The leader reads its clock once for a batch of events. If it freezes in the middle of one, only the wall clock shows it.
func TestALeaderThatFreezesBetweenTwoClocksDoesNotDateItsDiskToThePresent(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	readBeforeFreezing, l := s.now+250*time.Millisecond, s.leaders[0]
	s.now = readBeforeFreezing
	frozenAt := s.wall()
	s.now += 5 * time.Second
	l.Settle(readBeforeFreezing)
	if complete := l.t.Progress.CompleteUntil; complete > frozenAt {
		t.Fatalf("the disk claims to be complete until %d, though its leader froze at %d", complete, frozenAt)
	}
}

// The beat that the host has heard is not yet in Progress, and only in its own record.
func TestAPowerCutAfterASaveIsNoLoss(t *testing.T) {
	s := newStageOfFive(t)
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two saves of Progress
	s.write(s.call(dcA), 2, 1)
	s.cutPower(dcA)
	s.run(2 * prologue)
	s.wantRejoined(dcA, false)
}

func TestAnInspectionShowsNoGenerationThatALossHasUndone(t *testing.T) {
	var seen uint64
	s, _ := newRollbackStage(t, func(s *backupStage) { seen = s.wakeAgain(0).Generation })
	shown := s.ask(0, &wire.Inspect{Seq: 1, Key: savedKey, Id: s.latest().Id}).(*wire.Inspected)
	if shown.Error != nil || shown.Generation < seen {
		t.Fatalf("went back: generation %d has run, and an inspection shows %d, with the error {%v}", seen, shown.Generation, shown.Error)
	}
	if next := s.call(0).woken.Generation; next < shown.Generation {
		t.Errorf("an inspection showed generation %d, and then %d ran", shown.Generation, next)
	}
}
