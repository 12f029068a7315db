package state

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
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
