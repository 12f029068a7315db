package disk

import (
	"os"
	"syscall"
	_ "unsafe" // for linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Go's runtime promises to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Real is the machine's file system.
var Real vfs.FS = yieldingFS{vfs.Default}

// yieldingFS has a goroutine give up its processor before it syncs. Otherwise the goroutines that are queued behind it wait
// until the runtime's monitor takes the processor away, and each time the monitor goes back to polling every 20 µs.
type yieldingFS struct{ vfs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(fs.FS.Create(name, category))
}

func (fs yieldingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(fs.FS.ReuseForWrite(old, name, category))
}

func yielding(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{f}, nil
}

type yieldingFile struct{ vfs.File }

func (f yieldingFile) SyncData() error {
	if errno := fdatasync(f.Fd()); errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}

// fdatasync must not grow the stack, or call the race detector, while it has no processor.
//
//go:nosplit
//go:norace
func fdatasync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, fd, 0, 0)
	exitsyscall()
	return errno
}
