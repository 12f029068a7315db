package lead

import "slices"

const (
	// fewestPrefetched is how many reads are worth waking other threads for.
	fewestPrefetched = 16
	// enoughPrefetched take about a turn, unless they wait for the disk.
	enoughPrefetched = 128
)

// prefetch is records that were read together, ahead of need. A new leader has nothing cached and a second's calls waiting,
// and would spend most of its one thread on their reads.
type prefetch struct {
	wanted  []string
	fetched map[string]fetched // until the next Prefetch, a write of that key, or the commit of an Erase
}

type fetched struct {
	value []byte
	ok    bool
}

// Want says that a record is about to be read. It changes what that costs, and nothing else.
func (t *Term) Want(table Table, key string) {
	full := t.key(table, key)
	if _, dirty := t.dirty[string(full)]; !dirty {
		t.wanted = append(t.wanted, string(full))
	}
}

// WantsEnough reports whether it is time to call Prefetch.
func (t *Term) WantsEnough() bool { return len(t.wanted) >= enoughPrefetched }

// Prefetch reads all that is wanted, side by side.
func (t *Term) Prefetch() {
	slices.Sort(t.wanted)
	keys := slices.Compact(t.wanted)
	if t.wanted, t.fetched = nil, nil; len(keys) < fewestPrefetched {
		return
	}
	found := make([]fetched, len(keys))
	t.Parallel(len(keys), func(i int) { found[i].value, found[i].ok = t.Reader.Get([]byte(keys[i])) })
	t.fetched = make(map[string]fetched, len(keys))
	for i, key := range keys {
		t.fetched[key] = found[i]
	}
}

// inTurn is a Config.Parallel that has one thread.
func inTurn(n int, do func(i int)) {
	for i := range n {
		do(i)
	}
}
