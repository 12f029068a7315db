package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAHostsRefusalForALateCopyEndsADoubt(t *testing.T) {
	s := newStage(t)
	attempt := func() uint64 {
		s.leaderAnswers(runs(x, host1, 1))
		return takeSent[*wire.Request](s, host1).Seq
	}
	s.submit(call())
	first := attempt()
	s.wait(wire.HostTimeout)
	for _, seq := range []uint64{first, attempt()} {
		s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: seq, Id: x, Error: &wire.Error{Code: wire.CodeNotReplicated}}})
	}
	s.callerGets(outcome{code: wire.CodeNotReplicated})
}

// A call waits for a busy actor, and is repeated meanwhile. Then its host refuses it.
func TestACallIsInDoubtUntilEachOfItsAttemptsHasBeenRefused(t *testing.T) {
	begin := func(t *testing.T) (s *stage, refuse func(attempt int, maybe bool), repeat func()) {
		s = newStage(t)
		var seqs []uint64
		repeat = func() {
			s.leaderAnswers(runs(x, host1, 1))
			seqs = append(seqs, takeSent[*wire.Request](s, host1).Seq)
		}
		refuse = func(attempt int, maybe bool) {
			reply := &wire.Reply{Seq: seqs[attempt], Id: x, Error: &wire.Error{Code: wire.CodeOverloaded, Maybe: maybe}}
			s.g.Receive(s.now, wire.Frame{From: host1, Body: reply})
		}
		s.submit(call())
		repeat()
		s.wait(wire.HostTimeout)
		repeat()
		return s, refuse, repeat
	}
	t.Run("all are refused", func(t *testing.T) {
		s, refuse, _ := begin(t)
		refuse(0, false)
		refuse(1, false)
		s.callerGets(outcome{code: wire.CodeOverloaded})
	})
	t.Run("between two attempts", func(t *testing.T) {
		s, refuse, _ := begin(t)
		s.wait(wire.HostTimeout)
		takeSent[*wire.Ask](s, wire.LeaderAddr(s.g.Self.DC()))
		refuse(0, false)
		refuse(1, false)
		s.callerGets(outcome{code: wire.CodeOverloaded})
	})
	t.Run("one is not answered", func(t *testing.T) {
		s, refuse, _ := begin(t)
		refuse(1, false)
		s.callerGets(outcome{code: wire.CodeOverloaded, id: x, maybe: true})
	})
	t.Run("two are overdue and one is refused", func(t *testing.T) {
		s, refuse, repeat := begin(t)
		s.wait(wire.HostTimeout)
		repeat()
		refuse(1, false)
		refuse(2, false)
		s.callerGets(outcome{code: wire.CodeOverloaded, id: x, maybe: true})
	})
	t.Run("one may have acted", func(t *testing.T) {
		s, refuse, _ := begin(t)
		refuse(0, true)
		refuse(1, false)
		s.callerGets(outcome{code: wire.CodeOverloaded, id: x, maybe: true})
	})
	t.Run("a newer one is on its way", func(t *testing.T) {
		s, refuse, repeat := begin(t)
		refuse(0, false)
		if len(s.replies) > 0 {
			t.Fatalf("the caller got %v, though an attempt may yet run", s.replies)
		}
		s.wait(wire.HostTimeout)
		repeat()
		refuse(2, false)
		s.callerGets(outcome{code: wire.CodeOverloaded, id: x, maybe: true})
	})
}
