package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/arrival"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// maxHeaders bounds a request's line and headers. The longest key, query and token take about a third of it.
const maxHeaders = 64 << 10

// NewServer returns a server that no slow sender or reader holds for long. It must serve a listener from Guard.
func NewServer(h http.Handler) *http.Server {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := connOf(r)
			c.handling.Store(true)
			if c.lengths.ambiguous(r) {
				setHeader(w, "Connection", "close")
			}
			h.ServeHTTP(w, r)
		}),
		ConnState: func(c net.Conn, state http.ConnState) {
			c.(*conn).enter(state)
		},
		DisableGeneralOptionsHandler: true,

		MaxHeaderBytes:    maxHeaders,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       2 * time.Minute,
	}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		ctx = context.WithValue(ctx, connKey{}, c)
		blank := &http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1}
		c.(*conn).direct = direct{server: server, blank: blank.WithContext(ctx)}
		return ctx
	}
	return server
}

// Guard counts a listener's connections: as strangers' at first, and then as those of whoever last used them, while that token is good.
// It puts them under TLS if there is a config, and notes when each request reached this machine.
func Guard(l net.Listener, config *tls.Config, tenants *limit.Tenants) net.Listener {
	if tcp, ok := l.(*net.TCPListener); ok {
		l = arrival.Listen(tcp)
	}
	return &guard{Listener: l, config: config, tenants: tenants}
}

type guard struct {
	net.Listener
	config  *tls.Config
	tenants *limit.Tenants
}

func (g *guard) Accept() (net.Conn, error) {
	raw, err := g.Listener.Accept()
	if err != nil {
		return nil, err
	}
	m := newMeter(raw, g.config != nil)
	c := &conn{Conn: m, meter: m, tenants: g.tenants}
	c.socket, _ = raw.(timedSocket)
	if g.config != nil {
		c.Conn = tls.Server(m, g.config)
	}
	return c, nil
}

// timedSocket knows when the bytes that were last read from it reached this machine.
type timedSocket interface{ Arrived() time.Duration }

// conn lies between net/http and TLS, so the first request's deadline covers the handshake.
type conn struct {
	net.Conn
	tenants  *limit.Tenants
	meter    *meter
	handling atomic.Bool                // otherwise whatever is written is net/http's own
	cut      atomic.Pointer[wire.Error] // the refusal for the current request, if a read of it has failed

	socket    timedSocket  // nil if the listener's connections cannot tell
	firstByte atomic.Int64 // when that of the current request arrived, or 0 if nothing has been read since the last
	upload    atomic.Int64 // how long reads have waited since then for the caller to send the rest

	mu        sync.Mutex
	caller    atomic.Pointer[limit.Caller] // written under mu
	token     atomic.Pointer[auth.Pass]    // written under mu: the last that it was admitted with
	watch     *auth.Watch                  // of that, while it counts as a caller's and is no WebSocket
	upgrading bool                         // the current request may make it one
	headers   headers                      // of the current request
	closed    bool

	lengths     lengthHeaders
	direct      direct
	calling     bool        // under mu: a call is being served directly
	closeWanted atomic.Bool // it is to close after that
}

type connKey struct{}

func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

func (c *conn) enter(state http.ConnState) {
	if state == http.StateIdle {
		c.direct.framing.idle()
		c.betweenRequests()
	}
	if state == http.StateHijacked {
		c.lengths.upgraded.Store(true)
		c.meter.upgraded.Store(true)
		c.direct = direct{framing: framing{lost: true}} // or it would keep the start of the messages, as a request's head
		c.mu.Lock()
		c.unwatch() // a WebSocket has a watch of its own, which follows its new tokens
		c.mu.Unlock()
	}
	if socket, ok := c.socket.(*arrival.Conn); ok && state == http.StateHijacked {
		socket.Unwatch() // a WebSocket's messages have no deadlines
	}
}

func (c *conn) betweenRequests() {
	c.handling.Store(false)
	c.firstByte.Store(0)
	c.cut.Store(nil) // net/http ends its watch for a close by making that read time out
	c.upload.Store(0)
	c.mu.Lock()
	c.upgrading = false
	if c.caller.Load() == nil { // see lapse; no sooner, since a request gives memory back to the account that it took it from
		c.meter.tenant.Store(nil)
	}
	c.headers.release()
	c.mu.Unlock()
}

// arrivalOf returns when a request began to arrive at this machine, or 0 if that is unknown.
//
// Its last byte would not do. A body that is larger than the socket's buffer goes on arriving after a frozen node thaws,
// even if its caller has long since closed the connection.
func arrivalOf(r *http.Request) time.Duration {
	c := connOf(r)
	if c == nil || c.socket == nil {
		return 0
	}
	if first := c.firstByte.Load(); first != 0 {
		return time.Duration(first)
	}
	return c.socket.Arrived() // it was pipelined, and read together with the request before
}

// presenceOf returns nil if the request's connection cannot tell.
func presenceOf(r *http.Request) (presence gateway.Presence) {
	if c := connOf(r); c != nil {
		presence, _ = c.socket.(gateway.Presence)
	}
	return presence
}

// deductUpload is for a request that has been read whole.
func deductUpload(r *http.Request, req *wire.Request) {
	if c := connOf(r); c != nil {
		req.DeductUpload(time.Duration(c.upload.Load()), maxTimeoutMs*time.Millisecond)
	}
}

// abandoned reports whether a request has waited for longer than any may take.
func abandoned(r *http.Request) bool {
	arrived := arrivalOf(r)
	return arrived != 0 && clock.Now()-arrived >= wire.MaxTimeout
}

// charge counts a request's connection as a caller's, or else refuses the request.
func charge(w http.ResponseWriter, r *http.Request, gate *auth.Gate, token *auth.Pass, route *route) *wire.Error {
	c, upgrading := connOf(r), route.upgrades && wantsSocket(r)
	if c == nil { // the handler is not under NewServer
		return nil
	}
	if c.token.Load() == token && !upgrading {
		return nil
	}
	caller := token.Caller(false)
	caller.Operators = route.need&(auth.Operate|auth.Scrape) != 0
	err := c.pass(gate, token, caller, upgrading)
	if err != nil {
		setHeader(w, "Connection", "close")
	}
	return err
}

func (c *conn) pass(gate *auth.Gate, token *auth.Pass, to limit.Caller, upgrading bool) *wire.Error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return wire.Errorf(wire.CodeUnavailable, "the connection has closed")
	}
	if last := c.caller.Load(); last == nil || *last != to {
		if err := c.tenants.Connect(to, last); err != nil {
			return err
		}
		c.caller.Store(&to)
		c.meter.tenant.Store(limit.AccountFor(to))
		if last == nil {
			c.meter.stranger.Load().Leave()
		}
	}
	c.token.Store(token)
	c.upgrading = upgrading
	if c.watch == nil {
		c.startWatch(gate)
	} else {
		c.watch.Follow(token)
	}
	return nil
}

// startWatch needs c.mu.
func (c *conn) startWatch(gate *auth.Gate) {
	c.watch = gate.Watch(c.token.Load(), "", func(*wire.Error) { go c.lapse(gate) })
}

// unwatch needs c.mu.
func (c *conn) unwatch() {
	if c.watch != nil {
		c.watch.Stop()
		c.watch = nil
	}
}

// lapse makes a connection a stranger's again, because its last token is no longer good. Otherwise a revoked subject could keep
// all its namespace's connections. It is not closed, since a proxy or a client with a new token may be sending on it just now.
func (c *conn) lapse(gate *auth.Gate) {
	stranger := limit.Strangers().Enter(c.meter.Conn, 0, maxStrangersWait) // which may sleep
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.watch == nil: // it has closed, or become a WebSocket
		stranger.Leave()
	case c.upgrading || gate.Lapsed(c.token.Load(), "", time.Now()) == nil: // or it has shown another token meanwhile
		stranger.Leave()
		c.startWatch(gate)
	default:
		c.release()
		c.meter.stranger.Store(stranger)
	}
}

func (c *conn) release() {
	c.unwatch()
	c.token.Store(nil)
	if last := c.caller.Swap(nil); last != nil {
		c.tenants.Disconnect(*last)
	} else {
		c.meter.stranger.Load().Leave()
	}
}

func (c *conn) Close() error {
	c.mu.Lock()
	later := c.putOffClose()
	if later {
		c.mu.Unlock()
		return nil
	}
	c.closed = true
	c.release()
	c.headers.release()
	c.mu.Unlock()
	c.meter.closed()
	return c.Conn.Close()
}

// CloseWrite lets net/http get a refusal across to a caller who is still sending.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// readText reads above TLS, and charges for what it reads.
func (c *conn) readText(p []byte) (int, error) {
	if !c.meter.payForWaste() {
		return 0, io.EOF
	}
	n, err := c.readTimed(p)
	c.meter.wasted(n)
	if err != nil && !c.meter.upgraded.Load() {
		c.cut.Store(cutShort(err))
	}
	// An empty line may follow a body. It is no part of the next request, which would otherwise be charged for the idle time.
	if c.socket != nil && len(bytes.TrimLeft(p[:n], "\r\n")) > 0 {
		first := c.firstByte.CompareAndSwap(0, int64(c.socket.Arrived()))
		if first {
			loop.AwaitTurn()
		}
	}
	if n > 0 && !c.handling.Load() && !c.roomForHeaders(p[:n]) {
		writeProblem(c.Conn, wire.Errorf(wire.CodeOverloaded, "the node has no room for more requests with large headers"))
		_ = c.Close() // or net/http would go on to parse what it has, and answer that too
		return 0, io.EOF
	}
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		writeProblem(plain.Conn, badRequest("this port serves only HTTPS"))
		err = io.EOF
	}
	return n, err
}

// cutShort returns the refusal for a request that stopped arriving. The network or this node may be at fault, so it is retryable.
// The errors of net/http would not show that: it drops that of the read, and takes half a line for a malformed one.
func cutShort(err error) *wire.Error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return &wire.Error{Code: wire.CodeTimeout, Detail: "the request did not arrive in time"}
	}
	return &wire.Error{Code: wire.CodeUnavailable, Detail: "the connection ended before the whole request had arrived"}
}

// readTimed adds to the upload how long a read in the middle of a request waits for its bytes to arrive.
// That leaves out a stall of this process, and whatever the request waits for between reads: its turn, memory or CPU time.
func (c *conn) readTimed(p []byte) (int, error) {
	if c.firstByte.Load() == 0 {
		return c.Conn.Read(p)
	}
	began := clock.Now()
	n, err := c.Conn.Read(p)
	c.upload.Add(int64(max(0, c.socket.Arrived()-began)))
	return n, err
}

// roomForHeaders charges for text that net/http is about to parse, if the request's headers have become large.
func (c *conn) roomForHeaders(text []byte) bool {
	c.mu.Lock()
	room := !c.closed && c.headers.add(c.meter, text)
	large := c.headers.reserved > 0
	c.mu.Unlock()
	return room && (!large || c.meter.pay(time.Duration(len(text))*limit.ParsedBytePrice))
}

// Write puts a problem in place of the plain text with which net/http refuses what it cannot parse. It has no hook for that.
func (c *conn) Write(p []byte) (int, error) {
	if c.handling.Load() {
		if c.meter.tenant.Load() == nil && !c.meter.pay(time.Duration(len(p))*limit.BulkBytePrice) { // such as the console's files
			return 0, net.ErrClosed
		}
		return c.writeResponse(p)
	}
	why := c.cut.Load()
	if why == nil {
		why = badRequest("the request is not well-formed HTTP/1.1; in a path, each %% must be followed by two hexadecimal digits")
	}
	if own, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(p)), nil); err == nil {
		if _ = own.Body.Close(); own.StatusCode == http.StatusRequestHeaderFieldsTooLarge {
			why = wire.Errorf(wire.CodeTooLarge, "the request's line and headers exceed %d bytes", maxHeaders)
		}
	}
	writeProblem(c.Conn, why)
	return len(p), nil
}

var errUnreadResponses = errors.New("too many of the namespace's responses are waiting to be read")

// writeResponse charges a large write to the caller's namespace for as long as it lasts. Otherwise each of thousands of
// connections could make the node keep a reply of 1 MiB, by not reading it. After an error the server closes the connection.
// A WebSocket's messages are counted in its backlog instead.
func (c *conn) writeResponse(p []byte) (int, error) {
	caller := c.caller.Load()
	if len(p) <= limit.Small || caller == nil || c.meter.upgraded.Load() {
		return c.Conn.Write(p)
	}
	share := limit.SendsOf(caller.Party)
	charged := share.TakeAtLeastOnce(len(p))
	if !charged {
		return 0, errUnreadResponses
	}
	defer share.Return(len(p))
	return c.Conn.Write(p)
}

func writeProblem(c net.Conn, why *wire.Error) {
	p := problemOf(why)
	body := marshal(p)
	_ = c.SetWriteDeadline(time.Now().Add(time.Second)) // a failure of either means that the caller has gone
	_, _ = fmt.Fprintf(c, "HTTP/1.1 %d %s\r\nContent-Type: application/problem+json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		p.Status, p.Title, len(body), body)
}
