package state

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

// classify marks the errors that mean the files are damaged.
func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return disk.Corruptf("%w", err)
	}
	return err
}

// classifyOpen takes any failure to open Pebble for damage, unless the system refused something, as for lack of room or of rights.
// Pebble does not mark many of its complaints about its own files, such as a table of the wrong size.
func classifyOpen(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); refused {
		return classify(err)
	}
	return disk.Corruptf("%w", err)
}

// checkedFS finds damage to blob files before Pebble does. Pebble 2.1.7 panics instead of reporting a blob file that it cannot
// open, or a bad block in one that it is rewriting, and does so on goroutines of its own. It passes any other error on.
// So these errors must not wrap Pebble's own, or fs.ErrNotExist.
type checkedFS struct{ vfs.FS }

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	switch {
	case filepath.Ext(name) != ".blob":
		return f, err
	case errors.Is(err, fs.ErrNotExist):
		return nil, disk.Corruptf("%s is missing", name)
	case err != nil:
		return nil, err
	}
	size, err := checkFooter(f)
	if err != nil {
		return nil, errors.Join(disguise(name, err), f.Close())
	}
	return blobFile{f, name, size}, nil
}

func checkFooter(f vfs.File) (size int64, _ error) {
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return 0, err
	}
	_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}) // it holds nothing but f
	return readable.Size(), err
}

// disguise turns Pebble's report of damage into the store's.
func disguise(name string, err error) error {
	if pebble.IsCorruptionError(err) {
		return disk.Corruptf("%s: %s", name, err.Error())
	}
	return err
}

// blobFile checks each block that is read. Every read but that of the footer, which ends the file, is of one block and its trailer.
type blobFile struct {
	vfs.File
	name string
	size int64
}

func (f blobFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err != nil || offset+int64(n) == f.size || n < block.TrailerLen {
		return n, err
	}
	at := block.Handle{Offset: uint64(offset), Length: uint64(n - block.TrailerLen)}
	return n, disguise(f.name, block.ValidateChecksum(block.ChecksumTypeCRC32c, p, at))
}
