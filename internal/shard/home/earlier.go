package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A file may be all that is left of an actor that has moved since, and whose new home has then lost it. Only that home knows of
// the loss. So before a file is replaced, the present home of each of its actors is asked: see backup.Checker.
//
// The file is kept until every loss that the actor has been through since is released. Each home adds its own to the binding when
// the actor moves on, so no later loss, restore or adoption can erase them.

// clockSlack allows for the difference between the clock that dated a file and another node's.
const clockSlack = uint64(time.Hour / time.Millisecond)

// check lists an actor as omitted if it may need its copy in an earlier file, or says where else to ask.
func (r *bundleReader) check(b *wire.Binding, copied *wire.Location) {
	if !b.Live() {
		return
	}
	if r.holds.Orphan(b) {
		if r.holds.Unreleased(b) {
			r.omitIf(true, b)
		} else if !r.holds.Decided.Releases(sinceCopy(r.pastLosses(b), copied)) {
			r.omitMoved(b)
		}
		return
	}
	here, earlier := r.h.t.DC(), r.request.Earlier
	b = r.afterProposedMove(b)
	if b.Home != here {
		r.addElsewhere(b, copied.Stays)
		return
	}
	// If it has been here since it was copied, the file's beats say exactly whether that has lost writes.
	if earlier.Home == r.h.t.NameOf(here) && !leftSince(b, here, earlier.Taken-min(earlier.Taken, clockSlack)) {
		return
	}
	note, blank := r.storedNote(b)
	if now := r.storedBinding(b.Key); now.GetVersion() > b.Version { // a move may have erased the note
		if now.Id == b.Id {
			r.check(now, copied)
		}
		return
	}
	lives := wire.MergeLives(wire.MergeLives(r.pastLosses(b), r.holds.Losses(b)), livesOfLosses(r.losses, b))
	// A home that ran an older build has added nothing to the binding, so the note and the stays count too.
	// The note of a loss replaces the one before, which may have named an earlier home's.
	lives = wire.MergeLives(lives, note.LostLives)
	lostAgain := note.Token == 0 && slices.ContainsFunc(sinceCopy(note.LostLives, copied), func(life uint32) bool { return life > 0 })
	if blank || lostAgain || note.Afresh && (unchanged(note) || note.ChangedAt > earlier.Taken) {
		lives = wire.MergeLives(lives, livesOfStays(b))
		lives = wire.MergeLives(lives, r.holds.ReportedBehind(b))
	}
	if note.Replacing || !r.holds.Decided.Releases(sinceCopy(lives, copied)) {
		r.omitMoved(b)
	}
}

func (r *bundleReader) omitMoved(b *wire.Binding) {
	r.bundle.Omitted = append(r.bundle.Omitted, &wire.Omission{Key: b.Key, Reason: "it has moved, and has lost state in a loss that has not been released"})
}

// pastLosses names the losses that an actor may have been through in its earlier homes.
func (r *bundleReader) pastLosses(b *wire.Binding) []uint32 {
	lives := b.PastLosses
	if len(r.holds.Losses(b)) == 0 {
		return lives
	}
	// An adoption clears the stays, which showed whether a late loss affects the actor. So that of any earlier home may.
	for _, loss := range r.losses.Late {
		if isSecondCopyOf(loss, b) || loss.SecondCopyOf == "" && leftSince(b, loss.Datacenter, 0) {
			lives = wire.WithLife(lives, loss.Datacenter, loss.FoundIn)
		}
	}
	return lives
}

// sinceCopy leaves out the losses that came before a copy, which has nothing that they took.
func sinceCopy(lives []uint32, copied *wire.Location) []uint32 {
	lives = slices.Clone(lives)
	for _, stay := range copied.Stays {
		if int(stay.Datacenter) < len(lives) && lives[stay.Datacenter] <= stay.MarkedUntil {
			lives[stay.Datacenter] = 0
		}
	}
	return lives
}

// storedNote returns an actor's note, which is empty if it has none, and whether it has no state.
func (r *bundleReader) storedNote(b *wire.Binding) (note *wire.Restoration, blank bool) {
	note, blank = new(wire.Restoration), true
	r.h.states.Scan(states.Of(b), "", []byte(wire.RestorationKey), func(key, value []byte) bool {
		if string(key) == wire.RestorationKey {
			lead.Decode(value, note)
		}
		blank = note.Partial
		return false
	})
	return note, blank
}
