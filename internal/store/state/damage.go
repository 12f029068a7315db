package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

// classify marks the errors that mean the files are damaged.
func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return disk.Corruptf("%w", err)
	}
	return disk.UnreadableIsCorrupt(err)
}

// classifyOpen takes any failure to open Pebble for damage, unless the system refused something, as for lack of room or of rights.
// Pebble does not mark many of its complaints about its own files, such as a table of the wrong size.
func classifyOpen(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); refused {
		return classify(err)
	}
	return disk.Corruptf("%w", err)
}

// checkedFS finds damage to blob files before Pebble does. Pebble 2.1.7 panics, on goroutines of its own, if a blob file that
// it opens is missing or has a bad footer, or if it cannot read a block of one that it is rewriting. It passes other errors on.
// So these errors must not wrap Pebble's own, or fs.ErrNotExist.
type checkedFS struct {
	vfs.FS
	rewriting *atomic.Pointer[string] // the path of the blob file whose rewrite began last; there is one at a time
}

// rewriteCategory is what Pebble gives to Create for the output of a rewrite, before it reads the input.
const rewriteCategory = "pebble-blob-file-rewrite"

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(name) == ".blob" {
		if err := checkBlob(c.FS, name, nil); err != nil {
			return nil, err
		}
	}
	return c.FS.Open(name, options...)
}

func (c checkedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		if err := checkBlob(c.FS, *c.rewriting.Load(), readEveryBlock); err != nil {
			return nil, err
		}
	}
	return c.FS.Create(name, category)
}

func (db *DB) blobPath(number fmt.Stringer) string {
	return db.disk.Path(disk.State, number.String()+".blob")
}

// findBlobs checks that every blob file is there, as Pebble does only for tables. One that was missing when Pebble
// listed its folder never gets as far as checkedFS.
func (db *DB) findBlobs() error {
	for file := range db.pebble.DebugCurrentVersion().BlobFiles.All() {
		if _, err := db.disk.FS.Stat(db.blobPath(file.Physical.FileNum)); err != nil {
			return classify(err)
		}
	}
	return nil
}

// checkBlob reads a blob file's footer, and then calls more, unless that is nil.
func checkBlob(fsys vfs.FS, path string, more func(*blob.FileReader) error) (err error) {
	defer func() {
		if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
			err = disk.Corruptf("%s: %s", path, err.Error())
		}
	}()
	f, err := fsys.Open(path)
	if err != nil {
		return err
	}
	defer f.Close() // the reader holds nothing else
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return err
	}
	r, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil || more == nil {
		return err
	}
	return more(r)
}

// readEveryBlock has Pebble verify the checksum of each block. Its index has a column with each one's offset, and the last one's end.
func readEveryBlock(r *blob.FileReader) error {
	const indexHeaderBytes, offsetsColumn = 4, 1
	ctx := context.Background()
	index, err := r.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	columns := colblk.DecodeBlock(index.BlockData(), indexHeaderBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := r.ReadValueBlock(ctx, block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
