package shard

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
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
	t.Parallel()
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

// Each wake adds an entry. Large ones use up the tolerance, and the actor can then still be destroyed, by way of its hook.
func TestAFullDiskAnswersActorsWhoseHooksForWakingGrow(t *testing.T) {
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Second, Wakes: true, Destroys: true})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	var last string
	destroyed := 0
	s.handle = func(c *hosting.Call) []byte {
		switch c.Request.Method {
		case hosting.HookWake:
			size := map[bool]int{true: 1 << 20, false: 100}[c.Request.Key == kind+"large"]
			last = fmt.Sprint("wake", c.Request.Generation)
			c.Put(last, make([]byte, size))
		case hosting.HookDestroy:
			if _, woken := c.Get(last); woken {
				destroyed++
			}
			c.Put("farewell", make([]byte, 1<<20))
		}
		return nil
	}
	s.route("large")
	s.route("small")
	space.GrowRoom = 0
	var err *wire.Error
	for i := 0; i < 10 && err == nil; i++ {
		err = s.invoke("large", "get")
		s.core.SleepIdle(s.now, 0) // as a host does that is short of memory
		s.run(3 * time.Second)
	}
	if err.GetCode() != wire.CodeDiskFull {
		t.Errorf("a read whose hook has no room gets {%v}", err)
	}
	for range 10 {
		if err := s.invoke("small", "get"); err != nil {
			t.Fatalf("a read whose hook writes little gets {%v}", err)
		}
		s.run(3 * time.Second)
	}
	if err := s.destroy("large"); err != nil || destroyed != 1 {
		t.Errorf("the destroy got {%v}, and its hook ran %d times", err, destroyed)
	}
}

// The actor stays awake once it could not wake again, and sleeps when there is room.
func TestAReadWorksThoughItsHookForWakingHasNoRoom(t *testing.T) {
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Second, Wakes: true})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == hosting.HookWake {
			c.Put(fmt.Sprint("wake", c.Request.Generation), make([]byte, 1<<20))
		}
		return nil
	}
	s.route("k")
	space.GrowRoom = 0
	for i := range 10 {
		if err := s.invoke("k", "get"); err != nil {
			t.Fatalf("read %d fails: %v", i, err)
		}
		s.run(3 * time.Second)
	}
	awake := s.route("k").Generation
	space.GrowRoom = 100 << 30
	if s.run(10 * time.Second); s.route("k").Generation == awake {
		t.Error("it stays awake though there is room")
	}
}

// readSleepers reads each of some actors that were asleep when the disk filled. Their hook for waking puts what write returns.
func readSleepers(t *testing.T, write func(*hosting.Call) (key string, value []byte)) (errs []*wire.Error, hooks int) {
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Second, Wakes: true})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == hosting.HookWake {
			hooks++
			c.Put(write(c))
		}
		return nil
	}
	for i := range homeActors {
		s.invoke(fmt.Sprint(i), "get")
	}
	s.run(3 * time.Second)
	space.GrowRoom, space.WriteRoom, hooks = 0, 1, 0
	for i := range homeActors {
		if err := s.invoke(fmt.Sprint(i), "get"); err != nil {
			errs = append(errs, err)
		}
	}
	return errs, hooks
}

// "Reads, deletes and destroys go on", whatever an actor's hook for waking writes. These hooks need more than any tolerance.
func TestReadsOfSleepersWorkThoughTheirHooksForWakingHaveNoRoom(t *testing.T) {
	knownbug.Expect(t, "wake-hook-needs-room", "reads fail.*hook for waking failed")
	errs, _ := readSleepers(t, func(c *hosting.Call) (string, []byte) {
		return fmt.Sprint("wake", c.Request.Generation), make([]byte, 1<<20)
	})
	if len(errs) > 0 {
		t.Fatalf("%d reads fail: %v", len(errs), errs[0])
	}
}

func TestAHookForWakingThatChangesNothingNeedsNoRoom(t *testing.T) {
	errs, _ := readSleepers(t, func(*hosting.Call) (string, []byte) { return "index", make([]byte, 1<<20) })
	if len(errs) > 0 {
		t.Fatalf("%d reads fail: %v", len(errs), errs[0])
	}
}

// If the home refused the hook's Save, each attempt would wake another generation, and run the hook again.
func TestAHookForWakingThatIsOverTheRateIsRefusedOnce(t *testing.T) {
	errs, hooks := readSleepers(t, func(c *hosting.Call) (string, []byte) {
		return "index", bytes.Repeat([]byte{byte(c.Request.Generation)}, 1<<20)
	})
	if len(errs) == 0 || len(errs) > homeActors-4 || hooks != homeActors {
		t.Errorf("%d reads ran %d hooks, and %d failed", homeActors, hooks, len(errs))
	}
	for _, err := range errs {
		if err.Code != wire.CodeDiskFull || err.Maybe {
			t.Fatalf("a read gets {%v}", err)
		}
	}
}

// Each repeated read needs a fence, which lasts 30 s.
func TestRepeatedReadsWorkOnAFullDiskHoweverMany(t *testing.T) {
	t.Parallel()
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Hour})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	s.handle = func(*hosting.Call) []byte { return nil }
	var routes []*wire.Answer
	for i := range 40 {
		routes = append(routes, s.route(fmt.Sprint(i)))
	}
	routes = slices.Repeat(routes, 10)
	space.GrowRoom, space.WriteRoom = 0, 0
	began := s.now
	for s.now-began < 30*time.Second {
		s.wantRepeatedReads(routes, began)
	}
}

// Each actor that is read saves a fence and a notice every 10 s. Together that is more than the least rate that a home allows.
func TestRepeatedReadsOfManyActorsWorkOnAFullDisk(t *testing.T) {
	t.Parallel()
	readManyOnAFullDisk(t, 8000)
}

func TestRepeatedReadsOfAThousandActorsWorkOnAFullDisk(t *testing.T) {
	t.Parallel()
	readManyOnAFullDisk(t, 1000)
}

// readManyOnAFullDisk repeats a read of each actor every 10 s. Writes that were under way when the disk
// filled have used most of the tolerance, which the reads alone would take minutes to do.
func readManyOnAFullDisk(t *testing.T, actors int) {
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Hour})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == "add" {
			c.Put("picture", make([]byte, 15<<10))
		}
		return nil
	}
	var routes []*wire.Answer
	for i := range actors {
		routes = append(routes, s.route(fmt.Sprint(i)))
	}
	space.GrowRoom, space.WriteRoom = 0, 0
	for _, route := range routes[:510] {
		s.begin(route, "add")
	}
	s.run(time.Second)
	for began := s.now; s.now-began < time.Minute; s.run(10 * time.Second) {
		for batch := range slices.Chunk(routes, 400) {
			s.wantRepeatedReads(batch, began)
		}
	}
}

// wantRepeatedReads sends a repeated read along each route, and ends the test if any has been refused.
func (s *homeStage) wantRepeatedReads(routes []*wire.Answer, began time.Duration) {
	s.Helper()
	for _, route := range routes {
		s.seq++
		s.core.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Request{
			Seq: s.seq, Op: wire.Op_CALL, Key: route.Binding.Key, Id: route.Binding.Id, Generation: route.Generation,
			Method: "get", IdempotencyKey: wire.NewID(s.leaders[0].t.Random), Repeat: true,
		}})
	}
	s.run(20 * tick)
	for _, reply := range s.replies {
		if reply.Error != nil {
			s.Fatalf("after %d repeated reads in %v, one fails: %v", s.seq, s.now-began, reply.Error)
		}
	}
	clear(s.replies)
}

// The hook replaces one entry, so the actor does not grow. But the home limits its rate too.
func TestAReadWorksThoughItsHookForWakingIsOverTheRate(t *testing.T) {
	t.Parallel()
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Second, Wakes: true})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == hosting.HookWake {
			c.Put("index", bytes.Repeat([]byte{byte(c.Request.Generation)}, 1<<20))
		}
		return nil
	}
	s.invoke("k", "get")
	space.GrowRoom, space.WriteRoom = 0, 1
	for i := range 10 {
		s.run(3 * time.Second)
		if err := s.invoke("k", "get"); err != nil {
			t.Fatalf("read %d fails: %v", i, err)
		}
	}
}

// deleteOnAFullDisk has each actor run a SQL delete that rewrites some MiB of its database's pages, and frees 2 MiB more.
func deleteOnAFullDisk(t *testing.T, actors, changed int) (s *homeStage, errs []*wire.Error) {
	var routes []*wire.Answer
	s = newHomeStage(t, &hosting.Kind{Methods: []string{"get", "delete"}, SleepAfter: time.Hour})
	space := s.homeLimit(new(int64(wire.Unlimited)))
	s.handle = func(c *hosting.Call) []byte {
		for i := range changed + 2 {
			switch key := fmt.Sprint(wire.DatabasePrefix, i); {
			case c.Request.Method == "get":
				return nil
			case c.Request.Method == "delete" && i >= changed:
				c.Delete(key)
			default:
				c.Put(key, bytes.Repeat([]byte(c.Request.Method[:1]), 1<<20))
			}
		}
		c.NoteStatements(0, c.Request.Method == "add")
		return nil
	}
	for i := range actors {
		if err := s.invoke(fmt.Sprint(i), "add"); err != nil {
			t.Fatal(err)
		}
		routes = append(routes, s.route(fmt.Sprint(i)))
	}
	s.run(5 * time.Second)
	space.GrowRoom, space.WriteRoom = 0, 0
	s.run(5 * time.Second)
	var calls []uint64
	for _, route := range routes {
		calls = append(calls, s.begin(route, "delete"))
	}
	s.run(5 * time.Second)
	for _, seq := range calls {
		if s.replies[seq] == nil {
			t.Fatal("a delete has no answer")
		}
		errs = append(errs, s.replies[seq].Error)
	}
	return s, errs
}

func TestAFullDiskAppliesASQLDeleteThatNeedsAJournal(t *testing.T) {
	s, errs := deleteOnAFullDisk(t, 1, 3)
	if errs[0] != nil {
		t.Fatalf("the delete gets %v", errs[0])
	}
	if size := s.leaders[0].t.Standing("default").Used.StateBytes; size < 3<<20 || size >= 4<<20 {
		t.Errorf("the actor still takes %d bytes", size)
	}
}

func TestAFullDiskServesActorsWhoseLargeSQLDeletesRace(t *testing.T) {
	s, errs := deleteOnAFullDisk(t, 4, 3)
	for i, want := range []string{"", wire.CodeDiskFull, wire.CodeDiskFull, wire.CodeDiskFull} {
		if errs[i].GetCode() != want {
			t.Errorf("delete %d gets %v", i, errs[i])
		}
	}
	s.wantReadsAndDestroys(4)
}

func TestAFullDiskTakesASQLDeleteOfAnySize(t *testing.T) {
	knownbug.Expect(t, "full-disk-refuses-sql-delete", wire.CodeDiskFull)
	if _, errs := deleteOnAFullDisk(t, 1, 6); errs[0] != nil {
		t.Errorf("the delete gets %v", errs[0])
	}
}
