package shard

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// undoStage restores an actor as `berth restore --at` does. Its file has the first write.
type undoStage struct {
	*archiveStage
	file homeBackup
	// wall moves whenever it is read, so the records are in order however quick the test is.
	wall time.Time
}

func newUndoStage(t *testing.T) *undoStage {
	s := &undoStage{archiveStage: newArchiveStage(t), wall: time.Now()}
	s.onRing, s.file = func(*host, *wire.Ring) {}, homeBackup{s.header, s.bundle}
	s.archiver.Now = func() time.Time { s.wall = s.wall.Add(time.Millisecond); return s.wall }
	return s
}

func (s *undoStage) mark() uint64 { return wire.Millis(s.archiver.Now()) }

func (s *undoStage) preserve() *archive.Preserved {
	s.Helper()
	preserved, err := s.archiver.Preserve(s.Context(), s.leaders[0].t.NameOf(0), []string{savedKey})
	s.must(err)
	return preserved
}

func (s *undoStage) send(bundle *wire.Bundle, token uint64, set func(*backup.Offer)) (verdict wire.Verdict_Kind) {
	offer := backup.NewOffer(s.file.header, token, bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	offer.Overwrite = true
	set(offer)
	for m, questions := offer.Next(), 0; m != nil && questions < 4*savedPages; m, questions = offer.Next(), questions+1 {
		offer.Take(s.ask(0, m).(*wire.Restored).Verdicts)
	}
	return verdict
}

func (s *undoStage) replace(token uint64, preserved *archive.Preserved) wire.Verdict_Kind {
	return s.send(s.file.bundle, token, func(o *backup.Offer) { o.Replaces = preserved.States })
}

func (s *undoStage) wantClaim(token uint64, want wire.Verdict_Kind) {
	s.Helper()
	bare := &wire.Bundle{Actors: []*wire.ActorState{{Key: savedKey, Id: s.latest().Id}}}
	if got := s.send(bare, token, func(o *backup.Offer) { o.Claim = true }); got != want {
		s.Fatalf("the claim gets %v", got)
	}
}

func (s *undoStage) wantWrite(want byte) {
	s.Helper()
	if got := entryOf(s.present(0).Actors[0].Entries, "u0")[0]; got != want {
		s.Fatalf("the actor has write %d, and not %d", got, want)
	}
}

// undone returns what an undo would give the actor, and whether it would leave it alone.
func (s *undoStage) undone(since uint64) (_ *archive.State, untouched bool) {
	s.Helper()
	r, err := archive.Open(s.Context(), s.archiver.Archive)
	s.must(err)
	m, err := r.At(since)
	s.must(err)
	h, err := m.History(savedKey)
	s.must(err)
	now, err := archive.LookUp(s.Context(), s.archiver.Ask, &wire.BackedUp{Datacenter: s.leaders[0].t.NameOf(0), Shards: 1}, []string{savedKey})
	s.must(err)
	state := m.BeforeRestores(h)
	return state, state.Untouched(now[savedKey])
}

func TestARestoreToATimeOverwritesOnlyWhatItHasArchived(t *testing.T) {
	t.Parallel()
	s := newUndoStage(t)
	s.write(s.call(0), 2, 1)
	preserved := s.preserve()
	s.write(s.call(0), 3, 1)
	if got := s.replace(1, preserved); got != wire.Verdict_CHANGED {
		t.Fatalf("it has overwritten a write that no archive has: %v", got)
	}
	s.wantWrite(3)
	preserved = s.preserve()
	for range 2 { // its answer may be lost
		if got := s.replace(1, preserved); got != wire.Verdict_RESTORED {
			t.Fatalf("the restore gets %v", got)
		}
	}
	s.wantWrite(1)
}

func TestASaveOnTheWayToAStopIsNotOverwritten(t *testing.T) {
	t.Parallel()
	s := newUndoStage(t)
	h := s.call(0)
	preserved := s.preserve()
	h.deaf = true
	piece := &wire.Piece{Key: savedKey, Id: h.woken.Id, Last: true, Replaces: preserved.States[savedKey]}
	s.leaders[0].Receive(s.now, wire.Frame{
		From: wire.NodeAddr(0, gatewayNode), Body: &wire.Restore{Backup: s.file.header, Token: 1, Overwrite: true, Pieces: []*wire.Piece{piece}},
	})
	s.run(10 * tick)
	s.write(h, 2, 1)
	h.deaf = false
	s.run(2 * time.Second)
	if _, bundle := s.backUp(0, func() {}); len(entryOf(bundle.Actors[0].Entries, "u0")) == 0 {
		t.Fatal("it has overwritten a write that no archive has")
	}
	s.wantWrite(2)
}

func TestAClaimKeepsAnActorStoppedOnlyWhileItIsRepeated(t *testing.T) {
	t.Parallel()
	s := newUndoStage(t)
	s.write(s.call(0), 2, 1)
	held := func() bool { return s.leaders[0].home.Hold(savedKey, func() {}, s.now) }
	s.wantClaim(1, wire.Verdict_CLAIMED)
	if s.run(10 * time.Second); held() {
		t.Fatal("a command that was killed keeps the actor stopped")
	}
	s.wantWrite(2)

	s.write(s.call(0), 3, 1)
	s.wantClaim(1, wire.Verdict_CLAIMED)
	preserved := s.preserve()
	for range 10 {
		if s.run(2 * time.Second); !held() {
			t.Fatal("the claim has lapsed")
		}
		s.wantClaim(1, wire.Verdict_CLAIMED)
	}
	if got := s.replace(1, preserved); got != wire.Verdict_RESTORED {
		t.Fatalf("the restore gets %v", got)
	}
	if s.wantClaim(1, wire.Verdict_RESTORED); held() { // a late one
		t.Fatal("the restored actor is held")
	}
	s.wantWrite(1)
}

// The first restore is killed before it overwrites, the second meets a write, and a third follows.
func TestAnUndoTakesTheStateThatWasOverwrittenFirst(t *testing.T) {
	t.Parallel()
	s := newUndoStage(t)
	began := s.mark()
	s.preserve()
	s.write(s.call(0), 2, 1)
	if _, untouched := s.undone(began); !untouched {
		t.Fatal("an undo would discard the writes of an actor that was never restored")
	}
	s.preserve()
	s.write(s.call(0), 3, 1)
	overwritten := s.preserve()
	s.replace(2, overwritten)
	s.write(s.call(0), 4, 1)
	s.wantPass(1, 0)
	third, last := s.mark(), s.preserve()
	s.replace(3, last)
	for since, want := range map[uint64]*archive.Preserved{began: overwritten, third: last} {
		got, untouched := s.undone(since)
		if number := want.States[savedKey]; untouched || got.Generation != number.Generation || got.Seq != number.Seq {
			t.Errorf("an undo takes the wrong state: {%v}, and not {%v}", got.ArchiveRecord, number)
		}
	}
}

// noteCounter counts the reads of actors' notes.
type noteCounter struct {
	memory
	reads int
}

func (r *noteCounter) Get(key []byte) ([]byte, bool) {
	if lead.Table(key[0]) == lead.States && string(key[1+states.PrefixLength:]) == wire.RestorationKey {
		r.reads++
	}
	return r.memory.Get(key)
}

// Restores to a time are routine, and a shard never forgets that it has had one.
func TestAnOverwriteCostsOtherActorsOneReadForEachWake(t *testing.T) {
	t.Parallel()
	s := newUndoStage(t)
	s.replace(1, s.preserve())
	counter := &noteCounter{memory: s.disk(0)}
	s.leaders[0].t.Reader = counter
	s.create(kind+"other", slices.Repeat([][]*wire.Entry{{smallEntry("u", 1)}}, 5)...)
	if counter.reads != 1 {
		t.Errorf("a wake and five Saves have read the actor's note %d times", counter.reads)
	}
}

// The actor has been found to have no note, and then gets one by a write that shows only once it is durable.
func TestANoteThatComesWithAStateIsSeen(t *testing.T) {
	t.Parallel()
	s := newUndoStage(t)
	table, c := s.leaders[0].states, states.Of(s.latest())
	if lacks, _ := table.LacksNote(c); !lacks {
		t.Fatal("the story needs an actor with no note")
	}
	table.Write(c, &wire.Entry{Key: []byte(wire.RestorationKey), Value: wire.Marshal(&wire.Restoration{Token: 1})})
	table.LacksNote(c)
	s.run(time.Second)
	if lacks, _ := table.LacksNote(c); lacks {
		t.Error("the note is hidden by its earlier absence")
	}
}
