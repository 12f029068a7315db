package states

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Between one and two times keptNotes are kept, of up to keptNoteBytes each.
const keptNotes, keptNoteBytes = 4096, 256

// notes has the last that this term has written. An actor that has just been recovered has its note read a dozen times, on its way
// to its host and to the standby, and the term's own memo leaves the table of states out.
// It likewise has the copies that were last found to have none.
type notes struct {
	young, older map[Copy][]byte
	absent       map[Copy]struct{}
	// unseen counts the notes that have been written, and that no read shows yet. Meanwhile no absence is remembered.
	unseen int
}

func (n *notes) get(c Copy) []byte {
	if value := n.young[c]; value != nil {
		return value
	}
	return n.older[c]
}

func (n *notes) keep(c Copy, value []byte) {
	if n.forget(c); len(value) > keptNoteBytes {
		return
	}
	if n.young == nil || len(n.young) == keptNotes {
		n.young, n.older = map[Copy][]byte{}, n.young
	}
	n.young[c] = value
}

// written is told of every other write or delete of an entry.
func (n *notes) written(c Copy, key string) {
	if key == wire.RestorationKey {
		n.forget(c)
	}
}

func (n *notes) forget(c Copy) {
	delete(n.young, c)
	delete(n.older, c)
	delete(n.absent, c)
}

// LacksNote reports whether a read finds no note in a copy, and whether that holds until one is next written.
func (s *Table) LacksNote(c Copy) (lacks, lasting bool) {
	n := &s.notes
	if _, known := n.absent[c]; known {
		return true, true
	}
	if n.get(c) != nil {
		return false, false
	}
	if _, has := s.Read(c, wire.RestorationKey); has || n.unseen > 0 {
		return !has, false
	}
	if n.absent == nil || len(n.absent) == keptNotes {
		n.absent = map[Copy]struct{}{}
	}
	n.absent[c] = struct{}{}
	return true, true
}

// Note returns what a loss or a restore has recorded about a copy, which is empty if neither has touched it.
func (s *Table) Note(c Copy) *wire.Restoration {
	note := new(wire.Restoration)
	if value := s.notes.get(c); value != nil {
		lead.Decode(value, note)
	} else {
		s.Get(c, wire.RestorationKey, note)
	}
	return note
}

// PutNote replaces the note.
func (s *Table) PutNote(c Copy, note *wire.Restoration) {
	value := wire.Marshal(note)
	s.t.PutValue(lead.States, c.prefix()+wire.RestorationKey, value)
	s.notes.keep(c, value)
}

// hasWholeNote reports whether a copy is known, with no read, to have a durable note that does not make it partial.
func (s *Table) hasWholeNote(c Copy) bool {
	return s.notes.get(c) != nil && s.t.Durable(lead.States, c.prefix()+wire.RestorationKey) && !s.Note(c).Partial
}
