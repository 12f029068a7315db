package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// uncache asks the kernel to drop a synced part of a file from its cache.
func uncache(file vfs.File, offset, length int) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), int64(offset), int64(length), unix.FADV_DONTNEED) // only a hint
	}
}
