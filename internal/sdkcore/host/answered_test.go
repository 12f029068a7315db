package host

import (
	"strconv"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// restartElsewhere leaves the actor's next generation only what was saved.
func (s *story) restartElsewhere() {
	s.shard.ForgetAnswers()
	s.restart()
}

func TestARepeatOfACallThatChangedNothingUndoesNoLaterWrite(t *testing.T) {
	for first, want := range map[string]string{"draft": "#3 draft", strings.Repeat("long", 300): "#3 idempotency_key_reused"} {
		s := awakeStory(t)
		call := func() {
			m := s.request("ann")
			m.KeepReceipt = true
			s.hear(nodeA, m)
		}
		call()
		if s.finish(first); s.save != nil {
			s.ack()
		}
		s.restartElsewhere()
		call()
		s.finish("a fresh read")
		call()
		s.finish("again", "title=draft")
		s.renew() // and the home answers any Recall
		s.want("run ann", "#2 a fresh read", "run ann", want)
	}
}

func TestARepeatOfACallThatWroteThroughItsInstanceDoesNotRun(t *testing.T) {
	s := awakeStory(t)
	s.kind.BoundSockets = true
	s.call("goal")
	instance := s.running.Instance()
	instance.UsedBy(s.running)
	instance.Submit(s.now, &Transaction{Done: func([]byte, *wire.Error) {}})
	s.finish("scored")
	s.finish("", "goals=1")
	s.ack()
	s.ack()
	s.skip()
	s.call("goal")
	s.want("#2 scored")
}

func TestARepeatOfACallThatChangedNothingLetsNoOtherActorWrite(t *testing.T) {
	s, wallet := awakeStory(t), awakeStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version3})
	buy := func() {
		m := s.request("order")
		m.KeepReceipt = true
		s.hear(nodeA, m)
	}
	buy()
	s.finish("sold out")
	s.ack()
	buy()
	s.callWallet()
	charge := wallet.request(s.inner.IdempotencyKey)
	charge.KeepReceipt, charge.OnlyReads = true, s.inner.OnlyReads
	charge.Method = wire.OnlyReadsPrefix + charge.Method
	wallet.hear(nodeA, charge)
	if wallet.finish("paid", "n=1"); wallet.reply.GetError().GetCode() != wire.CodeKeyReused {
		t.Fatalf("the wallet answers {%v}", wallet.reply)
	}
	s.hear(s.leader, &wire.Reply{Seq: s.inner.Seq, Error: wallet.reply.Error})
	s.skip()
	s.finish("the charge failed")
	s.renew()
	s.want("#2 sold out")

	buy()
	s.callWallet()
	s.hear(s.leader, &wire.Reply{Seq: s.inner.Seq, Error: wire.Errorf(wire.CodeUnknownMethod, "says a host of an earlier release")})
	s.skip()
	s.finish("the charge failed")
	s.renew()
	s.want("#3 sold out")
}

func TestReadsLeaveHalfOfTheRoomForReceiptsToWrites(t *testing.T) {
	for name, leave := range map[string]func(s *story, percent int){
		"the namespace's": func(s *story, percent int) {
			s.shard.learnQuotas(&wire.Quota{Namespace: "default", ReceiptRoom: uint32(percent)})
		},
		"the host's": func(s *story, percent int) { s.shard.ShareReceipts((100 - percent) * (maxReceipts / 100)) },
	} {
		for percent, want := range map[int]string{75: "a reply", 74: "a mark", 50: "a mark", 49: "nothing"} {
			s := awakeStory(t)
			leave(s, percent)
			m := s.request("poll")
			m.KeepReceipt = true
			s.hear(nodeA, m)
			s.finish(strings.Repeat("x", 1000))
			got := "nothing"
			if size := s.save.GetReceiptBytes(); size > 1000 {
				got = "a reply"
			} else if size > 0 {
				got = "a mark"
			}
			if got != want {
				t.Errorf("with %d%% of %s room left, a read saves %s, and not %s", percent, name, got, want)
			}
		}
	}
}

func TestAFullDiskKeepsTheMarkOfAnAnswerForAnotherHost(t *testing.T) {
	for first, want := range map[string]string{"sold out": "#2 sold out", strings.Repeat("x", 900): "#2 idempotency_key_reused"} {
		s := awakeStory(t)
		buy := func(disk *wire.DiskLimit) {
			s.shard.learnQuotas(&wire.Quota{Namespace: "default", ActorBytes: 1 << 20, Room: 1 << 20, ReceiptRoom: 100, Disk: disk})
			m := s.request("order")
			m.KeepReceipt = true
			s.hear(nodeA, m)
		}
		buy(&wire.DiskLimit{NoGrowth: true, NoWrites: true, TakesMarks: true})
		if s.finish(first); s.save != nil {
			s.ack()
		}
		s.restartElsewhere()
		buy(nil)
		s.finish("bought", "stock=0")
		s.renew()
		s.want("run order", want)
	}
}

func TestAReadGoesOnUnmarkedOnceAFullDiskHasNoRoomForMarks(t *testing.T) {
	s := awakeStory(t)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", ReceiptRoom: 100, Disk: &wire.DiskLimit{NoGrowth: true, NoWrites: true}})
	m := s.request("poll")
	m.KeepReceipt = true
	s.hear(nodeA, m)
	s.finish("busy")
	s.want("run poll", "#1 busy")
}

func TestARepeatedReadThatCallsAnOlderHostGetsItsFirstReply(t *testing.T) {
	repeatBesideAnOlderHost(t, strings.Repeat("long", 500), true)
}

func TestARepeatedReadThatCallsAnOlderHostGetsItsFirstReplyHoweverLong(t *testing.T) {
	repeatBesideAnOlderHost(t, strings.Repeat("long", wire.MaxBody/4), false)
}

func TestAReadThatHasCalledOthersSavesNoLargeReply(t *testing.T) {
	s := awakeStory(t)
	m := s.request("page")
	m.KeepReceipt = true
	s.hear(nodeA, m)
	s.shard.Call(s.now, s.running, "default/doc/a", "text", nil, nil, func(*wire.Reply) {})
	s.hear(s.leader, &wire.Reply{Seq: s.inner.Seq})
	s.finish(strings.Repeat("x", 900<<10))
	s.ack()
	for key, value := range s.disk {
		if len(value) > 1<<10 {
			t.Errorf("a read saves %d bytes under %q", len(value), key)
		}
	}
}

func TestReadsThatCallOthersDoNotFillTheirActor(t *testing.T) {
	s, page := awakeStory(t), strings.Repeat("x", maxCallersReply)
	for i := range 3 * maxCallersReplies / maxCallersReply / 2 {
		m := s.request(strconv.Itoa(i))
		m.KeepReceipt = true
		s.hear(nodeA, m)
		s.callWallet()
		s.finish(page)
		s.ack()
		s.skip()
	}
	if s.save.ReceiptBytes > maxCallersReplies+1<<20 {
		t.Errorf("a wake would load %d bytes", s.save.ReceiptBytes)
	}
}

func repeatBesideAnOlderHost(t *testing.T, page string, forgets bool) {
	s := awakeStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version3})
	for _, err := range []*wire.Error{nil, wire.Errorf(wire.CodeUnknownMethod, "")} {
		m := s.request("page")
		m.KeepReceipt = true
		s.hear(nodeA, m)
		s.shard.Call(s.now, s.running, "default/doc/old", "text", nil, nil, func(*wire.Reply) {})
		s.hear(s.leader, &wire.Reply{Seq: s.inner.Seq, Error: err})
		if s.finish(page); err == nil {
			s.ack()
		}
		if forgets {
			s.shard.ForgetAnswers()
		}
	}
	if s.renew(); string(s.reply.Body) != page {
		t.Errorf("the repeat gets %v", s.reply.Error)
	}
}
