package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Incoming state never replaces what an actor has until it is whole. So where a restore or a recovery brings several pages to
// an actor that has state, it makes a swap, in two phases:
//
//  1. The pages are staged beside the actor's state, which stays as it is. Whatever interrupts that only erases them.
//  2. The batch with the last page commits the swap, and erases the old state. From then on any leader copies the staged
//     entries into place, with no need of their source. The actor awaits recovery meanwhile, so nothing else touches it.
//
// The staged state stays whole to the end, unless the disk fills. It is what a home keeps of an actor that leaves, and what a salvage reads.
// See journal/swapping-states.md.

const (
	// A step copies a page for each of so many turns. The next follows its commit after swapPause, so Saves get their share of the disk.
	swapPages = 4
	swapPause = 4 * time.Millisecond
	// Fewer pages than this free too little space to be worth the wholeness of a staged state.
	trimPages = 64

	afterNote, afterEntries = wire.RestorationKey + "\x00", "\xff"
)

// swaps is a shard's. Those that are staging are bounded by its restores and its fetches.
type swaps struct {
	h       *Home
	byKey   map[string]*swap
	turns   []*swap // those that are durably committed, and have entries left to copy
	timer   timer.Timer
	running bool // a step is due, or waits for its commit
}

// swap replaces the state of one actor.
type swap struct {
	all     *swaps
	key     string
	record  *wire.Swap
	done    func() // nil if an earlier leader committed it
	cleared bool   // the record is gone, and the staged entries are too, or are the holder's
}

func (all *swaps) open(h *Home) {
	all.h, all.byKey, all.timer.Fire = h, map[string]*swap{}, all.step
	var found []*swap
	h.t.Scan(lead.Swaps, "", nil, func(key, value []byte) bool {
		s := &swap{all: all, key: string(key), record: new(wire.Swap)}
		lead.Decode(value, s.record)
		found = append(found, s)
		return true
	})
	for _, s := range found {
		if all.byKey[s.key] = s; s.record.Committed {
			all.queue(s)
		} else {
			s.abandon()
		}
	}
}

// begin comes before the first page of an incoming state. It returns nil if the pages go straight into place: there is only one,
// or nothing to lose, or a node of the first release may yet lead the shard, and would not finish a swap.
func (all *swaps) begin(b *wire.Binding, onePage bool) *swap {
	h := all.h
	all.byKey[b.Key].abandon()
	if onePage || h.t.ClusterVersion() < wire.Version2 || h.states.Blank(states.Of(b)) {
		return nil
	}
	h.t.Note("staged a state beside another")
	s := &swap{all: all, key: b.Key, record: &wire.Swap{Id: b.Id, Copy: states.StagedFor(b).Number}}
	all.byKey[b.Key] = s
	s.save()
	return s
}

// committed reports whether an actor's state is being copied into place.
func (all *swaps) committed(key string) bool {
	s := all.byKey[key]
	return s != nil && s.record.Committed
}

// SwappedPages returns how far an actor's state has been copied into place, or else to the standby, or 0 if neither is under way.
func (h *Home) SwappedPages(key string) uint64 {
	if s := h.swaps.byKey[key]; s != nil {
		return s.record.Pages
	}
	return h.Replicated.Standby.SentPages(key)
}

func (s *swap) staged() states.Copy { return states.Copy{ID: s.record.Id, Number: s.record.Copy} }
func (s *swap) current() bool       { return s != nil && s.all.byKey[s.key] == s }
func (s *swap) save()               { s.all.h.t.Put(lead.Swaps, s.key, s.record) }

// stage writes entries of the incoming state.
func (s *swap) stage(entries ...*wire.Entry) {
	table := s.all.h.states
	table.Write(s.staged(), entries...)
	if i := slices.IndexFunc(entries, isDue); i >= 0 { // the holder reads it at once if the actor leaves
		table.Put(s.staged(), wire.DueKey, entries[i].Value)
	}
}

// abandon erases what has been staged, unless the swap is committed. It may be called on nil.
func (s *swap) abandon() {
	if s.current() && !s.record.Committed {
		s.all.h.t.Note("abandoned a staged state")
		s.erase()
		delete(s.all.byKey, s.key)
	}
}

func (s *swap) erase() {
	h := s.all.h
	h.states.Erase(s.staged())
	h.states.Delete(s.staged(), wire.DueKey)
	h.states.Delete(s.staged(), wire.RestorationKey)
	h.t.Delete(lead.Swaps, s.key)
	s.cleared = true
}

// commit follows the last page. The actor has the partial note until the swap is over, and then the final one.
func (s *swap) commit(b *wire.Binding, partial, final *wire.Restoration, done func()) {
	h := s.all.h
	h.t.Note("committed a staged state")
	h.states.PutNote(s.staged(), final)
	h.eraseReplaced(b)
	h.states.PutNote(states.Of(b), partial)
	h.resizeAsleep(b.Key, wire.Size{})
	_, last := h.placement(b)
	s.record.Committed, s.record.Generation, s.record.Next, s.done = true, last.generation, []byte(afterNote), done
	s.save()
	h.t.Then(func() { s.all.queue(s) })
}

// eraseReplaced makes way for an incoming state.
func (h *Home) eraseReplaced(b *wire.Binding) {
	own := states.Of(b)
	h.outboxes.Erase(b) // it may have forgotten messages that its clients have seen
	h.unlistAlarm(b)
	h.states.EraseRestorable(own) // with no new number, which would end the wait for recovery
}

func (all *swaps) queue(s *swap) {
	if all.turns = append(all.turns, s); !all.running {
		all.running = true
		all.h.t.Timers.Set(&all.timer, all.h.t.Now)
	}
}

func (all *swaps) step() {
	t := all.h.t
	full := t.DiskSpace().RefusesGrowth()
	if full {
		for _, s := range all.turns {
			s.trim()
		}
	}
	if full || !all.h.dir.ServingAsHome() {
		t.Timers.Set(&all.timer, t.Now+resendEvery)
		return
	}
	for i := 0; i < swapPages && len(all.turns) > 0; i++ {
		s := all.turns[0]
		if all.turns = all.turns[1:]; !s.current() {
			continue
		}
		if len(s.record.Next) > 0 {
			s.copyPage()
		}
		if len(s.record.Next) > 0 {
			all.turns = append(all.turns, s)
		} else {
			t.Then(s.finish)
		}
		t.FlushIfFull()
	}
	t.Then(func() {
		if all.running = len(all.turns) > 0; all.running {
			t.Timers.Set(&all.timer, t.Now+swapPause)
		}
	})
}

func (s *swap) copyPage() {
	h := s.all.h
	entries, next := h.states.Page(s.staged(), s.record.Next, wire.PageBytes)
	h.states.Write(states.Of(h.dir.Binding(s.key)), entries...)
	h.auditor.allow(s.key, weigh(entries))
	s.grow(wire.SizeOf(entries))
	s.record.Next, s.record.Pages = next, s.record.Pages+1
	s.save()
}

// trim erases the staged entries that are in place. Otherwise a state that fits the disk only once would keep it full for good.
func (s *swap) trim() {
	if r := s.record; s.current() && r.Pages >= r.TrimmedPages+trimPages {
		s.all.h.states.EraseRange(s.staged(), afterNote, cmp.Or(string(r.Next), afterEntries))
		r.TrimmedPages = r.Pages
		s.save()
	}
}

// grow charges the actor for entries that are now in place.
func (s *swap) grow(by wire.Size) {
	p, _ := s.all.h.readPlacement(s.key)
	s.all.h.resizeAsleep(s.key, p.Size().Plus(by))
}

// finish comes once every entry is durable in its place.
func (s *swap) finish() {
	if !s.current() {
		return
	}
	h, b := s.all.h, s.all.h.dir.Binding(s.key)
	h.t.Note("swapped a staged state into place")
	h.states.PutNote(states.Of(b), h.states.Note(s.staged()))
	h.listAlarm(b)
	h.schedules.list(b)
	var parties []string
	h.states.Scan(states.Of(b), string(wire.ConnectionPrefix), nil, func(connection, _ []byte) bool {
		parties = withPartyOf(parties, string(connection))
		return true
	})
	if len(parties) > 0 {
		h.outboxes.Abandon(b, parties)
	}
	s.grow(wire.Size{}) // Renumber asks for a placement
	// The disks may have gone back to the middle of this swap. With a later generation than the commit's, the state would pass for recovered.
	h.states.Renumber(b, s.record.Generation)
	s.erase()
	h.t.Then(func() { // until then the store shows a partial note
		if !s.current() {
			return
		}
		if delete(s.all.byKey, s.key); s.done != nil {
			s.done()
		}
	})
}

// offerToKeep gives the holder the staged state of an actor that has left this home.
func (all *swaps) offerToKeep(old, next *wire.Binding, last past) {
	h, s := all.h, all.byKey[old.Key]
	if !all.committed(old.Key) || s.cleared {
		return
	}
	whole := states.Whole{Copy: s.staged(), Number: h.states.Last(old.Id).Next(s.record.Generation), Gone: s.record.TrimmedPages > 0}
	if s.cleared = h.Keep(old, next, whole, last.generation, last.hostVersion); s.cleared {
		h.t.Delete(lead.Swaps, s.key)
	}
}

// depart ends any swap of an actor that has left this home, or has ended.
func (all *swaps) depart(key string) {
	if s := all.byKey[key]; s != nil && !s.cleared {
		s.erase()
	}
	delete(all.byKey, key)
}
