package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func syncsManifest(op errorfs.Op) bool { return isSync(op) && strings.Contains(op.Path, "MANIFEST") }

// changeManifest has an only replica start, flush and compact a few times. It tells of each round that has been acknowledged.
func changeManifest(t *testing.T, fs vfs.FS, dir string, acknowledged func(round int)) {
	r := newRack(t, fs, dir, 1, 1)
	for round := 1; round <= 3; round++ {
		r.commit(0, r.commit(0, rackEvent{}, largeValues(0, round)), put("round", strconv.Itoa(round)))
		acknowledged(round)
		must(t, r.stores[0].Load().node.state.Reclaim(context.Background()))
		must(t, r.stop(0))
		for len(r.events[0]) > 0 {
			<-r.events[0]
		}
		r.start(0)
	}
	must(t, r.stop(0))
}

func onlyReplica(fs vfs.FS, dir string) Config {
	return Config{FS: fs, Dir: fs.PathJoin(dir, "0"), ClusterID: "test", Self: addr(0), Replicas: placement(1, 1)}
}

// startsWithRound returns an error unless the store opens, and has all that changeManifest wrote up to a round.
func startsWithRound(cfg Config, round int) error {
	s, err := Open(cfg)
	if err != nil {
		return err
	}
	if err := s.Close(); err != nil || round == 0 {
		return err
	}
	missing := errors.New("the shard is missing")
	err = Preview(cfg, func(_ wire.Shard, data kv.Reader) {
		missing = nil
		if got, _ := data.Get([]byte("round")); string(got) < strconv.Itoa(round) {
			missing = fmt.Errorf("round %d was acknowledged, and the store has %q", round, got)
		}
		for i := range storeDamageValues {
			if got, _ := data.Get(storeDamageKey(i)); string(got) != string(storeDamageValue(i)) {
				missing = fmt.Errorf("value %d is wrong", i)
			}
		}
	})
	return errors.Join(err, missing)
}

// Pebble panics, so each sync in turn fails in a process of its own. That must end, and not hang, and the next start must work.
func TestAFailedSyncOfTheManifestCostsOneRestart(t *testing.T) {
	const variable = "BERTH_TEST_FAILED_SYNC"
	if step, dir, child := strings.Cut(os.Getenv(variable), " "); child {
		var steps atomic.Int64
		changeManifest(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !syncsManifest(op) || fmt.Sprint(steps.Add(1)) != step {
				return nil
			}
			fmt.Println("the sync fails")
			return &os.PathError{Op: "sync", Path: op.Path, Err: syscall.EIO}
		})), dir, func(int) { fmt.Println("a round is acknowledged") })
		return
	}
	t.Parallel()
	for step := 1; ; step++ {
		dir := t.TempDir()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s", variable, step, dir))
		printed, err := child.CombinedOutput()
		output := string(printed)
		if !strings.Contains(output, "the sync fails") {
			if err != nil || step == 1 {
				t.Fatalf("no sync failed at step %d: %v\n%s", step, err, output)
			}
			return
		}
		if err == nil || strings.Contains(output, "test timed out") {
			t.Fatalf("the process outlived a failure of sync %d:\n%s", step, output)
		}
		if err := startsWithRound(onlyReplica(vfs.Default, dir), strings.Count(output, "a round is acknowledged")); err != nil {
			t.Errorf("after a failure of sync %d: %v", step, err)
		}
	}
}

// The process ends at each sync of the manifest in turn, and the next reads an edit that is only in the system's cache.
// The power then fails before each write of that start. As on Linux, a sync does not save again what an earlier one failed to.
func TestAPowerCutAfterAnUnsyncedManifestLosesNothing(t *testing.T) {
	t.Parallel()
	type ending struct {
		cached   *vfs.MemFS
		manifest string
		durable  []byte
		round    int
	}
	var (
		whole   = vfs.NewCrashableMem()
		mu      sync.Mutex
		round   atomic.Int64
		endings []ending
	)
	changeManifest(t, errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if syncsManifest(op) {
			e := ending{manifest: op.Path, round: int(round.Load())}
			e.durable, _ = disk.ReadFile(whole.CrashClone(vfs.CrashCloneCfg{}), op.Path) // a new one may not be there
			e.cached = whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			endings = append(endings, e)
		}
		return nil
	})), "disk", func(n int) { round.Store(int64(n)) })

	for i, e := range endings {
		var (
			written, saved bool
			cuts           []*vfs.MemFS
		)
		cut := func() {
			left := e.cached.CrashClone(vfs.CrashCloneCfg{})
			if _, err := left.Stat(e.manifest); err == nil && !saved {
				f, err := left.Create(e.manifest, vfs.WriteCategoryUnspecified)
				if err == nil {
					_, err = f.Write(bytes.Clone(e.durable)) // under the race detector, Write overwrites its argument
					err = errors.Join(err, f.Close())
				}
				if err != nil {
					t.Error(err)
				}
			}
			cuts = append(cuts, left)
		}
		s, err := Open(onlyReplica(errorfs.Wrap(e.cached, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cut()
			}
			if op.Path == e.manifest {
				saved = saved || written && isSync(op)
				written = written || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
			}
			return nil
		})), "disk"))
		must(t, err)
		must(t, s.Close())
		cut()
		for step, left := range cuts {
			if err := startsWithRound(onlyReplica(left, "disk"), e.round); err != nil {
				t.Errorf("a restart at sync %d, and a power cut at its step %d: %v", i, step, err)
				break
			}
		}
	}
}
