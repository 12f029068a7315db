package store

import (
	"os"
	"testing"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/kv"
)

// Only large values are in blob files. The small ones are all in a table that is whole.
func TestSalvageReadsWhatIsLeftOfAStoreThatLacksAFile(t *testing.T) {
	knownbug.Expect(t, "salvage-needs-every-file")
	r := newRack(t, nil, t.TempDir(), 1, 1)
	batch := put("small", "kept")
	for i := range storeDamageValues {
		batch.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
	}
	r.commit(0, rackEvent{}, batch)
	must(t, r.stop(0))
	must(t, os.Remove(storeFiles(t, r, "*/*.blob")[0]))
	var value []byte
	err := Salvage(nil, r.configs[0].Dir, func(shard Salvaged) error {
		value, _ = shard.Data.Get([]byte("small"))
		return nil
	})
	if string(value) != "kept" {
		t.Fatalf("it read %q, and returned: %v", value, err)
	}
}
