package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

// A node is killed with commits that only its log has, and the log's newest file is then damaged.
func TestDamageToTheEndOfTheLogIsCorruption(t *testing.T) { damageEndOfLog(t, keepUnsynced()) }

func TestDamageToTheEndOfTheOnlyLogIsCorruptionAfterAPowerCutToo(t *testing.T) {
	damageEndOfLog(t, vfs.CrashCloneCfg{})
}

func damageEndOfLog(t *testing.T, crash vfs.CrashCloneCfg) {
	t.Parallel()
	running := vfs.NewCrashableMem()
	r := newRack(t, running, "disk", 1, 1)
	put := func(i int) {
		var b kv.Batch
		b.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
		r.commit(0, rackEvent{}, b)
	}
	put(0)
	must(t, r.stop(0))
	for len(r.events[0]) > 0 {
		<-r.events[0]
	}
	r.start(0) // which begins a second file
	put(1)
	cfg := r.configs[0]
	killed := running.CrashClone(crash)
	files, err := syncFolders(killed, cfg.Dir)
	must(t, err)
	newest := slices.Max(slices.DeleteFunc(files, func(path string) bool { return !strings.Contains(path, "/log/") }))

	for name, damage := range map[string]func([]byte) []byte{
		"removed": nil,
		"cut":     func(data []byte) []byte { return data[:4096] },
		"zeroed":  func(data []byte) []byte { return make([]byte, len(data)) },
	} {
		fs := killed.CrashClone(keepUnsynced())
		data, err := readAll(fs, newest)
		if must(t, errors.Join(err, fs.Remove(newest))); damage != nil {
			must(t, writeAll(fs, newest, damage(data)))
		}
		kept := false
		err = Salvage(fs, cfg.Dir, func(shard Salvaged) error {
			_, found := shard.Data.Get(storeDamageKey(0))
			kept = found && shard.Unread != nil
			return nil
		})
		if !kept || !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: a salvage must give what is left (%v), and say that it is not all: %v", name, kept, err)
		}
		cfg.FS = fs
		s, err := Open(cfg)
		if err == nil {
			must(t, s.Close())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: the store opened with %v", name, err)
		}
	}
}

func keepUnsynced() vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
}
