//go:build !linux

package wan

import (
	"net"
	"time"
)

// plainSocket takes what it reads to have been sent just then.
type plainSocket struct{ conn *net.TCPConn }

func newSocket(conn *net.TCPConn) socket { return plainSocket{conn} }

func (s plainSocket) read(buf []byte) (int, time.Time, error) {
	n, err := s.conn.Read(buf)
	return n, time.Now(), err
}

func (s plainSocket) write(data []byte) error {
	_, err := s.conn.Write(data)
	return err
}
