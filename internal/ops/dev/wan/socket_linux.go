package wan

import (
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stampedSocket knows when the kernel received what it reads, so a proxy that is slow to read adds no delay.
// Its calls never block, so the scheduler is not told of them, which would wake its monitor thread.
type stampedSocket struct{ raw syscall.RawConn }

func newSocket(conn *net.TCPConn) socket {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it, reads are stamped late
	})
	return stampedSocket{raw}
}

func (s stampedSocket) read(buf []byte) (n int, sent time.Time, err error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec // of the last packet that was read
	}
	asked := time.Now()
	closed := s.raw.Read(func(fd uintptr) (done bool) {
		vector := unix.Iovec{Base: &buf[0]}
		vector.SetLen(len(buf))
		header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
		header.SetControllen(int(unsafe.Sizeof(control)))
		switch got, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&header)), 0); {
		case errno == unix.EAGAIN:
			return false
		case errno != 0:
			err = errno
		case got == 0:
			err = io.EOF
		default:
			n = int(got)
		}
		return true
	})
	if sent = time.Now(); closed != nil {
		return 0, sent, closed
	}
	// The stamp is by the wall clock, so it is no good if that has been set meanwhile.
	stepped := (sent.Round(0).Sub(asked.Round(0)) - sent.Sub(asked)).Abs() > time.Millisecond
	if age := sent.Sub(time.Unix(control.stamp.Unix())); !stepped && age > 0 && age < longestSleep {
		sent = sent.Add(-age)
	}
	return n, sent, err
}

func (s stampedSocket) write(data []byte) (err error) {
	if closed := s.raw.Write(func(fd uintptr) (done bool) {
		for len(data) > 0 && err == nil {
			n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
			switch errno {
			case 0:
				data = data[n:]
			case unix.EAGAIN:
				return false
			default:
				err = errno
			}
		}
		return true
	}); closed != nil {
		return closed
	}
	return err
}
