package store

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/wire"
)

// Run "returns early if the disk fails", and the node then ends, to be restarted or rebuilt.
func TestAStoreWhoseFlushFailsEnds(t *testing.T) {
	for _, c := range []struct {
		name     string
		suffix   string // of the files that cannot be written
		cause    error
		stopping bool // the disk fails only as the store is told to stop
	}{
		{"control: the log", ".log", syscall.EIO, false},
		{"an I/O error", ".sst", syscall.EIO, false},
		{"a file system that has turned read-only", ".sst", syscall.EROFS, false},
		{"a disk quota", ".sst", syscall.EDQUOT, false},
		{"an I/O error in the last flush of a clean stop", ".sst", syscall.EIO, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			var failing atomic.Bool
			var attempts atomic.Int64
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasSuffix(op.Path, c.suffix) {
					attempts.Add(1)
					return &os.PathError{Op: "write", Path: op.Path, Err: c.cause}
				}
				return nil
			}))
			events := make(chan Event, 16)
			cfg := Config{
				FS: fs, Dir: "data", ClusterID: "test", Self: addr(0), Replicas: placement(1, 1), BufferBytes: 64 << 10,
				Notify: func(e Event) { events <- e }, Send: func(wire.Addr, *wire.Replication) bool { return true },
			}
			must(t, Create(cfg))
			s, err := Open(cfg)
			must(t, err)
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			ended := make(chan error, 1)
			go func() { ended <- errors.Join(s.Run(ctx), s.Close()) }()
			elected := <-events

			if c.stopping {
				s.Propose(0, elected.Term, put("key", "too little to be flushed"))
				<-events
				failing.Store(true)
				cancel()
			} else {
				failing.Store(true)
				s.Propose(0, elected.Term, put("key", strings.Repeat("enough to be flushed", 10_000)))
			}
			select {
			case err := <-ended:
				if !errors.Is(err, c.cause) {
					t.Errorf("the store ended with %v", err)
				}
			case <-time.After(10 * time.Second):
				t.Errorf("after 10 s and %d failed writes the store has not ended, though it says: %v", attempts.Load(), s.Ready())
				failing.Store(false)
				t.Log("with the disk mended, it ended with", <-ended)
			}
		})
	}
}
