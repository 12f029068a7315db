package dev

import (
	"net"
	"os"
	"syscall"
)

// Between its fork and its exec, a child has a copy of every descriptor, and this process starts many.
// So to close a lock or a port does not free it, and the next cluster would find it taken.

// unlockFile drops a lock, whoever has a copy of it.
func unlockFile(lock *os.File) error {
	_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_UN) // at worst it lasts until the child's exec
	return lock.Close()
}

// listener frees its port when it is closed, whoever has a copy of it.
type listener struct{ *net.TCPListener }

func listen(address string) (listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return listener{}, err
	}
	return listener{l.(*net.TCPListener)}, nil
}

func (l listener) Close() error {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) // only Linux can
	}
	return l.TCPListener.Close()
}
