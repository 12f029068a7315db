package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// boundBatches fails the test where the real store would panic.
func (s *backupStage) boundBatches() {
	for _, l := range s.leaders {
		propose := l.t.Propose
		l.t.Propose = func(b kv.Batch) {
			if len(b) > store.MaxBatch {
				s.Fatalf("too large: a batch has %d bytes", len(b))
			}
			propose(b)
		}
	}
}

// create makes an actor in a, and saves each list of entries in one Save.
func (s *backupStage) create(key string, saves ...[]*wire.Entry) *host {
	answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true}).(*wire.Answer)
	h := s.hosts[wire.Addr(answer.Host)]
	for _, entries := range saves {
		h.saves++
		s.say(h, &wire.Save{Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: entries})
		s.run(10 * tick)
	}
	return h
}

func largestEntry() []*wire.Entry {
	return []*wire.Entry{{Key: []byte("z"), Value: make([]byte, 8<<20-200)}}
}

// The tiny entries are a few bytes each in a message, and many more in a batch.
func TestWhateverWasSavedMovesAndRestores(t *testing.T) {
	t.Parallel()
	s := newBackupStage(t)
	s.boundBatches()
	var tiny []*wire.Entry
	for i := range 200_000 {
		tiny = append(tiny, &wire.Entry{Key: []byte{'v' + byte(i>>16), byte(i >> 8), byte(i)}})
	}
	s.create(savedKey, tiny, largestEntry())
	s.header, s.bundle = s.backUp(0, func() {})
	saved := s.bundle.Actors[0].Entries
	if len(saved) != 1+savedPages+len(tiny)+1 {
		t.Fatalf("the backup has %d entries", len(saved))
	}
	s.wipe()
	s.boundBatches()
	offer := backup.NewOffer(s.header, 1, s.bundle, func(string, *wire.Verdict) {})
	for m := offer.Next(); m != nil; m = offer.Next() {
		answer := s.ask(0, m).(*wire.Restored)
		if answer.Error != nil {
			t.Fatalf("not restored: %v", answer.Error)
		}
		offer.Take(answer.Verdicts)
	}
	s.moveTo(1)
	_, moved := s.backUp(1, func() {})
	same := func(a, b *wire.Entry) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if !slices.EqualFunc(saved, moved.Actors[0].Entries[1:], same) { // the first is the backup's time
		t.Fatal("the state has changed")
	}
}

func TestRestoresThatStartTogetherFitTheirBatches(t *testing.T) {
	t.Parallel()
	s := newBackupStage(t)
	var questions []*wire.Restore
	for i := range 3 {
		woken := s.create(fmt.Sprint(kind, i)).woken
		piece := &wire.Piece{Key: woken.Key, Id: woken.Id, Last: true, Entries: largestEntry()}
		questions = append(questions, &wire.Restore{Backup: s.header, Token: 1, Pieces: []*wire.Piece{piece}})
	}
	s.wipe()
	s.boundBatches()
	s.leaders[0].t.Confirm(func() {}) // they all wait for this commit
	for _, m := range questions {
		s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: m})
	}
	s.run(time.Second)
	if _, bundle := s.backUp(0, func() {}); bundle == nil {
		t.Fatal("nothing was restored")
	}
}

func TestAnActorThatDoesNotStopDelaysNoOtherRestore(t *testing.T) {
	s := newBackupStage(t)
	other := s.create(kind + "other").woken
	s.wipeAndRelease()
	stuck := s.call(0)
	stuck.deaf = true
	began := s.now
	answer := s.ask(0, &wire.Restore{Backup: s.header, Token: 1, Pieces: []*wire.Piece{
		{Key: savedKey, Id: stuck.woken.Id}, {Key: other.Key, Id: other.Id},
	}}).(*wire.Restored)
	if s.now-began > askLife+time.Second || answer.Verdicts[1].Kind != wire.Verdict_MORE {
		t.Fatalf("held up: the answer is {%v} after %v", answer, s.now-began)
	}
}

// has reports whether a backup of a datacenter has the actor, as last written with that byte.
func (s *backupStage) has(dc wire.DC, with byte, meanwhile func()) bool {
	_, bundle := s.backUp(dc, meanwhile)
	return slices.ContainsFunc(bundle.GetActors(), func(a *wire.ActorState) bool { return a.Entries[1].Value[0] == with })
}

func TestARoundOfBackupsHasAnActorThatMoves(t *testing.T) {
	for _, order := range [][]wire.DC{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		s := newBackupStage(t)
		found := false
		for i, dc := range order {
			if s.latest().Home == dc { // it leaves just before each turn, for where the round has been or will be last
				s.moveTo(order[(i+2)%3])
			}
			found = s.has(dc, 1, func() {}) || found
		}
		if !found {
			t.Errorf("incomplete round: no backup has the actor, in the order %v", order)
		}
	}
}

// named returns the datacenter that a question names, or else the one where it is asked.
func (s *backupStage) named(name string, here wire.DC) wire.DC {
	if dc, ok := s.cluster.DC(name); ok {
		return dc
	}
	return here
}

func TestABackupFollowsAnActorThatLeavesWhileItIsRead(t *testing.T) {
	s := newBackupStage(t)
	term := s.leaders[0].t
	disk := term.Reader.(memory)
	s.moveTo(1)
	s.moveTo(0)
	before := maps.Clone(disk)
	s.moveTo(1)
	term.Reader = bindingsFrom{memory: disk, old: before}
	if !s.has(0, 1, func() {}) {
		t.Fatal("incomplete round: the backup lacks the actor")
	}
}

// bindingsFrom is a store whose scans of the bindings began before its latest commits.
type bindingsFrom struct {
	memory
	old memory
}

func (m bindingsFrom) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if lead.Table(from[0]) == lead.Bindings {
		m.old.Scan(from, to, visit)
	} else {
		m.memory.Scan(from, to, visit)
	}
}

// moveUnheard moves the actor to b, which is cut off once it has the copy, and so does not hear the decision.
func (s *backupStage) moveUnheard() {
	b := s.latest()
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
		Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 1,
	}})
	for limit := s.now + time.Second; s.leaders[1].home.Pending() == 0 && s.now < limit; {
		s.run(tick)
	}
	s.run(2 * remote / 3) // for the other pages
	s.cut[1] = true
	s.run(400 * time.Millisecond)
	if s.leaders[0].dir.Binding(savedKey).Home != 1 || s.leaders[1].dir.Binding(savedKey).Home != 0 {
		s.Fatal("the move is not decided, or b has learned of it")
	}
}

func TestANewHomeLearnsOfAMoveFromABackup(t *testing.T) {
	s := newBackupStage(t)
	s.moveUnheard()
	b := s.latest()
	s.cut[1] = false
	answer := s.ask(1, &wire.Backup{Wanted: []*wire.Location{{Key: savedKey, Id: b.Id, Version: b.Version}}}).(*wire.BackedUp)
	size := len(answer.Data)
	for part := uint32(1); answer.Reading != 0; part++ {
		answer = s.ask(1, &wire.Backup{Reading: answer.Reading, Part: part}).(*wire.BackedUp)
		size += len(answer.Data)
	}
	if size < savedPages*wire.PageBytes {
		t.Fatalf("incomplete round: b reads only %d bytes", size)
	}
}

// a proposes a move, and from then on hears nothing. The others finish it, and the actor saves more at b.
func TestABackupFollowsAMoveWhoseDecisionItsHomeMissed(t *testing.T) {
	s := newBackupStage(t)
	b, proposed := s.latest(), false
	s.drops = func(f wire.Frame) bool {
		_, isConsensus := f.Body.(*wire.Consensus)
		proposed = proposed || isConsensus
		return proposed && f.To.DC() == dcA
	}
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
		Seq: 2, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 1,
	}})
	s.run(15 * time.Second)
	if s.leaders[0].dir.Binding(savedKey).Home != 0 || s.leaders[1].dir.Binding(savedKey).Home != 1 {
		t.Fatal("the move is not decided, or a has learned of it")
	}
	s.write(s.call(1), 2, 1)
	if !s.has(0, 2, func() {}) {
		t.Fatal("stale backup: it lacks a write that was acknowledged before it began")
	}
}

// A move may have begun before the round, so that the old home does not cover it.
func TestABackupHasAnActorThatIsArriving(t *testing.T) {
	s := newBackupStage(t)
	s.moveUnheard()
	answer := s.ask(1, new(wire.Backup)).(*wire.BackedUp)
	var bundle wire.Bundle
	if err := bundle.UnmarshalVT(answer.Data); err != nil || len(bundle.Elsewhere) != 1 {
		t.Fatalf("incomplete round: b does not look for the actor: %v", err)
	}
	if !s.has(1, 1, func() { s.cut[1] = false }) {
		t.Fatal("incomplete round: the backup lacks the actor")
	}
}

func TestABackupLeavesOutAnActorThatLeftBeforeTheRound(t *testing.T) {
	s := newBackupStage(t)
	s.moveTo(1)
	s.run(2 * time.Second)
	s.ask(1, &wire.Backup{Saved: s.wall()})
	s.run(time.Second)
	if answer := s.ask(0, &wire.Backup{RoundSeconds: 1}).(*wire.BackedUp); len(answer.Data) != 0 {
		t.Fatalf("the backup has %d bytes", len(answer.Data))
	}
}

// Each datacenter's backup reads an actor that has just moved, so there may be more at once than a leader has cursors.
func TestManyBackupsOfOneLargeActorAllFinish(t *testing.T) {
	if waited := backUpSideBySide(newBackupStage(t), 10); waited > 2 {
		t.Errorf("%d of 10 backups had to wait, though there is room for 8", waited)
	}
}

// The longer a reading lasts, the likelier it is that another backup wants its place.
func TestOneBackupTooManyOfAVeryLargeActorCostsNoneItsPlace(t *testing.T) {
	t.Parallel()
	s := newBackupStage(t)
	for range 3 {
		var entries []*wire.Entry
		for range 20 {
			entries = append(entries, &wire.Entry{Key: fmt.Append(nil, "u", s.now, len(entries)), Value: make([]byte, wire.PageBytes/2+1)})
		}
		s.create(savedKey, entries)
	}
	backUpSideBySide(s, 9)
}

// After a stall, a leader answers questions whose askers have given up.
func TestAbandonedReadingsDoNotCrowdBackupsOut(t *testing.T) {
	s := newBackupStage(t)
	for range 10 {
		s.ask(0, new(wire.Backup))
	}
	backUpSideBySide(s, 3)
}

// A leader drops a reading that nobody has asked for in a while, and this one is asked for again and again.
func TestASlowBackupKeepsItsPlaceInALargeActor(t *testing.T) {
	s := newBackupStage(t)
	reading := s.ask(0, new(wire.Backup)).(*wire.BackedUp).Reading
	for began := s.now; s.now-began < 3*wire.MaxTimeout; {
		s.run(wire.MaxTimeout / 2)
		if got := s.ask(0, &wire.Backup{Reading: reading, Part: 1}).(*wire.BackedUp).Reading; got == 0 || got != reading {
			t.Fatalf("lost its place: a reading that was in use was dropped after %v", s.now-began)
		}
	}
	s.run(2*wire.MaxTimeout + time.Second)
	if s.ask(0, &wire.Backup{Reading: reading, Part: 1}).(*wire.BackedUp).Reading == reading {
		t.Fatal("a reading that was abandoned is still open")
	}
}

// backUpSideBySide returns how many of the backups had to wait for a place.
func backUpSideBySide(s *backupStage, backups int) int {
	var takers []*backup.Taker
	for range backups {
		takers = append(takers, backup.NewTaker(new(bytes.Buffer), takenAt, backup.Options{}))
	}
	refused, waited := map[*backup.Taker]*wire.Backup{}, map[*backup.Taker]bool{}
	for limit := s.now + 25*time.Second; len(takers) > 0; { // the command waits for 30 s
		taker := takers[0]
		takers = takers[1:]
		m := refused[taker]
		if m == nil {
			m = taker.Next()
		}
		if m == nil {
			continue
		}
		takers = append(takers, taker)
		answer := s.ask(0, m).(*wire.BackedUp)
		if answer.Error.GetCode() == wire.CodeOverloaded && s.now < limit {
			refused[taker], waited[taker] = m, true
			s.run(10 * tick)
			continue
		}
		delete(refused, taker)
		if answer.Error != nil || m.Reading != 0 && answer.Reading != 0 && answer.Reading != m.Reading {
			s.Fatalf("crowded out: it was refused for too long, or lost its place: %v", answer.Error)
		}
		if err := taker.Take(m, answer); err != nil {
			s.Fatalf("crowded out: %v", err)
		}
	}
	return len(waited)
}

func TestALargeActorIsBackedUpAndRestoredAPageAtATime(t *testing.T) {
	s := newBackupStage(t)
	for _, key := range []string{"before", "later"} {
		s.create(kind+key, []*wire.Entry{{Key: []byte("u")}})
	}
	var file bytes.Buffer
	taker := backup.NewTaker(&file, takenAt, backup.Options{})
	for m := taker.Next(); m != nil; m = taker.Next() {
		answer := s.ask(0, m).(*wire.BackedUp)
		if m.Reading != 0 && !bytes.Equal(s.ask(0, m).(*wire.BackedUp).Data, answer.Data) {
			t.Fatalf("a repeated request for part %d gets another answer", m.Part)
		}
		if err := taker.Take(m, answer); err != nil || len(answer.Data) > wire.PageBytes+1<<10 {
			t.Fatalf("unbounded answer: it has %d bytes: %v", len(answer.Data), err)
		}
	}
	s.wipe()
	restored := 0
	err := backup.AwakeFirst(bytes.NewReader(file.Bytes()), func(header *wire.BackupHeader, bundle *wire.Bundle) error {
		if bundle.SizeVT() > 1<<10 {
			t.Fatalf("the restore holds %d bytes", bundle.SizeVT())
		}
		offer := backup.NewOffer(header, 1, bundle, func(_ string, v *wire.Verdict) {
			if v.Kind == wire.Verdict_RESTORED {
				restored++
			}
		})
		offer.File = bytes.NewReader(file.Bytes())
		for m := offer.Next(); m != nil; m = offer.Next() {
			offer.Take(s.ask(0, m).(*wire.Restored).Verdicts)
		}
		return nil
	})
	if err != nil || taker.Actors != 3 || restored != 3 {
		t.Fatalf("%d actors were backed up, and %d restored: %v", taker.Actors, restored, err)
	}
	for page := range savedPages {
		from := fmt.Append(nil, page)
		got := s.ask(0, &wire.Inspect{Key: savedKey, Id: s.latest().Id, From: from, Limit: 1}).(*wire.Inspected).Entries
		if len(got) != 1 || !bytes.HasSuffix(got[0].Key, from) || !bytes.Equal(got[0].Value, bytes.Repeat([]byte{1}, wire.PageBytes)) {
			t.Fatalf("page %d was not restored", page)
		}
	}
}

func TestABackupWaitsForAFailoverLeaseThatIsOnItsWay(t *testing.T) {
	s := newFailoverStage(t)
	s.drops = func(f wire.Frame) bool { _, grant := f.Body.(*wire.Grant); return grant && f.To.DC() == dcA }
	s.leadOn(t, dcA, s.diskOf(dcA), false)
	s.after(300*time.Millisecond, func() { s.drops = nil })
	if _, bundle := s.backUp(dcA, func() {}); len(bundle.Actors) != 1 {
		t.Fatalf("incomplete backup: it omits %v", bundle.Omitted)
	}
}
