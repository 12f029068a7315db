//go:build !linux

package transport

import "net"

func avoidBBR(net.Conn) {}
