package home

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// When a shard finds that it has lost data, it keeps all the state that it has, and only records the loss. An actor's state
// is marked as older when it is next needed: by a wake, a move or a restore. The mark is the entry that a restore writes,
// wire.OlderKey. A host that finds it runs the hook for lost state before anything else, and deletes it in the same Save.
// Being part of the state, the mark survives sleep, moves, backups and changes of leader.
//
// Each placement has the number of the shard's last loss, which shows whether the state still needs a mark.

const (
	// stampEvery is as often as an idle leader proves its lead. A loss is dated at most twice that much too early.
	stampEvery = 250 * time.Millisecond
	// timeLength is that of the mark's value.
	timeLength = 8
	// maxEarlierGaps bounds a note, which goes with each delta.
	maxEarlierGaps = 4
)

func (h *Home) loadLosses() {
	h.losses = new(wire.Losses)
	h.t.Get(lead.Losses, "", h.losses)
	h.stopper.open(h)
	h.waker.job.Step = h.stepWaker
	h.startWaking()
	h.t.Every(stampEvery, h.saveDate)
}

// Losses lists the times that the shard has found that it had lost data.
func (h *Home) Losses() *wire.Losses { return h.losses }

// stampProgress dates the disks. The caller saves Progress. A disk that has this stamp has every write that was
// acknowledged before it, since batches commit in order.
//
// Both dates go by the last proof of leadership, and not by the present. A leader that has just thawed, or is cut off, writes to its
// own log too, and that log lacks whatever its successor has acknowledged meanwhile.
func (h *Home) stampProgress() {
	progress, confirmed := &h.t.Progress, h.t.ConfirmedAt()
	if confirmed.IsZero() {
		return
	}
	// A date from a clock that was ahead is not kept.
	progress.WrittenUntil = min(max(progress.WrittenUntil, wire.Millis(confirmed)), wire.Millis(h.t.Wall()))
	// Unless it serves, only an operator has vouched for the disks, and a witness may yet show a loss.
	if h.dir.Serving() {
		progress.CompleteUntil = wire.Millis(confirmed)
	}
}

// stampWrite is stampProgress for a write to an actor's state. Several batches may follow one proof, so it adds a millisecond.
// Otherwise a disk that lacks the write could pass for as new as one that has it.
func (h *Home) stampWrite() {
	h.t.Progress.WrittenUntil++
	h.stampProgress()
}

// OnceDated proves the lead, dates the disks by that proof, and calls fn once that date is durable.
//
// A write is dated by the proof before it, which may be older than a backup that lacks the write. So a backup waits for this
// before it reads: it then has every write with an earlier date than its own, and cannot replace a disk that has a later one.
func (h *Home) OnceDated(fn func()) {
	h.t.Confirm(func() {
		confirmed := wire.Millis(h.t.ConfirmedAt())
		h.saveDate()
		h.t.Then(func() {
			h.datedAt = confirmed
			fn()
		})
	})
}

func (h *Home) saveDate() {
	if h.dir.Waiting() == nil {
		h.stampProgress()
		h.t.SaveProgress()
	}
}

// recordGap follows a rejoin that found no loss.
func (h *Home) recordGap() {
	if h.t.Progress.FirstGap == 0 {
		h.t.Progress.FirstGap = h.t.Progress.CompleteUntil
	}
}

// recordLoss follows a rejoin that found a loss. It is one batch with the end of that, so its writes must not grow with the number of actors.
func (h *Home) recordLoss() {
	progress := &h.t.Progress
	progress.IntactSince = max(progress.IntactSince, progress.MissingLatestLife)
	if progress.MissingSince != 0 {
		progress.CompleteUntil, progress.MissingSince = min(progress.CompleteUntil, progress.MissingSince), 0
	}
	loss := &wire.Loss{
		Number: lastLoss(h.losses) + 1, EarliestLife: progress.MissingEarliestLife, Life: progress.MissingLatestLife,
		Datacenter: h.t.DC(), FoundIn: h.t.Life(h.t.DC()), FoundAt: wire.Millis(h.t.Wall()),
		CompleteUntil: progress.CompleteUntil, WrittenUntil: progress.WrittenUntil,
	}
	// None is ever dropped or merged: each dates the state of the actors that have slept since, which a restore compares with a backup.
	h.changeLosses(func(all *wire.Losses) { all.Losses = append(all.Losses, loss) })
	if loss.EarliestLife < loss.FoundIn { // the shard has served since, and actors may have left
		h.OnLateLosses([]*wire.Loss{loss})
	}

	// OutcomeQuery believes none of these now. Each is erased in an event of its own.
	for _, key := range slices.Sorted(maps.Keys(h.remains)) {
		h.t.Timers.Set(&h.remains[key].expiry, h.t.Now)
	}
	// An actor that came after a late loss keeps its connections, and only a sweep of its outbox runs their close hooks.
	if loss.Life >= loss.FoundIn {
		h.outboxes.Clear()
	}
}

// changeLosses changes a copy, since other threads read the present one.
func (h *Home) changeLosses(change func(*wire.Losses)) {
	h.losses = h.losses.CloneVT()
	change(h.losses)
	h.t.Put(lead.Losses, "", h.losses)
}

func lastLoss(all *wire.Losses) uint32 {
	if len(all.Losses) == 0 {
		return 0
	}
	return all.Losses[len(all.Losses)-1].Number
}

// mergeLosses returns one loss that covers two. The earlier may be nil.
func mergeLosses(earlier, later *wire.Loss) *wire.Loss {
	if earlier == nil {
		return later
	}
	merged := later.CloneVT()
	merged.Life = max(earlier.Life, later.Life)
	merged.CompleteUntil = min(earlier.CompleteUntil, later.CompleteUntil)
	merged.WrittenUntil = max(earlier.WrittenUntil, later.WrittenUntil)
	return merged
}

// reader is Term.Get or Term.Stored.
type reader func(table lead.Table, key string, m wire.Message) bool

// unmarkedLoss returns, merged into one, the losses for which an actor's state has yet to be marked, or nil.
func unmarkedLoss(all *wire.Losses, b *wire.Binding, read reader) *wire.Loss {
	unmarked, own := unmarkedLateLoss(all, b, read), unmarkedOwnLosses(all, b, read)
	for _, loss := range own {
		unmarked = mergeLosses(unmarked, loss)
	}
	// The actor has not run since the first of these, or its placement would show that. By the time of a later one, its
	// state would pass for newer than a backup which has the writes that the first took.
	if len(own) > 0 && unmarked != own[0] {
		unmarked.WrittenUntil = own[0].WrittenUntil
	}
	return unmarked
}

// unmarkedOwnLosses lists those of them that this shard has had while it was the actor's home, oldest first.
func unmarkedOwnLosses(all *wire.Losses, b *wire.Binding, read reader) (own []*wire.Loss) {
	var p wire.Placement
	read(lead.Placements, b.Key, &p)
	for _, loss := range all.Losses {
		if loss.Life > b.HomeLife && loss.Number > p.LastLoss {
			own = append(own, loss)
		}
	}
	return own
}

// markFor returns the time with which to mark state after a loss. The state's present mark is 0 if it has none.
func markFor(loss *wire.Loss, present uint64) uint64 {
	mark := max(1, loss.CompleteUntil)
	if present != 0 {
		return min(mark, present)
	}
	return mark
}

// stateLost reports whether an actor has ever lost its state, or the last writes to it.
func (h *Home) stateLost(b *wire.Binding) bool {
	return everLostState(b, h.t.Progress.IntactSince, h.losses) || b.Import != nil || h.overwritten(b)
}

func everLostState(b *wire.Binding, intactSince uint32, all *wire.Losses) bool {
	return b.StateLost || b.HomeLife < intactSince || lateLoss(all.Late, b) != nil
}

// markIfOlder must come before an actor's state is run, moved or replaced.
func (h *Home) markIfOlder(b *wire.Binding) {
	if !h.stateLost(b) {
		return
	}
	loss := unmarkedLoss(h.losses, b, h.t.Get)
	if loss == nil {
		return
	}
	p, _ := h.readPlacement(b.Key)
	if h.sessions[p.Session] != nil {
		return // the loss is an earlier home's, and the actor is marked once the stopper has stopped it
	}
	p.Session, p.ReservedIn = 0, 0 // it has ended
	writtenUntil := loss.WrittenUntil
	if unmarkedLateLoss(h.losses, b, h.t.Get) != nil {
		h.noteLateMarks(b)
		if unmarkedOwnLosses(h.losses, b, h.t.Get) == nil { // it has gone on writing since it left that home
			writtenUntil = max(writtenUntil, h.t.Progress.WrittenUntil)
		}
	}
	h.putPlacement(b.Key, p, p.Size())
	if h.states.Blank(states.Of(b)) { // a host tells an actor that has nothing without any mark
		return
	}
	h.t.Note("marked state as older")
	mark := markFor(loss, h.olderTime(b))
	h.states.Put(states.Of(b), wire.OlderKey, []byte(lead.Number(mark)))
	// Even state from a backup is now what a loss left, since the actor may have gone on from it in the time that was lost.
	note := &wire.Restoration{WrittenUntil: writtenUntil, AsOf: mark, LostLives: livesOfLosses(h.losses, b)}
	note.Revision = h.states.Written(b.Id).Revision(b)
	inherit(note, h.states.Note(states.Of(b)))
	h.states.PutNote(states.Of(b), note)
	_, last := h.placement(b)
	h.states.Renumber(b, last.generation)
	// As after a restore, the actor has no connections: it may have forgotten messages that their clients have seen.
	h.states.ErasePrefix(states.Of(b), wire.ConnectionPrefix)
	h.outboxes.Erase(b)
}

// inherit gives the note of a new loss what still holds of the state's last note, which may be nil.
func inherit(note, was *wire.Restoration) {
	note.EarlierRestores, note.EarlierGaps = restoresIn(was), was.GetEarlierGaps()
	if gaps := note.EarlierGaps; was.GetChangedIn().Compare(was.GetRevision()) > 0 {
		note.EarlierGaps = append(slices.Clone(gaps[max(0, len(gaps)+1-maxEarlierGaps):]), &wire.Gap{From: was.Revision, To: was.ChangedIn})
	}
	if unchanged(was) { // it is as old as it was
		note.Revision = was.Revision
		note.OutlastedOff = was.OutlastedOff
		note.WrittenUntil, note.AsOf, note.Afresh = was.WrittenUntil, min(note.AsOf, was.AsOf), was.Afresh
		note.LostLives = wire.MergeLives(note.LostLives, livesToAccept(was))
	}
}

// livesToAccept names the losses whose release accepts an actor's state. Restored state needs none.
func livesToAccept(note *wire.Restoration) []uint32 {
	if note.Token != 0 {
		return nil
	}
	return note.LostLives
}

// livesOfLosses names the losses that affect an actor, as a release does.
func livesOfLosses(all *wire.Losses, b *wire.Binding) (lives []uint32) {
	for _, loss := range all.Losses {
		if loss.Life > b.HomeLife {
			lives = wire.WithLife(lives, loss.Datacenter, loss.FoundIn)
		}
	}
	for i, loss := range all.Late {
		if lateLoss(all.Late[i:i+1], b) != nil {
			lives = wire.WithLife(lives, loss.Datacenter, loss.FoundIn)
		}
	}
	return lives
}

// livesOfStays names every loss that an earlier home can have marked an actor for. An actor with no state brings no note of
// which of them lost that.
func livesOfStays(b *wire.Binding) (lives []uint32) {
	if !b.StateLost {
		return nil
	}
	for _, stay := range b.Stays {
		lives = wire.WithLife(lives, stay.Datacenter, stay.MarkedUntil)
	}
	return lives
}

// newlyAccepted reports whether an operator has released the losses that left an actor's state, and no host has heard of that.
func (h *Home) newlyAccepted(b *wire.Binding) bool {
	if !h.stateLost(b) || !h.leftByLoss(b) {
		return false
	}
	note := h.states.Note(states.Of(b))
	return unchanged(note) && !note.Accepted && h.dir.Holds().Decided.Releases(note.LostLives)
}

// acceptIfReleased comes before an actor is placed on a host. With no hook for lost state, it serves only state that is accepted.
func (h *Home) acceptIfReleased(b *wire.Binding) {
	if h.newlyAccepted(b) {
		note := h.states.Note(states.Of(b))
		note.Accepted = true
		h.states.PutNote(states.Of(b), note)
	} else if unaccepted(h, b) {
		h.stopper.onUnaccepted()
	}
}

// olderTime returns the time in the mark of an actor's state, or 0 if it has none.
func (h *Home) olderTime(b *wire.Binding) uint64 {
	value, _ := h.states.Read(states.Of(b), wire.OlderKey)
	if len(value) != timeLength {
		return 0
	}
	return max(1, lead.ParseNumber(value))
}

// leftByLoss reports whether an actor's state is what a loss left, and the actor has yet to be told. It follows markIfOlder.
func (h *Home) leftByLoss(b *wire.Binding) bool {
	return h.olderTime(b) != 0 && h.states.Note(states.Of(b)).Token == 0
}

// awaitsMark reports whether the store still shows an actor's state as a loss left it.
func (h *Home) awaitsMark(b *wire.Binding) bool {
	return h.stateLost(b) && unmarkedLoss(h.losses, b, h.t.Stored) != nil
}

// storedUnmarkedLoss is unmarkedLoss for work that runs aside. Call it before reading the state: if that is
// marked in between, it then has the mark itself.
func (h *Home) storedUnmarkedLoss(b *wire.Binding) *wire.Loss {
	var losses wire.Losses
	if !h.t.Stored(lead.Losses, "", &losses) {
		return nil
	}
	return unmarkedLoss(&losses, b, h.t.Stored)
}

// withMark gives the sorted entries of a backup a mark, unless its time is 0.
// Without it a restore would tell the actor that its state is complete up to the backup's time.
func withMark(entries []*wire.Entry, asOf uint64) []*wire.Entry {
	if asOf == 0 {
		return entries
	}
	key := []byte(wire.OlderKey)
	i, found := slices.BinarySearchFunc(entries, key, func(e *wire.Entry, key []byte) int { return bytes.Compare(e.Key, key) })
	if !found {
		entries = slices.Insert(entries, i, &wire.Entry{Key: key})
	}
	if len(entries[i].Value) == timeLength {
		asOf = min(asOf, max(1, lead.ParseNumber(entries[i].Value)))
	}
	entries[i].Value = []byte(lead.Number(asOf))
	return entries
}
