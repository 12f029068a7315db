package store

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/base/kv"
)

func largeValues(from, step int) (b kv.Batch) {
	for i := from; i < storeDamageValues; i += step {
		b.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
	}
	return b
}

// A store that is discarded costs a refill, and three lose their data. So the system's refusal of any one step must not pass for damage.
func TestARefusalByTheSystemIsNotCorruption(t *testing.T) {
	t.Parallel()
	whole := vfs.NewCrashableMem()
	r := newRack(t, whole, "disk", 1, 1)
	r.commit(0, rackEvent{}, largeValues(0, 1))
	must(t, r.stop(0))
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EACCES} {
		for step := int64(1); ; step++ {
			var steps atomic.Int64
			var refused atomic.Pointer[errorfs.Op]
			cfg := r.configs[0]
			disk := whole.CrashClone(vfs.CrashCloneCfg{})
			cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				opens := op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpLock ||
					op.Kind == errorfs.OpCreate && !strings.Contains(op.Path, "MANIFEST") // Pebble ends the process if it cannot make that
				if !opens || steps.Add(1) != step {
					return nil
				}
				refused.Store(&op)
				return &os.PathError{Op: "open", Path: op.Path, Err: errno}
			}))
			if err := storeOpenAndRead(cfg); errors.Is(err, ErrCorrupt) {
				t.Errorf("%v at %v: %v", errno, refused.Load(), err)
			}
			cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			if err := storeOpenAndRead(cfg); err != nil {
				t.Errorf("after %v at %v: %v", errno, refused.Load(), err)
			}
			if steps.Load() < step {
				break
			}
		}
	}
}

// The power fails before each write in turn, of starts, flushes and compactions that have blob files.
func TestNoPowerCutPassesForCorruption(t *testing.T) {
	t.Parallel()
	var (
		whole = vfs.NewCrashableMem()
		mu    sync.Mutex
		cuts  []*vfs.MemFS
	)
	fs := errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, whole.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	r := newRack(t, fs, "disk", 1, 1)
	for round := range 4 {
		r.commit(0, rackEvent{}, largeValues(0, round+1))
		must(t, r.stores[0].Load().node.state.Reclaim(context.Background()))
		must(t, r.stop(0))
		for len(r.events[0]) > 0 {
			<-r.events[0]
		}
		if round < 3 {
			r.start(0)
		}
	}
	for i, cut := range cuts {
		cfg := r.configs[0]
		cfg.FS = cut
		s, err := Open(cfg)
		if err == nil {
			err = s.Close()
		}
		if err != nil {
			t.Errorf("a power cut at step %d: %v", i, err)
		}
	}
}

// Large values are kept in blob files, which shards may share or have to themselves.
func TestShardsWithLargeValuesAreSetAsideTogether(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 3)
	s.converge()
	writeLarge := func(l *ledger, from, step int) {
		l.write(1)
		s.until("there is one leader", func() bool { return l.leader() >= 0 })
		term := l.terms[0]
		for i := from; i < storeDamageValues; i += step {
			var b kv.Batch
			b.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
			term.pending = append(term.pending, proposal{})
			term.machine.node.propose(l.shard, term.number, b)
		}
		l.write(1)
	}
	s.crash(a)
	for _, l := range s.ledgers {
		writeLarge(l, 0, 2)
	}
	s.converge() // by snapshots
	for _, l := range s.ledgers {
		writeLarge(l, 0, 2)
	}
	s.run(5)
	old := s.copyDisk(b)
	s.crash(c)
	for _, l := range s.ledgers {
		writeLarge(l, 1, 2)
		l.mayLose = true
	}
	s.crash(a)
	s.replaceDisk(b, old)
	s.startAll(b, c)
	s.run(50)
	s.vouch()
	s.run(50)
	s.converge()
	s.reuseTheLog(s.ledgers[0], a)

	copies, _ := s.machines[a].node.disk.SetAside()
	if len(copies) != len(s.ledgers) {
		t.Fatalf("it has set aside %q", copies)
	}
	for _, folder := range copies {
		visits := 0
		must(t, Salvage(s.copyDisk(a), folder, func(shard Salvaged) error {
			visits++
			return wantEveryValue(shard)
		}))
		if visits != 1 {
			t.Errorf("%s has %d shards", folder, visits)
		}
	}
}

func TestOnlyAReadThatFailsAgainCostsTheStore(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	r := newRack(t, disk, "disk", 1, 1)
	r.commit(0, rackEvent{}, largeValues(0, 1))
	must(t, r.stop(0))
	for _, suffix := range []string{".log", ".sst", ".blob", "label"} {
		cfg := r.configs[0]
		cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.HasSuffix(op.Path, suffix) {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		err := storeOpenAndRead(cfg)
		if ReadsNothing(cfg, err) || ReadsAgain(cfg, err) {
			t.Errorf("%s: a lasting error is taken to have passed: %v", suffix, err)
		}
		if !ReadsAgain(r.configs[0], err) {
			t.Errorf("%s: an intact store would be discarded for an error that has passed: %v", suffix, err)
		}
	}
}

func TestStorageThatReadsNothingDoesNotCostTheStore(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	r := newRack(t, disk, "disk", 1, 1)
	r.commit(0, rackEvent{}, largeValues(0, 1))
	must(t, r.stop(0))
	cfg := r.configs[0]
	cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	if err := storeOpenAndRead(cfg); !errors.Is(err, ErrCorrupt) || ReadsAgain(cfg, err) {
		t.Fatalf("the failure does not look like lasting damage: %v", err)
	} else if !ReadsNothing(cfg, err) {
		t.Errorf("a sound store would be discarded: %v", err)
	}
}

// Pebble ends the process if it cannot write its manifest, so it must not hear that the disk is full.
func TestAWriteOfTheManifestWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full, refused atomic.Bool
		mem := vfs.NewMem()
		r := newRack(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
				refused.Store(true)
				mem.TestingSetDiskUsage(fullDisk)
				return syscall.ENOSPC
			}
			return nil
		})), "", 1, 1, inBubble, func(cfg *Config) { cfg.BufferBytes = 64 << 10 })
		value := strings.Repeat("enough to be flushed", 10_000)
		leader := r.commit(0, rackEvent{}, nil)
		full.Store(true)
		r.commit(0, leader, put("key", value))
		time.Sleep(time.Second)
		if !refused.Load() {
			t.Fatal("the manifest was not written")
		}
		full.Store(false)
		mem.TestingSetDiskUsage(vfs.DiskUsage{})
		time.Sleep(time.Second)
		must(t, r.stop(0))
		for len(r.events[0]) > 0 {
			<-r.events[0]
		}
		r.start(0)
		r.wantValue(r.commit(0, rackEvent{}, nil), "key", value)
	})
}
