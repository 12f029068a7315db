package shard

import (
	"slices"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// unheardAudience is an audience with one follower, whose host may be kept from hearing of commits.
type unheardAudience struct {
	*audience
	*testing.T
	unheard bool
	ping    uint64
}

func newUnheardAudience(t *testing.T) *unheardAudience {
	a := &unheardAudience{audience: newAudience(t), T: t}
	a.parties = []string{party}
	a.listen()
	a.post("", 1)
	a.followFrom(1)
	a.homeEvery(500*time.Millisecond, func() {
		a.ping++
		a.leaders[0].Receive(a.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Follow{Channel: a.channels, Seq: a.ping}})
	})
	a.unheard = true
	return a
}

func (a *unheardAudience) listen() {
	a.leaders[0].t.Transmit = func(f wire.Frame) {
		switch m := f.Body.(type) {
		case *wire.Push:
			a.pushes = append(a.pushes, m)
		case *wire.Saved, *wire.Witness:
			if !a.unheard || f.To != a.host.addr {
				a.send(f)
			}
		default:
			a.send(f)
		}
	}
}

func (a *unheardAudience) followFrom(number uint64) {
	a.ping = 1
	if answer := a.follow(number); answer.Gone {
		a.Fatalf("a Follow is answered with {%v}", answer)
	}
}

func (a *unheardAudience) pushed() (numbers []uint64) {
	for _, m := range a.pushes {
		for _, post := range m.Posts {
			numbers = append(numbers, post.Number)
		}
	}
	return numbers
}

func (a *unheardAudience) wantWithheld() {
	a.Helper()
	if a.run(time.Second); len(a.pushed()) > 0 {
		a.Fatalf("unwitnessed: the posts %v left, and their host has not heard of the commit", a.pushed())
	}
}

func (a *unheardAudience) wantPushedWithin(limit time.Duration, want ...uint64) {
	a.Helper()
	if a.run(limit); !slices.Equal(a.pushed(), want) {
		a.Fatalf("not delivered: the posts %v left, and not %v", a.pushed(), want)
	}
}

func TestAPostWaitsUntilItsHostHasHeardOfTheCommit(t *testing.T) {
	for name, meanwhile := range map[string]func(*unheardAudience){
		"a follower that has caught up": func(*unheardAudience) {},
		"one that follows again":        func(a *unheardAudience) { a.followFrom(1) },
		"one that follows the next leader": func(a *unheardAudience) {
			s := &backupStage{stage: a.stage, T: a.T}
			s.electOn(0, s.diskOf(0))
			a.listen()
			a.followFrom(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newUnheardAudience(t)
			a.post("", 1)
			a.post("", 1)
			committed := a.leaders[0].t.StoredBeat()
			meanwhile(a)
			a.wantWithheld()
			a.unheard = false
			a.wantPushedWithin(600*time.Millisecond, 1, 2)
			if a.host.beat < committed {
				t.Errorf("unwitnessed: the host has the beat %d, and the posts were saved at %d", a.host.beat, committed)
			}
			a.post("", 1)
			a.wantPushedWithin(0, 1, 2, 3)
		})
	}
}

func TestAFollowerCatchesUpOnlyToAPostThatIsWithheld(t *testing.T) {
	a := newUnheardAudience(t)
	a.post("", 1)
	a.followFrom(0)
	if a.run(time.Second); !slices.Equal(a.pushed(), []uint64{0}) {
		t.Fatalf("unwitnessed: the posts %v left", a.pushed())
	}
	a.unheard = false
	a.wantPushedWithin(600*time.Millisecond, 0, 1)
}

func TestAPostLeavesThoughItsHostNeverHearsOfTheCommit(t *testing.T) {
	change := func(op wire.Op) func(*unheardAudience) {
		return func(a *unheardAudience) {
			b := a.leaders[0].dir.Binding(a.host.woken.Key)
			a.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
				Seq: 1, Op: op, Key: b.Key, Id: b.Id, Version: b.Version, Home: 1, Token: 7,
			}})
		}
	}
	for name, c := range map[string]struct {
		then   func(*unheardAudience)
		within time.Duration
	}{
		"the host dies":            {func(a *unheardAudience) { a.host.frozen = true }, 3200 * time.Millisecond},
		"the host leaves":          {func(a *unheardAudience) { a.say(a.host, &wire.Heartbeat{Gone: true}) }, 10 * tick},
		"it sends only heartbeats": {func(*unheardAudience) {}, 13 * time.Second},
		"the actor moves":          {change(wire.Op_MOVE), time.Second},
		"the actor is destroyed":   {change(wire.Op_DESTROY), time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			a := newUnheardAudience(t)
			a.post("", 1)
			a.wantWithheld()
			c.then(a)
			a.wantPushedWithin(c.within, 1)
		})
	}
}

// A destroy erases the posts, and its close says nothing of any that were missed.
func TestAnEarlierLeadersPostsLeaveBeforeADestroy(t *testing.T) {
	a := newUnheardAudience(t)
	a.post("", 1)
	s := &backupStage{stage: a.stage, T: t}
	s.electOn(0, s.diskOf(0))
	a.listen()
	a.followFrom(1)
	a.wantWithheld()
	b := a.leaders[0].dir.Binding(a.host.woken.Key)
	a.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
		Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7,
	}})
	a.run(4 * time.Second)
	end := slices.IndexFunc(a.pushes, func(m *wire.Push) bool { return m.Binding.GetDestroyed() })
	if end < 0 {
		t.Fatal("the follower is not told of the destroy")
	}
	a.pushes = a.pushes[:end]
	a.wantPushedWithin(0, 1)
}

func TestTheNextHostsPostDoesNotOvertakeOneThatIsWithheld(t *testing.T) {
	a := newUnheardAudience(t)
	a.post("", 1)
	first, b := a.host, a.leaders[0].dir.Binding(a.host.woken.Key)
	a.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
		Seq: 1, Op: wire.Op_RESCHEDULE, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7,
	}})
	a.wantWithheld()
	for _, h := range a.hosts {
		if h != first && h.woken != nil {
			a.host = h
		}
	}
	a.unheard = false
	a.post("", 1)
	a.wantPushedWithin(0, 1, 2)
	a.wantPushedWithin(time.Second, 1, 2)
}

func TestPostsThatAreWithheldCountAsSavesThatWait(t *testing.T) {
	a := newUnheardAudience(t)
	taken, send := 0, a.leaders[0].t.Transmit
	a.leaders[0].t.Transmit = func(f wire.Frame) {
		if _, saved := f.Body.(*wire.Saved); saved {
			taken++
		}
		send(f)
	}
	for range 20 {
		a.post("", 1<<20)
	}
	if taken > 9 {
		t.Errorf("unbounded: the leader holds %d MiB of posts for a host that does not answer", taken)
	}
}

// Callers repeat an inspection every second, and may give it up and make another.
func TestInspectionsThatWaitForAHostAreBounded(t *testing.T) {
	a := newUnheardAudience(t)
	a.save(nil, &wire.Entry{Key: []byte{wire.UserPrefix}, Value: make([]byte, 1<<20)})
	shown, refused := 0, 0
	a.onAnswer = func(m wire.Message) {
		if answer, ok := m.(*wire.Inspected); ok && answer.Error == nil {
			shown++
		} else if ok && answer.Error.Code == wire.CodeUnavailable {
			refused++
		}
	}
	inspect := func() {
		question := &wire.Inspect{Seq: 1, Key: a.host.woken.Key, Id: a.host.woken.Id, Limit: 1}
		a.leaders[0].Receive(a.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: question})
		a.run(10 * time.Millisecond)
	}
	for range 40 {
		inspect()
	}
	if shown > 0 {
		t.Fatalf("unwitnessed: %d inspections were answered", shown)
	}
	a.unheard = false
	if a.run(time.Second); shown == 0 || shown > 9 || shown+refused != 40 {
		t.Fatalf("unbounded: the leader held %d MiB of inspections for a host that did not answer, and refused %d", shown, refused)
	}
	shown = 0
	for range 40 {
		inspect()
	}
	if shown != 40 {
		t.Errorf("%d of 40 later inspections were answered", shown)
	}
}

// A repeat writes nothing, so nothing bounds how many a host may send.
func TestRepeatsOfASaveDoNotWaitForAWitness(t *testing.T) {
	a := newUnheardAudience(t)
	a.post("", 1)
	h, l := a.host, a.leaders[0]
	repeat := wire.Frame{From: h.addr, Body: &wire.Save{
		Term: h.term, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Outbox: &wire.Outbox{Epoch: 1, Next: a.next, Parties: a.parties, Posts: []*wire.Post{{Number: a.next - 1}}},
	}}
	before := l.home.Pending()
	for range 100 {
		l.Receive(a.now, repeat)
		a.run(5 * time.Millisecond)
	}
	if kept := l.home.Pending() - before; kept > 0 {
		t.Errorf("unbounded: the leader keeps %d repeats until their host answers", kept)
	}
}

// unheardWrite makes a write that commits, and whose Saved is lost. It returns the disk from before that.
// The other datacenters hear no later beat for a while.
func (s *journalStage) unheardWrite() memory {
	s.run(time.Second - s.now%time.Second + 100*time.Millisecond)
	route, before, send := s.route("k"), s.diskOf(0), s.leaders[0].t.Transmit
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if _, saved := f.Body.(*wire.Saved); !saved {
			send(f)
		}
	}
	s.begin(route, "add")
	s.run(10 * tick)
	return before
}

// wantToldOfRollback puts an older disk back after a write was shown.
func (s *journalStage) wantToldOfRollback(old memory) {
	s.Helper()
	s.leadOn(s.T, 0, old, true)
	s.attach()
	s.run(2 * prologue)
	if s.must("get"); s.count < 2 && !s.told {
		s.Error("not told: a write was shown and lost, and a host of its actor never stopped")
	}
}

func TestAHostWitnessesAWriteThatAnInspectionShows(t *testing.T) {
	s := newJournalStage(t)
	old := s.unheardWrite()
	b := s.leaders[0].dir.Binding(kind + "k")
	shown := s.ask(0, &wire.Inspect{Seq: 1, Key: b.Key, Id: b.Id, Limit: 1}).(*wire.Inspected)
	if string(shown.Entries[0].Value) != "2" {
		t.Fatalf("the inspection shows %v", shown)
	}
	s.wantToldOfRollback(old)
}

func TestAHostWitnessesAWriteThatItHasOnlyLoaded(t *testing.T) {
	s := newJournalStage(t)
	old := s.unheardWrite()
	homeDriver{s.homeStage}.Send(wire.Frame{From: s.config.Addr, Body: &wire.Heartbeat{Gone: true}})
	s.run(10 * tick)
	s.config.Addr++
	s.core = hosting.NewShard(s.config, 0, homeDriver{s.homeStage})
	homeDriver{s.homeStage}.Heartbeat()
	s.run(10 * tick)
	if s.must("get"); s.count != 2 {
		t.Fatalf("the next host finds the count %d", s.count)
	}
	s.wantToldOfRollback(old)
}

// sendOnlyABeat has a host's new session begin, and an inspection wait for it, while all else that it is sent is lost.
func (s *journalStage) sendOnlyABeat() {
	s.electOn(0, s.diskOf(0))
	s.attach()
	send, sent := s.leaders[0].t.Transmit, false
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		m, _ := f.Body.(*wire.Witness)
		if sent = sent || m.GetBeat() != 0; m.GetBeat() != 0 || f.To != s.config.Addr {
			send(f)
		}
	}
	s.run(time.Second)
	b := s.route("k").Binding
	s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Inspect{Seq: 1, Key: b.Key, Id: b.Id, Limit: 1}})
	if s.run(100 * time.Millisecond); !sent {
		s.Fatal("the host was sent no beat")
	}
	s.attach()
}

func TestAHostThatWasAwayDuringTheRejoinIsAWitnessOnce(t *testing.T) {
	for name, c := range map[string]struct{ loses, questionsLost, sessionEnds, leaseLost bool }{
		"the disks went back":               {loses: true},
		"and its actor woke before it said": {loses: true, questionsLost: true},
		"and it had yet another session":    {loses: true, questionsLost: true, sessionEnds: true},
		"and it was sent a beat first":      {loses: true, leaseLost: true},
		"the power failed":                  {},
	} {
		t.Run(name, func(t *testing.T) {
			s := newJournalStage(t)
			s.run(time.Second - s.now%time.Second + 100*time.Millisecond) // so that no other datacenter hears a later beat
			disk := s.diskOf(0)
			if s.must("add"); !c.loses {
				disk = s.diskOf(0)
			}
			beat := s.leaders[0].t.StoredBeat()
			s.leadOn(t, 0, disk, true) // which cannot reach the host
			s.run(2 * prologue)
			s.wantRejoined(0, false)
			s.attach()
			if send := s.leaders[0].t.Transmit; c.questionsLost {
				s.leaders[0].t.Transmit = func(f wire.Frame) {
					if _, question := f.Body.(*wire.Witness); !question {
						send(f)
					}
				}
				if s.must("get"); c.sessionEnds {
					s.leaders[0].Receive(s.now, wire.Frame{From: s.config.Addr, Body: &wire.Heartbeat{Gone: true}})
					s.run(prologue)
				}
				s.attach()
			}
			if c.leaseLost {
				s.sendOnlyABeat()
			}
			s.run(2 * prologue)
			if s.must("get"); s.told != c.loses {
				t.Fatalf("not told, or told wrongly: the count is %d, and a loss was told: %v", s.count, s.told)
			}

			// A tenant's host may keep the beat, and show it again.
			s.electOn(0, s.diskOf(0))
			s.attach()
			s.leaders[0].Receive(s.now, wire.Frame{From: s.config.Addr, Body: &wire.Witness{Beat: beat, Seal: s.leaders[0].t.Seal(beat)}})
			if s.run(time.Second); s.leaders[0].Waiting() != nil {
				t.Errorf("believed twice: the shard %v", s.leaders[0].Waiting())
			}
		})
	}
}

// An outbox's followers stay until its erasure has committed. A failover, a loss and a recovery erase it as this restore does.
func TestAPostOfAnErasedOutboxNeverLeaves(t *testing.T) {
	a := newUnheardAudience(t)
	s, home := &backupStage{stage: a.stage, T: t}, a.leaders[0]
	a.unheard = false
	a.save(nil, &wire.Entry{Key: []byte("u"), Value: []byte("one")})
	file := s.homeBackUp()
	a.unheard = true
	a.post("", 1)
	a.wantWithheld()

	heard := false
	a.commitDelay = 10 * tick
	a.homeEvery(tick, func() {
		if !heard && !home.t.Durable(lead.LastSaves, a.host.woken.Id) {
			heard = true
			home.Receive(a.now, wire.Frame{From: a.host.addr, Body: &wire.Witness{Kept: home.t.OwnBeat()}})
		}
	})
	if verdict := s.overwrite(file, 1, savedPages); !heard {
		t.Fatalf("the state was not replaced: %v", verdict)
	}
	if len(a.pushed()) > 0 {
		t.Fatalf("erased: the posts %v left, and show a state that has been replaced", a.pushed())
	}
}

func TestNoAttemptFromBeforeARejoinRuns(t *testing.T) {
	s := newJournalStage(t)
	s.must("add")
	s.cutPower(0)
	s.attach()
	for _, fenced := range []bool{true, false} {
		s.run(2 * prologue)
		seq := s.begin(s.tryCall(0, savedKey), "add")
		if s.run(receiptsExpire); fenced != (s.replies[seq].Error.GetFence() != 0) {
			t.Fatalf("an attempt gets {%v}, and should be fenced: %v", s.replies[seq], fenced)
		}
	}
}
