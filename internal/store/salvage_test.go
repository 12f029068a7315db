package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/internal/base/kv"
)

// Each of three runs flushes a table and a blob file of its own, for its own keys and for some of the first run's.
// Whichever file goes, every key is either as it was last written, or is said to be doubtful.
func TestSalvageReadsWhatIsLeftOfAStoreThatLacksAFile(t *testing.T) {
	t.Parallel()
	const runs, each = 3, 40
	r := newRack(t, nil, t.TempDir(), 1, 1)
	want := map[string][]byte{"small": []byte("kept")}
	for run := range runs {
		batch := put("small", "kept")
		for i := run * each; i < (run+1)*each; i++ {
			want[string(storeDamageKey(i))] = storeDamageValue(i)
			batch.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
		}
		if run > 0 {
			changed, deleted := storeDamageKey(run), storeDamageKey(runs+run)
			want[string(changed)], want[string(deleted)] = storeDamageValue(200+run), nil
			batch.Add(kv.Put, changed, want[string(changed)])
			batch.Add(kv.Delete, deleted, nil)
			r.start(0)
		}
		r.commit(0, rackEvent{}, batch)
		must(t, r.stop(0))
		for len(r.events[0]) > 0 {
			<-r.events[0]
		}
	}
	salvageWithout := func(path string) (whole int) {
		aside := filepath.Join(t.TempDir(), "aside")
		must(t, os.Rename(path, aside))
		err := Salvage(nil, r.configs[0].Dir, func(shard Salvaged) error {
			scanned := map[string][]byte{}
			shard.Data.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
				scanned[string(key)] = bytes.Clone(value)
				return true
			})
			for key, value := range want {
				if shard.Doubtful([]byte(key), []byte(key+"\x00")) {
					continue
				}
				whole++
				if got, _ := shard.Data.Get([]byte(key)); !bytes.Equal(got, value) || !bytes.Equal(scanned[key], value) {
					t.Errorf("wrong value: without %s, %s reads as %d other bytes", path, key, len(got))
				}
			}
			return nil
		})
		if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), filepath.Base(path)) {
			t.Errorf("%s is not said to be missing: %v", path, err)
		}
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s was written", path)
		}
		must(t, os.Rename(aside, path))
		return whole
	}
	tables, blobs := storeFiles(t, r, "*/*.sst"), storeFiles(t, r, "*/*.blob")
	for _, path := range append(tables, blobs...) {
		if whole := salvageWithout(path); whole != len(want) {
			t.Errorf("without %s it has %d of %d keys, though the log has them all", path, whole, len(want))
		}
	}

	for _, path := range storeFiles(t, r, "*/*.log") {
		must(t, os.Remove(path))
	}
	for _, path := range blobs {
		if whole := salvageWithout(path); whole < len(want)-each-1 {
			t.Errorf("without %s it has only %d of %d keys", path, whole, len(want))
		}
	}
	most := 0
	for _, path := range tables {
		most = max(most, salvageWithout(path))
	}
	if most == 0 {
		t.Error("it has no key without any one table")
	}
}
