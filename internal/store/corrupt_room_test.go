package store

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/test/knownbug"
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
	knownbug.Expect(t, "corrupt-store-blocks-refill", "the disk is nearly full")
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

// Damage is found only when it is read, and the first to read all of a peer's data is the refill that needs the room.
// So peers that serve, and whose logs cover the corrupt store's, do not show that it can be deleted.
func TestACorruptStoreIsKeptThoughItsPeersSeemToHaveEverything(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 1)
	s.converge()
	l := s.ledgers[0]
	l.write(1)
	term := l.terms[0]
	for i := range storeDamageValues {
		term.pending = append(term.pending, proposal{})
		term.machine.node.propose(l.shard, term.number, put(string(storeDamageKey(i)), string(storeDamageValue(i))))
	}
	for i := range s.machines {
		s.reuseTheLog(l, i)
	}
	s.run(10)
	s.powerOff(a, b, c)
	folder, err := Discard(s.config(s.machines[a]))
	must(t, err)
	s.machines[a].fs.TestingSetDiskUsage(fullDisk)
	for _, peer := range []int{b, c} {
		damageEveryBlob(t, s.machines[peer].fs)
		if Salvage(s.copyDisk(peer), "data", wantEveryValue) == nil {
			t.Fatal("a peer still has every value")
		}
	}
	s.startAll(a, b, c)
	s.run(200)
	l.write(1)
	s.run(200)
	if err := Salvage(s.machines[a].fs, folder, wantEveryValue); err != nil {
		t.Fatalf("the only copy of some values is gone: %v", err)
	}
}

func damageEveryBlob(t *testing.T, fs vfs.FS) {
	const dir = "data/store/" + disk.State
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		if filepath.Ext(name) == ".blob" {
			f, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.WriteAt([]byte("damaged"), 64)
			must(t, errors.Join(err, f.Sync(), f.Close()))
		}
	}
}
