//go:build !linux

package wan

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// socket is one end of a connection. It takes what it reads to have been sent just then.
type socket struct {
	conn      *net.TCPConn
	raw       syscall.RawConn
	notifying sync.Once
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	return &socket{conn: conn, raw: raw}, err
}

// notify has arrived called whenever there may be more to read, until the socket closes.
func (s *socket) notify(arrived func()) {
	s.notifying.Do(func() {
		go func() { _ = s.raw.Read(func(uintptr) bool { arrived(); return false }) }()
	})
}

func (s *socket) read(buf []byte) (n int, sent time.Time, err error) {
	n, empty, err := s.transfer(syscall.Read, buf)
	if n == 0 && !empty {
		err = cmp.Or(err, io.EOF)
	}
	return n, time.Now(), err
}

func (s *socket) write(data []byte) (int, error) {
	n, _, err := s.transfer(syscall.Write, data)
	return n, err
}

func (s *socket) transfer(call func(int, []byte) (int, error), buf []byte) (n int, wouldWait bool, err error) {
	closed := s.raw.Control(func(fd uintptr) { n, err = call(int(fd), buf) })
	if errors.Is(err, syscall.EAGAIN) {
		return 0, true, nil
	}
	return max(0, n), false, cmp.Or(closed, err)
}

func (s *socket) closeWrite() { _ = s.conn.CloseWrite() }
func (s *socket) close()      { _ = s.conn.Close() }
