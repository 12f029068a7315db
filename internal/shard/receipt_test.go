package shard

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

var (
	largeReply = strings.Repeat("x", 2000)
	firstSlot  = append([]byte{wire.ReceiptPrefix}, lead.Number(0)...)
)

// receiptStage has one awake actor, and collects the tickets of the replies that its home sends.
type receiptStage struct {
	*stage
	host    *host
	tickets []uint64
}

func newReceiptStage(t *testing.T) *receiptStage {
	s := &receiptStage{stage: newStage(t, 3)}
	s.host = s.wake("k")
	s.onAnswer = func(m wire.Message) {
		if reply, ok := m.(*wire.Reply); ok {
			s.tickets = append(s.tickets, reply.Ticket)
		}
	}
	return s
}

// saveSlot saves the first slot, with a large reply for each of the calls.
func (s *receiptStage) saveSlot(class byte, calls ...string) {
	h := s.host
	h.saves++
	m := &wire.Save{Term: h.term, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves}
	slot := make(kv.Batch, wire.ReceiptHeader)
	slot[0] = class
	for _, call := range calls {
		slot.Add(kv.Put, []byte(call), []byte(largeReply))
		m.Riders = append(m.Riders, &wire.Rider{
			Node: uint32(wire.NodeAddr(0, gatewayNode)), Offset: uint32(len(slot) - len(largeReply)), Length: uint32(len(largeReply)),
		})
	}
	m.Entries = []*wire.Entry{{Key: firstSlot, Value: slot}}
	s.say(h, m)
	s.run(100 * time.Millisecond)
}

func (s *receiptStage) acknowledge(tickets ...uint64) {
	s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Acknowledge{Tickets: tickets}})
	s.run(100 * time.Millisecond)
}

// wantStored compares the stored receipts with a list such as "a b+", in which "+" marks those that still have their reply.
func (s *receiptStage) wantStored(t *testing.T, want string) {
	t.Helper()
	var stored []string
	for key, slot := range s.leaders[0].t.Reader.(memory) {
		if key[0] != byte(lead.States) || !bytes.HasSuffix([]byte(key), firstSlot) {
			continue
		}
		err := wire.EachReceipt(slot, func(call, reply []byte) {
			stored = append(stored, string(call)+strings.Repeat("+", len(reply)/len(largeReply)))
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if got := strings.Join(stored, " "); got != want {
		t.Fatalf("the stored receipts are %q, want %q", got, want)
	}
}

func TestRepliesAreDroppedOnceAllInTheSlotAreAcknowledged(t *testing.T) {
	s := newReceiptStage(t)
	s.saveSlot(wire.BriefReceipts, "a", "b")
	s.acknowledge(s.tickets[0], s.tickets[0], s.tickets[1]+1<<20)
	s.wantStored(t, "a+ b+")
	s.acknowledge(s.tickets[1])
	s.wantStored(t, "a b")
}

func TestAReplyUnderTheCallersOwnKeyIsKept(t *testing.T) {
	s := newReceiptStage(t)
	s.saveSlot(wire.BriefReceipts+1, "a")
	s.acknowledge(s.tickets...)
	s.wantStored(t, "a+")
}

func TestALateAcknowledgementLeavesAReusedSlotAlone(t *testing.T) {
	s := newReceiptStage(t)
	s.saveSlot(wire.BriefReceipts, "a")
	s.saveSlot(wire.BriefReceipts+1, "b")
	s.acknowledge(s.tickets[0])
	s.wantStored(t, "b+")
}

func TestALateAcknowledgementLeavesTheNextGenerationAlone(t *testing.T) {
	s := newReceiptStage(t)
	s.saveSlot(wire.BriefReceipts, "a")
	h := s.host
	s.say(h, &wire.Stopped{Session: h.session, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(50 * time.Millisecond)
	h.woken, h.saves = nil, 0
	s.host = s.wake("k")
	s.saveSlot(wire.BriefReceipts, "b")
	s.acknowledge(s.tickets[0])
	s.wantStored(t, "b+")
}
