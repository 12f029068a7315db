//go:build !linux

package arrival

import "golang.org/x/sys/unix"

// peerClosed is the event of a socket whose peer will send no more.
const peerClosed = unix.POLLHUP
