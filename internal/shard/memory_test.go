package shard

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// stall has the first leader's store commit nothing, until the function that it returns is called.
func (s *stage) stall() (resume func()) {
	term := s.leaders[0].t
	propose := term.Propose
	var held []kv.Batch
	term.Propose = func(b kv.Batch) { held = append(held, b) }
	return func() {
		term.Propose = propose
		for _, b := range held {
			propose(b)
		}
	}
}

// Gateways cannot take a host's word that commits are slow, since it would have other namespaces' calls refused.
func TestALeaderReportsHowLongSavesTakeToCommit(t *testing.T) {
	s := newStage(t, 3)
	h := s.wake("k")
	var reported time.Duration
	s.onAnswer = func(m wire.Message) {
		if answer, ok := m.(*wire.Answer); ok {
			reported = max(reported, time.Duration(answer.BacklogUs)*time.Microsecond)
		}
	}
	resume := s.stall()
	s.save(h, "hello", "")
	s.run(300 * time.Millisecond)
	resume()
	if s.run(time.Second); reported < 290*time.Millisecond {
		t.Errorf("unreported: a Save waited for 300 ms, and the gateways heard of %v", reported)
	}
	reported = 0
	if s.run(time.Second); reported != 0 {
		t.Errorf("the leader still reports %v", reported)
	}
}

// Each answer shows a copy of the Save that the leader kept until the commit.
func TestRepeatsOfASaveAreNotKeptWhileItWaitsToCommit(t *testing.T) {
	s := newStage(t, 3)
	h := s.wake("k")
	answers := 0
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if _, ok := f.Body.(*wire.Saved); ok {
			answers++
		}
		s.send(f)
	}
	repeat := func() {
		h.saves = 0
		s.save(h, "hello", "")
		s.run(400 * time.Millisecond)
	}
	resume := s.stall()
	for range 5 {
		repeat()
	}
	resume()
	s.run(200 * time.Millisecond)
	if answers != 1 {
		t.Fatalf("the leader kept %d copies of one Save", answers)
	}
	repeat()
	if answers != 2 {
		t.Fatal("a repeat after the commit went unanswered, though the first answer may have been lost")
	}
}

func TestALeaderThatCannotCommitKeepsABoundedNumberOfQuestions(t *testing.T) {
	const asked = 100_000
	s := newStage(t, 3)
	h := s.wake("k")
	resume := s.stall()
	s.save(h, "hello", "")
	s.run(10 * tick)
	l, kept := s.leaders[0], 0
	l.t.Note = func(event.Name) {}
	l.t.Transmit = func(f wire.Frame) {
		if _, ok := f.Body.(*wire.Order); ok {
			kept++
		}
	}
	for range asked { // each is answered by an eviction, once all earlier writes have committed
		l.Receive(s.now, wire.Frame{From: h.addr, Body: &wire.Stopped{Key: h.woken.Key, Id: h.woken.Id}})
	}
	resume()
	s.run(200 * time.Millisecond)
	if kept == 0 || kept == asked {
		t.Fatalf("the leader kept %d of %d questions", kept, asked)
	}
	if l.t.Congested() {
		t.Fatal("the leader is still congested after its commits")
	}
}

func TestShortageOfMemoryStopsWakesAndCreates(t *testing.T) {
	s := newBackupStage(t)
	ask := func(key string) *wire.Answer {
		return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + key, Create: true}).(*wire.Answer)
	}
	refused := func(a *wire.Answer, why string) {
		t.Helper()
		if a.Error.GetCode() != wire.CodeOverloaded || !strings.Contains(a.Error.Detail, why) {
			t.Fatalf("want a refusal for %q, and got %v", why, a)
		}
	}
	full := func(h *host, full bool) {
		s.leaders[0].Receive(s.now, wire.Frame{From: h.addr, Body: &wire.Heartbeat{Full: full}})
		h.full = full
	}
	first, second := s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]
	full(first, true)
	for _, key := range []string{"1", "2", "3", "4", "5", "6"} {
		if a := ask(key); wire.Addr(a.Host) != second.addr {
			t.Fatalf("a full host was chosen: %v", a)
		}
	}
	full(second, true)
	refused(ask("7"), "every host")
	full(first, false)

	short := true
	s.leaders[0].t.OutOfMemory = func() bool { return short }
	refused(ask("7"), "wakes no actors")
	refused(ask("8"), "creates no actors")
	if a := ask("1"); a.Error != nil {
		t.Fatalf("an actor that is awake was refused: %v", a)
	}
	short = false
	if a := ask("7"); wire.Addr(a.Host) != first.addr {
		t.Fatalf("with memory free again, the answer is %v", a)
	}
}
