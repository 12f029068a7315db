package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// generationOf runs a call, so as to learn its generation.
func (s *story) generationOf() Generation {
	s.call("first")
	s.finish("")
	s.skip()
	return s.running.Generation()
}

func (s *story) submit(g Generation, name string) {
	s.shard.Submit(s.now, g, &Transaction{Done: func(reply []byte, err *wire.Error) { s.note("%s: %s", name, resultOf(reply, err)) }})
}

func TestATransactionTakesItsTurnAndIsDoneOnceSaved(t *testing.T) {
	s := awakeStory(t)
	g := s.generationOf()
	s.call("a")
	s.submit(g, "t")
	s.want("run a")
	s.finish("A")
	s.want("#2 A", "run ")
	s.finish("T", "x=1")
	s.want("save 1 in term 1: x=1")
	s.ack()
	s.want("t: T")
}

func TestATransactionThatOnlyReadsNeedsALeaseAndNeverTimesOut(t *testing.T) {
	s := awakeStory(t)
	g := s.generationOf()
	s.submit(g, "t")
	s.submit(g, "u")
	s.want("run ")
	s.lapse(4 * time.Second)
	s.finish("T")
	s.lapse(time.Minute)
	s.want()
	s.renew()
	s.want("t: T", "run ")
}

func TestTransactionsEndWithTheirGeneration(t *testing.T) {
	s := awakeStory(t)
	g := s.generationOf()
	s.submit(g, "wrote")
	s.submit(g, "ran")
	s.submit(g, "waited")
	s.finish("", "x=1")
	s.skip()
	s.order(wire.Order_EVICT)
	s.submit(g, "late")
	s.want("wrote: stale_route maybe", "ran: stale_route", "waited: stale_route", "late: stale_route")
}

func TestEachTransactionsCallsAreItsOwn(t *testing.T) {
	s := awakeStory(t)
	g, keys := s.generationOf(), map[string]bool{}
	for range 2 {
		s.submit(g, "t")
		s.shard.Call(s.now, s.running, "default/doc/other", "edit", nil, nil, func(*wire.Reply) {})
		keys[s.inner.IdempotencyKey] = true
		s.finish("")
	}
	if len(keys) != 2 {
		t.Fatal("the second transaction's call would be taken for a repeat of the first's")
	}
}
