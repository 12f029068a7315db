package transport

import (
	"cmp"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes as a net.Conn does, but does not tell the scheduler of calls that cannot block.
// That would wake its monitor thread, which took a quarter of a busy client's CPU time. One goroutine may read, and one write.
type rawSocket struct {
	raw     syscall.RawConn
	in, out rawCall
	tryOnce func(fd uintptr) (done bool) // to write
}

// rawCall is a read or a write that is under way. It lives here so that neither allocates.
type rawCall struct {
	buf []byte
	n   int
	err error
	try func(fd uintptr) (done bool)
}

func withRawCalls(conn net.Conn) io.ReadWriter {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	s := new(rawSocket)
	s.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	s.in.try = func(fd uintptr) bool {
		s.in.n, s.in.err = transfer(unix.SYS_RECVFROM, int(fd), s.in.buf, 0)
		return s.in.n > 0 || s.in.err != nil
	}
	s.out.try = func(fd uintptr) bool {
		for n := 1; n > 0 && s.out.n < len(s.out.buf); s.out.n += n {
			n, s.out.err = transfer(unix.SYS_SENDTO, int(fd), s.out.buf[s.out.n:], unix.MSG_NOSIGNAL)
		}
		return s.out.n == len(s.out.buf) || s.out.err != nil
	}
	s.tryOnce = func(fd uintptr) bool {
		s.out.try(fd)
		return true
	}
	return s
}

func (s *rawSocket) Read(buf []byte) (int, error)  { return s.in.do(s.raw.Read, s.in.try, buf) }
func (s *rawSocket) Write(buf []byte) (int, error) { return s.out.do(s.raw.Write, s.out.try, buf) }

// writeNow returns how much the socket had room for.
func (s *rawSocket) writeNow(buf []byte) (int, error) { return s.out.do(s.raw.Write, s.tryOnce, buf) }

func (c *rawCall) do(await func(func(uintptr) bool) error, try func(uintptr) bool, buf []byte) (int, error) {
	c.buf, c.n, c.err = buf, 0, nil
	closed := await(try)
	c.buf = nil
	return c.n, cmp.Or(closed, c.err)
}
