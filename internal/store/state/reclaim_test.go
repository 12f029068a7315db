package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

// The erased actors are a quarter of each blob file, which is too little for Pebble to rewrite one by itself.
func TestReclaimFreesWhatWasErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actors, valueBytes = 400, 16 << 10
		db := openSized(t, vfs.NewMem(), "data", 8<<20, 64<<20)
		key := func(actor int) []byte { return fmt.Appendf(nil, "%c%04d", kv.Bulk, actor) }
		random := rand.NewChaCha8([32]byte{})
		var writes, erasures kv.Batch
		for actor := range actors {
			value := make([]byte, valueBytes)
			_, _ = random.Read(value)
			writes.Add(kv.Put, key(actor), value)
			if actor%4 == 0 {
				erasures.Add(kv.DeleteRange, key(actor), key(actor+1))
			}
		}
		db.LimitGarbage(0.01)
		for _, b := range []kv.Batch{writes, erasures} {
			apply(t, db, 3, b)
			must(t, db.Flush(3))
			time.Sleep(time.Minute) // of the bubble's own clock
		}
		must(t, db.Reclaim(t.Context()))
		time.Sleep(time.Minute)
		if size := db.pebble.Metrics().DiskSpaceUsage(); size > actors*valueBytes*4/5 {
			t.Fatalf("the store still takes %d bytes", size)
		}
		for actor := range actors {
			if _, ok := db.Reader(3).Get(key(actor)); ok != (actor%4 != 0) {
				t.Fatalf("actor %d is wrong", actor)
			}
		}
	})
}
