package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// coldDisk makes a leader's reads beside it, while it is open, and lists those that the leader makes in its turns.
type coldDisk struct {
	memory
	open    bool
	waiting []*lead.Read
	beside  bool
	inTurn  []lead.Table
}

func (d *coldDisk) note(key []byte) {
	switch table := lead.Table(key[0]); table {
	case lead.Bindings, lead.Placements, lead.LastSaves, lead.States, lead.Copies:
		if !d.beside {
			d.inTurn = append(d.inTurn, table)
		}
	}
}

func (d *coldDisk) Get(key []byte) ([]byte, bool) {
	d.note(key)
	return d.memory.Get(key)
}

func (d *coldDisk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	d.note(from)
	d.memory.Scan(from, to, visit)
}

// readBeside gives a datacenter a new leader, which has nothing in memory. Its disk is open.
func (s *stage) readBeside(t *testing.T, dc wire.DC) *coldDisk {
	old := s.leaders[dc].t
	d := &coldDisk{memory: old.Reader.(memory), open: true}
	s.beside = func(r *lead.Read) { d.waiting = append(d.waiting, r) }
	s.leadOn(t, dc, d.memory, false)
	l := s.leaders[dc]
	s.beside, l.t.Reader, l.t.Elected = nil, d, old.Elected+1
	var serve func()
	serve = func() {
		for reads := d.waiting; d.open && len(reads) > 0; reads = reads[:len(reads)-1] { // the last first
			r := reads[len(reads)-1]
			d.waiting = append(d.waiting[:len(reads)-1], d.waiting[len(reads):]...)
			d.beside = true
			r.Run(s.now)
			d.beside = false
			l.Fetched(s.now, r)
		}
		s.after(tick, serve)
	}
	serve()
	s.run(prologue)
	d.inTurn = nil
	return d
}

// sleeper makes an actor that has state, and puts it to sleep.
func (s *stage) sleeper(key string) {
	h := s.hostOf(key, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + key, Create: true})
	s.save(h, key, "")
	s.run(50 * time.Millisecond)
	s.say(h, &wire.Stopped{Session: h.session, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(50 * time.Millisecond)
}

func (s *stage) hostOf(key string, m *wire.Ask) *host {
	h := s.hosts[wire.Addr(s.answerTo(m).GetHost())]
	if h == nil || h.woken.GetKey() != kind+key {
		panic("no host has " + key)
	}
	return h
}

// collectAnswers returns the answers that the gateway gets from now on, in order.
func (s *stage) collectAnswers() *[]*wire.Answer {
	answers := new([]*wire.Answer)
	s.onAnswer = func(m wire.Message) {
		if a, ok := m.(*wire.Answer); ok && a.Seq != 0 {
			*answers = append(*answers, a)
		}
	}
	return answers
}

func (s *stage) askNow(m *wire.Ask) {
	s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: m})
}

func TestSavesGoOnWhileAWakeWaitsForTheDisk(t *testing.T) {
	s := newStage(t, 3)
	s.sleeper("sleeper")
	busy := s.hostOf("busy", &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "busy", Create: true})
	disk, saved := s.readBeside(t, 0), 0
	s.onSaved = func(*wire.Saved) { saved++ }
	s.save(busy, "the new leader hears of it", "")
	s.run(50 * time.Millisecond)

	disk.open = false
	answers := s.collectAnswers()
	s.askNow(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "sleeper"})
	s.askNow(&wire.Ask{Seq: 2, Op: wire.Op_LOOKUP, Key: kind + "sleeper"})
	s.askNow(&wire.Ask{Seq: 3, Op: wire.Op_CALL, Key: kind + "busy"})
	s.save(busy, "meanwhile", "")
	s.run(100 * time.Millisecond)
	if saved != 2 || len(*answers) != 1 || (*answers)[0].Seq != 3 {
		t.Fatalf("with the disk shut there were %d Saves, and the answers %v", saved, *answers)
	}

	disk.open = true
	s.run(100 * time.Millisecond)
	if len(*answers) != 3 || (*answers)[1].Seq != 1 || !(*answers)[1].Woke {
		t.Fatalf("the answers are %v", *answers)
	}
	if state := s.hosts[wire.Addr((*answers)[1].Host)].woken; len(state.Entries) != 1 || string(state.Entries[0].Value) != "sleeper" {
		t.Errorf("it woke with %v", state)
	}
	if len(disk.inTurn) > 0 {
		t.Errorf("the leader read the tables %q in its turns", disk.inTurn)
	}
}

func TestAHostsLastHeartbeatFollowsItsParkedSave(t *testing.T) {
	s := newStage(t, 3)
	h := s.wake("k")
	disk, saved := s.readBeside(t, 0), 0
	disk.open, s.onSaved = false, func(*wire.Saved) { saved++ }
	s.save(h, "last", "")
	s.say(h, &wire.Heartbeat{Gone: true})
	s.run(50 * time.Millisecond)
	disk.open = true
	if s.run(50 * time.Millisecond); saved != 1 || len(s.leaders[0].parking.lines) > 0 || s.leaders[0].parking.bytes != 0 {
		t.Errorf("%d Saves were taken, and this is parked: %+v", saved, s.leaders[0].parking)
	}
}

func TestAHolderReadsItsRecordsBesideTheLeaderAndKeepsTheirOrder(t *testing.T) {
	s := newStage(t, 3)
	s.setStandby(true)
	var actors []host
	for _, key := range []string{"a", "b", "c"} {
		h := s.hostOf(key, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + key, Create: true})
		s.save(h, "first", "")
		actors = append(actors, *h)
	}
	s.run(2 * time.Second)
	one, other := s.readBeside(t, 1), s.readBeside(t, 2)
	var sent, acked []uint64
	s.drops = func(f wire.Frame) bool {
		switch m := f.Body.(type) {
		case *wire.Deltas:
			if len(m.Deltas) > 0 {
				sent = append(sent, m.Beat)
			}
		case *wire.DeltasAck:
			if slices.Contains(sent, m.Beat) && len(m.Refusals) == 0 {
				acked = append(acked, m.Beat)
			}
		}
		return false
	}
	one.open, other.open = false, false
	for i := range actors {
		s.save(&actors[i], "second", "")
		s.run(150 * time.Millisecond)
	}
	if len(sent) < 2 || len(acked) > 0 {
		t.Fatalf("with the disks shut, %v were sent and %v acknowledged", sent, acked)
	}
	one.open, other.open, one.inTurn, other.inTurn = true, true, nil, nil // their reads end in the opposite order
	if s.run(2 * lead.Linger); len(acked) < 2 || !slices.IsSorted(acked) || len(one.inTurn)+len(other.inTurn) > 0 {
		t.Errorf("%v were sent and %v acknowledged, with reads in turns of %q and %q", sent, acked, one.inTurn, other.inTurn)
	}
}

func TestQuestionsThatOutrunTheDiskAreDroppedAndThenRefused(t *testing.T) {
	s := newStage(t, 3)
	s.sleeper("k")
	disk, answers := s.readBeside(t, 0), s.collectAnswers()
	var refusedAfter time.Duration
	for began := s.now; len(*answers) == 0 && s.now-began < time.Minute; refusedAfter = s.now - began {
		disk.open = false
		s.askNow(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "k"})
		s.run(askPatience + 100*time.Millisecond)
		disk.open = true
		s.run(5 * tick)
	}
	if len(*answers) != 1 || (*answers)[0].Error.GetCode() != wire.CodeOverloaded || refusedAfter < longestBurst {
		t.Fatalf("after %v the answers are %v", refusedAfter, *answers)
	}
	if a := s.answerTo(&wire.Ask{Seq: 2, Op: wire.Op_CALL, Key: kind + "k"}); !a.GetWoke() {
		t.Errorf("once the disk keeps up, the answer is %v", a)
	}
}

func TestAFloodOfWakesIsBoundedAndLeavesRoomForOtherNamespaces(t *testing.T) {
	s := newStage(t, 3)
	var keys []string
	for i := range maxParkedAsks + 10 {
		keys = append(keys, fmt.Sprint(kind, i))
	}
	keys = append(keys, "other/counter/k")
	for _, key := range keys {
		s.leaders[0].t.Reader.(memory)[string(lead.Bindings)+key] = wire.Marshal(&wire.Record{Binding: &wire.Binding{Version: 1}})
	}
	disk, answers := s.readBeside(t, 0), s.collectAnswers()
	disk.open = false
	for _, key := range keys {
		s.askNow(&wire.Ask{Seq: 1, Op: wire.Op_LOOKUP, Key: key})
	}
	if len(*answers) != 10 || (*answers)[0].Error.GetCode() != wire.CodeOverloaded {
		t.Errorf("%d of 10 questions too many were refused", len(*answers))
	}
	if last := len(disk.waiting) - 1; last != fewParkedAsks+maxPatientFetches || disk.waiting[last].Patient || !disk.waiting[last-1].Patient {
		t.Errorf("of %d reads, only the other namespace's last one should pass the flood", last+1)
	}
	disk.open = true
	if s.run(100 * time.Millisecond); len(*answers) != len(keys) || s.leaders[0].parking.fetching != 0 {
		t.Errorf("%d of %d questions were answered, and %d are being fetched", len(*answers), len(keys), s.leaders[0].parking.fetching)
	}
}

func TestALargeStateIsReadBesideTheLeader(t *testing.T) {
	l := newBigLoad(t)
	disk := l.readBeside(t, 0)
	l.catchPages()
	l.say(l.host, &wire.Load{Session: l.host.session, Key: loadKey, Id: l.first.Id, Generation: 1})
	l.ask()
	if l.run(200 * time.Millisecond); l.taken != loadPages || len(disk.inTurn) > 0 {
		t.Errorf("%d of %d pages came, and the leader read the tables %q in its turns", l.taken, loadPages, disk.inTurn)
	}
}

func TestNoPageLeavesIfItsGenerationEndedWhileItWasRead(t *testing.T) {
	p := newPageStage(t)
	disk := p.readBeside(t, 0)
	p.catchPages()
	p.read(p.state.LastSave)
	if p.run(50 * time.Millisecond); len(p.pages) != 1 || len(disk.inTurn) > 0 {
		t.Fatalf("%d pages came, and the leader read the tables %q in its turns", len(p.pages), disk.inTurn)
	}
	disk.open = false
	p.read(p.state.LastSave)
	p.say(p.host, &wire.Stopped{Session: p.state.Session, Key: loadKey, Id: p.state.Id, Generation: p.state.Generation})
	p.run(50 * time.Millisecond)
	disk.open = true
	if p.run(50 * time.Millisecond); len(p.pages) > 1 {
		t.Error("a page was sent for a generation that had ended")
	}
}

func TestQuestionsAboutOneKeyShareTheirReads(t *testing.T) {
	s := newStage(t, 3)
	s.sleeper("k")
	disk, answers := s.readBeside(t, 0), s.collectAnswers()
	s.leaders[0].t.OutOfMemory = func() bool { return true } // so it stays asleep
	for range 100 {
		s.askNow(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: kind + "k"})
	}
	if s.run(5 * tick); len(*answers) != 100 || len(disk.inTurn) > 0 {
		t.Errorf("%d of 100 were answered, and the leader read the tables %q in its turns", len(*answers), disk.inTurn)
	}
}
