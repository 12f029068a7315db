package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/wire"
)

// rack runs whole Stores, which pass their packets by calling each other.
type rack struct {
	t       testing.TB
	configs []Config
	stores  []atomic.Pointer[Store]
	stops   []func() error
	events  []chan rackEvent // by shard
}

type rackEvent struct {
	Event
	machine int
}

func newRack(t testing.TB, fs vfs.FS, dir string, machines, shards int, adjust ...func(*Config)) *rack {
	r := &rack{t: t, stores: make([]atomic.Pointer[Store], machines), stops: make([]func() error, machines)}
	for range shards {
		r.events = append(r.events, make(chan rackEvent, 1024))
	}
	for i := range machines {
		cfg := Config{
			FS: fs, Dir: filepath.Join(dir, fmt.Sprint(i)), ClusterID: "test", Self: addr(i), Replicas: placement(machines, shards),
			Notify: func(e Event) { r.events[e.Shard] <- rackEvent{e, i} },
			Send: func(to wire.Addr, m *wire.Replication) bool {
				if s := r.stores[to.Index()].Load(); s != nil {
					s.Receive(addr(i), &wire.Replication{Data: slices.Clone(m.Data)})
				}
				return true
			},
		}
		for _, change := range adjust {
			change(&cfg)
		}
		must(t, Create(cfg))
		r.configs = append(r.configs, cfg)
	}
	for i := range machines {
		r.start(i)
	}
	t.Cleanup(func() {
		for i := range machines {
			must(t, r.stop(i))
		}
	})
	return r
}

func (r *rack) start(i int) {
	s, err := Open(r.configs[i])
	must(r.t, err)
	r.stores[i].Store(s)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	r.stops[i] = func() error {
		cancel()
		return errors.Join(<-done, s.Close())
	}
}

func (r *rack) stop(i int) error {
	stop := r.stops[i]
	if r.stops[i] = nil; stop == nil {
		return nil
	}
	return stop()
}

// commit proposes a batch to each leader in turn until one commits it. It takes and returns the Elected of the last.
func (r *rack) commit(shard wire.Shard, leader rackEvent, b kv.Batch) rackEvent {
	for {
		if leader.Kind == Elected {
			r.stores[leader.machine].Load().Propose(shard, leader.Term, b)
		}
		for e := range r.events[shard] {
			if e.Kind == Committed && e.Term == leader.Term {
				return leader
			}
			if e.Kind == Elected {
				leader = e
				break
			}
		}
	}
}

func put(key, value string) (b kv.Batch) {
	b.Add(kv.Put, []byte(key), []byte(value))
	return b
}

func (r *rack) wantValue(leader rackEvent, key, want string) {
	r.t.Helper()
	if got, _ := r.stores[leader.machine].Load().Reader(leader.Shard).Get([]byte(key)); string(got) != want {
		r.t.Fatalf("%s holds %d bytes that are not the %d written", key, len(got), len(want))
	}
}

func TestABatchThatIsTooLargeEndsOnlyItsTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRack(t, vfs.NewMem(), "", 3, 1, inBubble)
		time.Sleep(10 * time.Second)
		first := r.commit(0, rackEvent{}, put("before", "kept"))
		s := r.stores[first.machine].Load()
		s.Propose(0, first.Term, put("big", strings.Repeat("x", MaxBatch)))
		s.Propose(0, first.Term, put("after", "a gap"))
		if e := <-r.events[0]; e.Kind != Deposed {
			t.Fatalf("the term goes on: %+v", e)
		}
		second := r.commit(0, rackEvent{}, nil)
		r.wantValue(second, "before", "kept")
		r.wantValue(second, "big", "")
		r.wantValue(second, "after", "")
	})
}

func TestCleanStopHandsOverAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRack(t, vfs.NewMem(), "", 3, 1, inBubble)
		time.Sleep(10 * time.Second) // of the bubble's own clock
		big := strings.Repeat("x", MaxBatch-100)
		first := r.commit(0, rackEvent{}, put("big", big))
		must(t, r.stores[first.machine].Load().Ready())

		began := time.Now()
		must(t, r.stop(first.machine))
		second := r.commit(0, first, nil)
		if gap := time.Since(began); gap > 0 || second.machine == first.machine {
			t.Fatalf("machine %d took over from %d after waiting %v", second.machine, first.machine, gap)
		}
		r.wantValue(second, "big", big)
	})
}

// inBubble keeps a store's tasks off the process's loop, whose workers outlive any bubble.
func inBubble(cfg *Config) {
	began := time.Now()
	cfg.Now = func() time.Duration { return time.Since(began) }
	cfg.Every = func(ctx context.Context, period time.Duration, tick func()) {
		go func() {
			for sleep(ctx, period) {
				tick()
			}
		}()
	}
	cfg.Task = func(_ loop.Stage, do func()) func() {
		turn := make(chan struct{}, 1)
		return func() {
			go func() {
				turn <- struct{}{}
				do()
				<-turn
			}()
		}
	}
}

func TestWriteThatFindsNoRoomWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		mem := vfs.NewMem()
		r := newRack(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWriteAt {
				mem.TestingSetDiskUsage(fullDisk) // too late for the node to have stepped aside
				return syscall.ENOSPC
			}
			return nil
		})), "", 1, 1, inBubble)
		first, s := r.commit(0, rackEvent{}, put("key", "before")), r.stores[0].Load()

		full.Store(true)
		s.Propose(0, first.Term, put("key", "during"))
		time.Sleep(time.Minute) // of the bubble's own clock
		if err := s.Ready(); !errors.Is(err, ErrFull) {
			t.Fatalf("with no room, it says %v", err)
		}
		if e := <-r.events[0]; e.Kind != Deposed {
			t.Fatalf("with no room: %+v", e)
		}

		full.Store(false)
		mem.TestingSetDiskUsage(vfs.DiskUsage{})
		r.wantValue(r.commit(0, rackEvent{}, put("key", "after")), "key", "after")
	})
}

func TestStopDoesNotWaitForAFlushThatHasNoRoom(t *testing.T) {
	var full atomic.Bool
	r := newRack(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})), "", 1, 1)
	r.commit(0, rackEvent{}, put("key", "value"))
	full.Store(true)
	if err := r.stop(0); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("it stopped with %v", err)
	}
	full.Store(false)
	r.start(0)
	r.wantValue(r.commit(0, rackEvent{}, nil), "key", "value")
}

func TestCorruptTableIsNeverServed(t *testing.T) {
	r := newRack(t, nil, t.TempDir(), 3, 1)
	value := strings.Repeat("a value that is easy to find ", 3)
	leader := r.commit(0, rackEvent{}, put("key", value))
	// If a replica has yet to join when another loses its disk, the shard rightly waits.
	for i := range r.stores {
		for r.stores[i].Load().Ready() != nil {
			time.Sleep(tickInterval / 10)
		}
	}
	i := leader.machine
	must(t, r.stop(i))
	tables, err := filepath.Glob(filepath.Join(r.configs[i].Dir, "store", "state", "*.sst"))
	must(t, err)
	data, err := os.ReadFile(tables[0])
	must(t, err)
	data[bytes.Index(data, []byte("easy"))]++
	must(t, os.WriteFile(tables[0], data, 0o600))

	if _, err := Open(r.configs[i]); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open returned %v", err)
	}
	earlier := filepath.Join(r.configs[i].Dir, CorruptFolder, "earlier")
	must(t, os.MkdirAll(earlier, 0o700))
	aside, err := Discard(r.configs[i])
	must(t, err)
	r.start(i)
	if kept, err := os.ReadFile(filepath.Join(aside, "state", filepath.Base(tables[0]))); !bytes.Equal(kept, data) {
		t.Errorf("the corrupt table was not set aside: %v", err)
	}
	if _, err := os.Stat(earlier); err != nil {
		t.Errorf("an earlier corrupt store was deleted: %v", err)
	}
	if _, listed := r.stores[i].Load().SetAside(); len(listed) != 2 || listed[1] != aside {
		t.Errorf("the store lists %q as corrupt", listed)
	}
	for leader = r.commit(0, leader, nil); leader.machine != i; {
		leader = r.commit(0, leader, nil) // until it has caught up, and been given its shard back
	}
	r.wantValue(leader, "key", value)
}

func TestReaderThatFailsStopsTheStore(t *testing.T) {
	r := newRack(t, nil, t.TempDir(), 1, 1)
	var b kv.Batch
	for i := range 2000 {
		b.Add(kv.Put, lineKey(i), lineKey(i))
	}
	b.Add(kv.Put, []byte("z"), []byte("far from the mark"))
	leader := r.commit(0, rackEvent{}, b)
	must(t, r.stop(0))
	tables, err := filepath.Glob(filepath.Join(r.configs[0].Dir, "store", "state", "*.sst"))
	must(t, err)
	data, err := os.ReadFile(tables[0])
	must(t, err)
	data[bytes.Index(data, []byte("from the"))]++
	must(t, os.WriteFile(tables[0], data, 0o600))
	r.start(0)

	defer func() {
		if failure, ok := recover().(ReadError); !ok || !errors.Is(failure, ErrCorrupt) {
			t.Errorf("Get panicked with %v", failure)
		}
		if err := r.stop(0); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Run returned %v", err)
		}
		if _, err := Discard(r.configs[0]); err == nil {
			t.Error("the only replica was discarded")
		}
	}()
	r.wantValue(leader, "z", "")
}

func TestDiskBelongsToOneNode(t *testing.T) {
	cfg := Config{FS: vfs.NewMem(), Dir: "data", ClusterID: "test", Self: addr(0), Replicas: placement(3, 2)}
	must(t, Create(cfg))
	if Create(cfg) == nil {
		t.Error("a used folder was formatted")
	}
	for words, change := range map[string]func(*Config){
		"belongs to cluster": func(c *Config) { c.ClusterID = "other" },
		"belongs to node":    func(c *Config) { c.Self = addr(1) },
		"number of shards":   func(c *Config) { c.Replicas = placement(3, 4) },
		"founding nodes":     func(c *Config) { c.Founders++ },
	} {
		other := cfg
		change(&other)
		_, err := Open(other)
		_, discarding := Discard(other)
		for _, err := range []error{err, discarding} {
			if err == nil || !strings.Contains(err.Error(), words) || errors.Is(err, ErrCorrupt) {
				t.Errorf("got %v; want %q", err, words)
			}
		}
	}
	s, err := Open(cfg)
	must(t, err)
	if _, err := Open(cfg); err == nil {
		t.Error("a disk was opened twice")
	}
	must(t, s.Close())
}

// Any message may bring newer members. Whoever named itself would go on to write the shard's votes.
func TestAnotherDatacenterCannotTakeAShardOver(t *testing.T) {
	r := newRack(t, vfs.NewMem(), "", 1, 1)
	leader, s := r.commit(0, rackEvent{}, put("k", "v")), r.stores[0].Load()
	foreigner := wire.NodeAddr(addr(0).DC()+1, 0)
	theirs := raftlog.Members{}.With([]wire.Addr{foreigner}, 0)
	theirs.At = raftlog.Position{Term: 99, Index: 99}
	s.Receive(foreigner, &wire.Replication{Data: theirs.Append([]byte{membersItem, 0})})
	s.Propose(0, leader.Term, put("k", "w"))
	if e := <-r.events[0]; e.Kind != Committed {
		t.Fatalf("the leader was told %+v", e)
	}
}

// Its node may take seconds more to finish its requests, and the other voter's lease and quorum must outlast that.
func TestStoreThatHasHandedOverStillFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRack(t, vfs.NewMem(), "", 3, 1, inBubble)
		time.Sleep(10 * time.Second) // of the bubble's own clock
		must(t, r.stop(2))
		time.Sleep(10 * time.Second)
		first := r.commit(0, rackEvent{}, put("key", "before"))
		r.stores[first.machine].Load().HandOver()
		second := r.commit(0, first, put("key", "after"))
		if second.machine == first.machine {
			t.Fatal("the shard was not handed over")
		}
	})
}
