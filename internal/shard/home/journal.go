package home

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Hosts save large writes through a journal: see wire.JournalPrefix. To a home its entries are like any others, except that
// the write takes effect with the mark. So an inspection must show it from then on, and a full disk must not hold up the rest.

// movesPartIntoPlace reports whether a Save deletes a part, and writes no more than that held.
func movesPartIntoPlace(table *states.Table, b *wire.Binding, m *wire.Save) bool {
	i := slices.IndexFunc(m.Entries, wire.IsJournalPart)
	if i < 0 || !m.Entries[i].Deleted || m.Outbox != nil || slices.ContainsFunc(m.Entries[i+1:], wire.IsJournalPart) {
		return false
	}
	part, found := table.Read(states.Of(b), string(m.Entries[i].Key))
	return found && writtenBytes(m) <= wire.EntrySize(len(m.Entries[i].Key), len(part))+wire.EntrySize(len(wire.JournalKey), 0)
}

// scanKeys visits the handlers' durable keys from one on, as a handler would find them. If it cannot go to their end,
// it returns the key from which to go on.
func scanKeys(table *states.Table, b *wire.Binding, from []byte, visit func(key, value []byte) bool) (next []byte) {
	var writes []*wire.Entry
	if _, committed := table.StoredValue(states.Of(b), wire.JournalKey); committed {
		table.Scan(states.Of(b), wire.JournalKey, []byte(max(string(from), "\x00")), func(last, part []byte) bool {
			writes, _ = wire.ParseJournalPart(&wire.Entry{Key: slices.Concat([]byte(wire.JournalKey), last), Value: bytes.Clone(part)})
			next = append(bytes.Clone(last), 0) // what follows may be in the next part
			return false
		})
	}
	going := true
	// upTo visits the part's writes up to a key, or all if that is nil, and reports whether one is to that very key.
	upTo := func(key []byte) (written bool) {
		for ; going && len(writes) > 0 && (key == nil || bytes.Compare(writes[0].Key[1:], key) <= 0); writes = writes[1:] {
			e := writes[0]
			written = bytes.Equal(e.Key[1:], key)
			going = e.Deleted || bytes.Compare(e.Key[1:], from) < 0 || visit(e.Key[1:], e.Value)
		}
		return written
	}
	table.Scan(states.Of(b), string(wire.UserPrefix), from, func(key, value []byte) bool {
		if next != nil && bytes.Compare(key, next) >= 0 {
			return false
		}
		if (len(key) == 0 || !upTo(key)) && going {
			going = visit(key, value)
		}
		return going
	})
	if upTo(nil); !going {
		return nil
	}
	return next
}
