package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// quotaStage gives every leader the same quotas.
type quotaStage struct {
	backupStage
	standing wire.Standing
}

func newQuotaStage(t *testing.T, quotas wire.Quotas) *quotaStage {
	s := &quotaStage{backupStage: backupStage{stage: newStage(t, 3), T: t}, standing: wire.Standing{Quotas: quotas}}
	for _, l := range s.leaders {
		l.t.Elsewhere = func(string) wire.Standing { return s.standing }
	}
	return s
}

func (s *quotaStage) usage(dc wire.DC) *wire.Usage {
	return s.leaders[dc].t.Usage(wire.NamespaceOf(kind))
}

// wantCreate creates an actor, or requires that the named quota refuses it.
func (s *quotaStage) wantCreate(dc wire.DC, key, refusedBy string) {
	s.Helper()
	version := s.leaders[dc].dir.Binding(kind + key).GetVersion()
	err := s.ask(dc, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + key, Create: true, Home: dc, Version: version}).(*wire.Answer).Error
	refused := err.GetCode() == wire.CodeQuotaExceeded && !err.Maybe && strings.Contains(err.Detail, "--limit "+refusedBy+"=")
	if refusedBy == "" && err != nil || refusedBy != "" && !refused {
		s.Fatalf("wrong answer to the create of %s: %v", key, err)
	}
	s.run(100 * tick)
}

// saveEntry writes one entry, and declares a size.
func (s *quotaStage) saveEntry(h *host, key string, value []byte, declared int64) {
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte(key), Value: value}}, StateBytes: declared,
	})
	s.run(5 * tick)
}

func (s *quotaStage) storedBytes() (n int) {
	for _, value := range s.leaders[0].t.Reader.(memory) {
		n += len(value)
	}
	return n
}

func TestADestroyFreesAnActorButNotItsKey(t *testing.T) {
	s := newQuotaStage(t, wire.Quotas{Actors: 2, Keys: 2})
	s.wantCreate(0, "k", "")
	s.wantCreate(1, "other", "")
	s.wantCreate(2, "third", "actors")
	s.wantCreate(2, "k", "") // it exists
	s.change(wire.Op_DESTROY)
	s.wantCreate(2, "third", "keys")
	s.wantCreate(2, "k", "")
}

func TestCreatesInFlightCountAgainstTheQuota(t *testing.T) {
	s := newQuotaStage(t, wire.Quotas{Actors: 3, Keys: 100})
	for i := range 20 {
		ask := &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, i), Create: true}
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: ask})
	}
	s.run(time.Second)
	if got := s.usage(1).Use(); got != (wire.Use{Actors: 3, Keys: 3}) {
		t.Fatalf("wrong usage: %+v", got)
	}
}

func TestAHostThatUnderstatesSizesCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	value := make([]byte, size)
	for name, prefix := range map[string]string{"state": "u", "receipts": "r", "unknown entries": "z"} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaStage(t, wire.Quotas{Actors: 1, Keys: 1, StateBytes: 8 << 20, ActorBytes: 8 << 20})
			h := s.call(0)
			for i := range 300 {
				beat := h.beat
				// Each Save is plausible by itself: it might replace the last.
				h.saves++
				s.say(h, &wire.Save{
					Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
					Entries:    []*wire.Entry{{Key: fmt.Append(nil, prefix, i), Value: value}},
					StateBytes: size + 100, ReceiptBytes: size + 100,
				})
				if s.run(5 * tick); h.beat == beat { // a refusal ends the generation, so it goes on in the next, and skips its pages
					h = s.call(0)
					s.say(h, &wire.Load{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, From: []byte{0xff}})
				}
			}
			if stored := s.storedBytes(); stored > 220<<20 {
				t.Fatalf("the disk is filling: it has %d MiB", stored>>20)
			}
		})
	}
}

func TestAnHonestHostPassesItsAudits(t *testing.T) {
	t.Parallel()
	const size, keys = 256 << 10, 8
	s := newQuotaStage(t, wire.Quotas{Actors: 1, Keys: 1, StateBytes: 8 << 20, ActorBytes: 8 << 20})
	h, value := s.call(0), make([]byte, size)
	for i := range 1000 {
		s.saveEntry(h, fmt.Sprint("u", i%keys), value, int64(min(i+1, keys))*wire.EntrySize(1, size))
	}
	want := keys * wire.EntrySize(1, size)
	if got := s.usage(0); got.StateBytes != want || got.UnderstatedIn != 0 {
		t.Fatalf("wrong usage: %v", got)
	}

	// A quota that has been lowered does not stop a move, which takes the charge along.
	s.standing.Quotas.StateBytes = 1
	s.change(wire.Op_MOVE)
	if from, to := s.usage(0).StateBytes, s.usage(1).StateBytes; from != 0 || to != want {
		t.Fatalf("wrong usage after a move: %d and %d", from, to)
	}
}

// Its host cannot count a lazy actor's size, and goes on from the one that it is told.
func TestALazyActorIsNotToldOfItsSurcharge(t *testing.T) {
	s := newSpaceStage(t)
	for _, h := range s.hosts {
		h.lazy = true
		s.deploy(h, 0)
	}
	s.run(time.Second)
	h, value := s.call(0), make([]byte, 1<<20)
	size := wire.EntrySize(1, len(value))
	s.saveEntry(h, "ua", value, 0) // which is caught at once
	for range 7 {
		s.saveEntry(h, "ua", value, size)
	}
	if got := s.usage(0).StateBytes; got != 8*size {
		t.Fatalf("a distrusted namespace is charged %d bytes, want %d", got, 8*size)
	}
	if got := s.wakeAgain(0).StateBytes; got != size {
		t.Errorf("the actor wakes with a size of %d, want %d", got, size)
	}
	s.change(wire.Op_MOVE)
	if got := s.usage(1).StateBytes; got != size {
		t.Errorf("its next home counts %d bytes, want %d", got, size)
	}
}
