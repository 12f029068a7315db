//go:build cgo && !race

package state

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

const smallCache, uncachedKeys = 8 << 20, 16 << 10

func uncachedKey(i int) []byte { return fmt.Appendf(nil, "%c%08d", kv.Bulk, i) }

// openUncached returns a store with eight times as much as its cache holds.
func openUncached(t testing.TB) *DB {
	db := openSized(t, vfs.Default, t.TempDir(), smallCache, 1<<20)
	for first := 0; first < uncachedKeys; first += 1024 {
		var b kv.Batch
		for i := range 1024 {
			b.Add(kv.Put, uncachedKey(first+i), make([]byte, 4096))
		}
		apply(t, db, 0, b)
		must(t, db.Flush(0))
	}
	return db
}

// The race detector's own memory for each thread would hide the difference.
func TestReadsOnManyThreadsShareTheCachesMemory(t *testing.T) {
	resident := func() (pages int) {
		debug.FreeOSMemory()
		text, err := os.ReadFile("/proc/self/statm")
		must(t, err)
		_, err = fmt.Sscan(string(text), new(int), &pages)
		must(t, err)
		return pages
	}
	db, read := openUncached(t), make(chan bool)
	before := resident()
	for range 48 {
		go func() {
			runtime.LockOSThread()
			for range 1000 {
				db.Reader(0).Get(uncachedKey(rand.IntN(uncachedKeys)))
			}
			read <- true
			<-t.Context().Done()
		}()
		<-read
	}
	grown := (resident() - before) * os.Getpagesize()
	if t.Logf("the process has grown by %d MiB", grown>>20); grown > 3*smallCache {
		t.Error("that is far more than its cache")
	}
}

// Compare it with MALLOC_ARENA_MAX=64, to see what sharing one arena costs.
func BenchmarkMissesOnAllCores(b *testing.B) {
	db := openUncached(b)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			db.Reader(0).Get(uncachedKey(rand.IntN(uncachedKeys)))
		}
	})
}
