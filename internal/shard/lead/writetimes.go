package lead

import (
	"math/bits"

	"berth.dev/berth/internal/wire"
)

// writeSlots are divided among the shards, since the fewer those are, the more each writes.
const writeSlots, mostWriteSlots = 1 << 18, 1 << 16

// writeTimes knows of nearly every record that has not been written lately that it has not. All of an actor's state counts as
// one record. Batches are numbered from 1, and their numbers may wrap around. A nil one notes nothing.
type writeTimes struct {
	proposed, committed uint32 // batches
	slots               []writeSlot
	byTable             [256]uint32 // for writes whose keys are not looked at
}

// writeSlot has the last batch that wrote a key with its latest mark, and one that is at least the last for any other.
// So a record is doubted in vain only after writes to two others of its slot.
type writeSlot struct{ mark, latest, others uint32 }

func newWriteTimes(shards int) *writeTimes {
	return &writeTimes{slots: make([]writeSlot, min(writeSlots>>bits.Len(uint(max(1, shards)-1)), mostWriteSlots))}
}

func (w *writeTimes) slot(table Table, key string) (_ *writeSlot, mark uint32) {
	if table == States {
		key = key[:min(len(key), wire.IDLength)]
	}
	hash := wire.HashKey(key)
	return &w.slots[(int(hash>>40)+int(table))&(len(w.slots)-1)], uint32(hash) // the low bits chose the shard
}

// note is for a write in the open batch.
func (w *writeTimes) note(table Table, key string) {
	if w == nil {
		return
	}
	s, mark := w.slot(table, key)
	if s.mark != mark {
		s.mark, s.others = mark, s.latest
	}
	s.latest = w.proposed + 1
}

// noteTable is note for a write that may change any key of a table.
func (w *writeTimes) noteTable(table Table) {
	if w != nil {
		w.byTable[table] = w.proposed + 1
	}
}

// since reports whether a batch after the first so many may have written a key.
func (w *writeTimes) since(batches uint32, table Table, key string) bool {
	s, mark := w.slot(table, key)
	last := s.others
	if s.mark == mark {
		last = s.latest
	}
	later := func(batch uint32) bool { return batch-batches-1 <= w.proposed-batches }
	return later(last) || later(w.byTable[table])
}
