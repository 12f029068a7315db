package shard

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	savedKey            = kind + "k"
	savedPages, takenAt = 3, 1234
)

// backupStage has one actor in a, whose state fills some pages, and an operator.
type backupStage struct {
	*stage
	*testing.T
	header  *wire.BackupHeader
	bundle  *wire.Bundle
	backups uint64 // so far, so that each has its own time
}

func newBackupStage(t *testing.T) *backupStage {
	s := &backupStage{stage: newStage(t, 3), T: t}
	s.write(s.call(0), 1, savedPages)
	s.header, s.bundle = s.backUp(0, func() {})
	return s
}

func (s *backupStage) ask(dc wire.DC, question wire.Message) (answer wire.Message) {
	s.Helper()
	s.onAnswer = func(m wire.Message) {
		if news, ok := m.(*wire.Answer); !ok || news.Seq != 0 {
			answer = m
		}
	}
	s.send(wire.Frame{From: wire.NodeAddr(dc, gatewayNode), To: wire.LeaderAddr(dc), Body: question})
	for limit := s.now + wire.MaxTimeout; answer == nil; s.run(tick) {
		if s.now > limit {
			s.Fatalf("no answer to a %T", question)
		}
	}
	s.run(10 * tick)
	return answer
}

// call returns the host of the key's actor, or nil if that is held.
func (s *backupStage) call(dc wire.DC) *host {
	s.Helper()
	version := s.leaders[dc].dir.Binding(savedKey).GetVersion()
	answer := s.route(dc, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Create: true, Home: dc, Version: version})
	if answer.Error != nil && answer.Error.Code != wire.CodeHeld {
		s.Fatal(answer.Error)
	}
	return s.hosts[wire.Addr(answer.Host)]
}

func (s *backupStage) change(op wire.Op) {
	b := s.leaders[0].dir.Binding(savedKey)
	s.ask(0, &wire.Ask{Seq: 1, Op: op, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 7})
	s.run(time.Second)
}

// write fills pages with one byte, and sets an alarm for a minute after the start. It also saves a connection.
func (s *backupStage) write(h *host, with byte, pages int) {
	h.saves++
	save := &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: []*wire.Entry{
		{Key: []byte(wire.DueKey), Value: []byte(lead.Number(60_000))}, {Key: []byte{wire.ConnectionPrefix, 1}},
	}}
	if s.leaders[h.dc].t.StandbyOf(wire.NamespaceOf(savedKey)).On { // as a call's Save has, so that its copy must wait
		save.Entries = append(save.Entries, receiptSlot(9, wire.BriefReceipts, "call"))
	}
	for i := range pages {
		save.Entries = append(save.Entries, &wire.Entry{Key: fmt.Append(nil, "u", i), Value: bytes.Repeat([]byte{with}, wire.PageBytes)})
	}
	s.say(h, save)
	s.run(10 * tick)
}

func (s *backupStage) backUp(dc wire.DC, meanwhile func()) (*wire.BackupHeader, *wire.Bundle) {
	var file bytes.Buffer
	taker := backup.NewTaker(&file, takenAt+s.backups, backup.Options{Round: time.Hour})
	s.backups++
	for m := taker.Next(); m != nil; m = taker.Next() {
		if err := taker.Take(m, s.ask(s.named(m.Datacenter, dc), m).(*wire.BackedUp)); err != nil {
			s.Fatal(err)
		}
		meanwhile()
	}
	r, err := backup.NewReader(&file)
	if err != nil {
		s.Fatal(err)
	}
	bundle, _ := r.Next()
	return r.Header, bundle
}

func (s *backupStage) wipe() {
	s.lead(s.T, 0, true)
	s.run(prologue + time.Second)
}

// restore returns the final verdict, or none if that takes more questions.
func (s *backupStage) restore(token uint64, questions int) (verdict wire.Verdict_Kind) {
	offer := backup.NewOffer(s.header, token, s.bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	for m := offer.Next(); m != nil && questions > 0; m, questions = offer.Next(), questions-1 {
		dc := wire.DC(strings.Index(names, m.Datacenter)) // a, if it names none
		offer.Take(s.ask(dc, m).(*wire.Restored).Verdicts)
	}
	return verdict
}

func (s *backupStage) wantVerdict(token uint64, want wire.Verdict_Kind) {
	s.Helper()
	if got := s.restore(token, 2*savedPages); got != want {
		s.Fatalf("wrong verdict: %v, and not %v", got, want)
	}
}

func (s *backupStage) hold(on bool) { s.decide(&wire.Hold{On: on}) }

func (s *backupStage) decide(m *wire.Hold) {
	for m != nil {
		held := s.ask(1, m).(*wire.Held)
		if held.Error != nil {
			s.Fatal(held.Error)
		}
		m = m.Follow(held)
	}
	s.run(time.Second)
}

// wipeAndRelease is a loss for which the operator means to restore no backup.
func (s *backupStage) wipeAndRelease() {
	s.wipe()
	s.hold(false)
}

func TestABackupIsOfOneMoment(t *testing.T) {
	for _, pause := range []time.Duration{0, 3 * wire.MaxTimeout} { // in which the leader drops what it has read
		s := newBackupStage(t)
		h, with := s.call(0), byte(1)
		_, bundle := s.backUp(0, func() {
			with++
			s.write(h, with, savedPages)
			s.run(pause)
			pause = 0
		})
		entries := bundle.Actors[0].Entries
		if len(entries) != 1+savedPages {
			t.Fatalf("%d entries, and not the alarm and the pages", len(entries))
		}
		for _, e := range entries[1:] {
			if bytes.Count(e.Value, entries[1].Value[:1]) != wire.PageBytes {
				t.Fatalf("torn backup: %s is of another moment", e.Key)
			}
		}
	}
}

func TestARestoredActorIsToldAndItsAlarmRings(t *testing.T) {
	s := newBackupStage(t)
	before := s.call(0).woken.Generation
	s.wipe()
	s.wantVerdict(1, wire.Verdict_RESTORED)
	s.wantVerdict(1, wire.Verdict_RESTORED)
	s.wantVerdict(2, wire.Verdict_RESTORED_BEFORE)
	var rung *host
	s.onRing = func(h *host, _ *wire.Ring) { rung = h }
	if s.run(time.Minute); rung == nil {
		t.Fatal("lost alarm")
	}
	if first := rung.woken.Entries[0]; string(first.Key) != wire.OlderKey || lead.ParseNumber(first.Value) != takenAt || rung.woken.Generation <= before {
		t.Fatalf("not told: generation %d starts with %.40v", rung.woken.Generation, first)
	}
}

func TestARestoreLeavesAloneWhatItMust(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*backupStage)
		want  wire.Verdict_Kind
	}{
		"nothing lost":   {func(*backupStage) {}, wire.Verdict_INTACT},
		"moved":          {func(s *backupStage) { s.change(wire.Op_MOVE); s.wipe() }, wire.Verdict_INTACT},
		"destroyed":      {func(s *backupStage) { s.change(wire.Op_DESTROY); s.wipe() }, wire.Verdict_DESTROYED},
		"succeeded":      {func(s *backupStage) { s.change(wire.Op_DESTROY); s.call(0); s.wipe() }, wire.Verdict_DESTROYED},
		"started afresh": {func(s *backupStage) { s.wipeAndRelease(); s.write(s.call(0), 2, 1) }, wire.Verdict_WRITTEN_SINCE},
		"starts afresh as it is stopped": {func(s *backupStage) {
			s.wipeAndRelease()
			h := s.call(0)
			h.frozen = true // it misses the first order
			s.after(100*time.Millisecond, func() {
				h.frozen = false
				s.save(h, "new", "")
			})
		}, wire.Verdict_WRITTEN_SINCE},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			c.story(s)
			s.wantVerdict(1, c.want)
		})
	}
}

func TestAnInterruptedRestoreCountsForNothing(t *testing.T) {
	for _, home := range []wire.DC{0, 1} {
		s := newBackupStage(t)
		s.wipeAndRelease()
		s.restore(1, savedPages-1)
		s.wantVerdict(2, wire.Verdict_KIND_UNSPECIFIED) // the first may yet go on
		if _, bundle := s.backUp(0, func() {}); bundle != nil {
			t.Fatal("torn state: a part of a restore is backed up")
		}
		if s.run(wire.MaxTimeout); home == 1 {
			s.change(wire.Op_MOVE)
			s.leaders[1].t.Scan(lead.States, "", nil, func(_, value []byte) bool {
				if len(value) == wire.PageBytes {
					t.Fatal("torn state: a part of a restore has moved")
				}
				return true
			})
		}
		if woken := s.call(home).woken; len(woken.Entries) > 0 || !woken.Lost {
			t.Fatalf("torn state: a host is given %d entries", len(woken.Entries))
		}
		s.wantVerdict(2, wire.Verdict_RESTORED)
	}
}

// A leader that gives a restore up erases its pages. The next one finds them only when it wakes the actor.
func TestARestoreThatAnElectionInterruptsCountsForNothing(t *testing.T) {
	s := newBackupStage(t)
	s.wipeAndRelease()
	s.restore(1, savedPages-1)
	s.changeLeader(0)
	s.run(wire.MaxTimeout)
	if woken := s.call(0).woken; len(woken.Entries) > 0 || !woken.Lost {
		t.Fatalf("torn state: a host is given %d entries", len(woken.Entries))
	}
	s.wantVerdict(2, wire.Verdict_RESTORED)
}

func TestAHoldOutlastsTheDisksOfItsDatacenter(t *testing.T) {
	s := newBackupStage(t)
	if s.hold(true); s.call(0) == nil {
		t.Fatal("an actor that has its state is held")
	}
	if s.wipe(); s.call(0) != nil {
		t.Fatal("not held")
	}
	if s.wantVerdict(1, wire.Verdict_RESTORED); s.call(0) == nil {
		t.Fatal("a restored actor is held")
	}
	s.wipe()
	s.hold(false)
	s.ask(1, &wire.Hold{On: true}) // a late repeat
	if s.run(time.Second); s.call(0) == nil {
		t.Fatal("held after the release")
	}
}

func TestARestoreTrustsNoFile(t *testing.T) {
	s := newBackupStage(t)
	s.wipe()
	for i, spoil := range []func(*wire.Restore){
		func(m *wire.Restore) { m.Backup = &wire.BackupHeader{Cluster: "another"} },
		func(m *wire.Restore) { m.Pieces[0].Key = "/hold" },
		func(m *wire.Restore) { m.Pieces[0].Id = "" },
		func(m *wire.Restore) { m.Pieces[0].Entries = []*wire.Entry{{Key: []byte(wire.RestorationKey)}} },
		func(m *wire.Restore) { m.Pieces[0].Entries = []*wire.Entry{{}} },
		func(m *wire.Restore) { m.Pieces = slices.Repeat(m.Pieces, wire.MaxBundle+1) },
	} {
		m := backup.NewOffer(s.header, 1, s.bundle, nil).Next()
		spoil(m)
		if err := s.ask(0, m).(*wire.Restored).Error; err.GetCode() != wire.CodeBadRequest {
			t.Errorf("question %d gets %v", i, err)
		}
	}
}

func TestRestoredStateIsKeptFromOlderHostsThanWroteIt(t *testing.T) {
	s := newBackupStage(t)
	deploy := func(version uint64) {
		for _, h := range s.hosts {
			s.deploy(h, version)
		}
		s.run(time.Second)
	}
	deploy(2)
	s.write(s.call(0), 2, 1)
	s.header, s.bundle = s.backUp(0, func() {})
	deploy(1)
	for loss := range uint64(2) { // the second backup is of restored state that has not run since
		s.wipe()
		s.wantVerdict(1+loss, wire.Verdict_RESTORED)
		if answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}).(*wire.Answer); answer.Error.GetCode() != wire.CodeNoHost {
			t.Fatalf("older host: a call gets {%v}", answer)
		}
		s.header, s.bundle = s.backUp(0, func() {})
	}
	if deploy(2); s.call(0) == nil {
		t.Fatal("the version that wrote it may not run it")
	}
}

func TestAHoldOutlastsTheDatacenterThatDecidedIt(t *testing.T) {
	s := newBackupStage(t)
	s.drops = func(f wire.Frame) bool { _, ok := f.Body.(*wire.Survey); return ok } // or c would find it in a change log, seconds later
	for _, on := range []bool{true, false} {
		s.cut = []bool{false, false, true}
		s.hold(on) // in b
		s.cut = []bool{false, true, false}
		if s.run(5 * time.Second); s.leaders[2].Holding() != on {
			t.Fatalf("out of date: c never learns that the hold is %v", on)
		}
		clear(s.cut)
		s.run(5 * time.Second)
	}
}

// Work that is set aside may outlast its term, and even the replica, once that has moved to another node.
func TestADroppedReplicaIsNotTakenForAnEmptyShard(t *testing.T) {
	for _, question := range []wire.Message{&wire.Backup{}, &wire.List{Prefix: kind, Limit: 10}} {
		s := newBackupStage(t)
		term := s.leaders[0].t
		var aside func()
		term.Aside = func(work func()) { aside = work }
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: question})
		s.run(10 * tick)
		clear(term.Reader.(memory))
		s.onAnswer = func(m wire.Message) { t.Errorf("incomplete: the answer to a %T is {%v}", question, m) }
		aside()
	}
}
