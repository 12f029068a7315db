package home

import (
	"bytes"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An actor of a lazy kind wakes without its handlers' keys, and its host asks for pages of them as it needs them.
// A page needs no commit and no proof of leadership: only its generation can write, and the request names the last Save that
// matters. See journal/loading-on-demand.md.

const (
	// An actor of up to this size is sent whole. That costs less than the round trip for one page.
	fewKeysBytes = 16 << 10

	// A page costs the bytes that were read for it, and these for each seek and each entry. A byte is about a nanosecond,
	// so one namespace's pages take at most about half of a core.
	seekCost, entryCost            = 16 << 10, 256
	pageCostPerSecond, pageReserve = 512 << 20, 2 << 20
	// maxReadingPages of one namespace are read at a time. They are charged only afterwards.
	maxReadingPages = 8
	// maxWaitingBytes bounds the requests of one namespace that wait for its budget. Hosts repeat any others.
	maxWaitingBytes = 2 << 20
)

// loadsOnDemand is false before an upgrade has finished, since the next leader might not know ReadPage.
func loadsOnDemand(t *lead.Term, a *actor) bool {
	return len(a.session.lazy) > 0 && slices.Contains(a.session.lazy, wire.KindOf(a.binding.Key)) && t.ClusterVersion() >= wire.Version2
}

// keysToLoad says which of the handlers' keys an actor's load has.
func keysToLoad(t *lead.Term, a *actor) wire.State_Keys {
	switch {
	case !loadsOnDemand(t, a):
		return wire.State_ALL
	case a.size.State <= fewKeysBytes:
		return wire.State_FEW
	}
	return wire.State_NONE
}

// readWithoutKeys reads a page of a load that leaves out the handlers' keys, and the values of tasks.
func readWithoutKeys(table *states.Table, b *wire.Binding, from []byte) (entries []*wire.Entry, next []byte) {
	room, start := firstPageBytes, max(string(wire.RestorationKey[0]+1), string(from))
	table.ScanRange(states.Of(b))([]byte(start), []byte(wire.FirstLazyKey), false, func(key, value []byte) bool {
		if room <= 0 {
			next = bytes.Clone(key)
			return false
		}
		entries = append(entries, &wire.Entry{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		room -= len(key) + len(value) + wire.EntryCharge
		return true
	})
	return entries, next
}

// pageReads answers hosts' requests for pages, as fast as each namespace's budget allows.
type pageReads struct {
	h           *Home
	byNamespace map[string]*pageQueue
}

// pageQueue is the requests of one namespace that wait for its budget. Dropping one would cost its handler 400 ms.
type pageQueue struct {
	budget  budget
	waiting []pageRequest
	bytes   int
	reading int
	timer   timer.Timer
}

type pageRequest struct {
	from wire.Addr
	read *wire.ReadPage
}

func (r pageRequest) bytes() int { return r.read.SizeVT() + 32*len(r.read.Measure) + 256 }

func newPageReads(h *Home) *pageReads {
	return &pageReads{h: h, byNamespace: map[string]*pageQueue{}}
}

func (p *pageReads) onRead(from wire.Addr, m *wire.ReadPage) {
	namespace := wire.NamespaceOf(m.Key)
	q := p.byNamespace[namespace]
	if q == nil {
		q = &pageQueue{budget: budget{perSecond: pageCostPerSecond, reserve: pageReserve}}
		q.timer.Fire = func() { p.serve(q) }
		p.byNamespace[strings.Clone(namespace)] = q
	}
	if r := (pageRequest{from, m}); q.bytes < maxWaitingBytes {
		q.waiting, q.bytes = append(q.waiting, r), q.bytes+r.bytes()
	}
	p.serve(q)
}

func (p *pageReads) serve(q *pageQueue) {
	for t := p.h.t; len(q.waiting) > 0 && q.reading < maxReadingPages; {
		if due := q.budget.fullAt - q.budget.duration(pageReserve); t.Now < due {
			t.Timers.Set(&q.timer, due)
			return
		}
		r := q.waiting[0]
		q.waiting[0], q.waiting, q.bytes = pageRequest{}, q.waiting[1:], q.bytes-r.bytes()
		if a := p.reader(r.read); a != nil {
			p.answer(q, r, a)
		}
	}
}

// answer reads a page beside the leader. The actor's Saves may go on meanwhile, since none writes in the range that is asked for.
func (p *pageReads) answer(q *pageQueue, r pageRequest, a *actor) {
	h, scan := p.h, p.h.states.ScanRange(states.Of(a.binding))
	var page *wire.Page
	var seeks, read int
	q.reading++
	h.t.Beside(func() { page, seeks, read = r.read.Answer(scan) }, func() {
		q.reading--
		q.budget.charge(h.t.Now, seeks*seekCost+read+(len(page.Entries)+int(page.Measured))*entryCost)
		if h.awake[a.binding.Key] == a && h.dir.ServingAsHome() { // or else its state may have been erased before it was read
			h.t.SendNow(r.from, page)
		}
		if len(q.waiting) > 0 {
			h.t.Timers.Set(&q.timer, h.t.Now)
		}
	})
}

// reader returns the actor that a request is for, if its generation is current and this leader has the Save that it names.
// The state of a generation that has ended may have changed or been erased, and would look as if its keys were absent.
func (p *pageReads) reader(m *wire.ReadPage) *actor {
	h := p.h
	s := h.sessions[m.Session]
	if s == nil || !slices.Contains(s.lazy, wire.KindOf(m.Key)) || !h.gaveName(m.Id, m.Generation, m.LastSave) {
		return nil
	}
	a := h.heardFrom(s.host, m.Key, m.Id, m.Generation, m.LastSave)
	if a == nil || a.session != s {
		return nil
	}
	if a.refused {
		h.refuseSaves(a)
		return nil
	}
	return a
}
