package store

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/knownbug"
)

// roomForOneStore is a disk that is nearly full while it holds a corrupt store.
type roomForOneStore struct {
	vfs.FS
	corrupt string
}

func (fs roomForOneStore) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40}
	if _, err := fs.Stat(fs.corrupt); err == nil {
		usage.AvailBytes = minFree / 2
	}
	return usage, nil
}

// discardOnSmallDisk starts the first of three nodes again, after it has set its store aside in the folder that it returns.
func discardOnSmallDisk(t *testing.T) (r *rack, folder string) {
	r = newRack(t, vfs.NewMem(), "", 3, 1, inBubble, func(cfg *Config) {
		cfg.FS = roomForOneStore{cfg.FS, filepath.Join(cfg.Dir, CorruptFolder)}
	})
	r.commit(0, rackEvent{}, put("key", "value"))
	time.Sleep(10 * time.Second) // of the bubble's own clock
	must(t, r.stop(0))
	folder, err := Discard(r.configs[0])
	must(t, err)
	r.start(0)
	time.Sleep(time.Minute)
	return r, folder
}

func TestACorruptStoreIsRefilledThoughItsDiskHasRoomForOnlyOne(t *testing.T) {
	knownbug.Expect(t, "corrupt-store-blocks-refill")
	synctest.Test(t, func(t *testing.T) {
		r, _ := discardOnSmallDisk(t)
		must(t, r.stores[0].Load().Ready())
	})
}

func TestARefillGoesOnOnceTheCorruptStoreHasBeenTakenAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, folder := discardOnSmallDisk(t)
		must(t, r.configs[0].FS.RemoveAll(folder))
		time.Sleep(time.Minute)
		must(t, r.stores[0].Load().Ready())
	})
}
