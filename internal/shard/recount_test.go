package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *quotaStage) deployLazy(lazy bool) {
	for _, h := range s.hosts {
		h.lazy = lazy
		s.deploy(h, 0)
	}
	s.run(time.Second)
}

// overwriteLazily overwrites one value as an honest lazy host does: it goes on from the figure with which its actor woke.
func (s *quotaStage) overwriteLazily(times int, value []byte) {
	for range times {
		h := s.call(0)
		s.saveEntry(h, "ua", value, h.woken.StateBytes)
		if s.run(200 * tick); s.leaders[0].t.Usage(wire.NamespaceOf(kind)).UnderstatedIn > s.standing.Version {
			return
		}
		s.wakeAgain(0)
	}
}

func TestALazyActorsWrongSizeIsCorrected(t *testing.T) {
	value := make([]byte, 256<<10)
	one := wire.EntrySize(1, len(value))
	// Each leaves four values.
	cases := map[string]func(*quotaStage){
		"its host hid writes while it was distrusted": func(s *quotaStage) {
			h := s.call(0)
			s.saveEntry(h, "ua", value, 0)
			for _, key := range []string{"ub", "uc", "ud"} {
				s.saveEntry(h, key, value, one)
			}
			s.standing.Version++
		},
		"an audit caught its host": func(s *quotaStage) {
			h := s.call(0)
			for _, key := range []string{"ua", "ub", "uc", "ud"} {
				s.saveEntry(h, key, value, one)
			}
			s.wakeAgain(0)
			s.overwriteLazily(1000, value)
			s.run(time.Second)
			s.standing.Version++
		},
		"it was charged too much, as by release 0.1.0": func(s *quotaStage) {
			h := s.call(0)
			for i := range 12 {
				s.saveEntry(h, fmt.Sprint("u", string(rune('a'+i%4))), value, int64(i+1)*one)
			}
		},
	}
	for name, miscount := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSpaceStage(t)
			s.deployLazy(true)
			miscount(s)
			s.wakeAgain(0)
			s.overwriteLazily(400, value)
			if got := s.usage(0); got.StateBytes != 4*one || got.UnderstatedIn > s.standing.Version {
				t.Errorf("the usage is %v, want %d bytes and trust", got, 4*one)
			}
			if got := s.wakeAgain(0).StateBytes; got != 4*one {
				t.Errorf("the actor wakes with a size of %d, want %d", got, 4*one)
			}
		})
	}
}

func TestARecountLeavesAnHonestLazyActorAlone(t *testing.T) {
	t.Parallel()
	const keys = 16
	s, value := newSpaceStage(t), make([]byte, 256<<10)
	s.deployLazy(true)
	h, one := s.call(0), wire.EntrySize(2, len(value))
	generation := h.woken.Generation
	s.saveEntry(h, "u00", value, 0) // so that it has a surcharge
	s.saveEntry(h, "u00", value, one)
	s.standing.Version++
	for i := range 600 {
		s.saveEntry(h, fmt.Sprintf("u%02d", i%keys), value, int64(min(i+1, keys))*one)
	}
	if got := s.usage(0).StateBytes; got != keys*one || s.call(0).woken.Generation != generation {
		t.Errorf("it is charged %d bytes, want %d, or has been stopped", got, keys*one)
	}
}

func TestOnlyALazyKindGetsTheLargerQuota(t *testing.T) {
	value := make([]byte, 1<<20)
	grow := func(lazy bool, mib int64) *quotaStage {
		s := newSpaceStage(t)
		s.standing.Quotas.ActorBytes, s.standing.Quotas.LazyActorBytes = 128<<20, 10<<30
		s.deployLazy(lazy)
		h := s.call(0)
		for i := range mib { // to declare only what is added starts no audit, which would find that these replace each other
			s.saveEntry(h, "ua", value, (i+1)*wire.EntrySize(1, len(value)))
		}
		return s
	}
	if got := grow(false, 260).usage(0).StateBytes >> 20; got > 256 {
		t.Errorf("an actor that is not lazy has grown to %d MiB", got)
	}
	s := grow(true, 513)
	if got := s.usage(0).StateBytes >> 20; got != 513 {
		t.Fatalf("a lazy actor has grown to %d MiB", got)
	}

	h := s.call(0)
	s.say(h, &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation})
	s.deployLazy(false)
	route := func() *wire.Error {
		return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}).(*wire.Answer).Error
	}
	if err := route(); !strings.Contains(err.GetDetail(), "as a lazy kind") {
		t.Errorf("with no lazy host its call got %v", err)
	}
	s.standing.Quotas.ActorBytes, s.standing.Quotas.LazyActorBytes = 1<<30, 0
	if err := route(); err != nil {
		t.Errorf("once actor_bytes was set its call got %v", err)
	}
}
