package shard

import (
	"testing"
	"time"
)

// a comes back on empty disks, and is cut off in the middle of its rejoin. Nobody has been shown its loss when the operator releases another.
func TestAReleaseCoversNoLossOfAShardThatIsCutOffInItsRejoin(t *testing.T) {
	s := newStageOfFive(t)
	s.cut[dcC] = true
	s.wipe()
	if s.leaders[dcA].dir.Waiting() == nil {
		t.Fatal("the shard does not wait")
	}
	s.cut[dcA] = true
	s.hold(false)
	s.cut[dcA], s.cut[dcC] = false, false
	s.run(2 * prologue)
	if h := s.call(dcA); h != nil {
		t.Fatalf("not held: the actor starts afresh with %d entries, and its first write shuts its backup out", len(h.woken.Entries))
	}
	if s.hold(false); s.call(dcA) == nil {
		t.Fatal("held after its own release")
	}
}

// A backup has a write that the shard then loses. The next is taken before any witness has shown that.
func TestABackupBeforeALateWitnessKeepsTheFileThatHasTheLostWrites(t *testing.T) {
	s := newStageOfFive(t)
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two beats
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	first := s.homeBackUp()
	s.takeOver(old.data)
	if inFile, inShard := entryOf(first.bundle.Actors[0].Entries, "u0")[0], s.homeFill(); inFile == inShard || len(s.leaders[dcA].Losses().Losses) > 0 {
		t.Fatalf("the file has write %d and the shard write %d, or a witness has shown the loss", inFile, inShard)
	}
	if !s.lacksWritesOf(first.bundle) {
		t.Fatal("lost write: a backup may replace the only file that has it")
	}
	if s.hold(false); !s.lacksWritesOf(first.bundle) {
		t.Fatal("lost write: the release of another loss gives up the file")
	}
}

// The two stages are two shards, which are asked as node/declare.go asks them. c returns after the check, and one shard hears it first.
func TestADeclarationThatHasPassedItsCheckIsSavedByEveryShard(t *testing.T) {
	shards := []*backupStage{newBackupStage(t), newBackupStage(t)}
	var firstLives []uint32
	for _, s := range shards {
		s.cut[dcC] = true
		s.run(prologue)
		checked := s.repeatDeclaration(dcA, dcC, 0)
		if checked.Error != nil {
			t.Fatal(checked.Error)
		}
		firstLives = append(firstLives, checked.FirstLife)
	}
	shards[0].cut[dcC] = false
	shards[0].run(time.Second)
	for i, s := range shards {
		if err := s.repeatDeclaration(dcA, dcC, firstLives[i]).Error; err != nil || s.leaders[dcB].Lost() == 0 {
			t.Fatalf("refused by shard %d, though another saves it: %v", i, err)
		}
	}
	if shards[0].run(prologue); shards[0].leaders[dcC].Waiting() == nil {
		t.Fatal("the datacenter that returned serves on")
	}
}

// The saving asks nobody whom they hear, so it must reach no further than what was checked.
func TestALateRepeatOfADeclarationSparesTheReplacement(t *testing.T) {
	s := newBackupStage(t)
	s.cut[dcC] = true
	s.run(prologue)
	firstLife := s.repeatDeclaration(dcA, dcC, 0).FirstLife
	s.repeatDeclaration(dcA, dcC, firstLife)
	s.cut[dcC] = false
	s.lead(t, dcC, true)
	s.wantCToServe()
	s.repeatDeclaration(dcA, dcC, firstLife)
	s.wantCToServe()
}
