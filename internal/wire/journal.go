package wire

import (
	"encoding/binary"
	"math"
)

// Writes that are too large for one Save are first saved in parts, under JournalPrefix and the last handler's key in each.
// They count once the entry JournalKey exists. Until a part has been deleted, its writes then lie over the handlers' entries.
// See journal/large-writes.md.

// deletedLength stands for the length of a deletion's value.
const deletedLength = math.MaxUint64

// JournalPart encodes writes to handlers' keys, which are in order. The header of each is as long as EntryCharge,
// so that moving a part into place never makes an actor larger.
func JournalPart(writes []*Entry) *Entry {
	size := 0
	for _, e := range writes {
		size += EntryCharge + len(e.Key) + len(e.Value)
	}
	part := make([]byte, 0, size)
	for _, e := range writes {
		length := uint64(len(e.Value))
		if e.Deleted {
			length = deletedLength
		}
		part = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(part, uint64(len(e.Key))), length)
		part = append(append(part, e.Key...), e.Value...)
	}
	return &Entry{Key: JournalPartKey(writes), Value: part}
}

// JournalPartKey returns the key of the part that holds some writes.
func JournalPartKey(writes []*Entry) []byte {
	return append([]byte{JournalPrefix}, writes[len(writes)-1].Key[1:]...)
}

// IsJournalPart reports whether an entry is a part, or its deletion. A Save that has one changes nothing that a handler can see.
func IsJournalPart(e *Entry) bool { return len(e.Key) > 1 && e.Key[0] == JournalPrefix }

// ParseJournalPart undoes JournalPart. The writes point into the value. It reports false for what JournalPart cannot have made.
func ParseJournalPart(part *Entry) (writes []*Entry, ok bool) {
	last := string(UserPrefix)
	for rest := part.Value; len(rest) > 0; {
		if len(rest) < EntryCharge {
			return nil, false
		}
		key, value := binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])
		e := &Entry{Deleted: value == deletedLength}
		if rest = rest[EntryCharge:]; e.Deleted {
			value = 0
		}
		if key > min(MaxEntryKey, uint64(len(rest))) || value > uint64(len(rest))-key {
			return nil, false
		}
		e.Key, e.Value, rest = rest[:key], rest[key:key+value], rest[key+value:]
		if string(e.Key) <= last || string(e.Key) >= LazyKeysEnd {
			return nil, false
		}
		writes, last = append(writes, e), string(e.Key)
	}
	return writes, len(writes) > 0 && string(JournalPartKey(writes)) == string(part.Key)
}
