package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// avoidBBR gives a socket a congestion control that heeds only loss, whatever the system's default.
// Every ten seconds BBR cuts its window to four packets, to measure the path. A connection that
// writes each millisecond has many more under way, and all its frames then wait for acknowledgements.
func avoidBBR(conn net.Conn) {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	// The errors cost only time: a closed socket is noticed by the greeting, and any algorithm is correct.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
				_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which needs no privilege
			}
		})
	}
}
