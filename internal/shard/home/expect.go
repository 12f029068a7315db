package home

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Expecter says which records the home is about to read, so that they can be fetched beside the leader. See lead.Term.Want.
// It changes nothing, so a wrong guess costs only time.
type Expecter struct{ h *Home }

// Expect returns a home's Expecter.
func Expect(h *Home) Expecter { return Expecter{h} }

// Placement is for finding out whether and where an actor runs. It returns the binding of one that is homed here and is not
// known to be awake, once its placement is at hand.
func (e Expecter) Placement(key string) *wire.Binding {
	h := e.h
	bound := h.dir.Expect(key)
	if !h.Cold(key) {
		return nil
	}
	if !bound {
		h.t.Want(lead.Placements, key) // it may be needed, and another round would cost more than the read
		return nil
	}
	if b := h.dir.Binding(key); h.dir.Owns(b) && !neverPlaced(h.t, b) && h.t.Want(lead.Placements, key) {
		return b
	}
	return nil
}

// Wake is for Home.Wake.
func (e Expecter) Wake(key string) {
	h, b := e.h, e.Placement(key)
	if b == nil {
		return
	}
	p, _ := h.readPlacement(key)
	floor, _ := h.dir.Generations(b)
	runs := h.sessions[p.Session] != nil && p.ReservedIn == 0
	if blank := max(p.Generation, floor) == 0 && !h.stateLost(b); runs || blank {
		return
	}
	keys := wire.State_ALL
	if hosts := h.byKind.of(wire.KindOf(key)); len(hosts) > 0 { // hosts of one kind seldom differ
		keys = keysToLoad(h.t, &actor{binding: b, session: hosts[0], size: p.Size()})
	}
	h.states.WantLast(b.Id)
	wantLoadPage(h, b, nil, keys)
}

// Ring is for ringing an actor's alarm.
func (e Expecter) Ring(key string) {
	h := e.h
	if e.Wake(key); !h.dir.Expect(key) {
		return
	}
	if b := h.dir.Binding(key); h.dir.Owns(b) {
		h.states.Want(states.Of(b), wire.DueKey)
	}
}

// Host is for a host's frame about an actor. A new leader hears of most awake actors in this way.
// It returns what Placement does.
func (e Expecter) Host(key, id string) *wire.Binding {
	h := e.h
	if a := h.awake[key]; a != nil {
		if a.saved == 0 && !h.states.Knows(a.beforeSaves) {
			h.states.WantLast(a.binding.Id)
		}
	} else if stale := &h.budgetsOf(key).stale; stale.covers(h.t.Now, stale.reserve) {
		h.states.WantLast(id)
		return e.Placement(key)
	}
	return nil
}

// Save is Host for a Save.
func (e Expecter) Save(m *wire.Save) {
	a := e.h.awake[m.Key]
	if a == nil || a.saved == 0 {
		e.Host(m.Key, m.Id)
	}
	if a != nil && a.saved == 0 {
		e.h.states.WantJumps(a.binding.Id, a.beforeSaves, a.generation)
	}
}

// Load is Host for a request for state. Only the first page is sent at once.
func (e Expecter) Load(m *wire.Load) {
	h := e.h
	a := h.awake[m.Key]
	if b := e.Host(m.Key, m.Id); b != nil {
		p, _ := h.readPlacement(m.Key)
		a = &actor{binding: b, generation: p.Generation, session: h.sessions[p.Session], size: p.Size()}
	}
	if a == nil || a.session == nil || a.generation != m.Generation || len(m.From) > 0 {
		return
	}
	if reads := &h.budgetsOf(m.Key).reads; reads.covers(h.t.Now, reads.reserve) {
		e.page(a, nil)
	}
}

// page is for Home.readState.
func (e Expecter) page(a *actor, from []byte) {
	e.h.states.WantLast(a.binding.Id)
	wantLoadPage(e.h, a.binding, from, keysToLoad(e.h.t, a))
}

// loadPage is what readLoadPage returns.
type loadPage struct {
	entries []*wire.Entry
	next    []byte
}

func loadPageName(b *wire.Binding, from []byte, keys wire.State_Keys) string {
	which := "+"
	if keys == wire.State_NONE {
		which = "-"
	}
	return states.Of(b).Name() + which + string(from)
}

func wantLoadPage(h *Home, b *wire.Binding, from []byte, keys wire.State_Keys) {
	table := h.states
	h.t.WantOfState(loadPageName(b, from, keys), func() any {
		entries, next := readLoadPage(table, b, from, keys)
		return loadPage{entries, next}
	})
}

// takeLoadPage is readLoadPage, unless the page is at hand.
func takeLoadPage(h *Home, b *wire.Binding, from []byte, keys wire.State_Keys) (entries []*wire.Entry, next []byte) {
	if len(from) == 0 && keys != wire.State_NONE {
		if entries, whole := h.states.TakeWhole(states.Of(b)); whole {
			return entries, nil
		}
	}
	if h.t.AtHand() != nil {
		if page, ok := h.t.OfState(loadPageName(b, from, keys)).(loadPage); ok {
			return page.entries, page.next
		}
	}
	return readLoadPage(h.states, b, from, keys)
}
