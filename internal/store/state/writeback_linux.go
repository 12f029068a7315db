package state

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback sends what has been written to the disk, and does not wait. Pebble keeps over a MiB back until its
// sync, which would reach the disk all at once however well the writes were paced. That sync also reports any failure.
func startWriteback(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	}
}
