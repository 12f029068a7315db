package shard

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// placeSome wakes new actors in the first datacenter, and reports which of its two hosts got any.
func (s *stage) placeSome(prefix string) (got [hostsPerDC]bool) {
	s.run(time.Second)
	for i := range 40 {
		s.wake(prefix + strconv.Itoa(i))
	}
	for i := range got {
		h := s.hosts[wire.HostAddr(uint64(i))]
		got[i], h.woken = h.woken != nil, nil
	}
	return got
}

func TestASlowHostGetsNoActorsUnlessThereIsNoOther(t *testing.T) {
	s := newStage(t, 3)
	first, second := s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]
	first.roundTrip = 50 * time.Millisecond
	if got := s.placeSome("a"); got[0] || !got[1] {
		t.Errorf("with the first host slow, actors went to %v", got)
	}
	second.roundTrip = 30 * time.Millisecond
	if got := s.placeSome("b"); !got[0] || !got[1] {
		t.Errorf("with both hosts busy, actors went to %v", got)
	}
	second.roundTrip, second.draining = 0, true
	if got := s.placeSome("c"); !got[0] {
		t.Errorf("with no other host, actors went to %v", got)
	}
}
