package host

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *story) callWallet() {
	s.inner = nil
	s.shard.Call(s.now, s.running, "default/wallet/ann", "charge", nil, nil, func(*wire.Reply) {})
}

// callOfWork makes the next attempt at the one call of the nth alarm of another actor.
func (s *story) callOfWork(n int) *wire.Request {
	m := s.request(fmt.Sprintf("%0*d", innerKeyLength, n))
	m.KeepReceipt, m.Work = true, wire.Marshal(&wire.Work{Key: "default/invoice/a", Name: fmt.Appendf(nil, "l1.%d/due", n)})
	return m
}

func walletStory(t *testing.T) *story {
	s := leasedStory(t)
	s.kind.SleepAfter = 1000 * time.Hour
	s.wake()
	return s
}

func TestAReceiptLastsUntilItsWorkIsKnownToBeOver(t *testing.T) {
	for name, c := range map[string]struct {
		answer *wire.Reply
		kept   bool
	}{
		"it is owed":                    {&wire.Reply{Body: []byte("true")}, true},
		"nobody answers":                {nil, true},
		"its actor has an old host":     {&wire.Reply{Error: wire.Errorf(wire.CodeUnknownMethod, "")}, true},
		"its actor has lost state":      {&wire.Reply{Error: wire.Errorf(wire.CodeStateLost, "")}, true},
		"it is over":                    {&wire.Reply{Body: []byte("false")}, false},
		"its actor is destroyed":        {&wire.Reply{Error: wire.Errorf(wire.CodeNotFound, ""), Binding: &wire.Binding{Destroyed: true}}, false},
		"its actor is not imported yet": {&wire.Reply{Error: wire.Errorf(wire.CodeNotFound, "")}, true},
	} {
		s := walletStory(t)
		s.edit(s.callOfWork(1), "paid", "n=1")
		s.restart()
		if s.pass(receiptLife[kept] - time.Second); s.inner != nil {
			t.Fatalf("it asks early: {%v}", s.inner)
		}
		if s.pass(time.Second); s.inner.GetMethod() != wire.OwedMethod || s.inner.Key != "default/invoice/a" || !s.inner.NoCreate {
			t.Fatalf("it asks {%v}", s.inner)
		}
		if c.answer != nil {
			c.answer.Seq = s.inner.Seq
			s.hear(s.leader, c.answer)
		}
		s.pass(time.Hour)
		s.edit(s.request("another"), "ok", "n=2") // which would overwrite a spent slot
		s.order(wire.Order_EVICT)
		s.generation++
		s.hear(s.leader, s.state())
		s.hear(nodeA, s.callOfWork(1))
		if kept := string(s.reply.Body) == "paid"; kept != c.kept {
			t.Errorf("if %s, the repeat leads to %q", name, s.log)
		}
		if s.order(wire.Order_EVICT); s.shard.receipts != 0 || len(s.shard.outcalls) != 0 {
			t.Errorf("if %s, %d receipts and %d calls are left", name, s.shard.receipts, len(s.shard.outcalls))
		}
	}
}

func TestQuestionsAreBoundedAndOwedWorkKeepsOnlyItsOwnSlot(t *testing.T) {
	s := walletStory(t)
	for n := range 2 * maxQuestions { // all but the first in one Save
		s.hear(nodeA, s.callOfWork(n))
		s.finish("paid", "n=1")
	}
	s.ack()
	s.ack()
	s.pass(receiptLife[kept])
	if len(s.shard.outcalls) != maxQuestions {
		t.Fatalf("%d questions are under way", len(s.shard.outcalls))
	}
	for seq := range uint64(2 * maxQuestions) {
		s.hear(s.leader, &wire.Reply{Seq: seq + 1, Body: fmt.Append(nil, seq == 7)})
	}
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", FreesReceipts: true})
	s.pass(time.Minute)
	s.ack()
	slots := 0
	for key := range s.disk {
		slots += strings.Count(key[:1], "r")
	}
	if slots != 1 || s.shard.Busy() {
		t.Errorf("%d slots are left, and busy is %v", slots, s.shard.Busy())
	}
}

func TestAnAlarmIsOwedUntilItsEndIsSavedEvenOnAFullDisk(t *testing.T) {
	s := alarmStory(t)
	s.pass(time.Second)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", ReceiptsFull: true, Disk: &wire.DiskLimit{NoGrowth: true, NoWrites: true}})
	s.ring(1000)
	s.callWallet()
	work := s.inner.GetWork()
	ask := func() string {
		m := s.request("")
		m.Method, m.Body, m.Chain, s.reply = wire.OwedMethod, work, []string{testID}, nil
		s.hear(nodeA, m)
		return string(s.reply.GetBody())
	}
	if s.restart(); ask() != "true" {
		t.Fatalf("between two tries it answers {%v}", s.reply)
	}
	s.ring(1000)
	if s.callWallet(); !bytes.Equal(s.inner.Work, work) {
		t.Fatalf("the work was %q, and is now %q", work, s.inner.Work)
	}
	if s.finish(""); ask() != "" {
		t.Fatalf("before its end is saved it answers {%v}", s.reply)
	}
	if s.ack(); string(s.reply.GetBody()) != "false" {
		t.Fatalf("after its end it answers {%v}", s.reply)
	}
}
