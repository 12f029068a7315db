package home

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/shard/changes"
	"berth.dev/berth/internal/wire"
)

// patch is the keys that a reading has yet to look at, for an archive that has all of a large actor's other entries.
//
// They are taken from the log when the second part is asked for, and so after the cursor was opened. Any earlier list could lack
// a key that a Save wrote just before that. A later one only has some too many.
type patch struct {
	key   string
	lists [][]string
	left  []string // in order
}

// newPatch returns nil if any entry may have changed.
func newPatch(log *changes.Log, key string, since *wire.ChangeMark) *patch {
	lists, known := log.Written(key, since)
	if !known {
		return nil
	}
	return &patch{key: key, lists: lists}
}

// after leaves the keys that follow those of the first part. It runs aside.
func (p *patch) after(last []byte) *patch {
	p.left = slices.DeleteFunc(slices.Concat(p.lists...), func(key string) bool { return key <= string(last) })
	slices.Sort(p.left)
	p.left = slices.Compact(p.left)
	return p
}

// readPart is reading.readPart for those keys.
func (p *patch) readPart(r *reading, part uint32) {
	state, size := &wire.ActorState{Key: r.state.Key, Id: r.state.Id, Part: part}, 0
	for ; len(p.left) > 0; p.left = p.left[1:] {
		entry := &wire.Entry{Key: []byte(p.left[0]), Deleted: true}
		r.cursor.Seek(entry.Key)
		open := r.cursor.Each(func(key, value []byte) bool {
			if bytes.Equal(key, entry.Key) {
				entry.Value, entry.Deleted = bytes.Clone(value), false
			}
			return false
		})
		if !open {
			return
		}
		if size += entry.RestoreSize(); len(state.Entries) > 0 && size > wire.PageBytes {
			break
		}
		state.Entries = append(state.Entries, entry)
	}
	if state.More, r.state = len(p.left) > 0, state; !state.More {
		r.cursor.Close()
	}
}
