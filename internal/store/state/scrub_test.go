package state

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
)

// There is never a moment without garbage, since some is always in a blob file that is too young to be rewritten.
func TestAScrubEndsAmidOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		db := openSized(t, files, "data", 8<<20, 64<<20)
		flush := func(b kv.Batch) {
			apply(t, db, 3, b)
			must(t, db.Flush(3))
		}
		round := 0
		overwrite := func(b kv.Batch) {
			round++
			for _, key := range []string{"hot", fmt.Sprint("kept", round)} {
				b.Add(kv.Put, []byte(key), noise())
			}
			flush(b)
		}
		onDisk := func(text []byte) (found bool) {
			names, _ := files.List(db.disk.Path(disk.State))
			for _, name := range names {
				if f, err := files.Open(files.PathJoin(db.disk.Path(disk.State), name)); err == nil {
					all, _ := io.ReadAll(f)
					must(t, f.Close())
					found = found || bytes.Contains(all, text)
				}
			}
			return found
		}
		var put, erase kv.Batch
		secret := noise()
		put.Add(kv.Put, []byte("secret"), secret)
		erase.Add(kv.Delete, []byte("secret"), nil)
		overwrite(put)
		flush(erase)
		if !onDisk(secret) {
			t.Fatal("there is nothing to scrub")
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // of the bubble's own clock
		defer cancel()
		churn := func() bool {
			time.Sleep(time.Second)
			overwrite(nil)
			must(t, db.Reclaim(t.Context()))
			return ctx.Err() == nil
		}
		must(t, db.Scrub(ctx, churn))
		if onDisk(secret) {
			t.Fatal("the value is still in a file")
		}
	})
}

func noise() []byte {
	b := make([]byte, 1024)
	_, _ = rand.Read(b)
	return b
}
