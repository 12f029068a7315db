package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestCallsToALostHostSeldomAskUntilTheyAreRecalled(t *testing.T) {
	const calls = 1200 // one in each millisecond of the host's lease
	s := newStage(t)
	s.g.Connected = func(host wire.Addr) bool { return host != host1 }
	asks, host := 0, host1
	lead := func() {
		for len(s.sent) > 0 {
			for _, f := range s.take() {
				if ask, ok := f.Body.(*wire.Ask); ok {
					answer := runs(x, host, 1)
					answer.Seq, answer.Binding.Key = ask.Seq, ask.Key
					asks++
					s.g.Receive(s.now, wire.Frame{From: self, Body: answer})
				} else {
					s.answer([]wire.Frame{f}, new(wire.Reply))
				}
			}
		}
	}
	for actor := range calls {
		s.submit(callOf(actor))
		s.wait(ms)
		lead()
	}
	if asks > 4*calls {
		t.Errorf("%d calls asked the leader %d times", calls, asks)
	}
	host = host2
	s.g.Receive(s.now, wire.Frame{From: self, Body: &wire.Answer{Host: uint64(host1)}})
	if lead(); len(s.replies) != calls {
		t.Errorf("%d of %d calls were answered once they were recalled", len(s.replies), calls)
	}
	if s.wait(time.Second); len(s.g.absent) > 0 {
		t.Errorf("the gateway remembers %v", s.g.absent)
	}
}
