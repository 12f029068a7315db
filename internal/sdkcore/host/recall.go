package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A repeat of a call that has a receipt waits, out of the way of other calls, while the home reads its slot.
// That slot is saved: until it is, the first call is still pending, and the repeat joins it.

// renewAfter is how much of a kept receipt's life may pass before a repeat saves it anew.
const renewAfter = 30 * time.Second

// wantsRenewal reports whether a receipt or a mark that another actor's call has found is to be saved anew.
// That is for repeats whose work has no name, such as a hook for waking that keeps failing, or whose name an older node has dropped.
func (s *Shard) wantsRenewal(c *Call, key string) bool {
	a := c.actor
	if !c.mayRecur() || a.receipts.lasts(key) {
		return false
	}
	found, _ := a.receipts.find(key, s.now)
	return found.expires-s.now < receiptLife[kept]-renewAfter && a.work.backlog.size() < maxBacklog && !s.shortOfRoom(a)
}

// mayRecur reports whether an actor has made the call, and may make it again much later.
func (c *Call) mayRecur() bool {
	return c.Request.KeepReceipt && len(c.Request.IdempotencyKey) == innerKeyLength
}

// longestKeptReply is for a call with BriefReply. A reply this short takes little more room than a mark.
const longestKeptReply = 64

// wroteMark says that such a call has written, once its reply has expired.
func wroteMark(m *wire.Request) string { return "~" + wire.WithoutFingerprint(m.IdempotencyKey) }

// outlivedReply is asked of a call that has no receipt.
func (c *Call) outlivedReply(now time.Duration) bool {
	if !c.Request.KeepReceipt { // and not BriefReply, which an older node on the way drops
		return false
	}
	_, marked := c.actor.receipts.find(wroteMark(c.Request), now)
	return marked
}

func (s *Shard) recall(c *Call) {
	a, w := c.actor, c.actor.work
	if _, asked := w.recalls[c.receipt.slot]; asked {
		return
	}
	if len(w.recalls) == 0 {
		w.recalls, w.recallAt = make(map[uint64]struct{}), s.now+resendEvery
	}
	w.recalls[c.receipt.slot] = struct{}{}
	s.send(s.leader, &wire.Recall{Key: a.key, Id: a.id, Generation: a.generation, EntryKey: slotKey(c.receipt.slot)})
}

// recallAgain asks for what is overdue, unless the call's time is up, or its slot has expired and may be overwritten.
func (s *Shard) recallAgain(a *actor) {
	w := a.work
	if s.now >= w.recallAt {
		w.recalls = nil
	}
	w.recalling.filter(func(c *Call) bool {
		if s.now >= c.expires || s.now >= c.receipt.expires && !a.receipts.lasts(c.receiptKey()) {
			s.timeOut(c)
			s.forget(c)
			return false
		}
		s.recall(c)
		return true
	})
}

func (s *Shard) onRecalled(m *wire.Recalled) {
	a := s.find(m.Id, m.Generation)
	sl, ok := parseSlot(m.Entry)
	if !ok || garbled(m.Entry) || a == nil || a.work.recalling.head == nil {
		return
	}
	type savedCall struct {
		idempotencyKey string
		reply          []byte
	}
	saved := make(map[string]savedCall)
	sl.each(func(key, reply []byte) { saved[wire.WithoutFingerprint(string(key))] = savedCall{string(key), reply} })
	a.work.recalling.filter(func(c *Call) bool {
		// An answer that is late, or from a deposed leader, may show the slot's last use, even with this key in it.
		first, found := saved[wire.WithoutFingerprint(c.receiptKey())]
		if !found || c.receipt.expires != sl.expires(a.receipts) {
			return true
		}
		delete(a.work.recalls, sl.number)
		if first.idempotencyKey == c.receiptKey() {
			if s.wantsRenewal(c, first.idempotencyKey) {
				a.work.backlog.addReceipt(c, first.reply)
			}
			s.hold(c, first.reply, nil)
		} else {
			c.effect = false // the receipt is another call's
			s.hold(c, nil, wire.KeyReused())
		}
		return false
	})
	s.advance(a)
}
