package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// grow gives the actor so much more state, lets that be copied, and then limits every sender's window.
func (s *failoverStage) grow(bytes, window int) {
	h := s.first
	for i := range bytes / (64 << 10) {
		entries := make([]*wire.Entry, 64)
		for j := range entries {
			entries[j] = &wire.Entry{Key: fmt.Appendf(nil, "u%04d.%02d", i, j), Value: make([]byte, 1<<10)}
		}
		h.saves++
		s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: entries})
		s.run(10 * tick)
	}
	s.run(copyTime)
	for _, l := range s.leaders {
		l.LimitStandbyQueue(2 * window)
	}
}

// wantCopiedWithin waits for what a replicated answer needs: the actor's state in a datacenter other than its home.
func (s *failoverStage) wantCopiedWithin(limit time.Duration) {
	s.Helper()
	began := s.now
	for copied := false; !copied; s.run(250 * time.Millisecond) {
		if s.now-began > 2*time.Minute {
			s.Fatal("never copied")
		}
		b := s.latest()
		if home := s.leaders[b.Home]; !s.cut[b.Home] && s.tryCall(b.Home, savedKey).Error == nil {
			home.home.Replicated.Standby.Await(b, func(ok bool) { copied = copied || ok })
		}
	}
	if took := s.now - began; took > limit {
		s.Fatalf("it could answer only after %v", took)
	}
}

// The window is that of 120 shards in 4 GiB.
func TestALargeActorsReplicatedCallsOutlastItsStandby(t *testing.T) {
	s := newFailoverStage(t)
	s.grow(32<<20, 180<<10)
	s.cut[s.standbyOf(dcA)] = true
	s.put("two")
	s.wantCopiedWithin(10 * time.Second)
}

// The window is the least that a node gives a shard.
func TestALargeActorsReplicatedCallsOutlastItsStandbyWithLittleMemory(t *testing.T) {
	knownbug.Expect(t, "lost-standby-fails-replicated-calls", "it could answer only after")
	s := newFailoverStage(t)
	s.grow(48<<20, standby.LeastQueueBytes/2)
	s.cut[s.standbyOf(dcA)] = true
	s.put("two")
	s.wantCopiedWithin(10 * time.Second)
}

func TestASmallActorFailsOverInTimeWithTheSmallestWindow(t *testing.T) {
	s := newFailoverStage(t)
	s.grow(512<<10, 4<<10)
	s.cut[dcA] = true
	s.wantCopiedWithin(10 * time.Second)
}

// If four lists shared half of the least queue, each would have that window, and this would take 5.4 s.
func TestASmallActorFailsOverInTimeBesideOtherLists(t *testing.T) {
	s := newFailoverStage(t)
	var records []*wire.Namespace
	for name, within := range map[string]uint32{"default": 0b11111, "a": 0b01111, "b": 0b10111, "c": 0b11011} {
		records = append(records, &wire.Namespace{
			Name: name, Standby: wire.StandbyOn, StandbyVersion: s.standbyVersion, Datacenters: within, DatacentersVersion: 5,
		})
	}
	for dc := range s.leaders {
		s.standby[dc] = wire.NewStandbySettings(records...)
	}
	s.run(5 * time.Second)
	s.grow(512<<10, standby.LeastQueueBytes/2)
	s.cut[dcA] = true
	s.wantCopiedWithin(5 * time.Second)
}
