package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/raftlog"
)

const probeFile = "read-probe"

// ReadsNothing reports whether an error came from a failed read, on storage that cannot give back even a new file. That says
// nothing of the store, which must not be discarded, and a refill could not be read either. Ask this before ReadsAgain, or a
// failure that ended between the two would pass for damage.
func ReadsNothing(cfg Config, err error) bool {
	return disk.IsUnreadable(err) && cfg.complete() == nil && probeReads(cfg.FS, cfg.FS.PathJoin(cfg.Dir, probeFile)) != nil
}

// probeReads returns nil on a full disk, where no probe can be made.
func probeReads(fsys vfs.FS, path string) error {
	f, err := fsys.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		defer fsys.Remove(path) //nolint:errcheck // one that is left does no harm
		_, err = f.Write([]byte(probeFile))
		err = errors.Join(err, f.Sync())
		raftlog.Uncache(f)
		err = errors.Join(err, f.Close())
	}
	if err == nil {
		_, err = disk.ReadFile(fsys, path)
	}
	if vfs.IsNoSpaceError(err) {
		return nil
	}
	return err
}
