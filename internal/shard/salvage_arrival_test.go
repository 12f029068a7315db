package shard

import (
	"bytes"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/wire"
)

// salvage reads a datacenter's disk into one Bundle, with each actor's parts joined.
func (s *backupStage) salvage(dc wire.DC) homeBackup {
	source := home.NewSalvage(s.copyDisk(dc).data, func(_, _ []byte) bool { return false }, dc, 0)
	all := new(wire.Bundle)
	err := source.Each(func(b *wire.Bundle) error {
		all.Omitted = append(all.Omitted, b.Omitted...)
		for _, a := range b.Actors {
			if a.Part == 0 {
				a = a.CloneVT()
				a.More, all.Actors = false, append(all.Actors, a)
			} else {
				last := all.Actors[len(all.Actors)-1]
				last.Entries = append(last.Entries, a.Entries...)
			}
		}
		return nil
	})
	if err != nil {
		s.Fatal(err)
	}
	header := s.header.CloneVT()
	header.Taken = source.WrittenUntil()
	return homeBackup{header, all}
}

// moveWithOnlyPages asks a to move the actor to b, which hears nothing but the pages that pass a filter.
func (s *backupStage) moveWithOnlyPages(passes func(*wire.Copy) bool) {
	b := s.latest()
	s.drops = func(f wire.Frame) bool {
		page, isCopy := f.Body.(*wire.Copy)
		return f.To.DC() == dcB && f.From.DC() != dcB && (!isCopy || !passes(page))
	}
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{
		Seq: 2, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: dcB, Token: 1,
	}})
}

// The others decide the move, so a erases its state. b is lost before it hears of that.
func TestSalvageReadsAnActorThatWasArriving(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	older := s.homeBackUp() // has 1s
	s.run(time.Second)
	s.write(s.call(dcA), 2, savedPages)
	s.moveWithOnlyPages(func(*wire.Copy) bool { return true })
	s.run(15 * time.Second)
	if s.leaders[dcA].dir.Binding(savedKey).Home != dcB || s.leaders[dcB].dir.Binding(savedKey).Home != dcA {
		t.Fatal("the move is not decided, or b has learned of it")
	}
	file := s.salvage(dcB)
	if len(file.bundle.Actors) != 1 {
		t.Fatalf("lost state: salvage leaves out the only copy of an actor, and names %v", file.bundle.Omitted)
	}
	s.cut[dcB] = true
	s.run(prologue)
	s.declareLost(dcA, dcB)
	s.homeRestore(older, 1, 4*savedPages)
	if got := s.homeRestore(file, 2, 4*savedPages); got != wire.Verdict_RESTORED || s.homeFill() != 2 {
		t.Fatalf("the restore gets %v, and the actor has write %d", got, s.homeFill())
	}
	if last := entryOf(file.bundle.Actors[0].Entries, "u2"); !bytes.Equal(last, bytes.Repeat([]byte{2}, wire.PageBytes)) {
		t.Fatal("the last page is missing")
	}
}

// a never hears that the pages have come, gives up, and lets the actor go on. b keeps the copy, and goes on dating its disks.
func TestSalvageDatesAnAbandonedCopyByItsMove(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	s.moveWithOnlyPages(nil)
	s.drops = func(f wire.Frame) bool { _, isCopied := f.Body.(*wire.Copied); return isCopied }
	s.run(2 * wire.MaxTimeout)
	h := s.call(dcA)
	written := s.wall()
	s.write(h, 2, 1)
	s.run(5 * time.Second)
	actors := s.salvage(dcB).bundle.Actors
	if h.dc != dcA || len(actors) != 1 {
		t.Fatalf("the actor is in %d, and salvage has %d", h.dc, len(actors))
	}
	if mark := markOf(actors[0].Entries); mark == 0 || mark >= written || actors[0].WrittenUntil == 0 || actors[0].WrittenUntil >= written {
		t.Fatalf("wrong time: state that lacks a write of %d is complete up to %d, and ordered at %d", written, mark, actors[0].WrittenUntil)
	}
}

func TestSalvageLeavesOutACopyThatLacksAPage(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	s.moveWithOnlyPages(func(page *wire.Copy) bool { return page.Page != 2 })
	s.run(5 * time.Second)
	if all := s.salvage(dcB).bundle; len(all.Actors)+len(all.Omitted) > 0 {
		t.Fatal("wrong state: salvage has or names a copy that no move can have used")
	}
}

func TestSalvageNamesAnArrivingActorThatAnOlderBuildHasNotDated(t *testing.T) {
	s := newBackupStage(t)
	s.run(time.Second)
	s.moveWithOnlyPages(func(page *wire.Copy) bool { page.Origin = nil; return true })
	s.run(15 * time.Second)
	if all := s.salvage(dcB).bundle; len(all.Actors) > 0 || len(all.Omitted) != 1 {
		t.Fatalf("salvage has %d actors, and names %v", len(all.Actors), all.Omitted)
	}
}
