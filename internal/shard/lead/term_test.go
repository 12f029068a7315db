package lead

import (
	"maps"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// A stage is a Term over a store that commits only when it is told to.
type stage struct {
	*Term
	t        *testing.T
	disk     disk
	proposed []kv.Batch
	released []string
	beside   []*Read // that are yet to run
}

type disk struct {
	values map[string][]byte
}

// Scan finds nothing. These tests reach it only when a term begins, on an empty disk.
func (disk) Scan(_, _ []byte, _ func(key, value []byte) bool) {}

func (d disk) Get(key []byte) ([]byte, bool) {
	value, ok := d.values[string(key)]
	return value, ok
}

func (d disk) write(op kv.Op, key, value []byte) {
	switch op {
	case kv.Put:
		d.values[string(key)] = value
	case kv.Delete:
		delete(d.values, string(key))
	case kv.DeleteRange:
		maps.DeleteFunc(d.values, func(k string, _ []byte) bool { return string(key) <= k && k < string(value) })
	}
}

func begin(t *testing.T) *stage {
	s := &stage{t: t, disk: disk{values: map[string][]byte{}}}
	s.Term = Begin(Config{
		Cluster: new(cluster.Cluster), Reader: s.disk, Wall: time.Now,
		Propose: func(b kv.Batch) { s.proposed = append(s.proposed, b) },
		Beside:  func(r *Read) { s.beside = append(s.beside, r) },
	}, time.Minute)
	return s
}

// put makes a write that something waits for.
func (s *stage) put(key string, generation uint64) {
	s.Put(Placements, key, &wire.Placement{Generation: generation})
	s.Then(func() {})
}

// reads expects a key to hold a generation, or nothing for 0.
func (s *stage) reads(key string, want uint64) {
	s.t.Helper()
	var p wire.Placement
	if found := s.Get(Placements, key, &p); found != (want != 0) || p.Generation != want {
		s.t.Errorf("%s holds %d (found: %v), want %d", key, p.Generation, found, want)
	}
}

func (s *stage) commit() {
	if err := s.proposed[0].Each(s.disk.write); err != nil {
		s.t.Fatal(err)
	}
	s.proposed = s.proposed[1:]
	s.Committed()
}

func (s *stage) waiter(name string) func() {
	return func() { s.released = append(s.released, name) }
}

// releases expects these waiters, in this order, to have been called since the last time.
func (s *stage) releases(want string) {
	s.t.Helper()
	if got := strings.Join(s.released, ", "); got != want {
		s.t.Errorf("released %q, want %q", got, want)
	}
	s.released = nil
}

func TestThreeWaysToWait(t *testing.T) {
	s := begin(t)
	s.put("a", 1)
	s.Flush()
	s.put("b", 1)
	s.Flush()

	s.Confirm(s.waiter("confirm"))
	s.Flush()
	s.Once(Placements, "b", s.waiter("once b"))
	s.Once(Placements, "a", s.waiter("once a"))
	s.Once(Placements, "c", s.waiter("once c"))
	s.releases("once c")

	s.commit()
	s.releases("once a")
	s.Flush()
	s.Then(s.waiter("then"))
	s.commit()
	s.releases("once b")
	s.commit()
	s.releases("confirm, then")
}

// A batch that was proposed earlier says nothing of who leads now.
func TestOnlyConfirmNeedsACommitOfItsOwn(t *testing.T) {
	s := begin(t)
	s.Then(s.waiter("idle"))
	s.releases("idle")

	s.put("a", 1)
	s.Flush()
	s.Then(s.waiter("then"))
	s.Confirm(s.waiter("confirm"))
	s.Flush()
	s.commit()
	s.releases("then")
	s.commit()
	s.releases("confirm")
}

func TestAWriteThatNothingWaitsForLingers(t *testing.T) {
	s := begin(t)
	proposes := func(want int, when string) {
		t.Helper()
		if s.Flush(); len(s.proposed) != want {
			t.Fatalf("%s: %d batches are proposed, want %d", when, len(s.proposed), want)
		}
	}
	s.Timers.Run(s.Now)
	proposes(1, "to confirm the lead")
	s.commit()

	s.Put(Placements, "a", new(wire.Placement))
	proposes(0, "nothing waits")
	s.Once(Placements, "a", s.waiter("once a"))
	proposes(1, "something has come to wait")
	s.commit()
	s.releases("once a")

	s.Put(Placements, "b", new(wire.Placement))
	proposes(0, "nothing waits")
	due, _ := s.Timers.Next()
	if due != s.Now+Linger {
		t.Fatalf("the next timer is due in %v, want %v", due-s.Now, Linger)
	}
	s.Now = due
	proposes(1, "it has lingered")
}

func TestAHurriedWriteGathersOnlyBehindItsLike(t *testing.T) {
	s := begin(t)
	write := func(hurried bool, inFlight int, why string) {
		t.Helper()
		if s.put("a", 1); hurried {
			s.Hurry()
		}
		if s.Flush(); len(s.proposed) != inFlight {
			t.Fatalf("%s: %d batches are in flight, want %d", why, len(s.proposed), inFlight)
		}
	}
	const n = smallInFlight
	for i := range n {
		write(false, i+1, "there is room")
	}
	write(false, n, "too many are ahead")
	for i := range n {
		write(true, n+i+1, "few ahead were hurried")
	}
	for range n {
		s.commit()
	}
	write(true, n, "all ahead were hurried")
	s.commit()
	write(false, n, "it joins a batch that was hurried")
	s.commit()
	write(false, n, "there is room")
	write(false, n, "too many are ahead, though some were hurried")
}

func TestALeaderReadsItsOwnWrites(t *testing.T) {
	s := begin(t)
	s.put("a", 1)
	s.reads("a", 1)
	s.Flush()
	s.put("a", 2)
	s.Flush()
	s.commit()
	s.reads("a", 2) // though the disk has 1
	s.commit()
	s.reads("a", 2)

	s.Delete(Placements, "a")
	s.reads("a", 0)
	s.Now += Linger
	s.Flush()
	s.commit()
	s.reads("a", 0)
	if !s.Idle() || len(s.dirty) != 0 {
		t.Errorf("all is durable, but it keeps %v", s.dirty)
	}
}

func TestALeaseRunsFromTheLastProposalThatCommitted(t *testing.T) {
	s := begin(t)
	left := func(want time.Duration, why string) {
		t.Helper()
		if got := s.Lease(3 * time.Second); got != want {
			t.Errorf("%s: %v of the lease is left, want %v", why, got, want)
		}
	}
	s.put("a", 1)
	s.Flush()
	left(0, "nothing has committed")
	s.Now += time.Second
	s.commit()
	left(2*time.Second, "another leader may have begun while the commit was on its way")
	s.Now += 5 * time.Second
	left(0, "nothing has committed since")

	if got, want := s.Inherited(2*time.Second), time.Minute+2100*time.Millisecond; got != want {
		t.Errorf("earlier leaders' leases lapse at %v, want %v: their length and 5%% after this term began", got, want)
	}
}

// After a loss of data, other nodes ignore reports in the old life, since they have seen higher terms in it.
func TestUsageIsReportedAgainInANewLife(t *testing.T) {
	s := begin(t)
	s.Self, s.Progress.Seats = wire.NodeAddr(0, 0), []*wire.Seat{{Life: 1}}
	s.ChangeUsage("acme").StateBytes = 10
	before := s.TakeUsage()
	s.Progress.Seats[0].Life++
	after := s.TakeUsage()
	if after.GetTerm() <= before.Term || len(after.Namespaces) != 1 || after.Namespaces[0].StateBytes != 10 {
		t.Fatalf("wrong report: {%v} follows {%v}", after, before)
	}
	if again := s.TakeUsage(); again != nil {
		t.Fatalf("wrong report: {%v}, though nothing has changed", again)
	}
}

func TestWhileCoresAreShortOnlyAHurriedWriteOvertakes(t *testing.T) {
	s := begin(t)
	s.ShortOfCores = func() bool { return true }
	inFlight := func(want int) {
		t.Helper()
		if s.Flush(); len(s.proposed) != want {
			t.Fatalf("%d batches are in flight, want %d", len(s.proposed), want)
		}
	}
	for range 2 {
		s.put("a", 1)
		inFlight(1)
	}
	s.commit()
	inFlight(1) // the second write
	s.put("a", 2)
	s.Hurry()
	inFlight(2)
}

func TestARememberedRecordNeverHidesAWrite(t *testing.T) {
	s := begin(t)
	s.Remember()
	s.reads("a", 0)
	for generation, write := range []func(){func() { s.Delete(Placements, "a") }, func() { s.put("a", 1) }, func() { s.put("a", 2) }} {
		s.put("a", 9)
		write()
		s.propose()
		s.commit()
		s.reads("a", uint64(generation))
	}
}
