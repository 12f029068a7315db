package host

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/wire"
)

// A read that its actor's cache cannot answer returns a Miss. The driver gives that to Fetch, waits, and reads again.
//
// An actor asks for one page at a time, and only of a gap between its spans. The question is dropped if a call commits before
// the answer has come. So no key in a page can have been written since it was asked for, and all earlier writes there were
// acknowledged by then. The page is therefore right, however late it is and whichever leader sent it.

const (
	firstRead = 4 << 10 // which doubles while each miss is where the last page ended
	// A database's header comes with its first pages, which have the schema and the tables' roots.
	databaseRead = 32 << 10
	// No page is asked for while this much of a shard's is unanswered, or pages would queue ahead of leases and calls.
	pageWindow = 512 << 10
	// A longer wait for a page is Berth's fault, and is given back to the handler.
	slowPage = 20 * time.Millisecond
)

// Miss is what a read lacks.
type Miss struct {
	gap     Range
	measure []string // if there are any, it lacks only the sizes of these keys
	task    *task    // or else it lacks the values of this
}

// pageRead is an actor's open question.
type pageRead struct {
	Miss
	message *wire.ReadPage
	waiters []func()

	evictions uint64 // as in its cache, when it was made

	dropped bool
	asked   bool   // it counts towards pageWindow
	askedIn uint64 // a term
	askAt   time.Duration
	since   time.Duration // up to when the wait has been given back
}

// pageLine is a shard's open questions.
type pageLine struct {
	waiting []*pageRead // for room in the window; some may have been dropped
	asked   int         // bytes
	number  uint64
}

// replaced is the size of what a handler has overwritten without having read it. Quotas need that.
type replaced struct {
	unknown []string // the keys that are yet to be measured
	growth  int64    // of the actor, if those are absent
	readTo  string   // see Unmeasured
}

// Read returns a key's value, which must not be changed. If there is a Miss, the other results say nothing.
func (c *Call) Read(key string) (value []byte, ok bool, _ *Miss) {
	if value, written := c.writes.get(key); written {
		return value, value != nil, nil
	}
	if k := c.actor.cache; k != nil && key != "" && len(key) < wire.MaxEntryKey {
		if gap, known := k.reach(Range{From: key, To: endOfKeys}); !known {
			return nil, false, &Miss{gap: gap}
		}
	}
	value, ok = c.state.get(key)
	return value, ok, nil
}

// First is Read for the first entry of a range, or the last if that is reversed. No range includes the typed state.
func (c *Call) First(r Range) (key string, value []byte, ok bool, _ *Miss) {
	r.From, r.To = max(storable(r.From), firstKey), cmp.Or(storable(r.To), endOfKeys)
	for r.From < r.To {
		part, known := r, true
		if k := c.actor.cache; k != nil {
			part, known = k.reach(r)
		}
		if !known {
			return "", nil, false, &Miss{gap: part}
		}
		if key, value, ok = c.writes.firstOver(c.state, part); ok {
			return key, value, true, nil
		}
		if r.Reverse {
			r.To = part.From
		} else {
			r.From = part.To
		}
	}
	return "", nil, false, nil
}

// Rest returns the part of a range that First had yet to search when it missed. A search that went back to the start
// would never cross more deleted keys than the cache holds.
func (m *Miss) Rest(r Range) Range {
	if r.Reverse && m.gap.To != endOfKeys {
		r.To = m.gap.To
	} else if !r.Reverse {
		r.From = m.gap.From
	}
	return r
}

// storable returns the first key at or after a bound that is short enough for a frame.
func storable(bound string) string { return bound[:min(len(bound), wire.MaxEntryKey)] }

// Unmeasured returns what a handler that has succeeded lacks before it can Finish, or nil. It follows Return.
func (s *Shard) Unmeasured(c *Call) *Miss {
	a, k := c.actor, c.actor.cache
	if k == nil || !c.running() || c.err != nil || c.writes.empty() {
		return nil
	}
	if c.replaced == nil {
		c.replaced = new(replaced)
	}
	r := c.replaced
	if r.readTo != endOfKeys {
		// Where room is short, a hook for waking needs none for the values that it only puts back.
		e, more := c.writes.after(r.readTo)
		for ; more && c.Hook && c.Request.Method == HookWake && s.quotas.hooksNeedRoom(a); e, more = c.writes.after(e.key) {
			if gap, known := k.reach(Range{From: e.key, To: endOfKeys}); !known {
				return &Miss{gap: gap}
			}
			r.readTo = e.key
		}
		// The cache may change from here on, so what it knows is counted now.
		r.growth = c.writes.growthOver(a.state)
		for key := range c.writes.all() {
			if !k.knows(key) {
				r.unknown = append(r.unknown, key)
			}
		}
		r.readTo = endOfKeys
	}
	if len(r.unknown) == 0 {
		return nil
	}
	return &Miss{gap: Range{From: r.unknown[0], To: endOfKeys}, measure: r.unknown[:min(len(r.unknown), wire.MaxMeasured)]}
}

// growth returns how much larger the call's writes make its actor's keys.
func (c *Call) growth() int64 {
	if c.actor.cache == nil || c.writes.empty() {
		return c.writes.growthOver(c.actor.state)
	}
	assert(c.replaced != nil && c.replaced.readTo == endOfKeys && len(c.replaced.unknown) == 0, "a lazy actor's writes are measured before they count")
	return c.replaced.growth
}

// Fetch has wake called once the read that missed is worth trying again. It must follow that read at once, and wake must not
// block or call the Shard. It reports false if the generation has ended, so that the read can never be served.
func (s *Shard) Fetch(now time.Duration, c *Call, miss *Miss, wake func()) bool {
	s.setTime(now)
	a := c.actor
	if a.phase >= stopped {
		return false
	}
	if miss.task != nil {
		a.tasks.whenRead(miss.task, wake)
		return true
	}
	w := s.engage(a)
	if w.page == nil {
		w.page = s.newPageRead(a)
		w.page.Miss, w.page.evictions = *miss, a.cache.evictions
		a.cache.describe(miss, w.page.message, s.now)
	}
	w.page.waiters = append(w.page.waiters, wake)
	s.askForPages()
	return true
}

// newPageRead lines up a question. The caller completes its message, and then calls askForPages.
func (s *Shard) newPageRead(a *actor) *pageRead {
	s.engage(a)
	s.pages.number++
	r := &pageRead{since: s.now, message: &wire.ReadPage{
		Session: s.session, Key: a.key, Id: a.id, Generation: a.generation, Number: s.pages.number, LastSave: a.lastSave,
	}}
	s.pages.waiting = append(s.pages.waiting, r)
	return r
}

func (k *cache) describe(miss *Miss, m *wire.ReadPage, now time.Duration) {
	gap, bytes := miss.gap, firstRead
	if miss.measure == nil && (gap.Reverse && k.edge == gap.To || !gap.Reverse && k.edge == gap.From) {
		bytes = k.ahead
		if k.hopped {
			gap = k.clearWay(gap, min(bytes, wire.PageBytes), now)
		}
	}
	m.From, m.To, m.Reverse, m.Bytes = entryKey(gap.From), entryKey(gap.To), gap.Reverse, uint32(bytes)
	if miss.measure == nil && miss.gap.From == wire.DatabasePrefix {
		m.Bytes = max(m.Bytes, databaseRead)
	}
	for _, key := range miss.measure {
		if m.Bytes < wire.SmallEntry { // the question takes room in the window too
			m.Measure, m.Bytes = append(m.Measure, entryKey(key)), m.Bytes+uint32(len(key))
		}
	}
}

func entryKey(key string) []byte {
	if key == endOfKeys {
		return []byte(wire.LazyKeysEnd)
	}
	return append(append(make([]byte, 0, 1+len(key)), prefixUser), key...)
}

func handlersKey(entry []byte) string {
	if string(entry) == wire.LazyKeysEnd {
		return endOfKeys
	}
	return string(entry[min(1, len(entry)):])
}

// askForPages sends the questions whose turn has come.
func (s *Shard) askForPages() {
	for line := &s.pages; len(line.waiting) > 0 && line.asked < pageWindow; {
		r := line.waiting[0]
		line.waiting[0], line.waiting = nil, line.waiting[1:]
		if !r.dropped {
			r.asked = true
			line.asked += r.weight()
			s.askForPage(r)
		}
	}
}

func (r *pageRead) weight() int { return max(int(r.message.Bytes), wire.SmallEntry/4) }

// askForPage sends a question if it is new or overdue, or the leader is.
func (s *Shard) askForPage(r *pageRead) {
	if r != nil && r.asked && (r.askedIn != s.term || s.now >= r.askAt) {
		r.askedIn, r.askAt = s.term, s.now+question{bytes: r.weight()}.timeout()
		s.send(s.leader, r.message)
	}
}

// excuseWait keeps a slow page from counting against the running handler. Its overrun would be final, and would close a socket.
func (s *Shard) excuseWait(w *work, r *pageRead) {
	if r == nil {
		return
	}
	c, waited := w.running, s.now-r.since
	switch {
	case c == nil || waited < slowPage:
	case s.now >= c.Deadline: // it may have been told so, and have stopped halfway
		c.hurried = true
	default:
		c.extend(waited)
		r.since = s.now
	}
}

func (r *pageRead) answeredBy(m *wire.Page) bool { return r != nil && r.message.Number == m.Number }

func (s *Shard) onPage(m *wire.Page) {
	a := s.find(m.Id, m.Generation)
	if a != nil && a.tasks.valuesPage().answeredBy(m) {
		s.excuseWait(a.work, a.tasks.valuesPage())
		a.tasks.onValues(m)
		s.advance(a)
		return
	}
	if a == nil || !a.work.page.answeredBy(m) {
		return
	}
	w, k, from, to := a.work, a.cache, handlersKey(m.From), handlersKey(m.To)
	s.excuseWait(w, w.page)
	s.cache.trim(s.now)
	if r := w.page; r.measure != nil {
		done := w.running.replaced
		done.unknown, done.growth = done.unknown[m.Measured:], done.growth-m.MeasuredBytes
		// This was asked across spans, whose writes the home may lack. The gap at its start has had none,
		// unless a span with writes has been evicted since.
		gap, known := k.reach(Range{From: from, To: to})
		if to = gap.To; known || r.evictions != k.evictions {
			to = from
		}
	} else {
		k.edge, k.ahead = to, max(min(2*int(r.message.Bytes), wire.PageBytes), int(m.NextBytes))
		if r.gap.Reverse {
			k.edge = from
		}
		sp, near, far := k.smallBeyond(k.edge, r.gap.Reverse)
		if k.hopped = sp != nil && near == k.edge; k.hopped {
			k.edge = far
		}
	}
	if from < to {
		k.fill(from, to, m.Entries, s.now)
	}
	s.dropPageRead(&w.page)
	s.advance(a)
}

// dropPageRead ends an actor's question, if it has one. Whoever waited for it reads again.
func (s *Shard) dropPageRead(open **pageRead) {
	r := *open
	if r == nil {
		return
	}
	if *open, r.dropped = nil, true; r.asked {
		s.pages.asked -= r.weight()
	}
	for _, wake := range r.waiters {
		wake()
	}
	s.askForPages()
}
