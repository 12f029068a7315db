package host

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

const (
	maxPage = 128
	// A page this small has no room to spare, since most actors have few keys and seldom add one.
	snugPage = 16
)

// table is an ordered map. A small one is a sorted slice; a large one is cut into
// pages, so that an insertion moves little. The zero table is empty.
type table struct {
	pages [][]entry // in order, and none empty
}

type entry struct {
	key   string
	value []byte // never changed in place, so it may be shared
}

// seek finds where key is or would go. The table must not be empty.
func (t *table) seek(key string) (page, i int, found bool) {
	page = sort.Search(len(t.pages)-1, func(p int) bool { return t.pages[p][len(t.pages[p])-1].key >= key })
	i, found = slices.BinarySearchFunc(t.pages[page], key, func(e entry, key string) int {
		return strings.Compare(e.key, key)
	})
	return page, i, found
}

func (t *table) empty() bool { return len(t.pages) == 0 }

// ceiling returns the first entry at or after key.
func (t *table) ceiling(key string) (entry, bool) {
	if !t.empty() {
		if page, i, _ := t.seek(key); i < len(t.pages[page]) {
			return t.pages[page][i], true
		}
	}
	return entry{}, false
}

func (t *table) get(key string) ([]byte, bool) {
	if e, ok := t.ceiling(key); ok && e.key == key {
		return e.value, true
	}
	return nil, false
}

// put sets a key's value, and returns the one that it replaces.
func (t *table) put(key string, value []byte) (old []byte, replaced bool) {
	if t.empty() {
		t.pages = [][]entry{{{key, value}}}
		return nil, false
	}
	page, i, found := t.seek(key)
	entries := t.pages[page]
	if found {
		old, entries[i].value = entries[i].value, value
		return old, true
	}
	if len(entries) == cap(entries) && len(entries) < snugPage {
		entries = append(make([]entry, 0, len(entries)+1), entries...)
	}
	entries = slices.Insert(entries, i, entry{key, value})
	if half := len(entries) / 2; len(entries) > maxPage {
		t.pages = slices.Insert(t.pages, page+1, slices.Clone(entries[half:]))
		entries = slices.Clone(entries[:half])
	}
	t.pages[page] = entries
	return nil, false
}

func (t *table) delete(key string) {
	if t.empty() {
		return
	}
	page, i, found := t.seek(key)
	if !found {
		return
	}
	if t.pages[page] = slices.Delete(t.pages[page], i, i+1); len(t.pages[page]) == 0 {
		t.pages = slices.Delete(t.pages, page, page+1)
	}
}

func (t *table) all() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, page := range t.pages {
			for _, e := range page {
				if !yield(e.key, e.value) {
					return
				}
			}
		}
	}
}

// entryOverhead is more than an entry adds to a frame beside its key and value.
const entryOverhead = 16

// writes holds the last write to each key. A nil value is a deletion.
type writes struct {
	table
	size int
}

func (w *writes) set(key string, value []byte) {
	old, replaced := w.put(key, value)
	w.size += len(value) - len(old)
	if !replaced {
		w.size += len(key) + entryOverhead
	}
}

// absorb lays later writes over these, and leaves those empty.
func (w *writes) absorb(later *writes) {
	if w.empty() {
		*w = *later
	} else {
		for key, value := range later.all() {
			w.set(key, value)
		}
	}
	*later = writes{}
}

// seekOver returns the first entry at or after from, of a table with these writes laid over it.
func (w *writes) seekOver(under *table, from string) (key string, value []byte, ok bool) {
	for {
		old, exists := under.ceiling(from)
		own, written := w.ceiling(from)
		switch {
		case !written || exists && old.key < own.key:
			return old.key, old.value, exists
		case own.value != nil:
			return own.key, own.value, true
		}
		from = own.key + "\x00"
	}
}

func (t *table) apply(w *writes) {
	for key, value := range w.all() {
		if value == nil {
			t.delete(key)
		} else {
			t.put(key, value)
		}
	}
}
