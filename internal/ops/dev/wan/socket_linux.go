package wan

import (
	"errors"
	"io"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// oldestStamp bounds how far back a stamp is believed.
const oldestStamp = 100 * time.Millisecond

// socket is one end of a connection. It knows when the kernel received what it reads, so a proxy that is slow to read adds no delay.
// Its calls never block, so the scheduler is not told of them, which would wake its monitor thread.
type socket struct {
	fd       int
	lastRead time.Time
}

// newSocket takes a connection away from the runtime, whose own poller would wake a thread for every packet.
func newSocket(conn *net.TCPConn) (s *socket, err error) {
	defer func() { _ = conn.Close() }()
	s = &socket{lastRead: time.Now()}
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	closed := raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it, reads are stamped late
		// BBR, where it is the default, would add its own delays: see avoidBBR in package transport. Reno needs no privilege.
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	})
	return s, errors.Join(closed, err)
}

func (s *socket) read(buf []byte) (n int, sent time.Time, err error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec // of the last packet that was read
	}
	vector := unix.Iovec{Base: &buf[0]}
	vector.SetLen(len(buf))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	got, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&header)), 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, sent, nil
	case errno != 0:
		return 0, sent, errno
	case got == 0:
		return 0, sent, io.EOF
	}
	// The stamp is by the wall clock, so it is no good if that has been set meanwhile.
	sent = time.Now()
	stepped := (sent.Round(0).Sub(s.lastRead.Round(0)) - sent.Sub(s.lastRead)).Abs() > time.Millisecond
	s.lastRead = sent
	if age := sent.Sub(time.Unix(control.stamp.Unix())); !stepped && age > 0 && age < oldestStamp {
		sent = sent.Add(-age)
	}
	return int(got), sent, nil
}

// write returns how much the socket had room for.
func (s *socket) write(data []byte) (int, error) {
	switch n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0); errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, nil
	default:
		return 0, errno
	}
}

func (s *socket) closeWrite() { _ = unix.Shutdown(s.fd, unix.SHUT_WR) }
func (s *socket) close()      { _ = unix.Close(s.fd) }
