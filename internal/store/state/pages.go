package state

import "sync"

// sparePages has the full-size pages of buffers that have been flushed. Every byte that a node stores passes through a page, so new
// ones would be a third of its store's garbage, and each would have to be cleared.
var sparePages = sync.Pool{New: func() any { return new([maxPage]byte) }}

func newPage(size int) []byte {
	if size == maxPage {
		return sparePages.Get().(*[maxPage]byte)[:]
	}
	return make([]byte, size)
}

// recycle is for a buffer that no new reader can find. If a view may still read it, it is left to the collector.
func (b *buffer) recycle() {
	if b == nil || b.views.Load() > 0 {
		return
	}
	for _, page := range b.pages {
		if len(page) == maxPage {
			sparePages.Put((*[maxPage]byte)(page))
		}
	}
}

// finish closes a view, none of whose keys or values may be used again.
func (v *view) finish() error {
	for _, l := range v.layers {
		l.views.Add(-1)
	}
	return v.it.Close()
}
