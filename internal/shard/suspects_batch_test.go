package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// homeKeys returns keys of a length, which is at most the longest that a caller may use.
func homeKeys(count, length int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprintf("%s%06d%s", kind, i, strings.Repeat("k", length-6)))
	}
	return keys
}

// homeAskAll sends the leader one question for each key, a few in each turn.
func homeAskAll(s *stage, keys []string, question func(key string) wire.Frame) {
	for i, key := range keys {
		s.leaders[0].Receive(s.now, question(key))
		if i%64 == 0 {
			s.run(tick)
			s.transcript.lines, s.transcript.ids = nil, nil
		}
	}
	s.run(200 * time.Millisecond)
}

// homeWakeAll creates and wakes an actor for each key. As a client does, it asks again for those that are refused as overloaded.
func homeWakeAll(t *testing.T, s *stage, keys []string) {
	for keys = slices.Clone(keys); len(keys) > 0; {
		homeAskAll(s, keys, func(key string) wire.Frame {
			return wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true}}
		})
		asked := len(keys)
		if keys = slices.DeleteFunc(keys, func(key string) bool { return !s.leaders[0].home.Cold(key) }); len(keys) == asked {
			t.Fatalf("%d actors do not wake", asked)
		}
	}
}

// The death of a host must never crash a node, however many calls it leaves unanswered.
func TestAHostsDeathFitsInABatch(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{64, wire.MaxKey} {
		t.Run(fmt.Sprint("keys of ", keyBytes, " bytes"), func(t *testing.T) {
			s := newPoisonStage(t)
			homeBoundBatches(t, s.leaders[0])
			keys := homeKeys(7200, keyBytes)
			ask := func(unansweredBy uint64) func(string) wire.Frame {
				return func(key string) wire.Frame {
					m := &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, UnansweredBy: unansweredBy}
					return wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: m}
				}
			}
			homeWakeAll(t, s.stage, keys)
			s.host.frozen = true
			s.run(wire.HostTimeout)
			homeAskAll(s.stage, keys, ask(1)) // the gateways repeat their calls
			s.run(3 * time.Second)
			if !strings.Contains(s.transcript.take(), "declared a host dead") {
				t.Fatal("the host was not declared dead")
			}
		})
	}
}

// A shard that finds that it has lost data must be able to save that, however many of its actors have sockets.
// Each later leader would make the same batch, so the shard could never serve again.
func TestALossOfDataFitsInABatch(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{64, wire.MaxKey} {
		t.Run(fmt.Sprint("keys of ", keyBytes, " bytes"), func(t *testing.T) {
			s := newPoisonStage(t)
			keys := homeKeys(14400, keyBytes)
			homeWakeAll(t, s.stage, keys)
			homeAskAll(s.stage, keys, func(key string) wire.Frame {
				return wire.Frame{From: s.host.addr, Body: &wire.Save{
					Term: s.host.term, Key: key, Id: s.leaders[0].dir.Binding(key).Id, Generation: 1, Seq: 1,
					Entries: []*wire.Entry{{Key: []byte{wire.ConnectionPrefix, 1}}},
					Outbox:  &wire.Outbox{Epoch: 1, Parties: []string{"party"}},
				}}
			})
			old := s.copyDisk(0)
			s.run(2 * time.Second)
			s.leadOn(t, 0, old.data, true)
			homeBoundBatches(t, s.leaders[0])
			s.run(prologue)
			s.wantRejoined(0, true)
		})
	}
}

// Creates that were proposed just as a cut began stay in flight until it heals. The leader rewrites all their votes at once.
func TestTheVotesInFlightFitInABatch(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{64, wire.MaxKey} {
		t.Run(fmt.Sprint("keys of ", keyBytes, " bytes"), func(t *testing.T) {
			s := newPoisonStage(t)
			homeBoundBatches(t, s.leaders[0])
			s.run(time.Minute - s.now%time.Minute + time.Second) // just after a sweep
			s.route(kind+"decided", 0)
			s.cut[0] = true
			homeAskAll(s.stage, homeKeys(7200, keyBytes), func(key string) wire.Frame {
				return wire.Frame{From: wire.NodeAddr(0, 2), Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: key, Create: true}}
			})
			s.run(time.Minute)
		})
	}
}
