package arrival

import (
	"syscall"
	"unsafe"
)

// The socket never blocks, so the scheduler need not be told of these calls. If it is, it hands the processor
// to another thread during any that takes 20 µs, as a write on a busy machine often does.

func readNow(fd int, p []byte) (int, error) { return transfer(syscall.SYS_RECVFROM, fd, p, 0) }

// Write makes one attempt of its own, and leaves whatever that does not send, and any error, to package net.
func (c *Conn) Write(p []byte) (int, error) {
	sent := 0
	if len(p) > 0 {
		_ = c.raw.Write(func(fd uintptr) (done bool) {
			n, _ := transfer(syscall.SYS_SENDTO, int(fd), p, syscall.MSG_NOSIGNAL)
			sent = max(n, 0)
			return true
		})
	}
	if sent == len(p) {
		return sent, nil
	}
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
