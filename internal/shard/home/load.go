package home

import (
	"bytes"
	"slices"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A host asks for each page of a large state on taking the one before. The home keeps a few pages ahead of
// that, so that reading, sending and decoding overlap. It paces them, so that calls get turns in between.
const (
	loadBytesPerSecond = 512 << 20 // of all a shard's loads together
	loadWindow         = 4         // pages of one load
	// A host indexes each receipt, so a page of them takes it far longer than one of state. Its other calls wait behind a whole window.
	receiptPageBytes = 64 << 10
)

// load is an actor's state on its way to its host, beyond the first page.
type load struct {
	// Where each page starts, from the one that the host asked for last. The last of them is yet to be sent, unless spent is set.
	starts [][]byte
	spent  bool // the state has no more pages
	queued bool
	// Pages that start before this have been sent already. To send them again is charged to the namespace.
	sentTo []byte
}

// loader shares a leader's time among its loads.
type loader struct {
	queue    []*actor // that want to send a page, in turn
	fetching int      // pages that are being read
	freeAt   time.Duration
	timer    timer.Timer
}

func (h *Home) onLoad(host wire.Addr, m *wire.Load) {
	a := h.heardFrom(host, m.Key, m.Id, m.Generation, m.LastSave)
	if a == nil || a.session.number != m.Session {
		return
	}
	if a.refused { // its host had the EVICT but not the STOP, and has since forgotten it
		h.refuseSaves(a)
		return
	}
	if a.repeats(m.From) && !h.mayReadAgain(m.Key) {
		return
	}
	if len(m.From) == 0 {
		h.chargeRead(m.Key, h.sendState(a, nil).SizeVT())
		return
	}
	if a.load == nil {
		a.load = new(load)
		a.session.unasked.remove(a)
	}
	l := a.load
	if taken := slices.IndexFunc(l.starts, func(start []byte) bool { return bytes.Equal(start, m.From) }); taken > 0 {
		l.starts = l.starts[taken:]
	} else { // the host has only begun, or asks again because a page was lost
		l.starts, l.spent = [][]byte{m.From}, false
	}
	h.queueLoad(a)
	h.sendLoads()
}

// repeats reports whether a host's request for a page would have state sent that it has been sent before.
// The first page always has been, since it is sent when the actor wakes.
func (a *actor) repeats(from []byte) bool {
	l := a.load
	switch {
	case len(from) == 0:
		return true
	case l == nil:
		return a.loaded
	case slices.IndexFunc(l.starts, func(start []byte) bool { return bytes.Equal(start, from) }) > 0:
		return !l.spent && a.hasBeenSent(l.starts[len(l.starts)-1]) // it acknowledges a page, and the window moves on
	}
	return a.hasBeenSent(from)
}

// hasBeenSent reports whether the page that starts at a key has been sent. The actor has a load.
func (a *actor) hasBeenSent(from []byte) bool {
	return a.loaded || bytes.Compare(from, a.load.sentTo) < 0
}

func (h *Home) queueLoad(a *actor) {
	switch l := a.load; {
	case l.queued:
	case l.spent && len(l.starts) == 1:
		a.load = nil
	case !l.spent && len(l.starts) <= loadWindow:
		l.queued, h.loader.queue = true, append(h.loader.queue, a)
	}
}

// sendLoads reads pages beside the leader and sends them, as fast as the pace allows.
func (h *Home) sendLoads() {
	for k := &h.loader; len(k.queue) > 0 && k.fetching < loadWindow; {
		if h.t.Now < k.freeAt {
			h.t.Timers.Set(&k.timer, k.freeAt)
			return
		}
		a := k.queue[0]
		k.queue = slices.Delete(k.queue, 0, 1)
		k.fetching++
		began := h.t.Now
		h.t.Fetch(&lead.Fetch{
			Wants: func() { Expect(h).page(a, a.load.starts[len(a.load.starts)-1]) },
			Done: func() {
				k.fetching--
				if k.sendPage(h, a, began); len(k.queue) > 0 {
					h.t.Timers.Set(&k.timer, max(h.t.Now, k.freeAt))
				}
			},
		})
	}
}

func (k *loader) sendPage(h *Home, a *actor, began time.Duration) {
	if h.awake[a.binding.Key] != a {
		h.t.Note("dropped the load of a generation that had ended") // a page is leave to run
		return
	}
	l := a.load
	page := h.sendState(a, l.starts[len(l.starts)-1])
	if a.hasBeenSent(page.From) {
		h.chargeRead(a.binding.Key, page.SizeVT())
	} else {
		l.sentTo, a.loaded = page.Next, page.Next == nil
	}
	k.freeAt = max(k.freeAt, began) + time.Duration(page.SizeVT())*time.Second/loadBytesPerSecond
	if l.queued, l.spent = false, page.Next == nil; !l.spent {
		l.starts = append(l.starts, page.Next)
	}
	h.queueLoad(a)
}

// sendFirstPage sends the state of an actor that has just been started, once its generation is durable.
func (h *Home) sendFirstPage(a *actor, gateway wire.Addr, blank bool) {
	a.wokeBlank = blank
	if a.placedEarly {
		h.t.Note(event.WokeWithoutCommit)
	}
	fetched := h.t.AtHand()
	h.OncePlaced(a.binding.Key, func() {
		var page *wire.State
		h.t.With(fetched, func() { page = h.readState(a, nil, blank) })
		if page.Next != nil {
			a.session.unasked.add(h.t.Now, a)
		}
		f := h.t.Frame(a.session.host, page)
		f.Lazy = gateway == h.t.Self // the call is about to follow on the same connection, and the two can share a packet
		h.t.Transmit(f)
	})
}

// sendState sends a page that an actor's host has asked for. Home.current has found the generation durable.
func (h *Home) sendState(a *actor, from []byte) *wire.State {
	m := h.readState(a, from, false)
	h.t.SendNow(a.session.host, m)
	return m
}

// readState reads a page of an actor's state from the store. The generation must be durable, since all earlier writes then are too.
func (h *Home) readState(a *actor, from []byte, blank bool) *wire.State {
	m := &wire.State{
		Term: h.t.Number(), Session: a.session.number, Key: a.binding.Key, Id: a.binding.Id, Generation: a.generation,
		From: from, Lost: h.stateLost(a.binding), Quota: h.quota(wire.NamespaceOf(a.binding.Key)), Crashes: h.crashesBefore(a),
	}
	m.Beat, m.Seal = h.savedBeat, h.t.Seal(h.savedBeat) // this host may show writes whose own host never heard of their commit
	m.AfterDismissal, m.Spread = a.afterDismissal, a.movedFrom != 0
	m.FailoverLease = a.binding.FailoverLease
	if m.Lost {
		note := h.states.Note(states.Of(a.binding))
		m.Restored, m.Accepted = note.Token != 0 || note.NewestCopy, note.Accepted || a.afresh
		m.NewestCopy = note.NewestCopy && note.Token == 0 && !note.NewerMayBeLost
	}
	if m.Keys = keysToLoad(h.t, a); m.Keys != wire.State_ALL {
		m.StateBytes = a.size.State - a.size.Surcharge // its host counts on from this, and would declare the surcharge for ever
	}
	var last states.SaveNumber
	if !blank {
		if h.states.Committed(m.Id) {
			last = h.states.Last(m.Id) // which may be at hand
		} else {
			last = h.states.StoredLast(m.Id)
		}
		m.Entries, m.Next = withoutOutput(takeLoadPage(h, a.binding, from, m.Keys))
	}
	a.beforeSaves = h.states.Know(m.Id, last)
	m.LastSave = h.nameSave(m.Id, m.Generation, last)
	return m
}

// readLoadPage is readPage for a host.
func readLoadPage(table *states.Table, b *wire.Binding, from []byte, keys wire.State_Keys) (entries []*wire.Entry, next []byte) {
	if keys == wire.State_NONE {
		return readWithoutKeys(table, b, from)
	}
	if len(from) > 0 && from[0] == wire.ReceiptPrefix {
		return table.Page(states.Of(b), from, receiptPageBytes)
	}
	return readPage(table, b, wire.RestorationKey[0]+1, from)
}
