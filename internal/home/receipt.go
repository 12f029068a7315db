package home

import (
	"time"

	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// A receipt holds a call's reply so that a retry can be answered. Once the caller has the reply, nobody needs that copy,
// which is often larger than what the call wrote. So the home sends a large reply with a ticket, the caller returns the
// ticket, and the home saves the receipt again without the reply. That usually happens while the first version is still in
// the store's write buffer, so the reply reaches the log but no table. The idea is from RIFL (Lee et al., SOSP 2015).
//
// The idempotency key stays. A delayed duplicate of the call therefore still does not run; it gets an empty reply, which
// nobody is waiting for. Everything here is only an optimization: if a ticket is lost, the reply stays until it expires.

const (
	// A reply smaller than this costs less to keep than to remove.
	minTicketedReply = 512
	// ticketLife allows for a round trip to the farthest caller, and for acknowledgements being sent lazily.
	ticketLife = 2 * time.Second

	// maxTicketedBytes bounds the memory of the slots that wait for acknowledgements. It also bounds what one Acknowledge
	// writes. Without it, a host could have so many large slots rewritten at once that the store could not take the batch.
	maxTicketedBytes = 4 << 20
	// These are roughly what a slot and a ticket cost, apart from the slot's value.
	slotOverhead, ticketOverhead = 192, 32
)

// slotID names one entry of receipts, for one generation of an actor.
type slotID struct {
	actor *actor
	key   [wire.SlotKeyLength]byte
}

// ticketedSlot is an entry of receipts whose large replies have been sent with tickets.
type ticketedSlot struct {
	slotID
	trimmed []byte // its value without those replies
	tickets []uint64
	unacked int
	expires time.Duration
}

func (s *ticketedSlot) size() int {
	return cap(s.trimmed) + slotOverhead + ticketOverhead*len(s.tickets)
}

// tickets tracks the replies that are waiting to be acknowledged.
type tickets struct {
	byTicket map[uint64]*ticketedSlot
	bySlot   map[slotID]*ticketedSlot
	queue    []*ticketedSlot // oldest first
	bytes    int             // of the queue
}

// issueTickets returns a ticket, or 0, for each rider of a Save that has just been written. It returns nil if none has one.
func (h *Home) issueTickets(a *actor, m *wire.Save) []uint64 {
	var issued []uint64
	next := 0 // hosts list riders in the order of their entries, so one pass over them is enough
	for index, entry := range m.Entries {
		first := next
		for next < len(m.Riders) && int(m.Riders[next].Entry) == index {
			next++
		}
		if len(entry.Key) != wire.SlotKeyLength || entry.Key[0] != wire.ReceiptPrefix {
			continue
		}
		// The host has reused or deleted this slot. A late acknowledgement must not bring back its earlier receipts,
		// since that would erase the new ones and let their calls run twice.
		id := slotID{a, [wire.SlotKeyLength]byte(entry.Key)}
		delete(h.tickets.bySlot, id)

		trimmed, riders := trimSlot(entry, m.Riders[first:next])
		if len(riders) == 0 {
			continue
		}
		if issued == nil {
			issued = make([]uint64, len(m.Riders))
		}
		slot := &ticketedSlot{slotID: id, trimmed: trimmed, unacked: len(riders), expires: h.t.Now + ticketLife}
		for _, rider := range riders {
			ticket := wire.NewTicket(h.t.DC(), h.t.Random())
			issued[first+rider] = ticket
			slot.tickets = append(slot.tickets, ticket)
			h.tickets.byTicket[ticket] = slot
		}
		h.tickets.bySlot[id] = slot
		h.tickets.queue = append(h.tickets.queue, slot)
		h.tickets.bytes += slot.size()
	}
	h.expireTickets()
	return issued
}

// trimSlot returns one of a Save's entries without the large replies among its riders, and the indexes of those
// riders. It returns none if the entry is not worth writing again.
func trimSlot(entry *wire.Entry, riding []*wire.Rider) (trimmed []byte, riders []int) {
	// A caller who chose the idempotency key may ask for the reply again at any time.
	if entry.Deleted || len(entry.Value) < minTicketedReply || entry.Value[0] != wire.BriefReceipts || len(riding) == 0 {
		return nil, nil
	}
	slot := kv.Batch(append(make([]byte, 0, 64), entry.Value[:wire.ReceiptHeader]...))
	next := 0
	err := wire.EachReceipt(entry.Value, func(key, reply []byte) {
		offset := cap(entry.Value) - cap(reply)
		rides := next < len(riding) && int(riding[next].Offset) == offset
		if rides && len(reply) >= minTicketedReply {
			riders = append(riders, next)
			reply = nil
		}
		if rides {
			next++
		}
		slot.Add(kv.Put, key, reply)
	})
	if err != nil || len(slot) > len(entry.Value)/2 {
		return nil, nil
	}
	return slot, riders
}

// onAcknowledge hears that callers have their replies, and trims each slot whose tickets have all come back.
func (h *Home) onAcknowledge(m *wire.Acknowledge) {
	for _, ticket := range m.Tickets {
		slot := h.tickets.byTicket[ticket]
		if slot == nil {
			continue
		}
		delete(h.tickets.byTicket, ticket)
		slot.unacked--
		if slot.unacked > 0 || h.tickets.bySlot[slot.slotID] != slot {
			continue
		}
		delete(h.tickets.bySlot, slot.slotID)
		// Once the generation has ended, its state may have been erased, moved or written by the next.
		b := slot.actor.binding
		if h.awake[b.Key] == slot.actor {
			h.t.Note("dropped an acknowledged reply")
			h.t.Write(kv.Put, lead.States, statePrefix(b.Id, b.Generation), slot.key[:], slot.trimmed)
		}
	}
}

// expireTickets forgets the slots that have waited too long, and the oldest of the rest while they take too much memory.
func (h *Home) expireTickets() {
	t := &h.tickets
	for len(t.queue) > 0 && (t.queue[0].expires <= h.t.Now || t.bytes > maxTicketedBytes) {
		slot := t.queue[0]
		t.queue[0], t.queue = nil, t.queue[1:]
		t.bytes -= slot.size()
		if slot.unacked == 0 {
			continue
		}
		for _, ticket := range slot.tickets {
			delete(t.byTicket, ticket)
		}
		if t.bySlot[slot.slotID] == slot {
			delete(t.bySlot, slot.slotID)
		}
	}
}
