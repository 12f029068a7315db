package shard

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestARestoreGivesAnOrphanToNoOtherDatacenter(t *testing.T) {
	s := newBackupStage(t)
	orphan := s.orphanOfAKindThatRunsIn(dcA, dcB)
	piece := &wire.Piece{Key: orphan.Key, Id: orphan.Id, Last: true, Entries: []*wire.Entry{{Key: []byte("u"), Value: []byte("{}")}}}
	restore := &wire.Restore{Seq: 1, Backup: s.header, Token: 1, Pieces: []*wire.Piece{piece}}
	v := s.ask(dcC, restore).(*wire.Restored).Verdicts[0]
	s.run(time.Second)
	if b := s.leaders[dcC].dir.Binding(orphan.Key); b.Version != orphan.Version {
		t.Fatalf("restored elsewhere: c was asked, and the actor is now {%v}", b)
	}
	if v.Error == nil || v.Error.Retryable() || !strings.Contains(v.Error.Detail, "no host in c has ever run default/board") {
		t.Fatalf("the verdict is {%v}", v)
	}
}
