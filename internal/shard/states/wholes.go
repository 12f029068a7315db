package states

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/wire"
)

// maxWholeBytes bounds a table's wholes. Each is taken within a commit or two, unless its caller has given up.
const maxWholeBytes = 2 << 20

// wholes has small states that have just been written whole, for the wakes that wait for them. To read one back takes a seek in
// every level of the store, on the leader's thread, which was a quarter of what an inherited actor cost its heir.
type wholes struct {
	byCopy map[Copy][]*wire.Entry
	bytes  int // of all that have been kept in that map
}

// written is told of every write or delete of an entry.
func (w *wholes) written(c Copy, key string) {
	if len(w.byCopy) > 0 && key > wire.RestorationKey {
		w.forget(c)
	}
}

func (w *wholes) forget(c Copy) {
	if delete(w.byCopy, c); len(w.byCopy) == 0 {
		w.bytes = 0
	}
}

// KeepWhole says that a copy has no entries after its note but these, which have just been written, with a Renumber to follow.
// It keeps them unless they take more than room.
func (s *Table) KeepWhole(c Copy, entries []*wire.Entry, room int) {
	w, size := &s.wholes, 0
	entries = slices.Clone(entries)
	slices.SortFunc(entries, func(a, b *wire.Entry) int { return bytes.Compare(a.Key, b.Key) })
	for i, e := range entries {
		if size += e.SizeVT(); size > room || e.Deleted || !Copied(e.Key) || i > 0 && bytes.Equal(e.Key, entries[i-1].Key) {
			return
		}
	}
	if w.bytes += size; w.byCopy == nil || w.bytes > maxWholeBytes {
		w.byCopy, w.bytes = map[Copy][]*wire.Entry{}, size
	}
	w.byCopy[c] = entries
}

// TakeWhole returns all of a copy's durable entries after its note, if they were kept and nothing has been written since.
func (s *Table) TakeWhole(c Copy) (entries []*wire.Entry, ok bool) {
	if entries, ok = s.wholes.byCopy[c]; !ok || !s.Committed(c.ID) {
		return nil, false
	}
	s.wholes.forget(c)
	return entries, true
}
