package home

import (
	"slices"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// recovered is the home's side of a recovery: see recovery.Home. A copy is written as a backup is, and leaves the same mark
// and the same kind of note as a loss, so that the actor's hook is told and a newer backup can still replace it.
type recovered struct{ h *Home }

func (r recovered) LossLife() uint32 { return lossLife(r.h.losses) }

func lossLife(losses *wire.Losses) (life uint32) {
	for _, loss := range losses.Losses {
		life = max(life, loss.Life)
	}
	return life
}

func (r recovered) Changing(key string) bool { return r.h.changes[key] != nil }

// Unrecovered is false of an actor that was woken before its namespace had a standby.
func (r recovered) Unrecovered(b *wire.Binding, floor uint64) bool {
	h := r.h
	if h.awake[b.Key] != nil || h.states.Written(b.Id).After(states.SaveNumber{Generation: floor}) {
		return false
	}
	p, _ := h.readPlacement(b.Key)
	// One that was woken before the loss had shown has an earlier loss in its placement, and is recovered all the same.
	wokenSince := p.Generation > floor && p.LastLoss == lastLoss(h.losses)
	return !wokenSince && h.sessions[p.Session] == nil
}

func (r recovered) Revision(b *wire.Binding) *wire.Revision {
	if r.h.states.Note(states.Of(b)).Partial { // that may be yet to commit
		return nil
	}
	return r.h.states.Revision(b)
}

func (r recovered) Written(b *wire.Binding) *wire.Revision {
	return r.h.states.Written(b.Id).Revision(b)
}

func (r recovered) CompleteUntil(b *wire.Binding) uint64 {
	if loss := unmarkedLoss(r.h.losses, b, r.h.t.Get); loss != nil {
		return markFor(loss, r.h.olderTime(b))
	}
	return r.h.olderTime(b)
}

func (r recovered) Blank(b *wire.Binding) bool { return r.h.states.Blank(states.Of(b)) }

func (r recovered) Keep(b *wire.Binding, copied, newerMayBeLost bool) {
	h, own := r.h, states.Of(b)
	h.markIfOlder(b)
	if note := h.states.Note(own); copied && unchanged(note) {
		note.NewestCopy, note.OutlastedOff = true, note.OutlastedOff || standbyIsOff(h, b)
		note.NewerMayBeLost = note.NewerMayBeLost || newerMayBeLost
		h.states.PutNote(own, note)
	}
	_, last := h.placement(b)
	h.putPlacement(b.Key, &wire.Placement{Generation: last.generation, HostVersion: last.hostVersion}, last.size)
	h.states.Renumber(b, last.generation)
	h.schedules.list(b)
}

func standbyIsOff(h *Home, b *wire.Binding) bool { return !h.t.StandbyOf(wire.NamespaceOf(b.Key)).On }

func (r recovered) Swapping(key string) bool { return r.h.swaps.committed(key) }

func (r recovered) Replace(b *wire.Binding, with recovery.Copy, onePage bool, done func()) recovery.Writer {
	h, own := r.h, states.Of(b)
	w := &copyWriter{h: h, binding: b, copy: with, partial: &wire.Restoration{Partial: true}, done: done, asOf: max(1, with.CompleteUntil)}
	was, blank := new(wire.Restoration), true
	if !with.Bare {
		was, blank = h.states.Note(own), h.states.Blank(own)
	}
	w.partial.Replacing = was.Replacing || !blank && !was.Afresh
	if w.swap = h.swaps.begin(b, onePage); w.swap == nil && (!blank || was.Partial) {
		h.eraseReplaced(b)
	}
	return w
}

// copyWriter writes one copy in place of an actor's state.
type copyWriter struct {
	h       *Home
	binding *wire.Binding
	copy    recovery.Copy
	partial *wire.Restoration // the note until the last page
	swap    *swap             // nil if the pages are written in place
	done    func()

	asOf   uint64    // the copy may be marked as older still
	marked bool      // it is, so its actor has yet to be told of an earlier loss or restore
	size   wire.Size // of what is in place
	due    []*wire.Entry

	pages int
	all   []*wire.Entry // if there is only one, and a call waits for it

	parties []string // that have connections
	hasAge  bool
}

func (w *copyWriter) Abandon() { w.swap.abandon() }

func (w *copyWriter) Write(entries []*wire.Entry, last bool) {
	h, b := w.h, w.binding
	w.hasAge = w.hasAge || slices.ContainsFunc(entries, func(e *wire.Entry) bool { return e.Key[0] == wire.AgeKey })
	if w.copy.Complete && last && !w.hasAge {
		// An actor that has been adopted is taken to have lost its state whenever it has no entry. It may delete any but this.
		entries = append([]*wire.Entry{{Key: []byte{wire.AgeKey}, Value: []byte(lead.Number(0))}}, entries...)
	}
	if !w.copy.Complete { // the hook for lost state stands for their close hooks
		entries = slices.DeleteFunc(slices.Clone(entries), func(e *wire.Entry) bool { return e.Key[0] == wire.ConnectionPrefix })
	}
	if w.swap != nil {
		w.swap.stage(entries...)
	} else {
		h.states.Write(states.Of(b), entries...)
		h.auditor.allow(b.Key, weigh(entries))
		h.auditor.recounts.forget(b.Key)
		w.size = w.size.Plus(wire.SizeOf(entries))
	}
	for i, e := range entries {
		switch key := string(e.Key); {
		case key[0] == wire.ConnectionPrefix:
			w.parties = withPartyOf(w.parties, key[1:])
		case key == wire.DueKey:
			w.due = slices.Clone(entries[i : i+1])
		case key == wire.OlderKey && len(e.Value) == timeLength:
			w.asOf, w.marked, w.copy.NewerMayBeLost = min(w.asOf, max(1, lead.ParseNumber(e.Value))), true, true
			if w.copy.Complete && w.copy.Traits.GetNote() == nil { // an earlier release sent it. It may be restored state, which no release would accept
				w.copy.Complete, w.copy.Accepted = false, true
			}
		}
	}
	if w.pages++; last && w.pages == 1 && w.copy.Bare && w.copy.Awaited {
		w.all = entries
	}
	if last {
		w.finish()
	} else if w.swap == nil {
		h.states.PutNote(states.Of(b), w.partial)
		h.resizeAsleep(b.Key, w.size)
	}
}

// withPartyOf adds the party of a connection to those of the connections that sort before it.
func withPartyOf(parties []string, connection string) []string {
	if party := wire.PartyOf(connection); len(parties) == 0 || parties[len(parties)-1] != party {
		return append(parties, party)
	}
	return parties
}

// note goes on from the one that came with the copy. A complete copy has met no loss, so it keeps that, as it would in a move.
func (w *copyWriter) note() *wire.Restoration {
	h, b, was := w.h, w.binding, w.copy.Traits.GetNote()
	note := &wire.Restoration{
		Revision: w.copy.Traits.AsOfLastWrite(w.copy.Revision), WrittenUntil: w.copy.WrittenUntil, AsOf: w.asOf,
		LostLives: livesOfLosses(h.losses, b), NewestCopy: true, NewerMayBeLost: w.copy.NewerMayBeLost,
	}
	switch {
	case w.copy.Complete && was != nil:
		note = was.CloneVT()
	case w.copy.Complete: // no hook is told, and no backup may replace it
		note.AsOf, note.ChangedAt, note.ChangedIn = 0, wire.Millis(h.t.Wall()), w.copy.Revision
	default:
		inherit(note, was)
		note.OutlastedOff = note.OutlastedOff || standbyIsOff(h, b) || w.copy.Traits.GetOutlastedOff()
		// A declaration accepts the loss of that home, and no earlier one.
		note.Accepted = w.copy.Accepted && (!w.marked || was == nil || was.Accepted)
		if a := directory.Adoption(b); a.GetUndeclared() && !w.copy.Accepted && lossLife(h.losses) <= b.HomeLife {
			note.LostLives = wire.MergeLives(note.LostLives, h.lossBehind(b, a))
		}
	}
	note.RecoveredFrom = w.copy.Revision
	return note
}

func (w *copyWriter) finish() {
	h, b, own := w.h, w.binding, states.Of(w.binding)
	h.countSave() // or a host that loads this state would be no witness of its loss
	note := w.note()
	switch {
	case w.copy.Complete:
	case w.swap != nil:
		w.swap.stage(olderMark(w.asOf))
	default:
		h.states.Put(own, wire.OlderKey, []byte(lead.Number(w.asOf)))
	}
	// The placement says that the state needs no mark, which would have the date of the disks that were lost.
	_, last := h.placement(b)
	h.charge(b.Key, last.size, w.size)
	h.countTakenOver(b, w.copy.Revision, last.size, w.size)
	h.putPlacement(b.Key, &wire.Placement{Generation: last.generation, HostVersion: max(last.hostVersion, w.copy.HostVersion)}, w.size)
	if w.swap != nil {
		w.swap.commit(b, w.partial, note, w.done)
		return
	}
	h.states.PutNote(own, note)
	if w.all != nil && !w.copy.Complete {
		h.states.KeepWhole(own, append(slices.Clip(w.all), olderMark(w.asOf)), firstPageBytes)
	}
	h.saveAlarm(b, w.due)
	h.schedules.list(b)
	if len(w.parties) > 0 {
		h.outboxes.Abandon(b, w.parties)
	}
	h.states.Renumber(b, last.generation)
	w.done()
}
