package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
)

const bigActor = string(kv.Bulk) + "one-big-actor/"

// bigBatch writes many of an actor's keys in order, as a page of a move does, or a large Save.
func (m model) bigBatch(random *rand.Rand, keys int) (b kv.Batch) {
	step := 1 + random.IntN(3)
	for i := random.IntN(keys); i < keys && random.IntN(keys/3) > 0; i += step {
		key := fmt.Sprintf("%s%05d", bigActor, i)
		switch random.IntN(keys) {
		case 0:
			end := fmt.Sprintf("%s%05d", bigActor, i+random.IntN(keys/2))
			b.Add(kv.DeleteRange, []byte(key), []byte(end))
			maps.DeleteFunc(m, func(k, _ string) bool { return key <= k && k < end })
		case 1, 2, 3, 4, 5, 6:
			b.Add(kv.Delete, []byte(key), nil)
			delete(m, key)
		default:
			m[key] = fmt.Sprint(random.Int())
			b.Add(kv.Put, []byte(key), []byte(m[key]))
		}
	}
	return b
}

func TestScansOfMoreThanIsSortedAtOnce(t *testing.T) {
	const keys = 10 * firstHelping
	db, random, m := open(t, vfs.NewMem(), "data"), rand.New(rand.NewPCG(3, 3)), model{}
	for round := range 60 {
		apply(t, db, 0, m.bigBatch(random, keys))
		apply(t, db, 0, m.randomBatch(random))
		m.checkScan(t, db.Reader(0), "", "\xff")
		m.checkScan(t, db.Reader(0), fmt.Sprintf("%s%05d", bigActor, random.IntN(keys)), fmt.Sprintf("%s%05d", bigActor, random.IntN(keys)))
		if round%13 == 12 {
			must(t, db.Flush(0))
		}
	}
}

func TestEachActorIsFoundAmongManyThatShareItsChain(t *testing.T) {
	const actors = 2 << chainBits
	db := openSized(t, vfs.NewMem(), "data", 1<<20, 64<<20)
	for _, write := range []string{"b1", "a1", "b2"} { // a key and its value
		var batch kv.Batch
		for n := range actors {
			batch.Add(kv.Put, append(statePrefix(n), write[0]), fmt.Append(nil, write[1:], n))
		}
		apply(t, db, 0, batch)
	}
	for n := range actors {
		prefix := string(statePrefix(n))
		m := model{prefix + "a": fmt.Sprint("1", n), prefix + "b": fmt.Sprint("2", n)}
		m.checkScan(t, db.Reader(0), prefix, prefix+"z")
	}
}

// BenchmarkPages reads 8 MiB of one actor's state as a home does, with a new scan for each page.
func BenchmarkPages(b *testing.B) {
	const entries, entryBytes, perPage = 16 << 10, 512, 512
	for _, where := range []string{"buffered", "flushed"} {
		b.Run(where, func(b *testing.B) {
			db, noise := openSized(b, vfs.Default, b.TempDir(), 1<<20, 64<<20), rand.NewChaCha8([32]byte{})
			db.Hurry()
			keys := map[string]bool{}
			for i := range entries {
				keys[fmt.Sprint(bigActor, i)] = true
			}
			for page := range slices.Chunk(slices.Sorted(maps.Keys(keys)), perPage) {
				var batch kv.Batch
				for _, key := range page {
					value := make([]byte, entryBytes)
					_, _ = noise.Read(value) // it cannot fail
					batch.Add(kv.Put, []byte(key), value)
				}
				apply(b, db, 0, batch)
			}
			if where == "flushed" {
				must(b, db.Flush(0))
			}
			b.SetBytes(entries * entryBytes)
			for b.Loop() {
				for next := []byte(bigActor); next != nil; {
					from, room := next, perPage
					next = nil
					db.Reader(0).Scan(from, kv.PrefixEnd([]byte(bigActor)), func(key, _ []byte) bool {
						if room--; room < 0 {
							next = bytes.Clone(key)
						}
						return next == nil
					})
				}
			}
		})
	}
}

// BenchmarkOneAmongMany scans one small actor's state, as a wake or a backup does, under a buffer of other actors' Saves.
func BenchmarkOneAmongMany(b *testing.B) {
	const saves = 30_000
	db := openSized(b, vfs.NewMem(), "data", 1<<20, 64<<20)
	for n := range saves {
		var batch kv.Batch
		batch.Add(kv.Put, append(statePrefix(n), 'k'), []byte("value"))
		apply(b, db, 0, batch)
	}
	for n := 0; b.Loop(); n++ {
		prefix := statePrefix(n % saves)
		db.Reader(0).Scan(prefix, kv.PrefixEnd(prefix), func(_, _ []byte) bool { return true })
	}
}

// withManyRecords returns a DB whose buffer has so many writes to a table of records, in no order.
func withManyRecords(t testing.TB, writes int) (*DB, model) {
	db, random, m := openSized(t, vfs.NewMem(), "data", 1<<20, 64<<20), rand.New(rand.NewPCG(4, 4)), model{}
	for n := range writes {
		var batch kv.Batch
		key := fmt.Sprintf("hdefault/room/%05d", random.IntN(writes/4))
		if m[key] = fmt.Sprint(n); n%7 == 0 {
			delete(m, key)
			batch.Add(kv.Delete, []byte(key), nil)
		} else {
			batch.Add(kv.Put, []byte(key), []byte(m[key]))
		}
		batch.Add(kv.Put, statePrefix(n), make([]byte, 1024))
		apply(t, db, 0, batch)
	}
	return db, m
}

func TestAScanOfManyRecordsSortsOnlyWhatItReaches(t *testing.T) {
	const writes = 30_000
	db, m := withManyRecords(t, writes)
	m.checkScan(t, db.Reader(0), "h", "i")
	m.checkScan(t, db.Reader(0), "hdefault/room/01234", "hdefault/room/06543")
	w := &db.shards[0].filling.writes
	if found, _ := w.take(w.stretches(span{[]byte("h"), []byte("i")}), firstHelping); len(found) == 0 || len(found) > len(m)/4 {
		t.Errorf("the first helping has %d of %d keys", len(found), len(m))
	}
}

// BenchmarkAPageOfRecords reads 256, as a sweep of the standby's copies does.
func BenchmarkAPageOfRecords(b *testing.B) {
	db, _ := withManyRecords(b, 30_000)
	for b.Loop() {
		room := 256
		db.Reader(0).Scan([]byte("h"), []byte("i"), func(_, _ []byte) bool { room--; return room > 0 })
	}
}

func TestACursorSeeksBothWaysInItsOwnMoment(t *testing.T) {
	const keys = 10 * firstHelping
	db, random, m := open(t, vfs.NewMem(), "data"), rand.New(rand.NewPCG(4, 4)), model{}
	write := func() {
		apply(t, db, 0, m.bigBatch(random, keys))
		apply(t, db, 0, m.randomBatch(random))
	}
	for round := range 40 {
		write()
		then, c := maps.Clone(m), kv.OpenCursor(db.Reader(0), nil, []byte{0xff})
		sorted := slices.Sorted(maps.Keys(then))
		if write(); round%7 == 6 {
			must(t, db.Flush(0))
		}
		for at := range 100 {
			if at = at * keys / 100; random.IntN(5) == 0 {
				at = random.IntN(keys)
			}
			from := []string{fmt.Sprintf("%s%05d", bigActor, at), modelKey(at % modelKeys), "\xfe"}[max(0, random.IntN(20)-17)]
			first, _ := slices.BinarySearch(sorted, from)
			want, got := sorted[first:min(len(sorted), first+1+random.IntN(30))], []string{}
			c.Seek([]byte(from))
			c.Each(func(key, value []byte) bool {
				if got = append(got, string(key)); string(value) != then[string(key)] {
					t.Fatalf("%s reads %s", key, value)
				}
				return len(got) < len(want)
			})
			if !slices.Equal(got, want) {
				t.Fatalf("from %q it read %q; want %q", from, got, want)
			}
		}
		c.Close()
	}
}

// A scan samples the first keys of some runs. The last run of all has no entry after it, and may have none in the span.
func TestAScanPassesOverRunsThatEndBeforeItsSpan(t *testing.T) {
	const runs = stretchesPerKey*firstHelping*2 + 1
	b := newBuffer(0)
	key := func(i int) []byte { return fmt.Appendf(nil, "hdefault/%05d", i) }
	for i := runs - 1; i >= 0; i-- { // so each write is a run
		b.write(kv.Put, key(i), nil)
	}
	s := span{from: key(1), to: key(runs)}
	l := layer{writes: b.capture(s)}
	l.unsorted = l.stretches(s)
	for i := 1; i < runs; i, l.left = i+1, l.left[1:] {
		if l.refill(); len(l.left) == 0 || !bytes.Equal(l.next(), key(i)) {
			t.Fatalf("the scan misses %s", key(i))
		}
	}
}

// withDeadVotes returns a DB whose buffer has had so many creates' votes, and has been cleared of them after every so many.
func withDeadVotes(t testing.TB, creates, sweepEvery int) *DB {
	db := openSized(t, vfs.NewMem(), "data", 1<<20, 1<<30)
	for n := range creates {
		var batch kv.Batch
		if n%sweepEvery == 0 {
			batch.Add(kv.DeleteRange, []byte(string(lead.Votes)), []byte(string(lead.Votes+1)))
		}
		batch.Add(kv.Put, bindingKey(lead.Votes, n), make([]byte, 70))
		batch.Add(kv.Put, bindingKey(lead.Bindings, n), make([]byte, 70))
		batch.Add(kv.Delete, bindingKey(lead.Votes, n), nil)
		batch.Add(kv.Put, []byte(string(lead.Changes)+lead.Number(uint64(n))), make([]byte, 70))
		apply(t, db, 0, batch)
	}
	return db
}

func TestAScanOfAClearedTableSortsOnlyWhatWasWrittenSince(t *testing.T) {
	db := withDeadVotes(t, 1000, 900)
	var live kv.Batch
	live.Add(kv.Put, []byte("vlive"), []byte("vote"))
	apply(t, db, 0, live)
	model{"vlive": "vote"}.checkScan(t, db.Reader(0), "v", "w")
	if found := db.shards[0].filling.stretches(span{[]byte("v"), []byte("w")}); len(found) > 2*100+1 {
		t.Errorf("%d stretches are to be sorted", len(found))
	}
	changes := 0
	db.Reader(0).Scan([]byte("j"), []byte("w"), func(_, _ []byte) bool { changes++; return true })
	if changes != 1000+1 {
		t.Errorf("a scan that is wider than the table saw %d keys", changes)
	}
}

// BenchmarkDeadVotes scans a table that has been left empty, as a new leader does under many creates.
func BenchmarkDeadVotes(b *testing.B) {
	db := withDeadVotes(b, 200_000, 40_000)
	for b.Loop() {
		db.Reader(0).Scan([]byte(string(lead.Votes)), []byte(string(lead.Votes+1)), func(_, _ []byte) bool { return true })
	}
}
