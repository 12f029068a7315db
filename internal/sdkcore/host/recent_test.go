package host

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestARepeatOfACallThatChangedNothingWritesNothingThoughRoomIsShort(t *testing.T) {
	wantSoldOutTwice(t, func(*story) {})
	wantSoldOutTwice(t, (*story).restart)
}

func wantSoldOutTwice(t *testing.T, between func(*story)) {
	s := awakeStory(t)
	buy := func() {
		s.shard.learnQuotas(&wire.Quota{Namespace: "default", ActorBytes: 1 << 20, Room: 1 << 20, ReceiptRoom: 49})
		m := s.request("order")
		m.KeepReceipt = true
		s.hear(nodeA, m)
	}
	buy()
	if s.finish("sold out"); s.save != nil {
		s.ack()
	}
	between(s)
	buy()
	s.save = nil
	s.finish("bought", "stock=0")
	if s.renew(); s.save != nil {
		s.ack()
	}
	if string(s.reply.Body) != "sold out" {
		t.Errorf("the repeat gets %q", s.reply.Body)
	}
}

func TestAnActorThatOnceLostItsStateKeepsAnUnsavedAnswerUnlessItLosesMore(t *testing.T) {
	type load struct {
		save  byte
		older bool
	}
	for name, c := range map[string]struct {
		loads []load
		want  bool
	}{
		"two sleeps":            {[]load{{save: 5}, {save: 5}, {save: 5}}, true},
		"an earlier state":      {[]load{{save: 5}, {save: 4}}, false},
		"another host's state":  {[]load{{save: 5}, {save: 6}}, false},
		"a loss and a sleep":    {[]load{{save: 5}, {save: 4}, {save: 5}}, false},
		"a state that is older": {[]load{{save: 5}, {save: 5, older: true}}, false},
		"no numbers":            {[]load{{}, {}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := awakeStory(t)
			s.edit(s.request("write"), "ok", "stock=0")
			m := s.request("order")
			for i, l := range c.loads {
				s.order(wire.Order_EVICT)
				s.generation++
				page := s.state()
				page.Lost, page.LastSave = true, append(make([]byte, saveNumberLength-1), l.save, byte(s.generation))
				if l.older {
					page.Entries = append(page.Entries, &wire.Entry{Key: []byte(wire.OlderKey), Value: make([]byte, 8)})
				}
				if s.hear(s.leader, page); i == 0 {
					s.shard.cfg.Answers.add(&Call{actor: s.shard.actors[testID], Request: m}, s.now)
				}
			}
			if _, _, got := s.shard.cfg.Answers.find(&Call{actor: s.shard.actors[testID], Request: m}, s.now); got != c.want {
				t.Errorf("the answer is used: %t", got)
			}
		})
	}
}

func TestAnAnswerThatNeverLeftIsNotRemembered(t *testing.T) {
	s := awakeStory(t)
	s.call("other")
	s.finish("ok", "stock=0")
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", ActorBytes: 1 << 20, Room: 1 << 20})
	m := s.request("order")
	m.KeepReceipt = true
	s.hear(nodeA, m)
	c := s.running
	s.finish("sold out")
	if _, _, answered := s.shard.cfg.Answers.find(c, s.now); answered {
		t.Error("a repeat could be shown a write that is never saved")
	}
}

func TestRecentAnswersAreBounded(t *testing.T) {
	var r RecentAnswers
	a, reply := &actor{id: "id"}, make([]byte, 1<<10)
	call := func(n int) *Call {
		return &Call{actor: a, Request: &wire.Request{IdempotencyKey: strconv.Itoa(n)}, reply: reply}
	}
	const last = 2 * recentAnswerCount
	for n := range last + 1 {
		r.add(call(n), 0)
	}
	want := func(what string, n int, now time.Duration, wantReply, wantMark bool) {
		if _, hasReply, answered := r.find(call(n), now); hasReply != wantReply || answered != wantMark {
			t.Errorf("%s has its reply: %t, and its mark: %t", what, hasReply, answered)
		}
	}
	want("the first", 0, 0, false, false)
	want("an early one", last-recentAnswerCount, 0, false, true)
	want("the last", last, 0, true, true)
	want("an expired one", last, receiptLife[kept], false, false)
	a.onceLost, a.generation = true, 2
	want("one from before a loss", last, 0, false, false)
}
