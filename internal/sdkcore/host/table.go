package host

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"strings"
)

const (
	maxPage = 128
	// A page this small has no room to spare, since most actors have few keys and seldom add one.
	snugPage = 16
	// Few calls write more keys than this.
	usualWrites = 3
)

// table is an ordered map. A small one is a sorted slice; a large one is cut into
// pages, so that an insertion moves little. The zero table is empty.
type table struct {
	first []entry   // the first page, which is here so that a small table costs one cache miss less
	rest  [][]entry // in order. No page is empty, unless the table is.
}

type entry struct {
	head  uint64 // see headOf
	key   string
	value []byte // never changed in place, so it may be shared
}

const headBytes = 8

// headOf returns a key's first bytes as a number that sorts as they do. A search then seldom reads the keys, each of which would be a cache miss.
func headOf(key string) uint64 {
	var head [headBytes]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func (e *entry) compare(head uint64, key string) int {
	switch {
	case e.head != head:
		return cmp.Compare(e.head, head)
	case min(len(e.key), len(key)) <= headBytes: // the shorter is the start of the longer
		return cmp.Compare(len(e.key), len(key))
	}
	return strings.Compare(e.key, key)
}

func (t *table) page(number int) *[]entry {
	if number == 0 {
		return &t.first
	}
	return &t.rest[number-1]
}

// seek finds where key is or would go.
func (t *table) seek(key string) (page, i int, found bool) {
	head := headOf(key)
	page = sort.Search(len(t.rest), func(p int) bool {
		entries := *t.page(p)
		return entries[len(entries)-1].compare(head, key) >= 0
	})
	entries := *t.page(page)
	i, found = sort.Find(len(entries), func(i int) int { return -entries[i].compare(head, key) })
	return page, i, found
}

func (t *table) empty() bool { return len(t.first) == 0 }

// ceiling returns the first entry at or after key.
func (t *table) ceiling(key string) (entry, bool) {
	page, i, _ := t.seek(key)
	if entries := *t.page(page); i < len(entries) {
		return entries[i], true
	}
	return entry{}, false
}

func (t *table) get(key string) ([]byte, bool) {
	if page, i, found := t.seek(key); found {
		return (*t.page(page))[i].value, true
	}
	return nil, false
}

// put sets a key's value, and returns the one that it replaces.
func (t *table) put(key string, value []byte) (old []byte, replaced bool) {
	page, i, found := t.seek(key)
	entries := *t.page(page)
	if found {
		old, entries[i].value = entries[i].value, value
		return old, true
	}
	if len(entries) == cap(entries) && len(entries) < snugPage {
		entries = append(make([]entry, 0, len(entries)+1), entries...)
	}
	entries = slices.Insert(entries, i, entry{headOf(key), key, value})
	if half := len(entries) / 2; len(entries) > maxPage {
		t.rest = slices.Insert(t.rest, page, slices.Clone(entries[half:]))
		entries = slices.Clone(entries[:half])
	}
	*t.page(page) = entries
	return nil, false
}

// expect gives an empty table room for so many entries, or for a page of them. It would otherwise be copied for each.
func (t *table) expect(entries int) {
	if t.first == nil {
		t.first = make([]entry, 0, min(entries, maxPage))
	}
}

func (t *table) delete(key string) {
	page, i, found := t.seek(key)
	if !found {
		return
	}
	entries := t.page(page)
	switch *entries = slices.Delete(*entries, i, i+1); {
	case len(*entries) > 0:
	case page > 0:
		t.rest = slices.Delete(t.rest, page-1, page)
	case len(t.rest) > 0:
		t.first = t.rest[0]
		t.rest = slices.Delete(t.rest, 0, 1)
	default:
		*t = table{}
	}
}

func (t *table) all() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for page := 0; page <= len(t.rest); page++ {
			for _, e := range *t.page(page) {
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
	w.expect(usualWrites)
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
