// Package states owns the two tables that hold actors' state: their entries, and the number of each actor's last Save.
// It is pure, and lives for one leader's term. No other package may name those tables, which test/layers checks.
//
// It exists so that a copy in another datacenter can catch every writer. The entries that are copied (see Copied) of a
// state that an actor runs from change in only two ways: by Save, or by any other writer followed by Renumber in the same
// batch. Both give the state a new revision, and tell the Observer.
package states

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/changes"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Copy names one copy of an actor's state. A binding names the copy that its home runs from, so a copy made for a move
// that was given up can never be mistaken for it.
type Copy struct {
	ID     string
	Number uint64
}

// PrefixLength is what a Copy adds to each key in the store.
const PrefixLength = wire.IDLength + 8

// Of returns the copy that a binding's home runs from.
func Of(b *wire.Binding) Copy { return Copy{b.Id, b.Generation} }

// firstStaged is above every generation, and every number that a holder gives a copy.
const firstStaged = 3 << 62

// StagedFor returns the copy in which incoming state waits until it is whole. Each stay has its own, since a holder may keep it.
func StagedFor(b *wire.Binding) Copy { return Copy{b.Id, firstStaged + b.Generation} }

// Under returns a binding like b, of which Of returns c.
func (c Copy) Under(b *wire.Binding) *wire.Binding {
	if Of(b) != c {
		b = b.CloneVT()
		b.Generation = c.Number
	}
	return b
}

// Whole says where an actor's state is, and what its number is.
type Whole struct {
	Copy       Copy
	Number     SaveNumber
	StateBytes int64 // as in Save
	Gone       bool  // some of it has been erased, so only the number is of use
}

// Own returns the state that a binding's home runs from.
func (s *Table) Own(b *wire.Binding, size wire.Size) Whole {
	return Whole{Copy: Of(b), Number: s.Last(b.Id), StateBytes: size.State}
}

func (c Copy) prefix() string { return c.ID + lead.Number(c.Number) }

// Name begins the name of a reading of the copy: see lead.Term.WantOfState. No entry that is Read has such a key.
func (c Copy) Name() string { return c.prefix() + "\xff" }

func (c Copy) end() string { return Copy{c.ID, c.Number + 1}.prefix() }

// Span returns the range of the store's keys that a copy takes.
func (c Copy) Span() (from, to []byte) {
	return append([]byte{byte(lead.States)}, c.prefix()...), append([]byte{byte(lead.States)}, c.end()...)
}

// ActorOfKey returns the ID of the actor whose state a key of the store is in, or nothing.
func ActorOfKey(key []byte) (id string) {
	if len(key) <= wire.IDLength || lead.Table(key[0]) != lead.States {
		return ""
	}
	return string(key[1 : 1+wire.IDLength])
}

// Copied reports whether an entry's key is among those that another datacenter keeps. They are the ones that a backup has.
func Copied(key []byte) bool { return wire.BackedUpEntry(key) }

// CopiedFor is Copied for one actor. One that fails over has its connections copied too, since no hook for lost state will
// tell it that they are gone. Its next home runs their close hooks.
func CopiedFor(b *wire.Binding, key []byte) bool {
	return Copied(key) || b.FailoverLease != 0 && IsConnection(key)
}

// IsConnection reports whether an entry's key is that of a WebSocket.
func IsConnection(key []byte) bool { return len(key) > 0 && key[0] == wire.ConnectionPrefix }

// Observer hears of each new revision of a state that this home runs from, when that is written and before it is durable.
type Observer interface {
	Saved(b *wire.Binding, save Save)
	// Renumbered says that a state has changed in some other way.
	Renumbered(b *wire.Binding)
}

// Table is one shard's states.
type Table struct {
	// Observer is optional.
	Observer Observer
	// Changes hears of the same writes, for an archive.
	Changes *changes.Log

	t       *lead.Term
	erasing map[Copy]bool // see EraseNow
	watches watches
	notes   notes
	wholes  wholes

	renumbered uint64 // counts calls of Renumber: see Known
}

// Open begins a term's use of the table.
func Open(t *lead.Term) *Table {
	return &Table{t: t, Changes: changes.NewLog(t), erasing: map[Copy]bool{}}
}

// Read returns one entry, which must not be changed. Of the writes that are not yet durable it sees only Put and Delete.
func (s *Table) Read(c Copy, key string) ([]byte, bool) { return s.t.Read(lead.States, c.prefix()+key) }

// Want is lead.Term.Want for an entry that is about to be Read.
func (s *Table) Want(c Copy, key string) { s.t.Want(lead.States, c.prefix()+key) }

// Get is Read for an entry that is a message.
func (s *Table) Get(c Copy, key string, m wire.Message) bool {
	return s.t.Get(lead.States, c.prefix()+key, m)
}

// Stored is Get without the writes that are not yet durable. It may be called aside.
func (s *Table) Stored(c Copy, key string, m wire.Message) bool {
	return s.t.Stored(lead.States, c.prefix()+key, m)
}

// StoredValue is Read without the writes that are not yet durable. The caller may keep the value.
func (s *Table) StoredValue(c Copy, key string) ([]byte, bool) {
	return s.t.StoredValue(lead.States, c.prefix()+key)
}

// Scan visits the durable entries whose keys start with prefix, from prefix+from on, until visit returns false.
// Keys come without the prefix, and the slices are valid only during the visit. It may be called aside.
func (s *Table) Scan(c Copy, prefix string, from []byte, visit func(key, value []byte) bool) {
	s.t.Scan(lead.States, c.prefix()+prefix, from, visit)
}

// Page reads about so many bytes of durable entries from a key on, and returns the key at which the next page starts, or nil.
func (s *Table) Page(c Copy, from []byte, room int) (entries []*wire.Entry, next []byte) {
	s.Scan(c, "", from, func(key, value []byte) bool {
		if room <= 0 {
			next = bytes.Clone(key)
			return false
		}
		entry := &wire.Entry{Key: bytes.Clone(key), Value: bytes.Clone(value)}
		entries = append(entries, entry)
		room -= entry.SizeVT()
		return true
	})
	return entries, next
}

// Cursor is a Scan that can be paused. It starts at the note, and its keys are the entries' own. It may be called aside.
func (s *Table) Cursor(c Copy) kv.Cursor {
	inner, prefix := s.t.Cursor(lead.States, c.prefix(), []byte(wire.RestorationKey))
	return cursor{inner, prefix}
}

type cursor struct {
	kv.Cursor
	prefix []byte
}

func (c cursor) Seek(key []byte) { c.Cursor.Seek(slices.Concat(c.prefix, key)) }

func (c cursor) Each(visit func(key, value []byte) bool) bool {
	return c.Cursor.Each(func(key, value []byte) bool { return visit(key[len(c.prefix):], value) })
}

// Blank reports whether a copy has no durable state, from a host or from a whole restore.
func (s *Table) Blank(c Copy) bool {
	if s.hasWholeNote(c) {
		return s.erasing[c]
	}
	blank := true
	s.Scan(c, "", []byte{0}, func(key, value []byte) bool {
		blank = IsPartial(key, value)
		return false
	})
	return blank || s.erasing[c]
}

// IsPartial reports whether an entry says that the rest of its copy count for nothing.
func IsPartial(key, value []byte) bool {
	if string(key) != wire.RestorationKey {
		return false
	}
	var note wire.Restoration
	lead.Decode(value, &note)
	return note.Partial
}

// Put writes an entry that is read before it is durable. The value must not be nil, nor be changed afterwards.
func (s *Table) Put(c Copy, key string, value []byte) {
	s.watches.written(c, key, len(value))
	s.notes.written(c, key)
	s.wholes.written(c, key)
	s.t.PutValue(lead.States, c.prefix()+key, value)
}

// Delete removes an entry that is read before it is durable.
func (s *Table) Delete(c Copy, key string) {
	s.watches.written(c, key, 0)
	s.notes.written(c, key)
	s.wholes.written(c, key)
	s.t.Delete(lead.States, c.prefix()+key)
}

// Write writes or deletes entries, which show only once they are durable.
func (s *Table) Write(c Copy, entries ...*wire.Entry) {
	prefix := c.prefix()
	for _, e := range entries {
		if len(s.watches.open) > 0 {
			s.watches.written(c, string(e.Key), len(e.Value))
		}
		s.wholes.written(c, string(e.Key))
		if s.notes.written(c, string(e.Key)); e.Deleted {
			s.t.Write(kv.Delete, lead.States, prefix, e.Key, nil)
		} else {
			s.t.Write(kv.Put, lead.States, prefix, e.Key, e.Value)
		}
		if string(e.Key) == wire.RestorationKey {
			s.notes.unseen++
			s.t.Then(func() { s.notes.unseen-- })
		}
	}
}

// Erase removes a whole copy.
func (s *Table) Erase(c Copy) {
	s.watches.erased(c)
	s.notes.forget(c)
	s.wholes.forget(c)
	s.t.Erase(lead.States, c.prefix(), c.end())
}

// EraseNow is Erase for a copy that must count as Blank before that is durable.
func (s *Table) EraseNow(c Copy) {
	s.Erase(c)
	s.erasing[c] = true
	s.t.Then(func() { delete(s.erasing, c) })
}

// EraseRestorable removes all that a restore can write, which leaves the history and the posts.
func (s *Table) EraseRestorable(c Copy) {
	s.watches.erased(c)
	s.wholes.forget(c)
	s.t.Erase(lead.States, c.prefix()+wire.RestorationKey, c.end())
	s.Delete(c, wire.RestorationKey)
}

// EraseUncopied removes the entries that are not Copied.
func (s *Table) EraseUncopied(b *wire.Binding) {
	c := Of(b)
	s.EraseRange(c, "", string([]byte{wire.RestorationKey[0] + 1}))
	if b.FailoverLease == 0 {
		s.ErasePrefix(c, wire.ConnectionPrefix)
	}
	s.Delete(c, string(rune(wire.OutboxKey)))
}

// EraseRange removes the entries from one key up to, and not including, another.
func (s *Table) EraseRange(c Copy, from, to string) {
	prefix := c.prefix()
	if to > FirstWatched {
		s.watches.erased(c)
	}
	if from <= wire.RestorationKey {
		s.notes.forget(c)
	}
	s.wholes.forget(c)
	s.t.Erase(lead.States, prefix+from, prefix+to)
}

// ErasePrefix removes the entries whose keys start with a byte.
func (s *Table) ErasePrefix(c Copy, first byte) {
	s.EraseRange(c, string([]byte{first}), string([]byte{first + 1}))
}
