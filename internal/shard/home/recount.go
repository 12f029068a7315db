package home

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Any other host adds up its actor's size at each wake. That of a lazy kind goes on from the home's figure, so a figure that has
// once been wrong would stay so for good. Where one is in doubt, the home adds up one moment of the state, and corrects it.

// maxRecounts bounds the actors that wait for that. A later audit finds any others.
const maxRecounts = 1024

// recounts measures one actor at a time, at an audit's pace.
type recounts struct {
	h     *Home
	queue []*recount
	byKey map[string]*recount
	timer timer.Timer
}

type recount struct {
	binding *wire.Binding
	cursor  kv.Cursor
	counted int64 // by its hosts, of the state that the cursor sees
	found   wire.Size
	void    bool // its hosts' count has begun anew since it was queued, so it no longer has the same error
}

func (r *recounts) open(h *Home) {
	r.h, r.byKey, r.timer.Fire = h, map[string]*recount{}, r.step
}

// pending reports whether an actor's figure is yet to be corrected. No audit may blame its present host for that.
func (r *recounts) pending(key string) bool { return r.byKey[key] != nil }

func (r *recounts) add(a *actor) {
	if !loadsOnDemand(r.h.t, a) || r.pending(a.binding.Key) || len(r.queue) == maxRecounts {
		return
	}
	c := &recount{binding: a.binding}
	if r.queue, r.byKey[a.binding.Key] = append(r.queue, c), c; len(r.queue) == 1 {
		r.stepOnceDurable()
	}
}

// forget hears that an actor's size has been added up in some other way.
func (r *recounts) forget(key string) {
	if c := r.byKey[key]; c != nil {
		c.void = true
	}
}

func (r *recounts) stepOnceDurable() {
	r.h.t.Then(func() { r.h.t.Timers.Set(&r.timer, r.h.t.Now+auditPause) })
}

func (r *recounts) step() {
	h, c := r.h, r.queue[0]
	present := h.dir.Binding(c.binding.Key)
	c.void = c.void || !h.dir.Owns(present) || states.Of(present) != states.Of(c.binding)
	if !c.void && (c.cursor == nil && !c.open(h) || c.readPage()) {
		h.t.Timers.Set(&r.timer, h.t.Now+auditPause)
		return
	}
	if c.cursor != nil {
		c.cursor.Close()
	}
	if !c.void && c.found.State != c.counted && h.changes[present.Key] == nil {
		correct(h, present, c.found.State-c.counted)
	}
	delete(r.byKey, c.binding.Key)
	if r.queue = slices.Delete(r.queue, 0, 1); len(r.queue) > 0 {
		r.stepOnceDurable()
	}
}

// open reports false if a Save has committed meanwhile, since the count could then be of another state than the cursor's.
func (c *recount) open(h *Home) bool {
	var p wire.Placement
	last := h.states.StoredLast(c.binding.Id)
	h.t.Stored(lead.Placements, c.binding.Key, &p)
	c.cursor, c.counted = h.states.Cursor(states.Of(c.binding)), p.StateBytes-p.Surcharge
	if h.states.StoredLast(c.binding.Id) != last {
		c.cursor.Close()
		c.cursor = nil
	}
	return c.cursor != nil
}

// readPage reports whether there is more to do.
func (c *recount) readPage() (more bool) {
	room, journal := auditPageBytes, false
	open := c.cursor.Each(func(key, value []byte) bool {
		if journal = bytes.HasPrefix(key, []byte(wire.JournalKey)); journal {
			return false
		}
		if more = room <= 0; !more {
			c.found.Add(key, value)
			room -= len(key) + len(value) + wire.EntryCharge
		}
		return !more
	})
	c.void = !open || journal // a host counts a journal as it was at its commit
	return more && !c.void
}

// correct adds to the count of an actor's size. It ends a generation that is counting on from the wrong figure.
func correct(h *Home, b *wire.Binding, by int64) {
	h.t.Note("corrected the size of a lazy actor")
	a, last := h.placement(b)
	counted := max(0, last.size.State-last.size.Surcharge+by)
	size := wire.Size{State: counted, Receipts: last.size.Receipts}
	if h.distrusts(h.audited(b.Key)) {
		size.State = max(counted, last.size.State)
		size.Surcharge = size.State - counted
	}
	if a == nil || a.inherited {
		h.resizeAsleep(b.Key, size)
		return
	}
	h.charge(b.Key, a.size, size)
	a.size, a.refused = size, false // so that its placement is written
	h.refuseSaves(a)
}
