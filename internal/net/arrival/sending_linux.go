package arrival

import (
	"net"

	"golang.org/x/sys/unix"
)

// Sending returns how many bytes a TCP socket's peer has acknowledged, and whether more wait for it to have room.
func Sending(conn net.Conn) (acknowledged uint64, waiting bool) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return 0, false
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = socket.Control(func(fd uintptr) { // it fails only for a socket that has been closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			acknowledged, waiting = info.Bytes_acked, info.Notsent_bytes > 0
		}
	})
	return acknowledged, waiting
}

// LimitUnsent makes writes wait while the kernel has so many bytes that the peer has yet to make room for. It may take one segment more.
func (c *Conn) LimitUnsent(bytes int) {
	_ = c.Control(func(fd int) { // these fail only for a socket that has been closed
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
}
