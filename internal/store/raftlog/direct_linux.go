package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirect turns direct I/O on or off for a file, and reports whether it could.
func setDirect(file vfs.File, on bool) bool {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return false
	}
	flags := 0 // the log sets no other flag that this call can change
	if on {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(fd, unix.F_SETFL, flags)
	return err == nil
}

// Uncache asks the kernel to drop a file from its cache, and reports whether it could ask.
func Uncache(file vfs.File) bool {
	fd := file.Fd()
	return fd != vfs.InvalidFd && unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) == nil
}
