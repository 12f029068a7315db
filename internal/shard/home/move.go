package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An actor is stopped while it is copied, so pages do not wait for each other's round trips. They
// are paced instead, since in a burst they would hold up every small write in the next home's log.
const (
	copyBytesPerSecond = 64 << 20 // of all a shard's moves together
	// A move may always have one page unanswered, and more while all moves together have fewer than their window.
	// That starts wide, so that a short move takes few round trips. After copyHorizon it is leastCopyWindow more than were answered in
	// that time, so that a narrow link has no more queued than it can deliver before the frames are too old.
	leastCopyWindow, mostCopyWindow = 8, 48
	copyHorizon                     = 500 * time.Millisecond
)

// outgoing is a stopped actor's state on its way to the next home.
type outgoing struct {
	generation   uint64
	life         uint32           // of the next home when the copy began
	pages        uint64           // how many have been read
	unanswered   []*wire.Copy     // oldest first
	next         []byte           // where the next page starts, if there is one
	until        string           // and where those pages end, if not with the state
	changed      []string         // the keys to send after them
	precopy      *precopy         // or nil
	origin       *wire.CopyOrigin // until it has been sent
	overdue      []*wire.Copy     // unanswered for so long that they are to be sent again
	beat         uint64           // the highest in any answer
	stays        []*wire.Stay     // as of the mark in the state that is copied
	secondCopies []uint64         // likewise
}

// unread reports whether the round has more pages.
func (out *outgoing) unread() bool { return out.next != nil || len(out.changed) > 0 }

func (out *outgoing) readPage(table *states.Table, own states.Copy) (entries []*wire.Entry) {
	if out.next != nil {
		entries, out.next = table.Page(own, out.next, wire.PageBytes)
		if out.until != "" && string(out.next) >= out.until {
			out.next = nil
		}
		return slices.DeleteFunc(entries, func(e *wire.Entry) bool { return out.until != "" && string(e.Key) >= out.until })
	}
	for size := 0; len(out.changed) > 0 && len(entries) < changesPerPage && size < wire.PageBytes; out.changed = out.changed[1:] {
		value, found := table.StoredValue(own, out.changed[0])
		entries = append(entries, &wire.Entry{Key: []byte(out.changed[0]), Value: value, Deleted: !found})
		size += len(out.changed[0]) + len(value)
	}
	return entries
}

// copier shares the way abroad among a shard's moves.
type copier struct {
	queue      []*change // that want to send a page, in turn
	unanswered int       // pages
	freeAt     time.Duration
	timer      timer.Timer
	busySince  time.Duration                                   // some page has been unanswered
	answeredAt [mostCopyWindow - leastCopyWindow]time.Duration // the last pages, newest first
}

func (k *copier) noteAnswer(now time.Duration) {
	k.unanswered--
	copy(k.answeredAt[1:], k.answeredAt[:])
	k.answeredAt[0] = now
}

// hasRoom reports whether the window allows another page.
func (k *copier) hasRoom(now time.Duration) bool {
	beyond := k.unanswered - leastCopyWindow
	return beyond < 0 || beyond < len(k.answeredAt) && max(k.busySince, k.answeredAt[beyond]) > now-copyHorizon
}

// startCopy uses up a generation to name the copy, so that no two attempts at a move share one.
func (h *Home) startCopy(c *change, generation uint64) {
	pre := c.copy.precopy
	if pre == nil {
		generation = max(generation, lastPrecopy(h.t, c.Binding.Key)+1)
	}
	if err := h.needGenerations(c.Binding, generation-1, 1); err != nil {
		c.giveUpMove(h, err)
		return
	}
	h.enter(c, copying)
	h.endCopy(c)
	h.markIfOlder(c.Binding)
	h.erasePartial(c.Binding)
	// Once it is placed it no longer awaits recovery. If the move fails, only a number tells a standby that it is not merely new.
	if h.stateLost(c.Binding) && h.states.Last(c.Binding.Id) == (states.SaveNumber{}) {
		h.states.Renumber(c.Binding, generation-1)
	}
	if pre == nil {
		c.copy = outgoing{generation: generation, life: h.t.Life(c.Target), next: []byte{wire.PostsPrefix}}
	} else if !pre.finalRound(generation - 1) {
		return
	}
	out := &c.copy
	out.stays, out.secondCopies = staysAfterLeaving(c.Binding, h.t.Life(h.t.DC()), h.losses), secondCopiesAfterLeaving(c.Binding, h.losses)
	out.origin = &wire.CopyOrigin{BeganAt: wire.Millis(h.t.Wall()), HostVersion: c.hostVersion, Stays: out.stays, SecondCopies: out.secondCopies}
	h.states.ForgetVouch(c.Binding.Id)
	_, last := h.placement(c.Binding)
	h.putPlacement(c.Binding.Key, &wire.Placement{Generation: out.generation, HostVersion: c.hostVersion}, last.size)
	c.sendOnceDurable(h)
}

// giveUpMove ends a move that has not been proposed.
func (c *change) giveUpMove(h *Home, why *wire.Error) {
	h.dir.Unmark(c.Binding.Key)
	h.finish(c, func() { c.Failed(why) })
}

// sendOnceDurable begins a round of pages, which are read from the store.
func (c *change) sendOnceDurable(h *Home) {
	h.t.Then(func() {
		if h.changes[c.Binding.Key] == c {
			h.sendPage(c) // out of turn: most actors have only the one
			h.pump()
		}
	})
}

// endCopy gives up a change's share of the copier.
func (h *Home) endCopy(c *change) {
	h.copier.unanswered -= len(c.copy.unanswered)
	h.copier.queue = slices.DeleteFunc(h.copier.queue, func(queued *change) bool { return queued == c })
	c.copy.unanswered = nil
	h.pump()
}

// pump sends pages as fast as the pace and the window allow.
func (h *Home) pump() {
	for k := &h.copier; len(k.queue) > 0; {
		if h.t.Now < k.freeAt {
			h.t.Timers.Set(&k.timer, k.freeAt)
			return
		}
		i := slices.IndexFunc(k.queue, func(c *change) bool { return k.hasRoom(h.t.Now) || len(c.copy.unanswered) == 0 })
		if i < 0 {
			return
		}
		c := k.queue[i]
		k.queue = slices.Delete(k.queue, i, i+1)
		h.sendPage(c)
	}
}

func (h *Home) sendPage(c *change) {
	out, k := &c.copy, &h.copier
	out.pages++
	page := &wire.Copy{Binding: c.Binding, Generation: out.generation, Page: out.pages}
	page.Datacenters, page.Origin, out.origin = uint32(c.within), out.origin, nil
	page.Entries = out.readPage(h.states, states.Of(c.Binding))
	last := !out.unread() && c.stage == copying
	if out.unread() {
		k.queue = append(k.queue, c)
	} else if last { // in one page only, so that a late duplicate of another cannot undo it
		page.Entries = append(page.Entries, &wire.Entry{Value: wire.Marshal(h.historyAfter(c.Change))})
		page.Absences = h.outboxes.Absences(c.Binding.Key)
		h.dir.RollCall.Call(nil) // so that the proposal need not wait for one
	}
	if out.precopy != nil {
		out.precopy.count(page, last)
	}
	if len(out.unanswered) == 0 {
		h.enter(c, c.stage)
	}
	if k.unanswered == 0 {
		k.busySince = h.t.Now
	}
	out.unanswered, k.unanswered = append(out.unanswered, page), k.unanswered+1
	k.freeAt = max(k.freeAt, h.t.Now) + time.Duration(page.SizeVT())*time.Second/copyBytesPerSecond
	h.t.SendNow(wire.LeaderAddr(c.Target), page)
}

// resendPages follows a silence. The pages may only be slow, so just the oldest goes now, and two more with each answer.
func (h *Home) resendPages(c *change) {
	c.copy.overdue = slices.Clone(c.copy.unanswered)
	h.resend(c, 1)
}

func (h *Home) resend(c *change, pages int) {
	for out := &c.copy; pages > 0 && len(out.overdue) > 0; pages-- {
		h.t.SendNow(wire.LeaderAddr(c.Target), out.overdue[0])
		out.overdue = out.overdue[1:]
	}
}

// onCopied hears that a page is durable at the next home. Once all are, it proposes the move.
func (h *Home) onCopied(from wire.DC, m *wire.Copied) {
	c := h.changes[m.Key]
	if c == nil || from != c.Target || m.Id != c.Binding.Id || m.Generation != c.copy.generation {
		return
	}
	out := &c.copy
	answered := func(page *wire.Copy) bool { return page.Page == m.Page }
	i := slices.IndexFunc(out.unanswered, answered)
	if i < 0 {
		return
	}
	// A page is unanswered, so the move has not been proposed, and can still be given up. The next home may have taken it before it was closed.
	if refusal := cmp.Or(m.Refusal, h.dir.Closure.NeedOpen(c.Target)); refusal != nil {
		c.giveUpMove(h, refusal)
		return
	}
	if out.life != h.t.Life(c.Target) && out.precopy != nil {
		out.precopy.giveUp()
		return
	}
	if out.life != h.t.Life(c.Target) {
		h.t.Note("copied again to a new life")
		h.startCopy(c, out.generation+1) // it may have lost the earlier pages
		return
	}
	if last := len(out.unanswered) == 1 && !out.unread() && c.stage == copying; last && c.awaitsRollCall(h, func() { h.onCopied(from, m) }) {
		return
	}
	out.unanswered, out.beat = slices.Delete(out.unanswered, i, i+1), max(out.beat, m.Beat)
	h.copier.noteAnswer(h.t.Now)
	if len(out.unanswered) > 0 || out.unread() {
		h.enter(c, c.stage)
		if slices.ContainsFunc(out.overdue, answered) {
			out.overdue = nil // one that was sent only once has arrived, so they were slow and not lost
		}
		h.resend(c, 2)
		h.pump()
		return
	}
	if c.stage == precopying {
		out.precopy.nextRound()
		return
	}
	// Keep the next home's beat, so that it is found out if it goes back to a disk from before the copy.
	target := h.t.Progress.Seats[c.Target]
	target.Beat = max(target.Beat, out.beat)
	h.t.SaveProgress()
	moved := c.successor()
	moved.Home, moved.HomeLife, moved.Generation = c.Target, c.copy.life, c.copy.generation
	// One that awaits its import has lost nothing, and is held in its next home only if that knows so.
	moved.StateLost, moved.HostVersion = h.stateLost(c.Binding) && !awaitsImport(h, c.Binding), c.hostVersion
	moved.Stays, moved.LostLives = out.stays, lossesToCarry(h, c.Binding)
	moved.SecondCopies, moved.Leftover = out.secondCopies, h.dir.Holds().Leftover(c.Binding)
	moved.PastLosses = wire.MergeLives(moved.PastLosses, livesOfLosses(h.losses, c.Binding))
	moved.UntoldFailover = untoldFailover(h, c.Binding)
	moved.Adoption, moved.FailoverLease = nil, h.dir.Failover.LeaseAfter(c.Binding, c.Target)
	if r := h.states.Last(moved.Id).Revision(c.Binding); moved.Generation > r.Generation+states.LargestContinuation { // or holders would set their copies aside
		moved.Descent = &wire.Descent{Arrival: r.Arrival, Generation: r.Generation, Seq: r.Seq, MovedAs: moved.Generation}
	}
	if h.t.ClusterVersion() >= wire.Version4 { // an earlier release would copy these into a tombstone, and so to the key's next actor
		if moved.Pinned, moved.Returns = c.Pins, 0; !c.Pins {
			moved.Returns = c.Binding.ReturnsAfterMoveTo(c.Target, h.t.Wall())
		}
	}
	moved.NoteDeparture(h.t.DC(), h.t.Wall())
	h.propose(c, moved)
}

// successor begins the claim on the version that a move makes.
func (c *Change) successor() *wire.Binding {
	next := directory.Successor(c.Binding)
	if c.KeepToken {
		next.Moves = withToken(next.Moves, c.Token)
	}
	return next
}
