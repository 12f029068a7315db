package home

import (
	"slices"

	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// A restore gives state only to an actor that has lost its own, and has saved nothing since. It is a change:
// the actor is stopped and its callers are held, and only once all that it saved is durable is it found blank.
//
// Pages are written in place, under a note that calls them partial until the last. Partial state counts as none,
// and whoever next needs the actor erases it. So a restore that fails, too, is rolled back by forgetting it.

// Restore offers a home one page of the state of one of its live actors.
type Restore struct {
	*wire.Piece
	Binding *wire.Binding
	Token   uint64 // the same in every attempt
	Taken   uint64 // the backup's time
	// Done is called at most once. Its verdict may leave only once the lead is confirmed.
	Done func(wire.Verdict_Kind)
}

// incoming is a restore's part of a change.
type incoming struct {
	waiting *Restore // the page that has yet to be answered
	pages   uint32   // how many have been written
	due     []*wire.Entry
}

const startAgain = wire.Verdict_KIND_UNSPECIFIED

// Restore takes a page for an actor whose next version is not in flight.
func (h *Home) Restore(r Restore) {
	c := h.changes[r.Key]
	switch {
	case c != nil && (c.restore == nil || c.Token != r.Token):
		h.t.Note("put off a restore for another change")
		r.Done(startAgain)
	case c != nil:
		if c.restore.waiting = &r; c.stage == filling {
			h.fill(c)
		}
	case !h.stateLost(r.Binding):
		h.t.Note("did not restore over intact state")
		r.Done(wire.Verdict_INTACT)
	case !h.blank(r.Binding):
		r.Done(h.whyNotBlank(r.Binding, r.Token))
	case r.Page > 0 || len(h.changes) >= maxChanges/2: // the other half is for callers
		r.Done(startAgain)
	default:
		h.startRestore(r)
	}
}

func (h *Home) startRestore(r Restore) {
	in := &incoming{waiting: &r}
	c := &change{restore: in, Change: Change{
		Binding: r.Binding, Token: r.Token,
		Failed: func(*wire.Error) { in.answer(startAgain) }, Retry: func() { in.answer(startAgain) },
	}}
	c.resend.Fire = func() { h.nudge(c) }
	h.changes[r.Key] = c
	h.stop(c)
}

func (in *incoming) answer(verdict wire.Verdict_Kind) {
	if r := in.waiting; r != nil {
		in.waiting = nil
		r.Done(verdict)
	}
}

func (h *Home) whyNotBlank(b *wire.Binding, token uint64) wire.Verdict_Kind {
	var note wire.Restoration
	switch {
	case !h.t.Get(lead.States, restorationKey(b), &note):
		h.t.Note("did not restore over newer state")
		return wire.Verdict_NEWER
	case note.Token != token:
		h.t.Note("did not restore twice")
		return wire.Verdict_RESTORED_BEFORE
	}
	return wire.Verdict_RESTORED
}

// afterWrites calls fn once all that is written is durable, unless the change has ended by then.
func (h *Home) afterWrites(c *change, fn func()) {
	h.enter(c, committing)
	h.t.Then(func() {
		if h.changes[c.Binding.Key] == c {
			fn()
		}
	})
}

// startFilling follows the stop, before which the actor may yet have started afresh.
func (h *Home) startFilling(c *change) {
	h.afterWrites(c, func() {
		if !h.blank(c.Binding) {
			h.finish(c, func() { c.restore.answer(h.whyNotBlank(c.Binding, c.Token)) })
			return
		}
		h.erasePartial(c.Binding)
		h.enter(c, filling)
		h.fill(c)
	})
}

func (h *Home) fill(c *change) {
	// One commit can release the first pages of many restores. Together they would be more than the store takes in a batch.
	defer h.t.FlushIfFull()
	b, in, r := c.Binding, c.restore, c.restore.waiting
	switch {
	case r.Page < in.pages:
		in.answer(wire.Verdict_MORE)
		return
	case r.Page > in.pages:
		in.answer(startAgain)
		return
	case r.Page == 0: // if the backup has this entry too, its state is older still
		h.t.Write(kv.Put, lead.States, statePrefix(b.Id, b.Generation), []byte(wire.OlderKey), []byte(lead.Number(r.Taken)))
	}
	in.pages++
	h.t.Put(lead.States, restorationKey(b), &wire.Restoration{Token: r.Token, Partial: !r.Last})
	h.writeEntries(b.Id, b.Generation, r.Entries)
	if i := slices.IndexFunc(r.Entries, func(e *wire.Entry) bool { return string(e.Key) == wire.DueKey }); i >= 0 {
		in.due = r.Entries[i : i+1]
	}
	if !r.Last {
		h.enter(c, filling)
		in.answer(wire.Verdict_MORE)
		return
	}
	h.t.Note("restored an actor")
	h.saveAlarm(b, in.due)
	if _, last := h.placement(b); last.hostVersion < r.HostVersion {
		h.t.Put(lead.Placements, b.Key, &wire.Placement{Generation: last.generation, HostVersion: r.HostVersion})
	}
	h.afterWrites(c, func() { h.finish(c, func() { in.answer(wire.Verdict_RESTORED) }) })
}

func restorationKey(b *wire.Binding) string {
	return statePrefix(b.Id, b.Generation) + wire.RestorationKey
}

// isPartial reports whether an entry of an actor's state says that the rest count for nothing.
func isPartial(key, value []byte) bool {
	var note wire.Restoration
	if string(key) == wire.RestorationKey {
		lead.Decode(value, &note)
	}
	return note.Partial
}

// erasePartial must come before anything reads an actor's state to run it or to move it.
func (h *Home) erasePartial(b *wire.Binding) {
	var note wire.Restoration
	if h.stateLost(b) && h.t.Get(lead.States, restorationKey(b), &note) && note.Partial {
		h.t.Note("erased a partial restore")
		h.t.Erase(lead.States, restorationKey(b), statePrefix(b.Id, b.Generation+1))
		h.t.Delete(lead.States, restorationKey(b))
	}
}

// heldForRestore reports whether an operator wants an actor not to start afresh.
func (h *Home) heldForRestore(b *wire.Binding) bool {
	return h.dir.Holding() && h.stateLost(b) && h.blank(b)
}
