package shard

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// overwrite asks at most so many questions of a restore that may replace any state.
func (s *backupStage) overwrite(file homeBackup, token uint64, questions int) (verdict wire.Verdict_Kind) {
	offer := backup.NewOffer(file.header, token, file.bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	offer.Overwrite = true
	for m := offer.Next(); m != nil && questions > 0; m = offer.Next() {
		offer.Take(s.ask(0, m).(*wire.Restored).Verdicts)
		questions--
	}
	return verdict
}

// inBothVersions runs a story in a cluster that writes every restore in place, and in one that keeps older state until the last page.
func inBothVersions(t *testing.T, story func(t *testing.T, s *backupStage, keeps bool)) {
	for _, version := range []uint32{wire.Version1, wire.Version2} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			s := newBackupStage(t)
			s.clusterVersion = version
			story(t, s, version >= wire.Version2)
		})
	}
}

func TestAnIntactActorIsOverwrittenWhollyAndOnce(t *testing.T) {
	inBothVersions(t, testAnIntactActorIsOverwrittenWhollyAndOnce)
}

func testAnIntactActorIsOverwrittenWhollyAndOnce(t *testing.T, s *backupStage, keeps bool) {
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	file := s.homeBackUp() // has 1s
	s.write(s.call(0), 2, savedPages)
	if got := s.homeRestore(file, 1, 2*savedPages); got != wire.Verdict_INTACT {
		t.Fatalf("a plain restore gets %v", got)
	}

	s.overwrite(file, 2, savedPages-1)
	if s.run(wire.MaxTimeout); keeps {
		s.wantPages(2, savedPages)
	}
	if fill := s.homeFill(); keeps && fill != 2 || !keeps && fill != 0 {
		t.Fatal("the actor runs on a restore that was interrupted")
	}
	if got := s.overwrite(file, 3, 2*savedPages); got != wire.Verdict_RESTORED || s.homeFill() != 1 {
		t.Fatalf("the restore gets %v, and the actor has write %d", got, s.homeFill())
	}

	s.write(s.call(0), 4, savedPages)
	s.overwrite(file, 3, 2*savedPages)
	if _, bundle := s.backUp(0, func() {}); entryOf(bundle.Actors[0].Entries, "u0")[0] != 4 {
		t.Fatal("a late repeat undid a later write")
	}
}

// overwriteAnywhere follows the actor to its home.
func (s *backupStage) overwriteAnywhere(file homeBackup, token uint64) (verdict wire.Verdict_Kind) {
	offer := backup.NewOffer(file.header, token, file.bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	offer.Overwrite = true
	for m, questions := offer.Next(), 0; m != nil && questions < 4*savedPages; m, questions = offer.Next(), questions+1 {
		offer.Take(s.ask(s.named(m.Datacenter, 0), m).(*wire.Restored).Verdicts)
	}
	return verdict
}

func TestAnOverwriteOutlastsChangesOfLeaderAndMoves(t *testing.T) {
	inBothVersions(t, testAnOverwriteOutlastsChangesOfLeaderAndMoves)
}

func testAnOverwriteOutlastsChangesOfLeaderAndMoves(t *testing.T, s *backupStage, keeps bool) {
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	file := s.homeBackUp() // has 1s
	s.write(s.call(0), 2, savedPages)

	s.overwrite(file, 2, savedPages-1)
	s.changeLeader(0)
	s.run(prologue + wire.MaxTimeout)
	s.change(wire.Op_MOVE)
	if keeps {
		s.wantPages(2, savedPages)
	}
	if runs := s.call(s.leaders[0].dir.Binding(savedKey).Home) != nil; runs != keeps {
		t.Fatal("the actor runs on a restore that was interrupted")
	}
	if got := s.overwriteAnywhere(file, 2); got != wire.Verdict_RESTORED {
		t.Fatalf("the restore gets %v", got)
	}

	s.change(wire.Op_MOVE)
	h := s.call(1)
	if h == nil || h.dc != 1 || entryOf(h.woken.Entries, "u0")[0] != 1 {
		t.Fatal("the actor did not move with the state of the backup")
	}
	s.write(h, 4, savedPages)
	s.overwriteAnywhere(file, 2)
	if _, bundle := s.backUp(1, func() {}); entryOf(bundle.Actors[0].Entries, "u0")[0] != 4 {
		t.Fatal("a late repeat undid a write at the next home")
	}
}

func TestASalvagedActorHasAllItsPages(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	var entries []*wire.Entry
	err := home.NewSalvage(s.copyDisk(0).data, func(_, _ []byte) bool { return false }, 0, 0).Each(func(b *wire.Bundle) error {
		entries = append(entries, b.Actors[0].Entries...)
		return nil
	})
	for page := range savedPages {
		if err != nil || len(entryOf(entries, fmt.Sprint("u", page))) != wire.PageBytes {
			t.Fatalf("page %d is missing: %v", page, err)
		}
	}
}

func TestSalvageLeavesOutAndNamesAnActorThatAMissingFileMayHaveWrittenTo(t *testing.T) {
	s := newBackupStage(t)
	s.create(kind+"whole", []*wire.Entry{{Key: []byte("u0"), Value: []byte{1}}})
	b := s.leaders[0].dir.Binding(savedKey)
	for gone, want := range map[string]string{
		string(lead.States) + b.Id + lead.Number(b.Generation) + "u1": fmt.Sprintf("%q %q", []string{kind + "whole"}, []string{savedKey}),
		string(lead.Bindings) + kind + "other":                        fmt.Sprintf("%q %q", []string{savedKey, kind + "whole"}, []string{""}),
	} {
		var read, omitted []string
		doubtful := func(from, to []byte) bool { return string(from) <= gone && gone < string(to) }
		err := home.NewSalvage(s.copyDisk(0).data, doubtful, 0, 0).Each(func(b *wire.Bundle) error {
			for _, a := range b.Actors {
				read = append(read, a.Key)
			}
			for _, o := range b.Omitted {
				omitted = append(omitted, o.Key)
			}
			return nil
		})
		if got := fmt.Sprintf("%q %q", slices.Compact(read), omitted); err != nil || got != want {
			t.Fatalf("wrong actors: it read and left out %s, and not %s: %v", got, want, err)
		}
	}
}

// The other datacenters hear no later beat before the disks go back, and the host saves nothing.
func TestAHostWitnessesRestoredStateThatItHasOnlyLoaded(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	file := s.homeBackUp()
	s.write(s.call(0), 2, savedPages)
	s.run(2*time.Second - s.now%time.Second + 50*time.Millisecond)
	disks := s.copyDisk(0)
	if got := s.overwrite(file, 1, 2*savedPages); got != wire.Verdict_RESTORED {
		t.Fatal(got)
	}
	h := s.call(0)
	h.beat, h.seal = h.woken.Beat, h.woken.Seal
	s.leadOn(t, 0, disks.data, true)
	if s.run(2 * prologue); len(s.leaders[0].home.Losses().GetLosses()) == 0 {
		t.Error("not told: a restore was lost, and a host that had loaded its state never stopped")
	}
}

// The operator discards a bad write, of which a backup was taken first. The actor has written nothing since.
func TestAnEarlierBackupDoesNotUndoAnOverwrite(t *testing.T) {
	inBothFormats(t, testAnEarlierBackupDoesNotUndoAnOverwrite)
}

func testAnEarlierBackupDoesNotUndoAnOverwrite(t *testing.T, format fileFormat) {
	for name, wiped := range map[string]bool{"no loss": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.run(time.Second)
			good := s.homeBackUp() // has 1s
			s.write(s.call(0), 2, savedPages)
			s.run(time.Second)
			bad := s.homeBackUp()
			if got := s.overwrite(good, 1, 2*savedPages); got != wire.Verdict_RESTORED {
				t.Fatal(got)
			}
			if wiped {
				later := s.homeBackUp()
				s.wipe()
				s.homeRestore(format(later), 2, 2*savedPages)
			}
			if got := s.homeRestore(format(bad), 3, 2*savedPages); s.homeFill() != 1 {
				t.Fatalf("the discarded state is back: the restore gets %v", got)
			}
			if mark := markOf(s.call(0).woken.Entries); mark != good.header.Taken {
				t.Fatalf("the actor is told of the time %d, and its state is of %d", mark, good.header.Taken)
			}
		})
	}
}

// a proposes a move, and from then on hears nothing, but goes on dating its disks. The actor saves more at b.
func TestSalvageDatesAnActorByAMoveWhoseDecisionItsHomeMissed(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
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
	written := s.wall()
	s.run(5 * time.Second)

	var first *wire.ActorState
	err := home.NewSalvage(s.copyDisk(0).data, func(_, _ []byte) bool { return false }, 0, 0).Each(func(b *wire.Bundle) error {
		first = cmp.Or(first, b.Actors[0])
		return nil
	})
	if err != nil || first == nil {
		t.Fatalf("the actor is left out: %v", err)
	}
	if mark := markOf(first.Entries); mark >= written || first.WrittenUntil >= written {
		t.Fatalf("wrong time: state that lacks a write of %d is complete up to %d, and ordered at %d", written, mark, first.WrittenUntil)
	}
}
