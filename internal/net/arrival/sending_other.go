//go:build !linux

package arrival

import "net"

// Sending tells nothing on this system.
func Sending(net.Conn) (acknowledged uint64, waiting bool) { return 0, false }

// LimitUnsent does nothing on this system.
func (*Conn) LimitUnsent(int) {}
