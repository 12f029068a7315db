package states

// FirstWatched is the lowest key that a Watch follows. The few below it are the home's own, and are often erased by range.
const FirstWatched = "\x03"

const (
	// maxWatchedBytes bounds the memory of all a shard's watches.
	maxWatchedBytes = 32 << 20
	watchedOverhead = 64
)

// Watch lists the keys of one copy that are written, by whomever.
type Watch struct {
	table *Table
	copy  Copy

	keys   []string
	seen   map[string]bool
	memory int
	bytes  int
	broken bool
}

// watches is a table's open ones.
type watches struct {
	open   map[Copy]*Watch
	memory int
}

// Watch begins with the next write. A copy may have one at a time.
func (s *Table) Watch(c Copy) *Watch {
	if s.watches.open == nil {
		s.watches.open = map[Copy]*Watch{}
	}
	s.watches.open[c] = &Watch{table: s, copy: c, seen: map[string]bool{}}
	return s.watches.open[c]
}

// Bytes returns about the size of the listed entries.
func (w *Watch) Bytes() int { return w.bytes }

// Broken reports whether it has missed a change: a range was erased, or there were too many keys.
func (w *Watch) Broken() bool { return w.broken }

// Take returns the list, and begins another. Some of those writes may be yet to commit.
func (w *Watch) Take() []string {
	keys := w.keys
	w.table.watches.memory -= w.memory
	w.keys, w.seen, w.memory, w.bytes = nil, map[string]bool{}, 0, 0
	return keys
}

// Close ends the watch.
func (w *Watch) Close() {
	w.Take()
	delete(w.table.watches.open, w.copy)
}

func (all *watches) written(c Copy, key string, valueBytes int) {
	w := all.open[c]
	if w == nil || w.broken || key < FirstWatched || w.seen[key] {
		return
	}
	memory := len(key) + watchedOverhead
	w.keys, w.seen[key], w.bytes = append(w.keys, key), true, w.bytes+memory+valueBytes
	w.memory, all.memory = w.memory+memory, all.memory+memory
	w.broken = all.memory > maxWatchedBytes
}

func (all *watches) erased(c Copy) {
	if w := all.open[c]; w != nil {
		w.broken = true
	}
}
