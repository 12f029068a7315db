package sim

import (
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// faultsHarmless is one actor whose handler takes 800 ms and harms nobody, with one caller who keeps calling it.
type faultsHarmless struct {
	*world
	dc       *datacenter
	key      *key
	servedAt time.Duration
	refusal  *wire.Error // the latest
	final    *wire.Error // the first that was not retryable
}

func faultsNewHarmless() *faultsHarmless {
	w := newWorld(1, nil)
	w.plan = plan{datacenters: 3, nodes: 3, hosts: 3, shards: 1, commitTime: time.Millisecond, sleepAfter: time.Minute, callTimeout: wire.MaxTimeout}
	w.found()
	w.runFor(10 * time.Second)
	s := &faultsHarmless{world: w, dc: w.datacenters[0], key: w.newKey()}
	s.call()
	w.runFor(3 * time.Second)
	return s
}

func (s *faultsHarmless) call() {
	op := s.newOperation(s.dc, s.key, wire.Op_CALL)
	op.Flags, op.takes = check.Write, 800*time.Millisecond
	s.perform(op, func(reply *wire.Reply) {
		if s.refusal = reply.Error; reply.Error == nil {
			s.servedAt = s.now
		} else if s.final == nil && !reply.Error.Retryable() {
			s.final = reply.Error
		}
		s.after(time.Millisecond, s.call)
	})
}

// awaitHandler returns the host on which the handler next starts, once it has run for 100 ms.
func (s *faultsHarmless) awaitHandler(t *testing.T) *host {
	t.Helper()
	for before, limit := len(s.executions), s.now+time.Minute; len(s.executions) == before; s.runFor(time.Millisecond) {
		if s.now > limit {
			t.Fatalf("the actor does not run: %v", s.refusal)
		}
	}
	h := s.hosts[wire.HostAddr(uint64(s.executions[len(s.executions)-1].Host))]
	s.runFor(100 * time.Millisecond)
	return h
}

func (s *faultsHarmless) requireService(t *testing.T, limit time.Duration) {
	t.Helper()
	healedAt := s.now
	s.runFor(limit)
	if s.servedAt < healedAt {
		t.Errorf("the actor has not served within %v: %v", limit, s.refusal)
	}
	s.runFor(5*time.Minute - limit)
	if s.final != nil {
		t.Errorf("a call failed, and not as retryable: %v", s.final)
	}
	if s.servedAt < s.now-10*time.Second {
		t.Errorf("%v after the last fault ended, with every host and node in good health, the actor still does not serve: %v", s.now-healedAt, s.refusal)
	}
}

// No process dies here. Three times, the link between a host and its nodes fails for 4 s, and the same host then returns.
func TestCutsInsideADatacenterCostOnlyRetryableErrorsAndSeconds(t *testing.T) {
	for name, cuts := range map[string]int{"control, two cuts": 2, "three cuts": 3} {
		t.Run(name, func(t *testing.T) {
			s := faultsNewHarmless()
			for range cuts {
				h, nodes := []*process{s.awaitHandler(t).process}, s.nodesOf(s.dc.set())
				there, back := s.sever(h, nodes), s.sever(nodes, h)
				s.after(4*time.Second, func() { there(); back() })
			}
			s.runFor(4 * time.Second)
			s.requireService(t, 5*time.Second)
		})
	}
}

// Two hosts are killed from outside, one after the other, and each is replaced after a second.
func TestAnActorOutlivesTwoHostsThatAreKilledFromOutside(t *testing.T) {
	for name, kills := range map[string]int{"control, one kill": 1, "two kills": 2} {
		t.Run(name, func(t *testing.T) {
			s := faultsNewHarmless()
			for range kills {
				h := s.awaitHandler(t)
				h.kill()
				s.after(time.Second, h.restart)
			}
			s.runFor(time.Second)
			s.requireService(t, recoveryTime)
		})
	}
}

// A host that dies should cost its actors a few seconds, however often that happens.
func TestASecondKilledHostCostsAnActorNoMoreThanTheFirst(t *testing.T) {
	knownbug.Expect(t, "two-kills-cost-a-quarantine", "has not served within")
	s := faultsNewHarmless()
	for range 2 {
		h := s.awaitHandler(t)
		h.kill()
		s.after(time.Second, h.restart)
	}
	s.requireService(t, 5*time.Second)
}
