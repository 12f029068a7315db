package sim

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// In most seeds that have lazySeeds, a call that writes a few kilobytes already needs a journal. So checkers that look at
// a counter's keys on a disk must find them as a handler would.

// journaled returns the writes of the committed journal of the state that starts with a prefix.
func (d *disk) journaled(prefix string) (writes []*wire.Entry) {
	if _, committed := d.find(prefix + wire.JournalKey); committed {
		return d.staged(prefix)
	}
	return nil
}

func (d *disk) staged(prefix string) (writes []*wire.Entry) {
	start, end := d.span(prefix+wire.JournalKey+"\x00", prefix+string(wire.JournalPrefix+1))
	for _, e := range d.entries[start:end] {
		part, ok := wire.ParseJournalPart(&wire.Entry{Key: []byte(e.key[len(prefix):]), Value: e.value})
		if !ok {
			panic("a host has saved a journal's part that cannot be read")
		}
		writes = append(writes, part...)
	}
	return writes
}

// journalGrowth returns how much larger a state will be once its committed journal is in place and gone.
func (d *disk) journalGrowth(prefix string) (growth int64) {
	writes := d.journaled(prefix)
	growth = wire.SizeOf(writes).State
	for _, e := range writes {
		if old, ok := d.Get([]byte(prefix + string(e.Key))); ok {
			growth -= wire.EntrySize(len(e.Key)-1, len(old))
		}
	}
	start, end := d.span(prefix+wire.JournalKey, prefix+string(wire.JournalPrefix+1))
	for _, e := range d.entries[start:end] {
		growth -= wire.EntrySize(len(e.key)-len(prefix)-1, len(e.value))
	}
	return growth
}

// handlersValue returns what a handler finds under a key, in the state that starts with a prefix.
func (d *disk) handlersValue(prefix, key string) ([]byte, bool) {
	for _, e := range d.journaled(prefix) {
		if string(e.Key[1:]) == key && e.Deleted {
			return nil, false
		} else if string(e.Key[1:]) == key {
			return e.Value, true
		}
	}
	return d.Get([]byte(prefix + string(wire.UserPrefix) + key))
}

func diskOf(entries map[string][]byte) *disk {
	d := new(disk)
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		d.entries = append(d.entries, entry{key: key, value: entries[key]})
	}
	return d
}

// inspectJournal is given the key of each write to a state. A journal's writes take effect with its mark.
func (g *group) inspectJournal(key []byte) {
	if prefix := string(key[:1+states.PrefixLength]); string(key) == prefix+wire.JournalKey {
		for _, e := range g.data.staged(prefix) {
			if !e.Deleted {
				g.w.inspectDeeds(slices.Concat([]byte(prefix[1:]), e.Key), e.Value)
			}
		}
	}
}

func (h *host) noteJournal(m wire.Message) {
	state, _ := m.(*wire.State)
	switch i := slices.IndexFunc(state.GetEntries(), func(e *wire.Entry) bool { return e.Key[0] == wire.JournalPrefix }); {
	case i < 0:
	case len(state.Entries[i].Key) == 1:
		h.note("sim: a journal was left committed")
	default:
		h.note("sim: a journal was left uncommitted")
	}
}
