package shard

import (
	"io"
	"testing"
	"time"

	"berth.dev/berth/internal/backup"
	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/wire"
)

// a comes back on empty disks, and is cut off in the middle of its rejoin. Nobody has been shown its loss when the operator releases another.
func TestAReleaseCoversNoLossOfAShardThatIsCutOffInItsRejoin(t *testing.T) {
	knownbug.Expect(t, "release-covers-unseen-loss")
	s := newStageOfFive(t)
	s.cut[dcC] = true
	s.wipe()
	if s.leaders[dcA].dir.Waiting() == nil {
		t.Log("the shard does not wait")
		return
	}
	s.cut[dcA] = true
	s.hold(false)
	s.cut[dcA], s.cut[dcC] = false, false
	s.run(2 * prologue)
	if h := s.call(dcA); h != nil {
		t.Fatalf("not held: the actor starts afresh with %d entries, and its first write shuts its backup out", len(h.woken.Entries))
	}
}

// A backup has a write that the shard then loses. The next is taken before any witness has shown that.
func TestABackupBeforeALateWitnessKeepsTheFileThatHasTheLostWrites(t *testing.T) {
	knownbug.Expect(t, "backup-precedes-witness")
	s := newStageOfFive(t)
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two beats
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	first := s.homeBackUp()
	s.takeOver(old.data)
	taker := backup.NewTaker(io.Discard, s.wall(), backup.Options{})
	for m := taker.Next(); m != nil; m = taker.Next() {
		if err := taker.Take(m, s.ask(dcA, m).(*wire.BackedUp)); err != nil {
			t.Fatal(err)
		}
	}
	if inFile, inShard := entryOf(first.bundle.Actors[0].Entries, "u0")[0], s.homeFill(); inFile != inShard && !taker.MayLackWritesOf(first.header) {
		t.Fatalf("lost write: a backup with write %d may replace the file that has write %d", inShard, inFile)
	}
}

// The two stages are two shards, which are asked as node/declare.go asks them. c returns after the check, and one shard hears it first.
func TestADeclarationThatIsRefusedAfterItsCheckIsSavedByNoShard(t *testing.T) {
	knownbug.Expect(t, "partial-declaration")
	shards := []*backupStage{newBackupStage(t), newBackupStage(t)}
	for _, s := range shards {
		s.cut[dcC] = true
		s.run(prologue)
		for range 3 {
			s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_DECLARE_LOST, Home: dcC, CheckOnly: true})
			s.run(4 * abroad)
		}
	}
	shards[0].cut[dcC] = false
	shards[0].run(time.Second)
	refusal := shards[0].tryToDeclare(dcA, dcC)
	shards[1].tryToDeclare(dcA, dcC)
	if refusal != nil && shards[1].leaders[dcA].Lost() != 0 {
		t.Fatalf("one shard has given up on the datacenter's state, though the command fails with: %v", refusal)
	}
}
