//go:build !linux

package transport

import (
	"io"
	"net"
)

func newDriver(c *Conn) (driver, error) { return newPlainDriver(c), nil }

func withRawCalls(conn net.Conn) io.ReadWriter { return conn }
