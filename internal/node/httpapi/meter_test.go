package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAMessageThatIsNeverFinishedEndsItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := make(doorman, 2)
		way := &pipe{ResponseRecorder: httptest.NewRecorder(), handler: SocketHandler(d), hijacked: make(chan struct{})}
		conn, _, err := websocket.Dial(t.Context(), "ws://localhost"+actors+"k/connect", &websocket.DialOptions{ //nolint:bodyclose // there is none
			HTTPClient: &http.Client{Transport: way},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.CloseNow() }()
		<-d
		conn.CloseRead(t.Context()) // which answers pings
		message, err := conn.Writer(t.Context(), websocket.MessageBinary)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = message.Write(make([]byte, 10<<10))
		if time.Sleep(maxMessageTime - time.Second); len(d) > 0 {
			t.Fatal("it is dropped before its time")
		}
		if time.Sleep(2 * time.Second); len(d) == 0 {
			t.Fatal("it is kept")
		}
	})
}

// tenantsMeter returns the meter of a connection that has shown a token, whose account has so much room.
func tenantsMeter(room int64) *meter {
	m := &meter{open: context.Background()}
	m.tenant.Store(limit.NewAccount(limit.NewPool(room), limit.NewBudget(1)))
	return m
}

func TestUnfinishedPayloadsShareTheirNamespacesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, large := tenantsMeter(2*wire.MaxBody), strings.Repeat("x", wire.MaxBody)
		read := func(r io.Reader) error {
			data, reserved, err := readPayload(m, r, wire.MaxBody)
			if m.account().Release(reserved); err == nil && !strings.HasPrefix(large, string(data)) {
				t.Error("it was garbled")
			}
			return err
		}
		stalled, sender := io.Pipe()
		for range 2 {
			go func() { _ = read(io.MultiReader(strings.NewReader(large[:2*limit.Small]), stalled)) }()
		}
		time.Sleep(time.Second)
		if err := read(strings.NewReader(large[:limit.Small])); err != nil {
			t.Errorf("a small one: %v", err)
		}
		if err := read(strings.NewReader(large)); err != errNoRoom { //nolint:errorlint // it is not wrapped
			t.Errorf("a third large one: %v", err)
		}
		time.AfterFunc(time.Second, func() { sender.CloseWithError(io.ErrUnexpectedEOF) })
		for range 3 {
			if err := read(strings.NewReader(large)); err != nil {
				t.Errorf("once the others had gone: %v", err)
			}
		}
	})
}

func TestABodyThatFindsNoRoomIsRefusedInTime(t *testing.T) {
	knownbug.Expect(t, "large-calls-crowd-out-work", "it was refused after")
	var waited time.Duration
	synctest.Test(t, func(*testing.T) {
		m, began := tenantsMeter(wire.MaxBody), time.Now()
		m.account().TryReserve(wire.MaxBody)
		_, _, _ = readPayload(m, strings.NewReader(strings.Repeat("x", 2*limit.Small)), wire.MaxBody) // it finds no room
		waited = time.Since(began)
	})
	if waited >= maxTimeoutMs*time.Millisecond {
		t.Errorf("it was refused after %v", waited)
	}
}

func TestMessagesThatWaitForTheirActorShareThatRoomToo(t *testing.T) {
	const room, size = 1 << 20, 1 << 10
	m, waiting := tenantsMeter(room), 0
	var all []*socket
	for range 10 {
		s := newSocket(nil)
		s.meter, all = m, append(all, s)
		for s.unhandled < maxUnhandled && s.readAhead(size) {
			s.unhandled += size + inOverhead
		}
		waiting += s.unhandled - limit.Small
	}
	if waiting > room {
		t.Errorf("%d bytes wait", waiting)
	}
	for all[0].unhandled > 0 {
		all[0].Handled(size)
	}
	for _, s := range all[1:] {
		s.end()
		s.Dropped()
	}
	if !m.account().TryReserve(1) || !m.account().TryReserve(room-1) {
		t.Error("messages that were handled or dropped still count")
	}
}

func serveGuarded(t *testing.T) net.Conn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(Handler(new(backend), nil))
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(Guard(l, nil, limit.NewTenants(8, func(string) *wire.Limits { return nil }))) }()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func statusOf(t *testing.T, responses *bufio.Reader) int {
	response, err := http.ReadResponse(responses, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestStrangersLargeHeadersShareOneBound(t *testing.T) {
	var headers strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&headers, "h%d:\r\n", i)
	}
	conn := serveGuarded(t)
	responses := bufio.NewReader(conn)
	ask := func(headers string) int {
		_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"+headers+"\r\n") // a failure shows in the read
		return statusOf(t, responses)
	}
	if status := ask(headers.String()); status != http.StatusOK {
		t.Fatalf("with room, large headers got %d", status)
	}
	if status := ask(""); status != http.StatusOK { // after which the first request has surely given back its room
		t.Fatalf("got %d", status)
	}
	others := limit.Strangers().Enter(conn, 0, time.Second)
	defer others.Leave()
	for others.Account().TryReserve(4 << 10) {
		defer others.Account().Release(4 << 10)
	}
	if small, large := ask(""), ask(headers.String()); small != http.StatusOK || large != http.StatusTooManyRequests {
		t.Errorf("with no room, small headers got %d and large ones %d", small, large)
	}
}

// A slow machine can only make this take longer, and so cannot fail it.
func TestRequestsWithNoTokenAreHeldToTheirBudget(t *testing.T) {
	const span = 300 * time.Millisecond
	count := int(span * time.Duration(runtime.GOMAXPROCS(0)) / 4 / limit.RefusalPrice)
	conn, began := serveGuarded(t), time.Now()
	go func() {
		_, _ = io.WriteString(conn, strings.Repeat("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", count))
	}()
	responses := bufio.NewReader(conn)
	for range count {
		if status := statusOf(t, responses); status != http.StatusOK {
			t.Fatalf("got %d", status)
		}
	}
	if took := time.Since(began); took < span*3/4 {
		t.Errorf("%d requests took only %v", count, took)
	}
}

// onePipe is a listener that accepts what is put in it.
type onePipe chan net.Conn

func (l onePipe) Close() error   { close(l); return nil }
func (l onePipe) Addr() net.Addr { return new(net.TCPAddr) }

func (l onePipe) Accept() (net.Conn, error) {
	c, ok := <-l
	if !ok {
		return nil, net.ErrClosed
	}
	return c, nil
}

// The clock is simulated, so all the time that passes is spent waiting for the account.
func TestAnHonestMessageIsNotChargedAsWaste(t *testing.T) {
	for _, size := range []int{wire.MaxPost, limit.Small, 3 << 10, 100} {
		synctest.Test(t, func(t *testing.T) {
			const count = 20
			near, far := net.Pipe()
			m := tenantsMeter(8 * wire.MaxPost)
			m.Conn, m.closed = far, func() {}
			c := &conn{Conn: m, meter: m, tenants: limit.NewTenants(8, func(string) *wire.Limits { return nil })}
			c.caller.Store(new(limit.Caller))
			_ = c.tenants.Connect(limit.Caller{}, nil) // there is room

			done, listener := make(chan struct{}), make(onePipe, 1)
			server := NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer close(done)
				conn, err := accept(w, r, protocolAccepted)
				if err != nil {
					t.Error(err)
					return
				}
				defer conn.Close()
				s := &socket{meter: m}
				for range count {
					_, data, reserved, err := s.readMessage(func() {}, conn)
					if m.account().Release(reserved); len(data) != size {
						t.Errorf("%d bytes came of %d: %v", len(data), size, err)
					}
				}
			}))
			defer server.Close()
			listener <- c
			go func() { _ = server.Serve(listener) }()

			transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
			client, _, err := websocket.Dial(t.Context(), "ws://localhost", &websocket.DialOptions{ //nolint:bodyclose // there is none
				HTTPClient: &http.Client{Transport: transport},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = client.CloseNow() }()
			began := time.Now()
			for range count {
				_ = client.Write(t.Context(), websocket.MessageBinary, make([]byte, size)) // a failure shows in the read
			}
			<-done
			if waited := time.Since(began); waited > 2*count*time.Duration(size)*limit.BulkBytePrice {
				t.Errorf("%d messages of %d bytes waited %v", count, size, waited)
			}
		})
	}
}

func TestABodyInOneChunkIsNotChargedAsWaste(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		m := tenantsMeter(8 * wire.MaxBody)
		m.Conn = far
		c := &conn{Conn: m, meter: m}
		c.handling.Store(true)
		go func() {
			defer near.Close()
			for record := range slices.Chunk(fmt.Appendf(nil, "%x\r\n%s\r\n0\r\n", wire.MaxBody, make([]byte, wire.MaxBody)), 16<<10) {
				_, _ = near.Write(record) // a failure shows in the read
			}
		}()
		began := time.Now()
		data, _, err := readPayload(m, httputil.NewChunkedReader(c), wire.MaxBody)
		if waited := time.Since(began); len(data) != wire.MaxBody || waited > 0 {
			t.Errorf("%d bytes waited %v: %v", len(data), waited, err)
		}
	})
}

func TestANewConnectionThatHasWaitedTooLongIsRefused(t *testing.T) {
	caller, raw := net.Pipe()
	defer caller.Close()
	m := newMeter(raw, false)
	m.stranger.Load().Leave()
	m.stranger.Store(limit.Strangers().Enter(raw, time.Hour, time.Millisecond)) // which it can never pay
	defer m.stranger.Load().Leave()
	go func() { _, _ = m.Read(make([]byte, 100)) }()
	_, _ = io.WriteString(caller, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n") // a failure shows in the read
	if status := statusOf(t, bufio.NewReader(caller)); status != http.StatusTooManyRequests {
		t.Errorf("got %d", status)
	}
}

func TestAClosedSocketIsChargedUntilTheGatewayLetsGo(t *testing.T) {
	const room = 1 << 20
	connections := 0
	s := newSocket(nil)
	s.meter = tenantsMeter(room)
	s.linger = func() func() {
		connections++
		return func() { connections-- }
	}
	account := s.meter.account()
	account.TryReserve(room)
	s.accept(received{data: make([]byte, room), reserved: room}, make(doorman, 1))
	if s.end(); !account.Tight() || connections != 1 {
		t.Fatalf("a closed socket is free of charge: its message counts: %v; connections: %d", account.Tight(), connections)
	}
	if s.Dropped(); account.Tight() || connections != 1 {
		t.Fatalf("once its message is dropped, that counts: %v; connections: %d", account.Tight(), connections)
	}
	if s.Ended(); connections != 0 {
		t.Fatalf("%d connections count after its end", connections)
	}
}
