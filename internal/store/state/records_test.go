package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

func openWithRecords(t *testing.T, bytes int64) *DB {
	db := open(t, vfs.NewMem(), "data")
	db.records = Records{Tables: "bp", Bytes: bytes}
	return db
}

func putAndFlush(t *testing.T, db *DB, shard wire.Shard, value string, keys ...string) {
	var b kv.Batch
	for _, key := range keys {
		b.Add(kv.Put, []byte(key), []byte(value))
	}
	apply(t, db, shard, b)
	must(t, db.Flush(shard))
}

func TestOnlyRecordsStayInMemoryAfterAFlush(t *testing.T) {
	db := openWithRecords(t, 1<<20)
	putAndFlush(t, db, 0, "value", "a1", "b1", "c1", "p1")
	var b kv.Batch
	b.Add(kv.DeleteRange, []byte("c"), []byte("p")) // between the two tables
	apply(t, db, 0, b)
	must(t, db.Flush(0))
	for key, want := range map[string]bool{"a1": false, "b1": true, "b2": false, "c1": false, "p1": true} {
		if got := kv.InMemory(db.Reader(0), []byte(key)); got != want {
			t.Errorf("%s is in memory: %v", key, got)
		}
	}
}

func TestShardsShareTheMemoryForRecords(t *testing.T) {
	const limit, shards, keys, size = 64 << 10, 8, 200, 100
	db, kept := openWithRecords(t, limit), 0
	for i := range keys {
		for shard := range wire.Shard(shards) {
			putAndFlush(t, db, shard, string(make([]byte, size)), fmt.Sprint("b", i))
		}
	}
	for shard := range wire.Shard(shards) {
		for i := keys - 1; i >= 0; i-- {
			if kv.InMemory(db.Reader(shard), fmt.Append(nil, "b", i)) {
				kept += size
			}
		}
	}
	if kept > limit || kept < limit/4 {
		t.Errorf("%d bytes of records are kept in %d", kept, limit)
	}
}

// The cache is too small for them all, and few ranges are erased, so that records are found on each of its shelves and in Pebble.
func TestRecordsInMemoryAreThoseThatAreStored(t *testing.T) {
	db, random, m := openWithRecords(t, 8<<10), rand.New(rand.NewPCG(1, 1)), model{}
	const keys = 240
	key := func(i int) string { return fmt.Sprintf("%c%d", "bcp"[i%3], i) }
	for round := range 400 {
		var b kv.Batch
		for range 20 {
			k, other := key(random.IntN(keys)), key(random.IntN(keys))
			switch n := random.IntN(500); {
			case n == 0:
				b.Add(kv.DeleteRange, []byte(k), []byte(other))
				maps.DeleteFunc(m, func(each, _ string) bool { return k <= each && each < other })
			case n < 50:
				b.Add(kv.Delete, []byte(k), nil)
				delete(m, k)
			default:
				m[k] = fmt.Sprintf("%040d", round)[random.IntN(41):]
				b.Add(kv.Put, []byte(k), []byte(m[k]))
			}
		}
		if apply(t, db, 0, b); random.IntN(2) == 0 {
			must(t, db.Flush(0))
		}
		for _, i := range random.Perm(keys)[:keys/4] {
			want, present := m[key(i)]
			if got, ok := db.Reader(0).Get([]byte(key(i))); ok != present || string(got) != want {
				t.Fatalf("in round %d, %s reads %q, %v; want %q, %v", round, key(i), got, ok, want, present)
			}
		}
	}
}

func TestRecordsGoWithTheirShard(t *testing.T) {
	from, to := openWithRecords(t, 1<<20), openWithRecords(t, 1<<20)
	putAndFlush(t, from, 1, "sent", "b1")
	putAndFlush(t, to, 1, "replaced", "b1", "b2")
	source, err := from.Export(1, someMark)
	must(t, err)
	sink := to.Import(1, 1<<20)
	for last := false; !last; {
		var chunk kv.Batch
		chunk, last, err = source.Next(1 << 20)
		must(t, err)
		must(t, sink.Write(chunk, last))
	}
	must(t, source.Close())
	_, err = sink.Install()
	must(t, err)
	if got, _ := to.Reader(1).Get([]byte("b1")); string(got) != "sent" {
		t.Errorf("after a snapshot, a record reads %q", got)
	}
	if got, ok := to.Reader(1).Get([]byte("b2")); ok {
		t.Errorf("a record that the snapshot lacks reads %q", got)
	}
	must(t, from.Erase(1))
	if got, ok := from.Reader(1).Get([]byte("b1")); ok {
		t.Errorf("a record of an erased shard reads %q", got)
	}
}

func TestARecordNeverGoesBackDuringFlushes(t *testing.T) {
	db, key := openWithRecords(t, 1<<20), []byte("b1")
	const writes = 300
	var applied atomic.Uint64
	var reader sync.WaitGroup
	reader.Go(func() {
		for least := applied.Load(); least < writes; least = applied.Load() {
			if value, _ := db.Reader(0).Get(key); least > 0 && binary.BigEndian.Uint64(value) < least {
				t.Errorf("after write %d, a read saw %v", least, value)
				return
			}
		}
	})
	for n := uint64(1); n <= writes; n++ {
		var b kv.Batch
		b.Add(kv.Put, key, binary.BigEndian.AppendUint64(nil, n))
		apply(t, db, 0, b)
		applied.Store(n)
		must(t, db.Flush(0))
	}
	reader.Wait()
}
