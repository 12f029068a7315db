package state

import (
	"bytes"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

func TestNoPageIsReusedWhileItCanBeRead(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection would empty the pool
	const keys = 600
	valueOf := func(shard wire.Shard) []byte { return bytes.Repeat([]byte{'0' + shard}, 8<<10) }
	for name, read := range map[string]func(r kv.Reader, visit func(key, value []byte) bool){
		"get": func(r kv.Reader, visit func(key, value []byte) bool) {
			value, _ := r.Get(statePrefix(keys - 1))
			visit(nil, value)
		},
		"scan": func(r kv.Reader, visit func(key, value []byte) bool) { r.Scan([]byte("a"), []byte("b"), visit) },
		"cursor": func(r kv.Reader, visit func(key, value []byte) bool) {
			kv.OpenCursor(r, []byte("a"), []byte("b")).Each(visit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			db := openSized(t, vfs.NewMem(), "data", 1<<20, 64<<20)
			db.Hurry()
			fill := func(shard wire.Shard, keys int) {
				var batch kv.Batch
				for n := range keys {
					batch.Add(kv.Put, statePrefix(n), valueOf(shard))
				}
				apply(t, db, shard, batch)
			}
			fill(0, keys)
			visits, wrong := 0, 0
			read(db.Reader(0), func(_, value []byte) bool {
				if visits++; visits == 1 {
					must(t, db.Flush(0))
					fill(1, 2*keys)
				}
				if !bytes.Equal(value, valueOf(0)) {
					wrong++
				}
				return true
			})
			if visits == 0 || wrong > 0 {
				t.Errorf("%d of %d values were wrong", wrong, visits)
			}
		})
	}
}
