package disk

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/wire"
)

// What is set aside may be the only copy of some commits, so only an operator deletes it.
// Each such folder is laid out as a store is, and Inspect opens it.

// Corrupt is the folder, beside the store, to which Discard first moves one. Later ones get a number.
const Corrupt = "corrupt"

// shardCopy starts the name of a folder that holds a copy of one replica.
const shardCopy = "set-aside-shard-"

// Discard sets the store aside, unless its label says that it is someone else's. It returns the new folder, if there was a store.
// Nothing is deleted, since a bug could make every replica look corrupt at once, and again after each start.
func Discard(fsys vfs.FS, dir string, owner Owner) (folder string, err error) {
	d, used, err := lock(fsys, dir)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if !used {
		return "", nil
	}
	if err := d.check(owner); err != nil && !errors.Is(err, ErrCorrupt) {
		return "", err
	}
	return d.moveAside(d.Path(), Corrupt)
}

// Copy describes a copy of one replica. Its files may also hold parts of other shards, which must not be read.
type Copy struct {
	Shard wire.Shard `json:"shard"`
	// KeptUntil is the last entry that the shard is known to have gone on with.
	KeptUntil uint64 `json:"kept_until"`
}

// CopyShard makes a store for a copy of one replica, lets fill write it, and returns its folder. A crash leaves all of it or nothing.
// Calls must not overlap.
func (d *Disk) CopyShard(of Copy, fill func(*Disk) error) (folder string, err error) {
	to := &Disk{Label: d.label(), FS: d.FS, dir: d.dir, root: d.scratch()}
	to.Copy = &of
	// Pebble makes the folder State itself.
	if err := to.layOut(Log); err != nil {
		return "", err
	}
	if err := errors.Join(fill(to), SyncDir(d.FS, to.root)); err != nil {
		return "", err
	}
	return d.moveAside(to.root, fmt.Sprint(shardCopy, of.Shard))
}

// moveAside durably gives a folder a name beside the store, with a number added if that name is taken.
func (d *Disk) moveAside(from, name string) (folder string, _ error) {
	taken, err := d.FS.List(d.dir)
	if err != nil {
		return "", err
	}
	free := name
	for number := 2; slices.Contains(taken, free); number++ {
		free = fmt.Sprintf("%s.%d", name, number)
	}
	folder = d.FS.PathJoin(d.dir, free)
	if err := d.FS.Rename(from, folder); err != nil {
		return "", err
	}
	return folder, SyncDir(d.FS, d.dir)
}

// SetAside lists the folders of CopyShard and of Discard that an operator has yet to remove.
func (d *Disk) SetAside() (copies, corrupt []string) {
	names, _ := d.FS.List(d.dir) // a failing disk shows elsewhere
	slices.Sort(names)
	for _, name := range names {
		switch base, _, _ := strings.Cut(name, "."); {
		case strings.HasPrefix(base, shardCopy):
			copies = append(copies, d.FS.PathJoin(d.dir, name))
		case base == Corrupt:
			corrupt = append(corrupt, d.FS.PathJoin(d.dir, name))
		}
	}
	return copies, corrupt
}

// Inspect opens, only for reading, a folder that was set aside or the data folder of a node that has stopped.
func Inspect(fsys vfs.FS, dir string) (*Disk, error) {
	names, err := fsys.List(dir)
	if err != nil {
		return nil, err
	}
	d := &Disk{FS: fsys, dir: dir, root: dir}
	if slices.Contains(names, storeFolder) {
		d.root = fsys.PathJoin(dir, storeFolder)
	} else if !slices.Contains(names, State) {
		return nil, fmt.Errorf("%s is neither a node's data folder nor one that a node has set aside", dir)
	}
	return d, d.readLabel()
}
