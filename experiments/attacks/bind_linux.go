package main

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// bindAddressOnly leaves the choice of a source port to connect. If bind chose it, it might take a port that a node is
// about to listen on, and would be slow with thousands of connections.
func bindAddressOnly(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}
