package lead

import "time"

const (
	memoFor = 2 * time.Second
	// It has between one and two times memoRecords, of up to memoBytes each with their keys.
	memoRecords, memoBytes = 4096, 512
)

// memo keeps what was lately read from the store, misses included. Moving or recovering one actor reads its few records a dozen
// times, from places that know nothing of each other. A call reads each once, so the memo is used only during such work in bulk.
type memo struct {
	until        time.Duration
	young, older map[string]fetched
	// written has the tables that Write has touched in this term. Their records change at a commit, unseen.
	written [256]bool
}

// Remember says that the next seconds' reads are likely to be repeated. It changes what they cost, and nothing else.
func (t *Term) Remember() { t.memo.until = t.Now + memoFor }

func (t *Term) readStore(full []byte) ([]byte, bool) {
	m := &t.memo
	if t.Now >= m.until {
		m.young, m.older = nil, nil
	}
	if t.Now >= m.until || m.written[full[0]] {
		return t.Reader.Get(full)
	}
	f, known := m.young[string(full)]
	if !known {
		f, known = m.older[string(full)]
	}
	if known {
		return f.value, f.ok
	}
	if f.value, f.ok = t.Reader.Get(full); len(full)+len(f.value) <= memoBytes {
		if m.young == nil || len(m.young) == memoRecords {
			m.young, m.older = map[string]fetched{}, m.young
		}
		m.young[string(full)] = f
	}
	return f.value, f.ok
}

// has reports whether readStore would find a record here.
func (m *memo) has(now time.Duration, full []byte) bool {
	if now >= m.until || m.written[full[0]] {
		return false
	}
	_, young := m.young[string(full)]
	_, older := m.older[string(full)]
	return young || older
}

// update follows a write, or a delete if the value is nil. Until that commits, reads do not come as far as the memo.
func (m *memo) update(key string, value []byte) {
	for _, records := range [...]map[string]fetched{m.young, m.older} {
		if _, known := records[key]; known && len(key)+len(value) <= memoBytes {
			records[key] = fetched{value, value != nil}
		} else if known {
			delete(records, key)
		}
	}
}
