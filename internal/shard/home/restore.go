package home

import (
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A restore gives state only to an actor that has lost its own, and has written nothing since. Either it has none, or what
// a loss of data or another restore has left it is older than the backup. A note among its state says how old that is, and whether
// the actor has changed it. A restore is a change: the actor is stopped and its callers are held, and only once all that it saved
// is durable is it found to be restorable.
//
// An actor that has state keeps it until the last page has come: see swap.go. For any other the pages are written in place, under
// a note that calls them partial until the last. Partial state counts as none, and whoever next needs the actor erases it.
// So a restore that fails, too, is rolled back by forgetting it.
//
// Before wire.Version2 all pages are written in place. If they have erased older state, the actor is held until a restore has finished.

// Restore offers a home one page of the state of one of its live actors.
type Restore struct {
	*wire.Piece
	Binding *wire.Binding
	Token   uint64 // the same in every attempt
	Taken   uint64 // the backup's time
	// Overwrite is an operator's word that the state may replace any other: see overwrite.go.
	Overwrite bool
	// Claim asks only that the actor be stopped, and brings no page.
	Claim bool
	// Import says that the actor was made for this state: see import.go.
	Import bool
	// Done is called at most once. Its verdict may leave only once the lead is confirmed.
	Done func(wire.Verdict_Kind)
}

// asOf returns the time up to which the offered state is complete. That is before the backup's time if the
// state was already marked as older. Only the first page can say so.
func (r *Restore) asOf() uint64 {
	for _, e := range r.Entries {
		if string(e.Key) == wire.OlderKey && len(e.Value) == timeLength {
			return min(r.Taken, lead.ParseNumber(e.Value))
		}
	}
	return r.Taken
}

// offered orders the offered state among the actor's others.
func (r *Restore) offered() dated {
	if r.WrittenUntil != 0 {
		return dated{r.Revision, min(r.Taken, r.WrittenUntil)}
	}
	return dated{r.Revision, r.asOf()}
}

// incoming is a restore's part of a change.
type incoming struct {
	waiting *Restore  // the page that has yet to be answered
	pages   uint32    // how many have been written
	size    wire.Size // of those
	due     []*wire.Entry
	swap    *swap // nil if the pages are written in place

	asOf    uint64            // of the backup's state: see wire.Restoration
	offered dated             // likewise
	partial *wire.Restoration // the note until the last page
}

const startAgain = wire.Verdict_KIND_UNSPECIFIED

// Restore takes a page for an actor whose next version is not in flight.
func (h *Home) Restore(r Restore) {
	// A copy may be newer than the backup. And with no lease the actor may have failed over, and its next home may need this state.
	if h.Recovery.Need(r.Binding) != nil || h.dir.Failover.NeedLease(r.Binding) != nil {
		r.Done(startAgain)
		return
	}
	h.markIfOlder(r.Binding)
	r.Done = h.Failover.onceRestoreIsCopied(r.Binding, r.Done)
	c := h.changes[r.Key]
	switch {
	case c != nil && (c.restore == nil || c.Token != r.Token):
		h.t.Note("put off a restore for another change")
		r.Done(startAgain)
	case c != nil && c.restore.pages == 0 && r.Page == 0: // it may follow a claim, which said nothing of the state
		if c.restore = newIncoming(h, r); c.stage == filling {
			h.startFilling(c)
		}
	case c != nil && r.Claim:
		r.Done(startAgain)
	case c != nil:
		if c.restore.waiting = &r; c.stage == filling {
			h.fill(c)
		}
	case !h.stateLost(r.Binding) && !h.mayOverwrite(&r):
		h.t.Note("did not restore over intact state")
		r.Done(wire.Verdict_INTACT)
	case r.refusal(h, r.offered()) != startAgain:
		r.Done(r.refusal(h, r.offered()))
	case r.Page > 0 || !h.changing.Admits(wire.NamespaceOf(r.Key), maxChanges/2): // the other half is for callers
		r.Done(startAgain)
	default:
		h.startRestore(r)
	}
}

// refusal returns why the offered state may not replace what the actor has, or startAgain if it may.
func (r *Restore) refusal(h *Home, offered dated) wire.Verdict_Kind {
	switch {
	case r.Import:
		return importVerdict(h, r)
	case r.findsAnotherState(h) && h.mayOverwrite(r):
		return wire.Verdict_CHANGED
	case h.restorable(r.Binding, offered), h.mayOverwrite(r):
		return startAgain
	}
	return h.whyNotRestorable(r.Binding, r.Token, offered)
}

func newIncoming(h *Home, r Restore) *incoming {
	in := &incoming{waiting: &r, asOf: max(1, r.asOf()), offered: r.offered()}
	// A loss that showed only after the backup has left a gap in its state, of which the file knows nothing.
	asBackedUp := &wire.Binding{Id: r.Binding.Id, LeftAt: r.Binding.LeftAt, Stays: r.Stays, SecondCopies: r.SecondCopies}
	if loss := lateLoss(h.losses.Late, asBackedUp); loss != nil {
		in.asOf = markFor(loss, in.asOf)
	}
	return in
}

func (h *Home) startRestore(r Restore) {
	c := &change{restore: newIncoming(h, r), Change: Change{Binding: r.Binding, Token: r.Token}}
	c.Retry = func() { c.restore.answer(startAgain) }
	c.Failed = func(*wire.Error) { c.Retry() }
	h.begin(c)
	h.stop(c)
}

func (in *incoming) answer(verdict wire.Verdict_Kind) {
	if r := in.waiting; r != nil {
		in.waiting = nil
		r.Done(verdict)
	}
}

// restorable reports whether the offered state may replace all that an actor has.
func (h *Home) restorable(b *wire.Binding, offered dated) bool {
	note := h.states.Note(states.Of(b))
	order := compare(offered, dated{note.Revision, note.WrittenUntil})
	if note.Replacing {
		return order == after || order == same // the state that was erased may come back
	}
	newer := Supersedes(offered.revision, offered.time, note.Revision, note.WrittenUntil)
	return h.states.Blank(states.Of(b)) || unchanged(note) && newer
}

func (h *Home) whyNotRestorable(b *wire.Binding, token uint64, offered dated) wire.Verdict_Kind {
	note := h.states.Note(states.Of(b))
	order := compare(offered, dated{note.Revision, note.WrittenUntil})
	toChange := compare(offered, dated{note.ChangedIn, note.ChangedAt})
	switch {
	case restoredBy(note, token): // a repeat of a later page does not say how old the state is
		return wire.Verdict_RESTORED
	case order == unordered || order == after && toChange == unordered:
		return wire.Verdict_UNORDERED
	case order == after && toChange == before, slices.ContainsFunc(note.EarlierGaps, offered.inGap):
		h.t.Note("did not restore over newer state")
		return wire.Verdict_WRITTEN_SINCE
	case note.Token == 0 || note.Partial:
		h.t.Note("did not restore over newer state")
		return wire.Verdict_NEWER
	}
	h.t.Note("did not restore twice")
	return wire.Verdict_RESTORED_BEFORE
}

// maxEarlierRestores allows for a few commands that are repeating their questions at once.
const maxEarlierRestores = 4

// restoredBy reports whether a restore has taken effect, though a loss or another restore may have come since.
func restoredBy(note *wire.Restoration, token uint64) bool {
	return !note.Partial && (note.Token == token || slices.Contains(note.EarlierRestores, token))
}

// restoresIn returns the EarlierRestores of the note that is to replace one.
func restoresIn(note *wire.Restoration) []uint64 {
	earlier := note.GetEarlierRestores()
	if note.GetToken() == 0 || note.Partial {
		return earlier
	}
	return append(slices.Clone(earlier[max(0, len(earlier)+1-maxEarlierRestores):]), note.Token)
}

// LastRestore returns the token of the last restore that has touched an actor's state, or 0.
func LastRestore(note *wire.Restoration) uint64 {
	if n := len(note.EarlierRestores); note.Token == 0 && n > 0 {
		return note.EarlierRestores[n-1]
	}
	return note.Token
}

// unchanged reports whether a note says that its actor has written nothing since a loss or a restore.
func unchanged(note *wire.Restoration) bool { return note.GetAsOf() != 0 }

// noteSave comes before a Save is written, and records the first write of an actor that has lost its state.
// A read, or a hook that changes nothing, also leads to a Save, which must not shut a backup out.
func (h *Home) noteSave(a *actor, entries []*wire.Entry) {
	b := a.binding
	if a.note != nil && !unchanged(a.note) || !h.stateLost(b) {
		return
	}
	note, blank := h.states.Note(states.Of(b)), h.states.Blank(states.Of(b))
	if blank {
		note = &wire.Restoration{AsOf: 1, Afresh: true}
		h.schedules.list(b)
	}
	changes := unchanged(note) && writes(h.states, b, entries) && !slices.ContainsFunc(entries, wire.IsJournalPart)
	if changes {
		note.AsOf, note.ChangedAt, note.ChangedIn = 0, wire.Millis(h.t.Wall()), h.lastSave(a).Revision(b)
	}
	if blank || changes {
		h.states.PutNote(states.Of(b), note)
	}
	a.note = note
}

// writes reports whether a Save has more than its host's bookkeeping.
func writes(table *states.Table, b *wire.Binding, entries []*wire.Entry) bool {
	return slices.ContainsFunc(entries, isWrite) || cancelsTask(table, b, entries)
}

// isWrite reports whether an entry of a Save is a handler's doing, and not only its host's bookkeeping.
func isWrite(e *wire.Entry) bool {
	switch e.Key[0] {
	case wire.AgeKey, wire.OlderKey[0], wire.ConnectionPrefix, wire.ChangedKey[0], wire.ReceiptPrefix:
		return false
	case wire.TaskPrefix, wire.DueKey[0]: // a host ends tasks by itself on older state. A new task or alarm has an entry besides
		return false
	case wire.TaskValuePrefix, wire.OutputPrefix:
		return !e.Deleted
	}
	return true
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
		if !h.dir.Failover.Covers(c.Binding) { // the lease ended during the stop, and a page could erase the state
			h.finish(c, nil)
			return
		}
		h.markIfOlder(c.Binding) // an actor that was running could not be marked
		if refusal := c.restore.waiting.refusal(h, c.restore.offered); refusal != startAgain {
			h.finish(c, func() { c.restore.answer(refusal) })
			return
		}
		if h.enter(c, filling); c.restore.waiting.Claim {
			c.restore.answer(wire.Verdict_CLAIMED)
			return
		}
		h.fill(c)
	})
}

func (h *Home) fill(c *change) {
	b, in, r := c.Binding, c.restore, c.restore.waiting
	switch {
	case r.Page < in.pages:
		in.answer(wire.Verdict_MORE)
		return
	case r.Page > in.pages:
		in.answer(startAgain)
		return
	case r.Page == 0:
		was := h.states.Note(states.Of(b))
		in.partial = &wire.Restoration{Token: r.Token, Partial: true, EarlierRestores: restoresIn(was)}
		if was.Replacing || !h.states.Blank(states.Of(b)) && !was.Afresh {
			h.t.Note("let a restore replace older state")
			in.partial.Replacing = true
			in.partial.WrittenUntil, in.partial.Revision = was.WrittenUntil, was.Revision // or an older backup could finish the job
		}
		if r.Overwrite {
			h.beginOverwrite(b, in)
		}
		if in.swap = h.swaps.begin(b, r.Last); in.swap != nil {
			break
		}
		if !h.states.Blank(states.Of(b)) {
			h.outboxes.Erase(b) // it may have been serving, and have sockets
		}
		h.eraseForRestore(b)
	}
	in.pages++
	entries := r.Entries
	if r.Page == 0 { // after the others, which may have a later mark
		entries = append(slices.Clip(entries), olderMark(in.asOf))
	}
	if in.swap != nil {
		if in.swap.stage(entries...); !r.Last {
			h.enter(c, filling)
			in.answer(wire.Verdict_MORE)
			return
		}
	}
	_, last := h.placement(b)
	h.states.Renumber(b, last.generation)
	note := in.partial
	if r.Last {
		h.countSave() // or a host that loads this state would be no witness of its loss
		note = &wire.Restoration{Token: r.Token, WrittenUntil: in.offered.time, Revision: in.offered.revision, AsOf: in.asOf, Accepted: true}
		note.EarlierRestores = in.partial.EarlierRestores
		if r.Overwrite { // it is a write, or a backup of the state that it discarded would pass for newer
			h.stampWrite()
			note.WrittenUntil, note.Revision = max(note.WrittenUntil, h.t.Progress.WrittenUntil), h.overwriteRevision(b)
		} else if r.Import && everLostState(b, h.t.Progress.IntactSince, h.losses) { // it may be a repeat, and is older than any backup of this actor
			note.Revision = new(wire.Revision)
		} else if r.Import { // it is a write too, and the backup's revision is another actor's
			h.stampWrite()
			note.WrittenUntil, note.Revision = h.t.Progress.WrittenUntil, h.states.Last(b.Id).Revision(b)
		} else { // another file may be newer, and the actor's next home would know of no loss for which to keep that
			note.LostLives = wire.MergeLives(livesOfLosses(h.losses, b), livesOfStays(b))
		}
	}
	if r.Last && last.hostVersion < r.HostVersion {
		h.putPlacement(b.Key, &wire.Placement{Generation: last.generation, HostVersion: r.HostVersion}, last.size)
	}
	if in.swap != nil {
		h.enter(c, committing)
		in.swap.commit(b, in.partial, note, func() { h.endRestore(c) })
		return
	}
	h.states.PutNote(states.Of(b), note)
	h.states.Write(states.Of(b), entries...)
	h.auditor.allow(b.Key, weigh(r.Entries))
	in.size = in.size.Plus(wire.SizeOf(r.Entries))
	h.resizeAsleep(b.Key, in.size)
	if i := slices.IndexFunc(r.Entries, isDue); i >= 0 {
		in.due = r.Entries[i : i+1]
	}
	if !r.Last {
		h.enter(c, filling)
		in.answer(wire.Verdict_MORE)
		return
	}
	h.saveAlarm(b, in.due)
	h.schedules.list(b)
	h.endRestore(c)
}

// endRestore comes once the whole state is in place.
func (h *Home) endRestore(c *change) {
	h.t.Note("restored an actor")
	if h.changes[c.Binding.Key] != c { // a new version of the key has ended it during its swap
		return
	}
	h.afterWrites(c, func() { h.finish(c, func() { c.restore.answer(wire.Verdict_RESTORED) }) })
}

func olderMark(asOf uint64) *wire.Entry {
	return &wire.Entry{Key: []byte(wire.OlderKey), Value: []byte(lead.Number(asOf))}
}

// erasePartial must come before anything reads an actor's state to run it or to move it. It reports whether it erased any.
func (h *Home) erasePartial(b *wire.Binding) bool {
	partial := h.stateLost(b) && h.states.Note(states.Of(b)).Partial
	if partial {
		h.t.Note("erased a partial restore")
		h.eraseForRestore(b)
	}
	return partial
}

// EraseAbandonedRestore erases the pages of a restore that has stopped. Half a state has no revision, so no standby could catch up on it.
func (h *Home) EraseAbandonedRestore(key string) {
	b := h.dir.Binding(key)
	if h.dir.Owns(b) && h.stateLost(b) && h.states.Note(states.Of(b)).Partial && h.changes[key] == nil && !h.Recovery.Awaits(b) && !h.halfReplaced(b) {
		h.markIfOlder(b)
		h.erasePartial(b)
	}
}

// eraseForRestore erases all that a restore can write.
func (h *Home) eraseForRestore(b *wire.Binding) {
	h.unlistAlarm(b)
	h.states.EraseRestorable(states.Of(b))
	h.resizeAsleep(b.Key, wire.Size{})
	_, last := h.placement(b)
	h.states.Renumber(b, last.generation)
}

// halfReplaced reports whether a restore has erased an actor's older state, and has not finished.
func (h *Home) halfReplaced(b *wire.Binding) bool {
	return h.stateLost(b) && h.states.Note(states.Of(b)).Replacing
}
