package host

import (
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

// away has the actor go without a host for a while.
func (s *story) away(d time.Duration) {
	s.order(wire.Order_EVICT)
	s.pass(d)
	s.restart()
}

func TestACallSaysThatItsHostDiedLongAgo(t *testing.T) {
	s := alarmStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version3})
	s.pass(time.Second)
	s.ring(1000)
	if s.callWallet(); s.inner != nil {
		t.Fatal("the call left before its note was saved")
	}
	if s.ack(); s.inner == nil || s.inner.UnheardMs != 0 {
		t.Fatalf("the first run sent {%v}", s.inner)
	}
	s.away(time.Hour)
	s.ring(1000)
	if s.callWallet(); s.inner.GetUnheardMs() != millis(time.Hour) {
		t.Fatalf("the run an hour later sent {%v}", s.inner)
	}
	s.finish("")
	s.ack()
	for key := range s.disk {
		if strings.HasPrefix(key, "rl") {
			t.Errorf("the note %q has outlived its alarm", key)
		}
	}
}

func TestOnlyAnActorThatMayHaveForgottenRefusesSuchACall(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*story, time.Duration)
		unheard   time.Duration
		want      string
	}{
		"it has been awake":             {(*story).pass, 30 * time.Minute, wire.CodeKeyReused},
		"it has had no host":            {(*story).away, 30 * time.Minute, ""},
		"it has saved no receipt since": {(*story).pass, 20 * time.Minute, ""},
	} {
		s := awakeStory(t)
		inner := func(letter string, unheard time.Duration) *wire.Request {
			m := s.request(strings.Repeat(letter, innerKeyLength))
			m.KeepReceipt, m.UnheardMs = true, millis(unheard)
			return m
		}
		s.edit(inner("a", 0), "ok", "n=1")
		c.meanwhile(s, 30*time.Minute)
		s.edit(inner("b", c.unheard), "ok", "n=2")
		if s.reply.Seq != 2 || s.reply.Error.GetCode() != c.want {
			t.Errorf("if %s, it answers {%v}", name, s.reply)
		}
	}
}

func TestTheNotesOfAnActorAreBounded(t *testing.T) {
	s := alarmStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version3})
	call := func(n int) {
		s.shard.Call(s.now, s.running, "default/wallet/ann", "charge", fmt.Append(nil, n), nil, func(*wire.Reply) {})
	}
	s.pass(time.Second)
	s.ring(1000)
	before := len(s.disk)
	for n := range 2 * maxSentNotes {
		call(n)
		s.ack()
		s.hear(s.leader, &wire.Reply{Seq: s.inner.Seq, Effect: wire.Reply_KEPT})
	}
	s.away(time.Hour)
	s.ring(1000)
	if call(2*maxSentNotes - 1); s.inner.UnheardMs == 0 || len(s.disk)-before != maxSentNotes+1 {
		t.Errorf("with %d notes, the last call is repeated as {%v}", len(s.disk)-before, s.inner)
	}
}

func TestANamedCallWithAnotherBodySaysThatItWasSentLongAgo(t *testing.T) {
	s := alarmStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version3})
	run := func(body string) {
		s.ring(1000)
		s.shard.CallWithID(s.now, s.running, "invoice", "default/wallet/ann", "charge", []byte(body), nil, func(*wire.Reply) {})
	}
	s.pass(time.Second)
	run("at noon")
	s.ack()
	s.away(time.Hour)
	if run("at one"); s.inner.GetUnheardMs() != millis(time.Hour) {
		t.Fatalf("the run an hour later sent {%v}", s.inner)
	}
}

func TestOnlyTheFirstCallOfAReplicatedAlarmWaitsForACopy(t *testing.T) {
	s := alarmStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version3})
	s.pass(time.Second)
	s.ring(1000)
	call := func() {
		s.kind.Replicated = true // but not for the story's home, which confirms no copies
		s.callWallet()
		s.kind.Replicated = false
	}
	if call(); s.inner != nil {
		t.Fatal("the first call left before any note was saved")
	}
	s.ack()
	if call(); s.inner == nil {
		t.Fatal("the second call waits for a Save too")
	}
	s.away(time.Hour)
	s.ring(1000)
	call()
	if call(); s.inner.GetUnheardMs() != millis(time.Hour) {
		t.Fatalf("an hour later, the second call is {%v}", s.inner)
	}
}
