//go:build linux

package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/ops/bench/testactor"
)

// order is the first line that a crowd reads. It answers each later one with its tally.
type order struct {
	Nodes    []string
	CA       string // empty without TLS
	From, To int    // the numbers of its sockets
	Boards   int
}

// tally is what a crowd has seen since it was last reset, but for Open.
type tally struct {
	Open, Gaps int
	Closes     map[int]int            // by code
	Waits      *hdrhistogram.Snapshot // of the deliveries, in µs
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, int64(10*time.Minute/time.Microsecond), 2)
}

// crowd is a process that holds many sockets, and reads them all on one thread. A goroutine for each would cost more than the nodes do.
type crowd struct {
	order
	tls     *tls.Config
	epoll   int
	dialers chan struct{}

	mu    sync.Mutex
	tally tally
	waits *hdrhistogram.Histogram
	byFD  map[int32]*listener
}

func runCrowd() (err error) {
	c := &crowd{dialers: make(chan struct{}, 128), tally: tally{Closes: map[int]int{}}, waits: newHistogram(), byFD: map[int32]*listener{}}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	if err := in.Decode(&c.order); err != nil {
		return err
	}
	if c.CA != "" {
		if c.tls, err = pki.WebTLS(c.CA); err != nil {
			return err
		}
		c.tls.ServerName = pki.ServerName
	}
	if c.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	go c.poll()
	for number := c.From; number < c.To; number++ {
		go c.connect(number)
	}
	for reset := false; err == nil && in.Decode(&reset) == nil; {
		c.mu.Lock()
		c.tally.Waits = c.waits.Export()
		if err = out.Encode(c.tally); reset {
			c.tally = tally{Open: c.tally.Open, Closes: map[int]int{}}
			c.waits.Reset()
		}
		c.mu.Unlock()
	}
	return err
}

// connect gives up after about two minutes. Each attempt goes to any node, as through a load balancer.
func (c *crowd) connect(number int) {
	for range 100 {
		c.dialers <- struct{}{}
		err := c.dial(number, c.Nodes[rand.N(len(c.Nodes))])
		if <-c.dialers; err == nil {
			return
		}
		time.Sleep(rand.N(2 * time.Second))
	}
}

func (c *crowd) dial(number int, node string) error {
	// One address has too few ports.
	dialer := net.Dialer{Timeout: 10 * time.Second, KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 15, 0, byte(1+number%250))}}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}
	tcp, err := dialer.Dial("tcp", node)
	if err != nil {
		return err
	}
	defer tcp.Close()
	_ = tcp.SetDeadline(time.Now().Add(20 * time.Second)) // it is open
	l := &listener{number: number, socket: &socket{Conn: tcp, fd: -1}, last: -1, code: 1006}
	if l.stream = l.socket; c.tls != nil {
		l.stream = tls.Client(l.socket, c.tls)
	}
	_, _ = fmt.Fprintf(l.stream, "GET /v1/namespaces/default/actors/%s/%d/connect?name=%d HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\n"+
		"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
		testactor.BoardName, number%c.Boards, number, node) // a failure shows in the read
	reader := bufio.NewReaderSize(l.stream, 1024)
	response, err := http.ReadResponse(reader, nil) //nolint:bodyclose // the connection is closed
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return errors.New(response.Status)
	}
	l.partial, _ = reader.Peek(reader.Buffered())
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	if err == nil { // the copy is unknown to Go's own poller
		_ = raw.Control(func(fd uintptr) { l.socket.fd, err = unix.Dup(int(fd)) })
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally.Open++
	c.byFD[int32(l.socket.fd)] = l
	err = unix.EpollCtl(c.epoll, unix.EPOLL_CTL_ADD, l.socket.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.socket.fd)})
	c.read(l, make([]byte, 4<<10)) // TLS may hold more than the response
	return err
}

func (c *crowd) poll() {
	events, buffer := make([]unix.EpollEvent, 256), make([]byte, 64<<10)
	for {
		n, _ := unix.EpollWait(c.epoll, events, -1) // it may be interrupted
		c.mu.Lock()
		for _, event := range events[:max(n, 0)] {
			if l := c.byFD[event.Fd]; l != nil {
				c.read(l, buffer)
			}
		}
		c.mu.Unlock()
		if n < len(events) {
			time.Sleep(time.Millisecond) // or each of the nodes' writes would pay for waking it
		}
	}
}

// listener is one WebSocket.
type listener struct {
	number  int
	socket  *socket
	stream  io.ReadWriter
	partial []byte // of a frame
	last    int    // the board's number of the last post, or -1 before its greeting
	code    int    // of its close
}

// read takes what has arrived. A listener that has been closed connects again.
func (c *crowd) read(l *listener, buffer []byte) {
	for l.socket.mayRead = true; ; {
		n, err := l.stream.Read(buffer)
		open := c.take(l, buffer[:n])
		if open && errors.Is(err, unix.EAGAIN) {
			return
		}
		if !open || err != nil {
			break
		}
	}
	delete(c.byFD, int32(l.socket.fd))
	_ = unix.Close(l.socket.fd) // which also ends its polling
	c.tally.Open--
	c.tally.Closes[l.code]++
	time.AfterFunc(rand.N(500*time.Millisecond), func() { c.connect(l.number) })
}

func (c *crowd) take(l *listener, frames []byte) (open bool) {
	const closeFrame, ping, pong, final, masked, longer = 8, 9, 10, 0x80, 0x80, 126
	if len(l.partial) > 0 {
		frames = append(l.partial, frames...)
	}
	now := time.Now().UnixMicro()
	for len(frames) >= 2 {
		head, size := 2, int(frames[1])
		if size == longer && len(frames) >= 4 {
			head, size = 4, int(binary.BigEndian.Uint16(frames[2:]))
		}
		if len(frames) < head+size {
			break
		}
		switch data := frames[head : head+size]; frames[0] &^ final {
		case closeFrame:
			l.code = int(binary.BigEndian.Uint16(data))
			_, _ = l.stream.Write([]byte{final | closeFrame, masked | 2, 0, 0, 0, 0, data[0], data[1]})
			return false
		case ping:
			_, _ = l.stream.Write([]byte{final | pong, masked, 0, 0, 0, 0}) // a failure shows in a read
		default:
			c.check(l, data, now)
		}
		frames = frames[head+size:]
	}
	l.partial = append([]byte(nil), frames...)
	return true
}

// check takes the greeting, which is the last post's number, or a post: "NUMBER call DUE PADDING".
func (c *crowd) check(l *listener, message []byte, now int64) {
	first, rest, isPost := bytes.Cut(message, []byte(" call "))
	number, err := strconv.Atoi(string(first))
	if err != nil || isPost == (l.last < 0) || isPost && number != l.last+1 {
		c.tally.Gaps++
	}
	if l.last = number; isPost && len(rest) >= 8 {
		_ = c.waits.RecordValue(now - int64(binary.BigEndian.Uint64(rest))) // no run is long enough to be out of range
	}
}

// socket lies beneath TLS. Once it has a descriptor of its own it never blocks, and makes one system call for each event.
type socket struct {
	net.Conn
	fd      int
	mayRead bool
}

func (s *socket) Read(p []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Read(p)
	}
	if !s.mayRead {
		return 0, unix.EAGAIN // TLS takes that for temporary
	}
	n, err := unix.Read(s.fd, p)
	if s.mayRead = n == len(p); n == 0 {
		return 0, io.EOF
	}
	return max(n, 0), err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Write(p)
	}
	n, err := unix.Write(s.fd, p)
	return max(n, 0), err
}
