// Package disk owns a store's folder: whose it is, where things go in it, and how it
// is made and emptied. After a crash a folder holds a whole store or none.
//
//	lock                held while the store is open
//	store/label         the format and the owner, with a checksum
//	store/log/          package raftlog
//	store/end           the number of the log's last write
//	store/state/        package state
//	store/incoming/     snapshots that are still arriving
//	scratch/            a store that is being made
//	corrupt/            a store that was discarded, for an operator to salvage or delete
//	set-aside-shard-N/  likewise, a replica with entries that its shard went on without
package disk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/wire"
)

// Each version of the cluster has a format, so that a release refuses a folder whose floor is above it. format is the newest
// that this release reads. An empty folder gets the oldest, which every release reads, until RaiseVersions says otherwise.
const (
	oldestFormat = 5
	format       = oldestFormat + wire.NewestVersion - wire.Version1
)

// The folders of a store.
const (
	Log      = "log"
	State    = "state"
	Incoming = "incoming"
)

const storeFolder = "store"

// Owner is the one node that may use a disk.
type Owner struct {
	Cluster  string    `json:"cluster"`
	Node     wire.Addr `json:"node"`
	Shards   int       `json:"shards"`
	Founders int       `json:"founders"`
}

// Label is what is written on a disk when it is formatted.
type Label struct {
	Format int `json:"format"`
	// Active is that of wire.Versions. Only it and Format ever change.
	Active uint32 `json:"active_version,omitempty"`
	Owner
	// Founder is true of a disk that has been there since its cluster was created, and false of a replacement.
	Founder bool `json:"founder"`
	// Salt keeps stored values from passing for parts of the log.
	Salt uint32 `json:"salt"`
	// Copy is set only by CopyShard.
	Copy *Copy `json:"copy,omitempty"`
}

// Disk is a locked folder.
type Disk struct {
	Label
	FS   vfs.FS
	dir  string
	root string // of the store
	lock io.Closer

	relabelling sync.Mutex // guards Format and Active
}

// Create formats a founder's disk.
func Create(fsys vfs.FS, dir string, owner Owner) (err error) {
	d, used, err := lock(fsys, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if used {
		return fmt.Errorf("%s already holds a store", dir)
	}
	return d.format(owner, true)
}

// Open locks the owner's disk, formatting it as a replacement if it is empty.
func Open(fsys vfs.FS, dir string, owner Owner) (*Disk, error) {
	d, used, err := lock(fsys, dir)
	if err != nil {
		return nil, err
	}
	if used {
		err = d.check(owner)
	} else {
		err = d.format(owner, false)
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// MarkUsed durably notes that the log has been written to.
func (d *Disk) MarkUsed() error {
	if err := writeFile(d.FS, d.Path("used"), nil); err != nil {
		return err
	}
	return SyncDir(d.FS, d.Path())
}

// Used reports whether MarkUsed has been called. Without that, a founder that lost its log would pass for one on its first start.
func (d *Disk) Used() bool {
	_, err := d.FS.Stat(d.Path("used"))
	return !errors.Is(err, fs.ErrNotExist)
}

// Path names something inside the store.
func (d *Disk) Path(parts ...string) string {
	return d.FS.PathJoin(append([]string{d.root}, parts...)...)
}

// Free returns the bytes that can still be written, if the file system says.
func (d *Disk) Free() (free uint64, known bool) {
	usage, err := d.FS.GetDiskUsage(d.dir)
	return usage.AvailBytes, err == nil
}

// Close unlocks the folder.
func (d *Disk) Close() error { return d.lock.Close() }

func (d *Disk) scratch() string { return d.FS.PathJoin(d.dir, "scratch") }

func lock(fsys vfs.FS, dir string) (d *Disk, used bool, err error) {
	if err := makeDir(fsys, dir); err != nil {
		return nil, false, err
	}
	d = &Disk{FS: fsys, dir: dir, root: fsys.PathJoin(dir, storeFolder)}
	if d.lock, err = fsys.Lock(fsys.PathJoin(dir, "lock")); err != nil {
		return nil, false, fmt.Errorf("cannot lock %s; is another node using it? %w", dir, err)
	}
	names, err := fsys.List(dir)
	if err = errors.Join(err, fsys.RemoveAll(d.scratch())); err != nil {
		return nil, false, errors.Join(err, d.Close())
	}
	return d, slices.Contains(names, storeFolder), nil
}

func (d *Disk) format(owner Owner, founder bool) error {
	d.Label = Label{Format: oldestFormat, Owner: owner, Founder: founder, Salt: rand.Uint32()}
	if err := d.layOut(Log, State, Incoming); err != nil {
		return err
	}
	if err := d.FS.Rename(d.scratch(), d.Path()); err != nil {
		return err
	}
	return SyncDir(d.FS, d.dir)
}

// layOut durably puts the label and some empty folders in the scratch folder.
func (d *Disk) layOut(folders ...string) error {
	text, err := json.Marshal(d.Label)
	if err != nil {
		return err
	}
	for _, name := range folders {
		if err := d.FS.MkdirAll(d.FS.PathJoin(d.scratch(), name), 0o700); err != nil {
			return err
		}
	}
	if err := writeFile(d.FS, d.FS.PathJoin(d.scratch(), "label"), seal(text)); err != nil {
		return err
	}
	return SyncDir(d.FS, d.scratch())
}

func seal(text []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", text, crc32.ChecksumIEEE(text))
}

func (d *Disk) readLabel() error {
	sealed, err := ReadFile(d.FS, d.Path("label"))
	if err != nil {
		return missingIsCorrupt(err)
	}
	text, _, _ := bytes.Cut(sealed, []byte("\n"))
	if !bytes.Equal(sealed, seal(text)) {
		return Corruptf("%s fails its checksum", d.Path("label"))
	}
	switch err := json.Unmarshal(text, &d.Label); { // it reads the format even if some other field has changed
	case d.Format > format:
		return fmt.Errorf("%s has format %d, and this version of Berth reads up to %d: run the version that last used it, or a later one",
			d.dir, d.Format, format)
	case d.Format < oldestFormat:
		return fmt.Errorf("%s has format %d, and this version of Berth reads from %d on. Nothing in it has been changed: "+
			"run the version that last used it, and then, if there are any, run each release between on it in turn",
			d.dir, d.Format, oldestFormat)
	case err != nil:
		return fmt.Errorf("%s: %w", d.Path("label"), err)
	}
	return nil
}

func (d *Disk) check(owner Owner) error {
	if err := d.readLabel(); err != nil {
		return err
	}
	switch {
	case d.Copy != nil:
		return fmt.Errorf("%s is a copy of one shard that was set aside, and no node can run on it: `berth backup salvage` reads it", d.root)
	case d.Cluster != owner.Cluster:
		return fmt.Errorf("%s belongs to cluster %q, not %q", d.dir, d.Cluster, owner.Cluster)
	case d.Node != owner.Node:
		return fmt.Errorf("%s belongs to node %v, not %v", d.dir, d.Node, owner.Node)
	case d.Shards != owner.Shards:
		return fmt.Errorf("%s was made for another number of shards", d.dir)
	case d.Founders != owner.Founders:
		return fmt.Errorf("%s was made for %d founding nodes, not %d: use `berth node add` and `berth node remove`", d.dir, d.Founders, owner.Founders)
	}
	for _, name := range []string{Log, State, Incoming} {
		if _, err := d.FS.Stat(d.Path(name)); err != nil {
			return missingIsCorrupt(err)
		}
	}
	return nil
}

func missingIsCorrupt(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return Corruptf("%w", err)
	}
	return err
}
