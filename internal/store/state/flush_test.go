package state

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

// withALargeBuffer opens a DB whose shard 0 has as much to flush as one has at the peak.
func withALargeBuffer(t *testing.T, fs vfs.FS, log slog.Handler) *DB {
	d, err := disk.Open(fs, "", disk.Owner{})
	must(t, err)
	db, err := Open(d, Config{Shards: 1, CacheBytes: 8 << 20, BufferBytes: 64 << 20, Log: slog.New(log), Fail: func(err error) { t.Error(err) }})
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()); must(t, d.Close()) })
	db.Hurry()
	for key := range byte(16) {
		var b kv.Batch
		b.Add(kv.Put, []byte{key}, make([]byte, 1<<20))
		apply(t, db, 0, b)
	}
	return db
}

func TestALargeFlushIsNoCauseForAWarning(t *testing.T) {
	var log strings.Builder
	db := withALargeBuffer(t, vfs.NewMem(), slog.NewTextHandler(&log, nil))
	must(t, db.Flush(0))
	if log.Len() > 0 {
		t.Fatal(log.String())
	}
}

func TestStopDoesNotWaitForALargeFlushThatHasNoRoom(t *testing.T) {
	var full atomic.Bool
	db := withALargeBuffer(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})), slog.DiscardHandler)
	full.Store(true)
	if err := db.Flush(0); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the flush ended with %v", err)
	}
}

func TestPressureRisesWithLevelZero(t *testing.T) {
	db := &DB{bufferBytes: 1 << 20}
	for sublevels, want := range map[int64]float64{0: 0, pressingSublevels: 0, 64: 0.5, fullSublevels: 1, 200: 1} {
		db.sublevels.Store(sublevels)
		if got := db.Pressure(); got != want {
			t.Errorf("with %d sublevels the pressure is %v, want %v", sublevels, got, want)
		}
	}
}

func TestBuffersGrowWhileWritesAreHeavy(t *testing.T) {
	db := &DB{bufferBytes: 256 << 20}
	for _, step := range []struct{ perPeriod, room, want int64 }{
		{512 << 10, 1 << 40, minFlushBytes}, {20 << 20, 1 << 40, db.bufferBytes}, {20 << 20, 100 << 20, minFlushBytes}, {0, 1 << 40, minFlushBytes},
	} {
		db.SetSpareRoom(step.room)
		for range 600 {
			db.inflow.given.Add(step.perPeriod / 5)
			db.Tick()
		}
		if got := db.FlushBytes(); got != step.want {
			t.Errorf("at %d bytes a period the buffers may hold %d; want %d", step.perPeriod, got, step.want)
		}
	}
}

// fillBuffers gives each of some shards so many writes, each of a value and of two records.
func fillBuffers(t testing.TB, db *DB, random *rand.ChaCha8, shards, writes int) (filled []wire.Shard) {
	id, value := make([]byte, 16), make([]byte, 600)
	for shard := range wire.Shard(shards) {
		for range writes {
			_, _ = random.Read(id)
			_, _ = random.Read(value)
			var b kv.Batch
			b.Add(kv.Put, append([]byte{kv.Bulk}, id...), value)
			b.Add(kv.Put, append([]byte("p"), id...), value[:20])
			b.Add(kv.Put, append([]byte("w"), id...), value[:20])
			apply(t, db, shard, b)
		}
		filled = append(filled, shard)
	}
	return filled
}

func TestAFlushOfSeveralBatchesIsWholeOnceItReturns(t *testing.T) {
	const writes = 8000 // so that two shards make a batch, and one is left over
	fs := vfs.NewCrashableMem()
	db := openSized(t, fs, "data", 8<<20, 64<<20)
	shards := fillBuffers(t, db, rand.NewChaCha8([32]byte{}), 5, writes)
	if must(t, db.Flush(append(shards, 9)...)); db.Buffered() != 0 {
		t.Errorf("%d bytes are still counted", db.Buffered())
	}
	db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), "data")
	for _, shard := range shards {
		keys := 0
		db.Reader(shard).Scan(nil, []byte{0xff}, func(_, _ []byte) bool { keys++; return true })
		if mark, err := db.Mark(shard); keys != 3*writes || mark != someMark || err != nil {
			t.Errorf("shard %d has %d keys, and is at %+v, %v", shard, keys, mark, err)
		}
	}
}

// BenchmarkFlush times a busy node's flush, which has about 100 MB of several shards. That bounds how fast the node takes writes.
func BenchmarkFlush(b *testing.B) {
	db, random := openSized(b, vfs.Default, b.TempDir(), 64<<20, 768<<20), rand.NewChaCha8([32]byte{})
	for b.Loop() {
		b.StopTimer()
		shards := fillBuffers(b, db, random, 8, 15_000)
		b.SetBytes(db.Buffered())
		b.StartTimer()
		must(b, db.Flush(shards...))
	}
}
