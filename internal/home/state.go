package home

import (
	"bytes"
	"slices"
	"time"

	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/outbox"
	"berth.dev/berth/internal/wire"
)

// maxSaving bounds the bytes of the Saves that wait to commit, each with saveOverhead. Namespaces share it. It is half of what
// makes a leader congested, or a host that writes faster than the disk would have every namespace's frames dropped.
const maxSaving, saveOverhead = 8 << 20, 512

// longestResend is a little longer than a host waits before it repeats a Save.
const longestResend = 4 * time.Second

const (
	// Any number of first pages may be on their way at once, so they are smaller than the rest.
	firstPageBytes = 64 << 10
	// Four times the calls that a host takes for one actor.
	maxRiders = 32 << 10
)

// statePrefix names one copy of an actor's state. A binding names the copy that its
// home runs from, so a copy made for a move that was given up can never be mistaken for it.
func statePrefix(id string, generation uint64) string { return id + lead.Number(generation) }

// onRecall reads one entry for a host, which keeps only an index of its receipts in memory.
func (h *Home) onRecall(host wire.Addr, m *wire.Recall) {
	a := h.current(host, m.Key, m.Id, m.Generation)
	if a == nil || !h.mayReadAgain(m.Key) {
		return
	}
	read := 0
	h.t.Scan(lead.States, statePrefix(m.Id, a.binding.Generation), m.EntryKey, func(key, value []byte) bool {
		read = len(value)
		if bytes.Equal(key, m.EntryKey) {
			h.t.Note("recalled a receipt")
			h.t.SendNow(host, &wire.Recalled{Id: m.Id, Generation: m.Generation, Entry: &wire.Entry{Key: m.EntryKey, Value: bytes.Clone(value)}})
		}
		return false
	})
	h.chargeRead(m.Key, read)
}

// onSave writes what an actor's handlers have written, if its generation is still current. Once that has committed, it tells
// the host, and sends the replies that came with it, which are its riders.
func (h *Home) onSave(host wire.Addr, m *wire.Save) {
	if m.Term != h.t.Number() || !h.wellFormed(m) {
		return
	}
	namespace, weight := wire.NamespaceOf(m.Key), 0
	a := h.heardFrom(host, m.Key, m.Id, m.Generation, m.LastSave)
	// A suspended session has no record, so on disk its actors are asleep. The host repeats the Save.
	if a == nil || a.session.suspended() {
		return
	}
	last := h.lastSave(a)
	if !a.refused && !follows(m, last) {
		h.t.Note("refused a Save that did not follow the last")
		h.refuseSaves(a)
		return
	}
	if a.refused {
		h.refuseSaves(a)
		return
	}
	if len(m.LastSave) == 0 {
		h.t.Note("a host named no Save")
	}
	this := saveNumber{m.Generation, m.Seq}
	// A host repeats its Save every 400 ms. If each repeat waited for the commit too, a leader whose store has stalled would
	// keep another copy of every Save in flight each time, without writing anything that could make it congested.
	if m.Seq <= a.saved && a.committing > 0 {
		return
	}
	// The first Save of a term may repeat the last of the term before, which changes nothing.
	before := a.size
	var tickets []uint64
	if m.Seq > a.saved && (last.generation != m.Generation || m.Seq >= last.seq) {
		if h.outboxes.GoesBack(m.Key, m.Outbox) {
			h.refuseSaves(a)
			return
		}
		if !h.outboxes.HasRoomFor(m.Key, m.Outbox) {
			h.t.Note("refused a Save that adds a party")
			h.refuseSaves(a)
			return
		}
		if !h.mayWrite(a, namespace) {
			h.t.Note("shed a message") // its host repeats it
			return
		}
		size, fits := h.sizeAfter(a, m)
		if !fits {
			h.refuseSaves(a) // if it waited for room, the actor could not be read, moved or destroyed
			return
		}
		a.saved, weight = m.Seq, saveBytes(m)+saveOverhead
		h.saving.Add(namespace, weight)
		h.noteSave(a, m.Entries)
		h.putLastSave(m.Id, this)
		h.saveAlarm(a.binding, m.Entries)
		h.writeEntries(m.Id, a.binding.Generation, m.Entries)
		tickets = h.issueTickets(a, m)
		h.resize(a, size)
		if m.Outbox != nil {
			h.outboxes.Save(a.binding, m.Outbox)
		}
		h.countSave()
	}
	// With one replica no reply rides. The host releases it, and so has heard the beat before any caller hears of the write.
	saved := &wire.Saved{
		Term: h.t.Number(), Id: m.Id, Generation: m.Generation, Seq: m.Seq,
		Beat: h.t.Progress.Seats[h.t.DC()].Beat, Replied: !h.alone,
	}
	saved.Seal, saved.LastSave = h.t.Seal(saved.Beat), h.nameSave(m.Id, m.Generation, this)
	if a.size != before || a.tenant != nil && h.limitsDisk(&a.tenant.space) {
		saved.Quota = h.quota(namespace)
	}
	arrived := h.t.Now
	a.committing++
	h.t.Then(func() {
		h.t.SendNow(host, saved) // first, so that the host is a witness of the write by the time that its callers hear of it
		if saved.Replied {
			h.sendRiders(m, tickets, a.session, wire.Microseconds(h.t.Now-arrived))
		}
		a.committing--
		h.saving.Add(namespace, -weight)
	})
}

// mayWrite reports whether there is room for an actor's Save among those that wait to commit. An actor that has been answered
// saves again at once, and one whose Save was dropped only after seconds. So the first kind could take all the room that each
// commit frees, for ever. Once the room has been full, half of it is kept for dropped Saves until they have been repeated.
func (h *Home) mayWrite(a *actor, namespace string) bool {
	switch {
	case !h.saving.Admits(namespace, maxSaving):
		a.dropped, h.repeatsDue = true, h.t.Now+longestResend
	case a.dropped:
		a.dropped = false
	case h.t.Now < h.repeatsDue:
		a.dropped = !h.saving.Admits(namespace, maxSaving/2)
	}
	return !a.dropped
}

// countSave raises the beat once in each batch that has a Save. The host hears that beat when its Save has committed, and
// can later show that a disk which lacks it has gone back in time.
func (h *Home) countSave() {
	if h.t.FirstSaveInBatch() {
		h.stampProgress()
		h.t.Beat()
	}
}

// wellFormed bounds a Save, since a host is a tenant's program, and may send anything.
func (h *Home) wellFormed(m *wire.Save) bool {
	return saveBytes(m) <= wire.MaxSave &&
		!slices.ContainsFunc(m.Entries, func(e *wire.Entry) bool { return homesOwn(e) || len(e.Key) > wire.MaxEntryKey }) &&
		len(m.Riders) <= maxRiders && outbox.WellFormed(m.Outbox) && h.ridersFit(m)
}

// saveBytes is about how much a Save writes.
func saveBytes(m *wire.Save) int { return m.SizeVT() + len(m.Entries)*len(statePrefix(m.Id, 0)) }

// homesOwn reports whether an entry is one that the home writes, and so trusts.
func homesOwn(e *wire.Entry) bool {
	return len(e.Key) == 0 || e.Key[0] <= wire.RestorationKey[0] || e.Key[0] == wire.OutboxKey
}

// ridersFit keeps a Save from having the leader send more than it brought, or to nodes that its host cannot reach.
func (h *Home) ridersFit(m *wire.Save) bool {
	room := 0
	for _, e := range m.Entries {
		room += len(e.Value)
	}
	for _, r := range m.Riders {
		node := wire.Addr(r.Node)
		if room -= int(r.Length); room < 0 || r.Length > wire.MaxBody || !h.t.Roster.Has(node) || node.DC() != h.t.DC() ||
			int(r.Entry) >= len(m.Entries) || int(r.Offset)+int(r.Length) > len(m.Entries[r.Entry].Value) {
			return false
		}
	}
	return true
}

// sendRiders answers the calls whose writes have committed. They need no lease: the commit
// shows that their generation was still current after they had run.
func (h *Home) sendRiders(m *wire.Save, tickets []uint64, from *session, savingUs uint32) {
	for i, r := range m.Riders {
		reply := &wire.Reply{
			Seq: r.Seq, Id: m.Id, Generation: m.Generation, Host: from.name, HeldUs: r.HeldUs + savingUs, SavingUs: savingUs,
			Body: m.Entries[r.Entry].Value[r.Offset:][:r.Length],
		}
		if tickets != nil {
			reply.Ticket = tickets[i]
		}
		h.t.SendNow(wire.Addr(r.Node), reply)
	}
}

// readPage reads a page of an actor's entries. The first starts at the byte lowest, and so never has the history, whose key
// is empty.
func (h *Home) readPage(b *wire.Binding, lowest byte, from []byte) (entries []*wire.Entry, next []byte) {
	room := wire.PageBytes
	if len(from) == 0 {
		from, room = []byte{lowest}, firstPageBytes
	}
	h.t.Scan(lead.States, statePrefix(b.Id, b.Generation), from, func(key, value []byte) bool {
		if room <= 0 {
			next = bytes.Clone(key)
			return false
		}
		entry := &wire.Entry{Key: bytes.Clone(key), Value: bytes.Clone(value)}
		entries = append(entries, entry)
		room -= entry.SizeVT()
		return true
	})
	return entries, next
}

func (h *Home) writeEntries(id string, generation uint64, entries []*wire.Entry) {
	prefix := statePrefix(id, generation)
	for _, e := range entries {
		if e.Deleted {
			h.t.Write(kv.Delete, lead.States, prefix, e.Key, nil)
		} else {
			h.t.Write(kv.Put, lead.States, prefix, e.Key, e.Value)
		}
	}
}

func (h *Home) eraseState(id string, generation uint64) {
	h.t.Erase(lead.States, statePrefix(id, generation), statePrefix(id, generation+1))
}
