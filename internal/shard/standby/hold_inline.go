package standby

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// The store's cost is by the key, on each of three replicas, and every delta writes its record anyway. Most actors also write the
// same small entry each time: a count, an index, or all of a small state. So a delta's small entries stay in the record, and go to
// the table of states only if the next delta does not write them again.
// See journal/cost-of-the-standby.md.

// maxInlined keeps a record within about three times its own size, since the cache holds whole records.
const maxInlined = 256

// write applies a delta's entries, which are in the order of their keys, to a copy. The caller saves the record.
func (s *records) write(r *wire.CopyRecord, d *wire.Delta) {
	entries, mayHide := d.Entries, replacesInTable(r, d)
	var inlined kv.Batch
	for i, e := range entries {
		switch {
		case isReceipt(e) && !r.MayHaveReceipts: // most Saves have a brief receipt, which comes as a delete of its slot
		case e.Deleted || len(inlined)+len(e.Key)+len(e.Value) > maxInlined:
			s.states.Write(copyOf(r), entries[i:i+1]...)
		default:
			if mayHide && !isInlined(r, e.Key) { // or what the actor has cleared would stay for as long as it writes that key
				s.states.Delete(copyOf(r), string(e.Key))
			}
			inlined.Add(kv.Put, e.Key, e.Value)
		}
	}
	s.spill(r, entries)
	r.Inlined = inlined
}

// replacesInTable reports whether a delta overwrites or deletes more than its record has. The sizes show that without a read.
func replacesInTable(r *wire.CopyRecord, d *wire.Delta) bool {
	var inRecord wire.Size
	eachInlined(r, func(key, value []byte) {
		if _, found := findEntry(d.Entries, key); found {
			inRecord.Add(key, value)
		}
	})
	return d.Base != nil && r.Traits.GetStateBytes()+wire.SizeOf(d.Entries).State-d.Traits.GetStateBytes() > inRecord.State
}

func isInlined(r *wire.CopyRecord, key []byte) (found bool) {
	eachInlined(r, func(inlined, _ []byte) { found = found || bytes.Equal(inlined, key) })
	return found
}

// spill empties a record of its entries. It moves them to the table, but for any that are about to be overwritten.
func (s *records) spill(r *wire.CopyRecord, overwritten []*wire.Entry) {
	eachInlined(r, func(key, value []byte) {
		if _, found := findEntry(overwritten, key); !found {
			s.states.Write(copyOf(r), &wire.Entry{Key: key, Value: value})
		}
	})
	r.Inlined = nil
}

// page is states.Table.Page for a copy whose record is durable.
func (s *records) page(r *wire.CopyRecord, from []byte, room int) (entries []*wire.Entry, next []byte) {
	entries, next = s.states.Page(copyOf(r), from, room)
	return withInlined(r, entries, from, next), next
}

// withInlined lays a record's entries over those of the table from one key up to another, or to the end if that is nil.
func withInlined(r *wire.CopyRecord, entries []*wire.Entry, from, to []byte) []*wire.Entry {
	eachInlined(r, func(key, value []byte) {
		switch i, found := findEntry(entries, key); {
		case found:
			entries[i].Value = value
		case bytes.Compare(from, key) <= 0 && (to == nil || bytes.Compare(key, to) < 0):
			entries = slices.Insert(entries, i, &wire.Entry{Key: key, Value: value})
		}
	})
	return entries
}

func eachInlined(r *wire.CopyRecord, visit func(key, value []byte)) {
	if err := kv.Batch(r.Inlined).Each(func(_ kv.Op, key, value []byte) { visit(key, value) }); err != nil {
		panic(err) // the store checksums what it keeps, so this is a bug
	}
}

func findEntry(entries []*wire.Entry, key []byte) (int, bool) {
	return slices.BinarySearchFunc(entries, key, func(e *wire.Entry, key []byte) int { return bytes.Compare(e.Key, key) })
}
