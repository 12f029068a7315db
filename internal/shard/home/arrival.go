package home

import (
	"slices"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An arrival is a move as its next home sees it. Pages may come in any order, and twice. Two share a key only if the
// first was durable here before the second was sent, so it is enough to write none a second time.

func (h *Home) loadArrivals() {
	h.t.Scan(lead.Arrivals, "", nil, func(key, value []byte) bool {
		arrival := new(wire.Arrival)
		lead.Decode(value, arrival)
		h.arrivals[string(key)] = arrival
		return true
	})
}

// onCopy keeps a page of a moving actor's state, under a generation that counts only once a binding names it.
func (h *Home) onCopy(from wire.DC, m *wire.Copy) {
	b := m.Binding
	h.dir.Learn(b)
	if h.dir.Binding(b.Key).Version != b.Version {
		return // the move has been decided, one way or another
	}
	if err := h.dir.NeedAllowed(h.t.DC(), b.Key); err != nil { // the old home may not know the list yet
		if !err.Retryable() { // otherwise the page is sent again
			h.t.SendNow(wire.LeaderAddr(from), &wire.Copied{Key: b.Key, Id: b.Id, Generation: m.Generation, Page: m.Page, Refusal: err})
		}
		return
	}
	if space := h.t.DiskSpace(); space.RefusesGrowth() {
		h.t.Note("refused a move for lack of disk space")
		h.t.SendNow(wire.LeaderAddr(from), &wire.Copied{Key: b.Key, Id: b.Id, Generation: m.Generation, Page: m.Page, Refusal: space.Refusal()})
		return
	}
	if h.outboxes.Crowded(b.Key) && slices.ContainsFunc(m.Entries, hasParties) {
		refusal := wire.Errorf(wire.CodeOverloaded, "the namespace has too many WebSockets there that are yet to be closed")
		h.t.SendNow(wire.LeaderAddr(from), &wire.Copied{Key: b.Key, Id: b.Id, Generation: m.Generation, Page: m.Page, Refusal: refusal})
		return
	}
	switch earlier := h.arrivals[b.Key]; {
	case m.Generation < earlier.GetGeneration():
		return
	case m.Generation > earlier.GetGeneration():
		// A home tries again only after giving up, and never gives up once it has proposed.
		if earlier != nil {
			h.t.Note("replaced an abandoned copy")
			h.states.Erase(states.Copy{ID: earlier.Id, Number: earlier.Generation})
		}
		h.arrivals[b.Key] = &wire.Arrival{Id: b.Id, Generation: m.Generation}
	}
	if arrival := h.arrivals[b.Key]; m.Page > arrival.HighestPage || slices.Contains(arrival.MissingPages, m.Page) {
		notePage(arrival, m)
		h.t.Put(lead.Arrivals, b.Key, arrival)
		h.states.Write(states.Copy{ID: b.Id, Number: m.Generation}, m.Entries...)
	}
	beat := h.dir.BeatFor(from)
	copied := h.t.Frame(wire.LeaderAddr(from), &wire.Copied{
		Key: b.Key, Id: b.Id, Generation: m.Generation, Page: m.Page, Beat: beat,
	})
	// The last proof may be older than a backup of the old home that lacks the actor's last writes there.
	h.OnceDated(func() { h.t.Transmit(copied) })
}

// hasParties reports whether an entry is the head of an outbox that has connections.
func hasParties(e *wire.Entry) bool {
	var head wire.Outbox
	return string(e.Key) == string(rune(wire.OutboxKey)) && head.UnmarshalVT(e.Value) == nil && len(head.Parties) > 0
}

// notePage records that a page has come. No more can be missing than the old home has unanswered.
func notePage(arrival *wire.Arrival, m *wire.Copy) {
	size := wire.SizeOf(m.Entries).Plus(wire.Size{State: -m.ExcessStateBytes, Receipts: -m.ExcessReceiptBytes})
	arrival.StateBytes += size.State
	arrival.ReceiptBytes += size.Receipts
	for _, e := range m.Entries {
		if len(e.Key) > 0 && e.Key[0] == wire.PostsPrefix {
			arrival.PostBytes += int64(len(e.Value))
		}
	}
	for page := arrival.HighestPage + 1; page < m.Page; page++ {
		arrival.MissingPages = append(arrival.MissingPages, page)
	}
	arrival.MissingPages = slices.DeleteFunc(arrival.MissingPages, func(page uint64) bool { return page == m.Page })
	arrival.HighestPage = max(arrival.HighestPage, m.Page)
	if m.Origin != nil {
		arrival.Origin = m.Origin
	}
	if slices.ContainsFunc(m.Entries, func(e *wire.Entry) bool { return len(e.Key) == 0 }) { // the history
		arrival.HasLastPage = true
		arrival.Absences = m.Absences
	}
}

func names(b *wire.Binding, arrival *wire.Arrival) bool {
	return b.Id == arrival.GetId() && b.Generation == arrival.GetGeneration()
}

func whole(arrival *wire.Arrival) bool { return arrival.HasLastPage && len(arrival.MissingPages) == 0 }

// lacksCopy reports whether a new binding moves an actor here without all of its state, and no known loss explains that.
// A move is proposed only once every page is durable here, so the disks have gone back. The old home may be the only
// witness of that, and may be silent or lost. The actor would then start afresh without being told.
func (h *Home) lacksCopy(b *wire.Binding) bool {
	arrival, moved := h.arrivals[b.Key], b.Generation > 0 && directory.Adoption(b) == nil
	if h.t.ClusterVersion() < wire.Version2 { // only this shows an adoption by release 0.1.0
		moved = moved && !b.StateLost
	}
	return h.dir.Owns(b) && moved && b.HomeLife >= h.t.Progress.IntactSince && (!names(b, arrival) || !whole(arrival))
}

// settleArrival keeps a copy if the key's next version names it, and otherwise erases it.
func (h *Home) settleArrival(old, b *wire.Binding) {
	arrival := h.arrivals[b.Key]
	if arrival == nil {
		return
	}
	delete(h.arrivals, b.Key)
	h.t.Delete(lead.Arrivals, b.Key)
	if !h.dir.Owns(b) || !names(b, arrival) {
		h.states.Erase(states.Copy{ID: arrival.Id, Number: arrival.Generation})
		return
	}
	if !whole(arrival) {
		// The disks have gone back to the middle of the copy. Some of the pages are no state that the actor ever had.
		h.t.Note("erased a copy that had lost pages")
		h.states.EraseNow(states.Of(b))
		return
	}
	h.states.Arrive(b)
	if arrival.StateBytes+arrival.ReceiptBytes >= min(precopyBytes(h.t), slowToCopyBytes) {
		h.Replicated.Standby.Arrived(b, old.Home)
	}
	h.resizeAsleep(b.Key, wire.Size{State: arrival.StateBytes, Receipts: arrival.ReceiptBytes})
	h.outboxes.Arrive(b, int(arrival.PostBytes), arrival.Absences)
	if h.listAlarm(b) {
		h.t.Note("took over an alarm")
	}
}
