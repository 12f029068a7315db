package states

import (
	"bytes"

	"berth.dev/berth/internal/wire"
)

// Erasing a range is one write, but its tombstone slows every read and compaction of the files that it lies in. An evacuation would
// leave millions. So up to fewKeys are looked for, and deleted one by one.
const fewKeys = 32

// EraseSettled is Erase for a copy whose entries are all durable.
func (s *Table) EraseSettled(c Copy) {
	if !s.deleteFew(c, 0xff, func([]byte) bool { return true }) {
		s.Erase(c)
	}
}

// EraseSettledUncopied is EraseUncopied for an actor that has been stopped, and all of whose Saves are durable.
func (s *Table) EraseSettledUncopied(b *wire.Binding) {
	if !s.deleteFew(Of(b), wire.OutboxKey, func(key []byte) bool { return !CopiedFor(b, key) }) {
		s.EraseUncopied(b)
		return
	}
	s.Delete(Of(b), wire.RestorationKey) // the home itself may just have written these two
	s.Delete(Of(b), string(rune(wire.OutboxKey)))
}

// deleteFew deletes the chosen ones of the keys that start with a byte up to last. It does nothing, and reports false, if there are many.
func (s *Table) deleteFew(c Copy, last byte, chosen func(key []byte) bool) bool {
	var deletes []*wire.Entry
	seen, size := 0, 0
	s.Scan(c, "", nil, func(key, value []byte) bool {
		if len(key) > 0 && key[0] > last {
			return false
		}
		if seen, size = seen+1, size+len(value); chosen(key) {
			deletes = append(deletes, &wire.Entry{Key: bytes.Clone(key), Deleted: true})
		}
		return seen <= fewKeys && size <= wire.PageBytes
	})
	if seen > fewKeys || size > wire.PageBytes {
		return false
	}
	s.Write(c, deletes...)
	return true
}
