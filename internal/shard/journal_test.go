package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func journalMark(deleted bool) *wire.Entry {
	if deleted {
		return &wire.Entry{Key: []byte(wire.JournalKey), Deleted: true}
	}
	return &wire.Entry{Key: []byte(wire.JournalKey), Value: make([]byte, 8)}
}

func partDeletion(part ...*wire.Entry) *wire.Entry {
	return &wire.Entry{Key: wire.JournalPartKey(part), Deleted: true}
}

// A host clears the journal that a backup has brought as soon as it wakes the actor, even for a read.
func TestOnlyAJournalsCommitShutsOutABackup(t *testing.T) {
	write := &wire.Entry{Key: []byte("ua"), Value: []byte("1")}
	for name, c := range map[string]struct {
		save []*wire.Entry
		want wire.Verdict_Kind
	}{
		"moved into place": {[]*wire.Entry{write, partDeletion(write), journalMark(true)}, wire.Verdict_RESTORED},
		"given up":         {[]*wire.Entry{partDeletion(write)}, wire.Verdict_RESTORED},
		"staged":           {[]*wire.Entry{wire.JournalPart([]*wire.Entry{write})}, wire.Verdict_RESTORED},
		"committed":        {[]*wire.Entry{journalMark(false)}, wire.Verdict_WRITTEN_SINCE},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.saveEntries(wire.JournalPart([]*wire.Entry{write}))
			s.header, s.bundle = s.backUp(0, func() {})
			s.write(s.call(0), 2, 1)
			header, bundle := s.backUp(0, func() {})
			s.wipe()
			s.wantVerdict(1, wire.Verdict_RESTORED)

			s.saveEntries(c.save...)
			s.header, s.bundle = header, bundle
			s.wantVerdict(2, c.want)
		})
	}
}

// An actor's deletes and fences wait for its journal, and its reads for those.
func TestAFullDiskDoesNotSlowACommittedJournal(t *testing.T) {
	for name, staged := range map[string]bool{"staged": true, "made up": false} {
		s := newSpaceStage(t)
		s.run(time.Second)
		h := s.call(0)
		save := func(entries ...*wire.Entry) (taken bool) {
			beat := h.beat
			h.saves++
			s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: entries, StateBytes: 12 << 20})
			s.run(5 * tick)
			return h.beat > beat
		}
		var writes []*wire.Entry
		for i := range 12 {
			writes = append(writes, &wire.Entry{Key: fmt.Appendf(nil, "u%02d", i), Value: make([]byte, 1<<20)})
			if staged {
				save(wire.JournalPart(writes[i:]))
			} else {
				save(writes[i])
			}
		}
		s.setSpace(0, 0, 0)
		taken := 0
		for taken < len(writes) && save(writes[taken], partDeletion(writes[taken])) {
			taken++
		}
		pause := time.Duration(s.wakeAgain(0).Quota.GetDisk().GetPause())
		if all := taken == len(writes); all != staged || staged && pause > 0 {
			t.Errorf("%s: the home took %d of %d parts, and its hosts must pause for %v", name, taken, len(writes), pause)
		}
	}
}
