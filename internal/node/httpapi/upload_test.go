package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

func deadlineOf(req *wire.Request) time.Duration {
	return req.Deadline(math.MaxInt64, maxTimeoutMs*time.Millisecond)
}

// splitListener accepts connections on which a request's head and body are read apart, and arrive when the test says.
type splitListener struct {
	net.Listener
	headAt, bodyAt atomic.Int64
}

type splitConn struct {
	net.Conn
	listener *splitListener
	body     []byte
	arrived  int64
}

func (l *splitListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &splitConn{Conn: c, listener: l}, err
}

func (c *splitConn) Arrived() time.Duration { return time.Duration(c.arrived) }

func (c *splitConn) Read(p []byte) (int, error) {
	if len(c.body) > 0 {
		n := copy(p, c.body)
		c.body, c.arrived = c.body[n:], c.listener.bodyAt.Load()
		return n, nil
	}
	n, err := c.Conn.Read(p)
	if _, body, found := bytes.Cut(p[:n], endOfHead); found {
		c.body, c.arrived = bytes.Clone(body), c.listener.headAt.Load()
	}
	return n - len(c.body), err
}

func TestOnlyTheWaitForItsCallerIsDeductedFromARequestsTimeout(t *testing.T) {
	const s = time.Second
	// A connection serves a call directly unless it has an unusual header.
	for name, header := range map[string]string{"directly": "", "by net/http": "Connection: keep-alive, TE\r\n"} {
		t.Run(name, func(t *testing.T) {
			tcp, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			l, b := &splitListener{Listener: tcp}, &submissions{requests: make(chan *wire.Request, 1)}
			server := NewServer(Handler(b, nil))
			defer server.Close()
			go func() { _ = server.Serve(Guard(l, nil, limit.NewTenants(8, func(string) *wire.Limits { return nil }))) }()
			conn, err := net.Dial("tcp", tcp.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			responses := bufio.NewReader(conn)

			// The times count from when the request is sent. The requests share a connection.
			for _, c := range []struct {
				what                string
				head, body, timeout time.Duration
				least, most         time.Duration // that is deducted
			}{
				{"a body that came with its head", 0, 0, 9 * s, 0, 0},
				{"a slow body", 0, 8 * s, 9 * s, time.Millisecond, 8 * s},
				{"a body that waited to be read", -s, -s / 2, 9 * s, 0, 0},
				{"a body that outlasted its timeout", 0, time.Hour, 2 * s, 2*s - time.Millisecond, 2*s - time.Millisecond},
			} {
				now := clock.Now()
				l.headAt.Store(int64(now + c.head))
				l.bodyAt.Store(int64(now + c.body))
				_, _ = fmt.Fprintf(conn, "POST %sk/call/add HTTP/1.1\r\nHost: localhost\r\n%s%s: %d\r\nContent-Length: 4\r\n\r\nbody",
					actors, header, headerTimeout, c.timeout.Milliseconds()) // a failure shows in the read
				response, err := http.ReadResponse(responses, nil)
				if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
					t.Fatalf("%s got %v, %v", c.what, response, err)
				}
				req, first := <-b.requests, now+c.head
				if deducted := time.Duration(req.TimeoutFrom) - first; deducted < c.least || deducted > c.most {
					t.Errorf("%s had %v deducted, want %v to %v", c.what, deducted, c.least, c.most)
				}
				if got := deadlineOf(req) - first; got != c.timeout {
					t.Errorf("%s has its deadline %v after its first byte, want %v", c.what, got, c.timeout)
				}
			}
		})
	}
}
