package raftlog

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

// directBytes is the most that one system call writes.
const directBytes = 1 << 20

// directWriter writes whole blocks past the kernel's cache, where the system allows that. The log is synced at once and seldom
// read, so caching it only costs time, and pushes out the tables that leaders do read.
type directWriter struct {
	file    vfs.File
	direct  bool
	aligned []byte // the memory of a direct write must start on a block too
}

// use sends later writes to another file.
func (w *directWriter) use(file vfs.File) {
	w.file, w.direct = file, setDirect(file, true)
	if w.direct && w.aligned == nil {
		room := make([]byte, directBytes+blockSize)
		w.aligned = room[-uintptr(unsafe.Pointer(&room[0]))%blockSize:][:directBytes]
	}
}

func (w *directWriter) writeAt(blocks []byte, offset int) error {
	for w.direct && len(blocks) > 0 {
		n := copy(w.aligned, blocks)
		switch _, err := w.file.WriteAt(w.aligned[:n], int64(offset)); {
		case err == nil:
			blocks, offset = blocks[n:], offset+n
		case errors.Is(err, syscall.EINVAL) && setDirect(w.file, false): // the disk's blocks are larger than the log's
			w.direct = false
		default:
			return err
		}
	}
	if w.direct {
		return nil
	}
	_, err := w.file.WriteAt(blocks, int64(offset))
	return err
}

// readUncached reads a whole segment. If the kernel read ahead during a direct write, it may have cached the old bytes,
// and the last frames would then seem never to have been written.
func readUncached(fsys vfs.FS, path string) ([]byte, error) {
	file, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	Uncache(file)
	if err := file.Close(); err != nil {
		return nil, err
	}
	return disk.ReadFile(fsys, path)
}
