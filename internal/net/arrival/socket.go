package arrival

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"berth.dev/berth/internal/base/clock"
)

// Once the accept backlog has stood for this long, connections whose callers have hung up are closed unread. Serving them
// would keep the backlog long enough for the next callers to give up too, and it would never drain.
const longBacklog = time.Second

// Listen returns a listener whose connections are *Conn. Only one goroutine may accept from it.
func Listen(l *net.TCPListener) net.Listener {
	watched := &listener{TCPListener: l, stalls: process(), emptyAt: clock.Now()}
	listeners.Store(watched, nil)
	return watched
}

// listeners holds every *listener that is open.
var listeners sync.Map

// interruptListeners follows a stall, and makes each Accept look at its backlog again. An idle listener would otherwise
// charge the stall to the next connection, however much later that came.
func interruptListeners() {
	for key := range listeners.Range {
		_ = key.(*listener).SetDeadline(time.Unix(1, 0)) // it fails only for one that has been closed
	}
}

type listener struct {
	*net.TCPListener
	stalls  *detector
	emptyAt time.Duration // when the accept backlog was last seen empty
}

// Accept gives a connection the time at which the backlog was last empty, since its first bytes may have waited there.
func (l *listener) Accept() (net.Conn, error) {
	backlog, err := l.SyscallConn()
	if err != nil {
		return nil, err
	}
	for {
		// This precedes the look at the backlog, so that it cancels no interruption for a stall that ends after that look.
		if err := l.SetDeadline(time.Time{}); err != nil {
			return nil, err
		}
		before, empty := clock.Now(), isEmpty(backlog)
		if empty {
			l.emptyAt = before
		}
		conn, err := l.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if empty { // it stayed empty until this connection came, so the wait for that must not count as a standing backlog
			l.emptyAt = l.stalls.earliest(l.emptyAt, clock.Now())
		}
		if before-l.emptyAt >= longBacklog && hasHungUp(conn) {
			_ = conn.Close() // there is nobody to tell of a failure
			continue
		}
		return newConn(conn, l.stalls, l.emptyAt)
	}
}

// Close implements net.Listener.
func (l *listener) Close() error {
	listeners.Delete(l)
	return l.TCPListener.Close()
}

// Conn is a TCP connection that knows when the bytes of its last Read arrived.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	stalls  *detector
	emptyAt atomic.Int64 // when the socket was last seen empty
	arrived atomic.Int64
	onFull  func(full bool) // may be nil
}

// open holds every *Conn that is still watched.
var open sync.Map

func newConn(tcp *net.TCPConn, stalls *detector, emptyAt time.Duration) (net.Conn, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	c := &Conn{Conn: tcp, raw: raw, stalls: stalls}
	c.emptyAt.Store(int64(emptyAt))
	open.Store(c, nil)
	return c, nil
}

// Adopt returns a Conn, which is not watched, for a connection that another listener has accepted.
func Adopt(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	return &Conn{Conn: tcp, raw: raw, stalls: process()}, err
}

// Arrived returns the earliest time at which the bytes of the last Read may have reached this machine.
func (c *Conn) Arrived() time.Duration { return time.Duration(c.arrived.Load()) }

// Read makes the system call itself, because it must load emptyAt just before that call. A value loaded before the wait
// would be out of date, and one loaded afterwards could come from a check that found the socket empty thanks to this read.
func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	var (
		n       int
		readErr error
	)
	err := c.raw.Read(func(fd uintptr) (done bool) {
		emptyAt, before := time.Duration(c.emptyAt.Load()), clock.Now()
		n, readErr = read(int(fd), p)
		if n > 0 {
			c.arrived.Store(int64(c.stalls.earliest(emptyAt, clock.Now())))
		}
		if n < len(p) {
			c.emptyAt.Store(int64(before))
		}
		return !errors.Is(readErr, syscall.EAGAIN)
	})
	switch {
	case err != nil:
		return 0, c.readError(errors.Unwrap(err)) // a deadline, or a close
	case readErr != nil:
		return 0, c.readError(os.NewSyscallError("read", readErr))
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func read(fd int, p []byte) (int, error) {
	for {
		n, err := readNow(fd, p)
		if !errors.Is(err, syscall.EINTR) {
			return n, err
		}
	}
}

// OnFull has a function called with true before a Write waits for room, and with false afterwards. No Write may be under way.
func (c *Conn) OnFull(tell func(full bool)) { c.onFull = tell }

// Write makes one attempt of its own, and leaves whatever that does not send, and any error, to package net.
func (c *Conn) Write(p []byte) (int, error) {
	sent := 0
	if len(p) > 0 {
		_ = c.raw.Write(func(fd uintptr) (done bool) {
			n, _ := writeNow(int(fd), p)
			sent = max(n, 0)
			return true
		})
	}
	if sent == len(p) {
		return sent, nil
	}
	if c.onFull != nil {
		c.onFull(true)
		defer c.onFull(false)
	}
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

// readError has the form that package net gives a failed read, which net/http looks for.
func (c *Conn) readError(cause error) error {
	return &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// Control calls a function with the socket's descriptor, unless it has been closed.
func (c *Conn) Control(use func(fd int)) error {
	return c.raw.Control(func(fd uintptr) { use(int(fd)) })
}

// CloseWrite shuts down the sending side.
func (c *Conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// SeemsGone reports whether the peer will send no more.
func (c *Conn) SeemsGone() bool { return hasHungUp(c.Conn.(*net.TCPConn)) }

// Sending is the function of that name, for this connection.
func (c *Conn) Sending() (acknowledged uint64, waiting bool) { return Sending(c.Conn) }

// Unwatch stops the checks of a connection whose arrival times no longer matter.
func (c *Conn) Unwatch() { open.Delete(c) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.Unwatch()
	return c.Conn.Close()
}

// checkOpenSockets follows a stall. It finds the connections on which nothing arrived meanwhile, so that their next
// request is not charged for it.
func checkOpenSockets() {
	for key := range open.Range {
		c, before := key.(*Conn), clock.Now()
		if isEmpty(c.raw) {
			c.emptyAt.Store(int64(before))
		}
	}
}

// isEmpty reports whether a socket certainly has nothing to read or accept.
func isEmpty(socket syscall.RawConn) bool {
	events, ok := poll(socket, unix.POLLIN)
	return ok && events == 0
}

func hasHungUp(conn *net.TCPConn) bool {
	socket, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	events, _ := poll(socket, peerClosed)
	return events != 0
}

// poll returns which of the events, or of a hang-up or an error, a socket has now.
func poll(socket syscall.RawConn, events int16) (found int16, ok bool) {
	_ = socket.Control(func(fd uintptr) { // it fails only for a socket that has been closed
		for {
			fds := []unix.PollFd{{Fd: int32(fd), Events: events}}
			_, err := unix.Poll(fds, 0)
			if !errors.Is(err, syscall.EINTR) {
				found, ok = fds[0].Revents, err == nil
				return
			}
		}
	})
	return found, ok
}
