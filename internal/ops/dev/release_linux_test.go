package dev

import (
	"os"
	"syscall"
	"testing"
)

// copyOf stands for a child that has been forked, and has yet to drop its parent's descriptors.
func copyOf(t *testing.T, c syscall.Conn) {
	t.Helper()
	raw, err := c.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		copied, err := syscall.Dup(int(fd))
		check(t, err)
		t.Cleanup(func() { _ = os.NewFile(uintptr(copied), "copy").Close() })
	}))
}

func TestAFolderIsFreeOnceUnlocked(t *testing.T) {
	first, err := lockFolder(t.TempDir())
	check(t, err)
	copyOf(t, first.lock)
	check(t, first.unlock())

	second, err := lockFolder(first.dir)
	check(t, err)
	check(t, second.unlock())
}

func TestAPortIsFreeOnceClosed(t *testing.T) {
	first, err := listen("127.0.0.1:0")
	check(t, err)
	copyOf(t, first)
	check(t, first.Close())

	second, err := listen(first.Addr().String())
	check(t, err)
	check(t, second.Close())
}
