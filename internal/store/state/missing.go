package state

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

// Missing is what a store that is inspected lacks. Pebble is shown an empty file in place of each one that is gone, or is
// not of its proper size, so that it reads the others.
//
// Without a table, any key within its bounds may show an older value, or be absent, or show though it was deleted.
// Without a blob file every key still shows, and some values cannot be read.
type Missing struct {
	// Files has their names.
	Files []string

	tables []span // their bounds, as Pebble's keys
	blobs  bool
}

// InspectWhatIsLeft is Inspect for data that may lack files.
func InspectWhatIsLeft(d *disk.Disk, cfg Config) (*DB, *Missing, error) {
	db, err := openPebble(d, d.FS, cfg, toSalvage)
	if err != nil {
		return nil, nil, err
	}
	missing, standIns, err := db.findMissing()
	if err == nil && len(missing.Files) == 0 {
		return db, missing, nil
	}
	if err := errors.Join(err, db.Close()); err != nil {
		return nil, nil, err
	}
	db, err = openPebble(d, standIns, cfg, toSalvage)
	return db, missing, err
}

func (db *DB) findMissing() (*Missing, vfs.FS, error) {
	var errs []error
	missing, standIns := new(Missing), standInFS{FS: db.disk.FS, folder: db.disk.Path(disk.State), empty: vfs.NewMem(), names: map[string]bool{}}
	lacks := func(name string, size uint64) bool {
		info, err := db.disk.FS.Stat(db.disk.Path(disk.State, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
		return err != nil || uint64(info.Size()) != size
	}
	version := db.pebble.DebugCurrentVersion()
	for _, level := range version.Levels {
		for table := range level.All() {
			if name := table.TableBacking.DiskFileNum.String() + ".sst"; lacks(name, table.TableBacking.Size) {
				bounds := table.UserKeyBounds()
				missing.tables = append(missing.tables, span{bytes.Clone(bounds.Start), after(bounds.End.Key)})
				errs = append(errs, standIns.add(name, db.writeEmptyTable))
			}
		}
	}
	for file := range version.BlobFiles.All() {
		if name := file.Physical.FileNum.String() + ".blob"; lacks(name, file.Physical.Size) {
			missing.blobs = true
			errs = append(errs, standIns.add(name, vfs.File.Close))
		}
	}
	missing.Files = slices.Sorted(maps.Keys(standIns.names))
	return missing, standIns, errors.Join(errs...)
}

func (db *DB) writeEmptyTable(f vfs.File) error {
	return sstable.NewWriter(objstorageprovider.NewFileWritable(f), db.options.MakeWriterOptions(0, db.pebble.TableFormat())).Close()
}

// after returns the first key that sorts after one.
func after(key []byte) []byte { return append(bytes.Clone(key), 0) }

// standInFS shows some files of one folder as they are in memory.
type standInFS struct {
	vfs.FS
	folder string
	empty  vfs.FS
	names  map[string]bool
}

func (s standInFS) add(name string, writeAndClose func(vfs.File) error) error {
	s.names[name] = true
	f, err := s.empty.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return writeAndClose(f)
}

func (s standInFS) List(folder string) ([]string, error) {
	names, err := s.FS.List(folder)
	if folder == s.folder {
		names = slices.AppendSeq(slices.DeleteFunc(names, func(name string) bool { return s.names[name] }), maps.Keys(s.names))
	}
	return names, err
}

func (s standInFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if name := s.PathBase(path); s.names[name] {
		return s.empty.Open(name)
	}
	return s.FS.Open(path, options...)
}

func (s standInFS) Stat(path string) (vfs.FileInfo, error) {
	if name := s.PathBase(path); s.names[name] {
		return s.empty.Stat(name)
	}
	return s.FS.Stat(path)
}

// Gaps is the keys of one shard that may not read as they were last written.
type Gaps struct {
	// Mark says that the shard's mark is one of them.
	Mark bool

	tables []span   // as Pebble's keys
	values [][]byte // in order: the keys whose values are gone
	data   kv.Reader
	shard  wire.Shard
}

// FindGaps must come before any batch is applied to the shard. It hides the keys whose values are gone, so that no read fails at them.
// It returns nil if the shard lacks nothing.
func (db *DB) FindGaps(missing *Missing, shard wire.Shard) (*Gaps, error) {
	g, all := &Gaps{data: db.Reader(shard), shard: shard}, keyRange(shard)
	for _, table := range missing.tables {
		if table.overlaps(span{all.Start, all.End}) {
			g.tables, g.Mark = append(g.tables, table), g.Mark || table.contains(markKey(shard))
		}
	}
	if missing.blobs {
		it, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: appendKey(nil, shard, nil), UpperBound: all.End})
		if err != nil {
			return nil, classify(err)
		}
		for it.First(); it.Valid(); it.Next() {
			value := it.LazyValue() // the iterator's own Value would end it at the first error
			if _, _, err := value.Value(nil); err != nil {
				g.values = append(g.values, bytes.Clone(it.Key()[prefixSize:]))
			}
		}
		if err := it.Close(); err != nil {
			return nil, classify(err)
		}
	}
	if len(g.tables)+len(g.values) == 0 {
		return nil, nil
	}
	var hide kv.Batch
	for _, key := range g.values {
		hide.Add(kv.Delete, key, nil)
	}
	return g, db.Apply(shard, Mark{}, hide)
}

// Touch reports whether a key in [from, to) is one of them. A value that has been put since is not.
func (g *Gaps) Touch(from, to []byte) bool {
	if g == nil {
		return false
	}
	if slices.ContainsFunc(g.tables, span{appendKey(nil, g.shard, from), appendKey(nil, g.shard, to)}.overlaps) {
		return true
	}
	i := sort.Search(len(g.values), func(i int) bool { return bytes.Compare(g.values[i], from) >= 0 })
	for ; i < len(g.values) && bytes.Compare(g.values[i], to) < 0; i++ {
		if _, put := g.data.Get(g.values[i]); !put {
			return true
		}
	}
	return false
}

// overlaps is for spans that have an end.
func (s span) overlaps(other span) bool { return s.endsAfter(other.from) && other.endsAfter(s.from) }
