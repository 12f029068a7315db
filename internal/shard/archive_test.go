package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// archiveStage archives the datacenter a.
type archiveStage struct {
	*backupStage
	archiver *archive.Archiver
	sent     int
	// meanwhile is optional, and is called after each answer.
	meanwhile func(*wire.Backup)
}

func newArchiveStage(t *testing.T) *archiveStage { return archiving(newBackupStage(t)) }

func archiving(stage *backupStage) *archiveStage {
	t := stage.T
	s, keyFile := &archiveStage{backupStage: stage}, filepath.Join(t.TempDir(), "key")
	place, _ := archive.OpenPlace(t.TempDir())
	if _, err := archive.MakeKey(t.Context(), keyFile, place); err != nil {
		t.Fatal(err)
	}
	key, err := archive.ReadKey(keyFile)
	if info, _ := os.Stat(keyFile); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the key's file is %v: %v", info, err)
	}
	s.archiver = &archive.Archiver{Archive: archive.Archive{Place: place, Key: key}, Now: time.Now}
	s.archiver.Ask = func(_ context.Context, m *wire.Backup) (*wire.BackedUp, error) {
		if m.Terms {
			return &wire.BackedUp{Cluster: "c", Datacenter: s.leaders[0].t.NameOf(0), Shards: 1, Terms: new(wire.ArchiveTerms)}, nil
		}
		answer := s.ask(s.named(m.Datacenter, 0), m.CloneVT()).(*wire.BackedUp)
		if s.sent += len(answer.Data); s.meanwhile != nil {
			s.meanwhile(m)
		}
		if answer.Error != nil {
			return nil, errors.New(answer.Error.Detail)
		}
		return answer, nil
	}
	s.wantPass(1, 1)
	return s
}

func (s *archiveStage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *archiveStage) wantPass(actors, listedShards int) {
	s.Helper()
	s.sent = 0
	pass, err := s.archiver.Pass(s.Context())
	if err != nil || pass.Actors+pass.Destroyed != actors || pass.ListedShards != listedShards || pass.Failed != 0 {
		s.Fatalf("the pass says %+v, and %v", pass, err)
	}
}

func (s *archiveStage) archived() (*archive.Moment, *archive.State) {
	s.Helper()
	r, err := archive.Open(s.Context(), s.archiver.Archive)
	s.must(err)
	m, err := r.At(archive.Latest)
	s.must(err)
	state, err := m.Find(savedKey)
	s.must(err)
	return m, state
}

// wantAs compares the archive's last state with a backup's.
func (s *archiveStage) wantAs(want *wire.Bundle) {
	s.Helper()
	m, state := s.archived()
	var out bytes.Buffer
	file, err := archive.NewFile(&out, m.Header(state))
	s.must(err)
	s.must(file.Add(state, state.Id))
	s.must(file.End())
	r, err := backup.NewReader(&out)
	s.must(err)
	got, err := r.Next()
	s.must(err)
	same := func(a, b *wire.Entry) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if !slices.EqualFunc(got.Actors[0].Entries, want.Actors[0].Entries, same) {
		s.Fatalf("the archive has other entries than a backup: %d, and %d", len(got.Actors[0].Entries), len(want.Actors[0].Entries))
	}
}

func (s *archiveStage) present(dc wire.DC) *wire.Bundle {
	_, bundle := s.backUp(dc, func() {})
	return bundle
}

func (s *archiveStage) saveEntries(h *host, entries ...*wire.Entry) {
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: entries, StateBytes: savedPages * wire.PageBytes,
	})
	s.run(10 * tick)
}

func smallEntry(key string, value int) *wire.Entry {
	return &wire.Entry{Key: []byte(key), Value: fmt.Append(nil, value)}
}

// Saves come between the cut and the cursor, and between the parts. The state must still be of one moment.
func TestAPassSendsOnlyWhatALargeActorHasWritten(t *testing.T) {
	t.Parallel()
	s := newArchiveStage(t)
	h := s.call(0)
	s.saveEntries(h, smallEntry("u5", 1), smallEntry("u6", 1))
	s.wantPass(1, 0)
	s.wantPass(0, 0)

	var atCursor *wire.Bundle
	s.saveEntries(h, smallEntry("u7", 2), &wire.Entry{Key: []byte("u5"), Deleted: true})
	s.meanwhile = func(m *wire.Backup) {
		if m.List != nil {
			s.saveEntries(h, smallEntry("u8", 3))
			atCursor = s.present(0)
		} else if len(m.Wanted) > 0 && m.Part == 0 {
			s.saveEntries(h, smallEntry("u6", 4), smallEntry("u9", 4), &wire.Entry{Key: []byte("u8"), Deleted: true})
		}
	}
	if s.wantPass(1, 0); s.sent > wire.PageBytes+1000 {
		t.Errorf("the pass was sent %d bytes", s.sent)
	}
	s.wantAs(atCursor)
	s.meanwhile = nil
	s.wantPass(1, 0)
	s.wantAs(s.present(0))
}

func TestAPassMissesNothingThatCameBeforeAnElection(t *testing.T) {
	t.Parallel()
	s := newArchiveStage(t)
	s.saveEntries(s.call(0), smallEntry("u5", 1))
	s.changeLeader(0)
	s.wantPass(1, 1)
	s.wantAs(s.present(0))
	s.changeLeader(0)
	s.wantPass(0, 1)
	if s.leaders[0].Stats().Archived.GetBegan() == 0 {
		t.Error("the leader has no report of the pass")
	}
}

func TestAPassReadsAnOverwrittenActorWhole(t *testing.T) {
	t.Parallel()
	s := newArchiveStage(t)
	file := homeBackup{header: s.header, bundle: s.bundle}
	s.saveEntries(s.call(0), smallEntry("u5", 1))
	s.wantPass(1, 0)
	s.wantOffer(file, 1, true, wire.Verdict_RESTORED)
	s.wantPass(1, 0)
	s.wantAs(s.present(0))
}

func TestAPassSeesMovesAndDestroys(t *testing.T) {
	t.Parallel()
	for _, elections := range []int{0, 1} {
		for _, op := range []wire.Op{wire.Op_MOVE, wire.Op_DESTROY} {
			s := newArchiveStage(t)
			s.saveEntries(s.call(0), smallEntry("u5", 1))
			if s.change(op); elections > 0 {
				s.changeLeader(0)
			}
			s.wantPass(1, elections)
			if op == wire.Op_MOVE {
				s.wantAs(s.present(1))
			} else if _, state := s.archived(); state.Kind != wire.ArchiveRecord_DESTROYED {
				t.Errorf("a destroyed actor is archived as %v", state)
			}
			s.wantPass(0, 0)
		}
	}
}

// A restore to a time that was killed after it had made an actor again finds that one when it is repeated.
func TestAnActorThatAwaitsItsImportHasNothingToArchiveAndCanBeOverwritten(t *testing.T) {
	t.Parallel()
	s := newArchiveStage(t)
	s.claim()
	preserved, err := s.archiver.Preserve(t.Context(), s.leaders[0].t.NameOf(0), []string{savedKey})
	if _, state := s.archived(); err != nil || len(preserved.States) != 1 || state.Kind != wire.ArchiveRecord_LOST {
		t.Fatalf("it is archived as %v, with %v and %v", state, preserved, err)
	}
	s.bundle.Actors[0].Id = s.latest().Id
	s.wantOffer(homeBackup{s.header, s.bundle}, 2, true, wire.Verdict_RESTORED)
	if s.call(0) == nil {
		t.Fatal("it is still held")
	}
}

func TestAPassSeesDisksGoBack(t *testing.T) {
	t.Parallel()
	s := newArchiveStage(t)
	old := s.copyDisk(0)
	s.saveEntries(s.call(0), smallEntry("u5", 1))
	s.wantPass(1, 0)
	_, lost := s.archived()
	s.putBack(old)
	s.wantPass(1, 1)
	s.wantAs(s.present(0))

	m, _ := s.archived()
	h, err := m.History(savedKey)
	s.must(err)
	if newest, err := m.Newest(h); err != nil || newest.At != lost.At {
		t.Errorf("the newest state is %v, with %v", newest, err)
	}
}

// The actor goes on from its copy, and so never stands as the old disks have it. That is so even if the last pass has just that state.
func TestAPassTakesNoStateThatACopyWillReplace(t *testing.T) {
	for name, sawNewer := range map[string]bool{"the last pass has the newer state": true, "it has the older": false} {
		t.Run(name, func(t *testing.T) {
			s := archiving(newCopiedStage(t, 1))
			old := s.copyDisk(0)
			s.write(s.call(0), 2, 1)
			if s.run(copyTime); sawNewer {
				s.wantPass(1, 0)
			}
			_, before := s.archived()
			s.drops = func(f wire.Frame) bool { _, is := f.Body.(*wire.FoundCopy); return is }
			s.putBack(old)
			pass, err := s.archiver.Pass(t.Context())
			if _, state := s.archived(); err != nil || pass.Failed != 1 || state.Gap == "" {
				t.Fatalf("while it awaits its copy, it is archived as %v, with %v", state, err)
			}
			now, err := archive.LookUp(t.Context(), s.archiver.Ask, &wire.BackedUp{Datacenter: before.Home, Shards: 1}, []string{savedKey})
			if err != nil || before.StillIs(now[savedKey]) {
				t.Fatalf("a restore would take it for unchanged: %v, with %v", now, err)
			}
			s.drops = nil
			s.run(time.Minute)
			s.wantPass(1, 0)
			if s.wantAs(s.present(0)); entryOf(s.present(0).Actors[0].Entries, "u0")[0] != 2 {
				t.Fatal("it has not been recovered")
			}
		})
	}
}

// A copy of many pages is swapped into place over several commits, and the state has its old number until the last.
func TestAnActorIsUnsettledUntilItsCopyIsInPlace(t *testing.T) {
	s := newCopiedStage(t, 12)
	old := s.copyDisk(0)
	s.write(s.call(0), 2, 12)
	s.run(copyTime)
	s.drops = func(f wire.Frame) bool { _, is := f.Body.(*wire.FoundCopy); return is }
	s.putBack(old)
	s.drops = nil
	l, b := s.leaders[0], s.latest()
	number, sawSwap := l.states.StoredLast(b.Id), false
	for limit := s.now + time.Minute; l.home.Recovery.Awaits(b); s.run(tick) {
		_, swapping := l.t.StoredValue(lead.Swaps, b.Key)
		if sawSwap = sawSwap || swapping; s.now > limit {
			t.Fatal("it is never recovered")
		}
		if l.states.StoredLast(b.Id) == number && !home.NewUnsettled(l.home).Has(b) {
			t.Fatal("a listing would take the state of the old disks for its present one")
		}
	}
	if !sawSwap {
		t.Fatal("there was no swap")
	}
}

// A restore is killed, and the home finishes its swap alone. The state must not keep its old number until then.
func TestUndoingARestoreDoesNotPassOverAnActorInItsSwap(t *testing.T) {
	s := &swapStage{backupStage: newCopiedStage(t, swapPages)}
	file := s.homeBackUp()
	s.writeNewer()
	s.run(copyTime)
	a := archiving(s.backupStage)
	_, before := a.archived()
	unchanged := func() bool {
		now, err := archive.LookUp(t.Context(), a.archiver.Ask, &wire.BackedUp{Datacenter: before.Home, Shards: 1}, []string{savedKey})
		a.must(err)
		return before.StillIs(now[savedKey])
	}
	if !unchanged() {
		t.Fatal("it has changed before the restore")
	}
	s.offer = backup.NewOffer(file.header, 1, file.bundle, func(string, *wire.Verdict) {})
	s.offer.Overwrite = true
	s.operate()
	for end := s.now + time.Minute; !s.halfWay(true); s.run(tick) {
		if s.now > end {
			t.Fatal("there was no swap")
		}
	}
	s.operator, s.onAnswer = false, nil
	s.stopGrowth()
	if unchanged() {
		t.Fatal("in its swap, a restore would take it for unchanged")
	}
	s.leaders[dcA].t.Space = nil
	s.run(time.Minute)
	if s.wantPages(1, swapPages); unchanged() {
		t.Fatal("after its swap, a restore would take it for unchanged")
	}
}
