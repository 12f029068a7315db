package state

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileReads returns how many reads of files are under way. On a disk that is not cached, those are threads that need no core.
func (db *DB) FileReads() int { return int(db.fileReads.Load()) }

// readCountingFS keeps that count.
type readCountingFS struct {
	vfs.FS
	reads *atomic.Int32
}

func (fs readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.reads.Add(1)
	defer fs.reads.Add(-1)
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readCountingFile{f, fs.reads}, nil
}

type readCountingFile struct {
	vfs.File
	reads *atomic.Int32
}

func (f readCountingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads.Add(1)
	defer f.reads.Add(-1)
	return f.File.ReadAt(p, offset)
}
