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

// table has values that are never changed in place, and so may be shared.
type table = ordered[[]byte]

// ordered is an ordered map. A small one is a sorted slice; a large one is cut into
// pages, so that an insertion moves little. The zero value is empty.
type ordered[V any] struct {
	first []entry[V]   // the first page, which is here so that a small table costs one cache miss less
	rest  [][]entry[V] // in order. No page is empty, unless the table is.
}

type entry[V any] struct {
	head  uint64 // see headOf
	key   string
	value V
}

const headBytes = 8

// headOf returns a key's first bytes as a number that sorts as they do. A search then seldom reads the keys, each of which would be a cache miss.
func headOf(key string) uint64 {
	var head [headBytes]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func (e *entry[V]) compare(head uint64, key string) int {
	switch {
	case e.head != head:
		return cmp.Compare(e.head, head)
	case min(len(e.key), len(key)) <= headBytes: // the shorter is the start of the longer
		return cmp.Compare(len(e.key), len(key))
	}
	return strings.Compare(e.key, key)
}

func (t *ordered[V]) page(number int) *[]entry[V] {
	if number == 0 {
		return &t.first
	}
	return &t.rest[number-1]
}

// seek finds where key is or would go.
func (t *ordered[V]) seek(key string) (page, i int, found bool) {
	head := headOf(key)
	page = sort.Search(len(t.rest), func(p int) bool {
		entries := *t.page(p)
		return entries[len(entries)-1].compare(head, key) >= 0
	})
	entries := *t.page(page)
	i, found = sort.Find(len(entries), func(i int) int { return -entries[i].compare(head, key) })
	return page, i, found
}

func (t *ordered[V]) empty() bool { return len(t.first) == 0 }

// ceiling returns the first entry at or after key.
func (t *ordered[V]) ceiling(key string) (entry[V], bool) {
	page, i, _ := t.seek(key)
	if entries := *t.page(page); i < len(entries) {
		return entries[i], true
	}
	return entry[V]{}, false
}

// after returns the first entry after key.
func (t *ordered[V]) after(key string) (entry[V], bool) {
	page, i, found := t.seek(key)
	if found {
		i++
	}
	switch entries := *t.page(page); {
	case i < len(entries):
		return entries[i], true
	case page < len(t.rest):
		return t.rest[page][0], true
	}
	return entry[V]{}, false
}

// before returns the last entry before key.
func (t *ordered[V]) before(key string) (entry[V], bool) {
	page, i, _ := t.seek(key)
	if i == 0 && page > 0 {
		page--
		i = len(*t.page(page))
	}
	if i == 0 {
		return entry[V]{}, false
	}
	return (*t.page(page))[i-1], true
}

func (t *ordered[V]) get(key string) (value V, ok bool) {
	if page, i, found := t.seek(key); found {
		return (*t.page(page))[i].value, true
	}
	return value, false
}

// put sets a key's value, and returns the one that it replaces.
func (t *ordered[V]) put(key string, value V) (old V, replaced bool) {
	page, i, found := t.seek(key)
	entries := *t.page(page)
	if found {
		old, entries[i].value = entries[i].value, value
		return old, true
	}
	if len(entries) == cap(entries) && len(entries) < snugPage {
		entries = append(make([]entry[V], 0, len(entries)+1), entries...)
	}
	entries = slices.Insert(entries, i, entry[V]{headOf(key), key, value})
	if half := len(entries) / 2; len(entries) > maxPage {
		t.rest = slices.Insert(t.rest, page, slices.Clone(entries[half:]))
		entries = slices.Clone(entries[:half])
	}
	*t.page(page) = entries
	return old, false
}

// expect gives an empty table room for so many entries, or for a page of them. It would otherwise be copied for each.
func (t *ordered[V]) expect(entries int) {
	if t.first == nil {
		t.first = make([]entry[V], 0, min(entries, maxPage))
	}
}

func (t *ordered[V]) delete(key string) {
	if page, i, found := t.seek(key); found {
		t.remove(page, i, i+1)
	}
}

// deleteRange removes the keys from one up to, and not including, another.
func (t *ordered[V]) deleteRange(from, to string) {
	for {
		page, i, _ := t.seek(from)
		entries := *t.page(page)
		end := i + sort.Search(len(entries)-i, func(n int) bool { return entries[i+n].key >= to })
		if end == i {
			return
		}
		t.remove(page, i, end)
	}
}

func (t *ordered[V]) remove(page, from, to int) {
	entries := t.page(page)
	switch *entries = slices.Delete(*entries, from, to); {
	case len(*entries) > 0 && cap(*entries) > max(snugPage, 4*len(*entries)): // or a cache would keep far more than it counts
		*entries = slices.Clone(*entries)
	case len(*entries) > 0:
	case page > 0:
		t.rest = slices.Delete(t.rest, page-1, page)
	case len(t.rest) > 0:
		t.first = t.rest[0]
		t.rest = slices.Delete(t.rest, 0, 1)
	default:
		*t = ordered[V]{}
	}
}

func (t *ordered[V]) all() iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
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
	size     int
	keyBytes int // the part of that which is not values
	emptied  *emptied
}

func (w *writes) set(key string, value []byte) {
	w.expect(usualWrites)
	old, replaced := w.put(key, value)
	if value != nil {
		w.emptied.fill(key)
	}
	w.size += len(value) - len(old)
	if !replaced {
		w.size += len(key) + entryOverhead
		w.keyBytes += len(key) + entryOverhead
	}
}

// absorb lays later writes over these, and leaves those empty.
func (w *writes) absorb(later *writes) {
	if w.empty() {
		*w = *later
		w.emptied = nil
	} else {
		for key, value := range later.all() {
			w.set(key, value)
		}
	}
	*later = writes{}
}

// seekOver returns the first entry at or after from, of a table with these writes laid over it.
func (w *writes) seekOver(under *table, from string) (key string, value []byte, ok bool) {
	return w.firstOver(under, Range{From: from, To: endOfKeys})
}

// firstOver is seekOver for a range that has an end.
func (w *writes) firstOver(under *table, r Range) (key string, value []byte, ok bool) {
	for r = w.emptied.skip(r); r.From < r.To && !r.Reverse; r = w.emptied.skip(r) {
		old, exists := under.ceiling(r.From)
		own, written := w.ceiling(r.From)
		switch {
		case !written || exists && old.key < own.key:
			return old.key, old.value, exists && old.key < r.To
		case own.value != nil:
			return own.key, own.value, own.key < r.To
		}
		w.emptied = w.emptied.with(r.From, min(own.key+"\x00", r.To))
	}
	for ; r.From < r.To; r = w.emptied.skip(r) {
		old, exists := under.before(r.To)
		own, written := w.before(r.To)
		switch {
		case !written || exists && old.key > own.key:
			return old.key, old.value, exists && old.key >= r.From
		case own.value != nil:
			return own.key, own.value, own.key >= r.From
		}
		w.emptied = w.emptied.with(max(own.key, r.From), r.To)
	}
	return "", nil, false
}

func (w *writes) applyTo(t *table) {
	for key, value := range w.all() {
		setOrDelete(t, key, value)
	}
}

func setOrDelete(t *table, key string, value []byte) {
	if value == nil {
		t.delete(key)
	} else {
		t.put(key, value)
	}
}
