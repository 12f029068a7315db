package shard

import (
	"fmt"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/host"
	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/wire"
)

const homeActors = 12

// homeLimit gives the first leader quotas, and returns its disk space, which starts out ample.
func (s *homeStage) homeLimit(stateBytes *int64) *wire.Space {
	const reserve = 384 << 20
	space := &wire.Space{Node: "n", GrowRoom: 100 << 30, WriteRoom: 100 << 30, Reserve: reserve / 12} // one of twelve shards
	s.leaders[0].t.Space = func() *wire.Space { return space }
	s.leaders[0].t.Elsewhere = func(string) wire.Standing {
		return wire.Standing{Quotas: wire.Quotas{Actors: wire.Unlimited, Keys: wire.Unlimited, StateBytes: *stateBytes, ActorBytes: 128 << 20}}
	}
	return space
}

// wantReadsAndDestroys is what docs/operations/full-disk.md and limits.md promise of every actor.
func (s *homeStage) wantReadsAndDestroys(actors int) {
	s.Helper()
	for i := actors - 1; i >= 0; i-- {
		if err := s.invoke(fmt.Sprint(i), "get"); err != nil {
			s.Errorf("a read of actor %d fails: %v", i, err)
			if err := s.destroy(fmt.Sprint(i)); err != nil {
				s.Errorf("and so does its destroy: %v", err)
			}
			return
		}
	}
}

// The host has accepted these writes before it can have heard that the disk is full.
func TestAFullDiskStillServesActorsThatWereWriting(t *testing.T) {
	knownbug.Expect(t, "dropped-save-hangs")
	for _, size := range []int{64 << 10, 1 << 20} {
		t.Run(fmt.Sprint("writes of ", size, " bytes"), func(t *testing.T) {
			s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Hour})
			space := s.homeLimit(new(int64(wire.Unlimited)))
			s.handle = func(c *hosting.Call) []byte {
				if c.Request.Method == "add" {
					c.Put("picture", make([]byte, size))
				}
				return nil
			}
			var routes []*wire.Answer
			for i := range homeActors {
				routes = append(routes, s.route(fmt.Sprint(i)))
			}
			space.GrowRoom = 0
			for _, route := range routes {
				s.begin(route, "add")
			}
			s.run(30 * time.Second)
			s.wantReadsAndDestroys(homeActors)
		})
	}
}

// homeSnapshots has actors that each save a snapshot as they fall asleep. They are all awake, and have a little state.
func homeSnapshots(t *testing.T, actors, size int) *homeStage {
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: 30 * time.Second, Sleeps: true})
	s.handle = func(c *hosting.Call) []byte {
		switch c.Request.Method {
		case "add":
			c.Put("edit", []byte("x"))
		case hosting.HookSleep:
			c.Put("snapshot", make([]byte, size))
		}
		return nil
	}
	for i := range actors {
		if err := s.invoke(fmt.Sprint(i), "add"); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// "Hooks for waking, sleeping and destroys are not refused."
func TestAFullDiskStillServesActorsWhoseHooksWrite(t *testing.T) {
	knownbug.Expect(t, "dropped-save-hangs")
	for _, size := range []int{64 << 10, 512 << 10} {
		t.Run(fmt.Sprint("snapshots of ", size, " bytes"), func(t *testing.T) {
			s := homeSnapshots(t, homeActors, size)
			s.homeLimit(new(int64(wire.Unlimited))).GrowRoom = 0
			s.run(time.Minute)
			s.wantReadsAndDestroys(homeActors)
		})
	}
}

// "Hooks for waking, sleeping, lost state and destroys are not refused, so that an actor can always be read."
func TestAQuotaStillServesActorsWhoseHooksWrite(t *testing.T) {
	knownbug.Expect(t, "dropped-save-hangs")
	const actors = 140
	for _, size := range []int{64 << 10, 1 << 20} {
		t.Run(fmt.Sprint("snapshots of ", size, " bytes"), func(t *testing.T) {
			s := homeSnapshots(t, actors, size)
			s.homeLimit(new(int64(1)))
			s.run(time.Minute)
			s.wantReadsAndDestroys(actors)
		})
	}
}
