package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

// Whatever happens to any one file, the store is either whole or corrupt, and a corrupt one has lost no table or blob file.
// It is compacted before it is read, so that Pebble's own goroutines meet the damage first.
func TestAnyDamageToOneFileIsHarmlessOrCorruption(t *testing.T) {
	t.Parallel()
	whole := vfs.NewCrashableMem()
	r := newRack(t, whole, "disk", 1, 1)
	for half := range 2 {
		var b kv.Batch
		for i := half; i < storeDamageValues; i += 2 {
			b.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
		}
		r.commit(0, rackEvent{}, b)
		must(t, r.stop(0))
		for len(r.events[0]) > 0 {
			<-r.events[0]
		}
		if half == 0 {
			r.start(0)
		}
	}
	cfg, rng, flips := r.configs[0], rand.New(rand.NewPCG(1, 1)), 4
	if os.Getenv("BERTH_SOAK") == "1" {
		flips = 200
	}
	files, err := syncFolders(whole, cfg.Dir)
	must(t, err)
	for _, path := range files {
		for damage := range 3 + flips {
			fs := whole.CrashClone(vfs.CrashCloneCfg{})
			data, err := readAll(fs, path)
			must(t, errors.Join(err, fs.Remove(path)))
			switch {
			case damage == 1:
				data = nil
			case len(data) == 0:
			case damage == 2:
				data = data[:rng.IntN(len(data))]
			default: // half of them near the end, where footers and indexes are
				data[len(data)-1-rng.IntN([]int{len(data), min(len(data), 200)}[damage%2])] ^= 1 << rng.IntN(8)
			}
			if damage > 0 {
				must(t, writeAll(fs, path, data))
			}
			cfg.FS = fs
			before, _ := syncFolders(fs, cfg.Dir)
			s, err := Open(cfg)
			if err == nil {
				err = errors.Join(compact(s), s.Close())
			} else {
				for _, name := range before {
					if _, gone := fs.Stat(name); gone != nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
						t.Errorf("damage %d to %s: %s was deleted", damage, path, name)
					}
				}
			}
			if err == nil {
				err = Salvage(fs, cfg.Dir, wantEveryValue)
			}
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("damage %d to %s: %v", damage, path, err)
			}
		}
	}
}

func compact(s *Store) error { return errors.Join(s.node.state.Reclaim(context.Background()), s.err()) }

func wantEveryValue(shard Salvaged) error {
	for i := range storeDamageValues {
		if got, _ := shard.Data.Get(storeDamageKey(i)); string(got) != string(storeDamageValue(i)) {
			return errors.New("a value is wrong")
		}
	}
	return nil
}
