package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/wire"
)

// datedListener accepts connections whose bytes arrive at whatever time the test says.
type datedListener struct {
	net.Listener
	arrived atomic.Int64
}

type datedConn struct {
	net.Conn
	listener *datedListener
}

func (l *datedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return datedConn{c, l}, err
}

func (c datedConn) Arrived() time.Duration { return time.Duration(c.listener.arrived.Load()) }

// submissions is a backend that hands each request to the test.
type submissions struct {
	backend
	requests chan *wire.Request
}

func (s *submissions) Submit(req *wire.Request, _ gateway.Presence, done func(*wire.Reply)) {
	s.requests <- req
	done(new(wire.Reply))
}

func TestATimeoutCountsFromTheFirstByteOfItsRequest(t *testing.T) {
	ca := pkitest.New(t)
	for name, config := range map[string]*tls.Config{"http": nil, "https": ca.Node("dc", "node")} {
		t.Run(name, func(t *testing.T) {
			tcp, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			l, b := &datedListener{Listener: tcp}, &submissions{requests: make(chan *wire.Request, 1)}
			server := NewServer(Handler(b, nil))
			defer server.Close()
			go func() {
				_ = server.Serve(Guard(l, config, limit.NewTenants(8, func(string) *wire.Limits { return nil })))
			}()
			conn, err := net.Dial("tcp", tcp.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if config != nil {
				conn = tls.Client(conn, ca.Client())
			}
			responses := bufio.NewReader(conn)
			send := func(arrived time.Duration, text string) (status int) {
				l.arrived.Store(int64(arrived))
				_, _ = io.WriteString(conn, text) // a failure shows in the read
				response, err := http.ReadResponse(responses, nil)
				if err != nil {
					t.Fatal(err)
				}
				defer response.Body.Close()
				return response.StatusCode
			}
			head := func(path, headers string) string {
				return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\n%s\r\n", path, headers)
			}

			// The second request shares the connection of the first. Their times lie ahead, so that neither is ever too old.
			for _, first := range []time.Duration{clock.Now() + time.Hour, clock.Now() + 2*time.Hour} {
				send(first, head(actors+"k/call/add", "Content-Length: 4\r\nExpect: 100-continue\r\n"))
				if status := send(first+time.Second, "body"); status != http.StatusOK {
					t.Fatalf("got %d", status)
				}
				if got := deadlineOf(<-b.requests) - maxTimeoutMs*time.Millisecond; got != first {
					t.Errorf("the timeout counts from %v, want %v", got, first)
				}
			}
			if status := send(clock.Now()-wire.MaxTimeout, head(DeclareLostPath, "")); status != http.StatusGatewayTimeout {
				t.Errorf("an operator's abandoned request got %d", status)
			}
		})
	}
}

// Some clients send an empty line after the body of a POST. Their next request may come minutes later.
func TestAnEmptyLineBetweenRequestsStartsNoTimeout(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	l := new(datedListener)
	c := &conn{Conn: far, socket: datedConn{listener: l}}
	for i, text := range []string{"\r\n", "\r\nPOST", " /"} {
		l.arrived.Store(int64(i + 1))
		go func() { _, _ = io.WriteString(near, text) }() // a failure shows in the read
		if _, err := c.Read(make([]byte, 64)); err != nil {
			t.Fatal(err)
		}
	}
	if got := c.firstByte.Load(); got != 2 {
		t.Errorf("the timeout counts from read %d, want 2", got)
	}
}

// unreadConn reports each write when it begins, and blocks it until the test lets it go.
type unreadConn struct {
	net.Conn
	writing, read chan struct{}
}

func (c unreadConn) Write(p []byte) (int, error) {
	c.writing <- struct{}{}
	<-c.read
	return len(p), nil
}

func TestUnreadResponsesAreBoundedForEachNamespace(t *testing.T) {
	peer := unreadConn{writing: make(chan struct{}), read: make(chan struct{})}
	var writers sync.WaitGroup
	kept := func(namespace string, response []byte) bool {
		c := &conn{Conn: peer, meter: tenantsMeter(0)}
		c.caller.Store(&limit.Caller{Party: limit.Party{Namespace: namespace}})
		c.handling.Store(true)
		ended := make(chan struct{})
		writers.Go(func() { _, _ = c.Write(response); close(ended) })
		select {
		case <-peer.writing:
			return true
		case <-ended:
			return false
		}
	}
	share, large := limit.SendsOf(limit.Party{Namespace: "deaf"}), make([]byte, wire.MaxBody)
	for held := int64(0); kept("deaf", large); held += wire.MaxBody {
		if held > share.PoolSize() {
			t.Fatal("one namespace's unread responses exceed the pool")
		}
	}
	if !kept("deaf", large[:limit.Small]) || !kept("other", large) {
		t.Error("a small response, or another namespace's, was refused")
	}
	close(peer.read)
	writers.Wait()
	if share.Held() != 0 {
		t.Errorf("%d bytes are still charged", share.Held())
	}
}
