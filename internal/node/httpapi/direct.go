package httpapi

// Most of what a call over HTTP cost was net/http's work for each request: a goroutine that watches for a close, five
// deadlines, a context, and copies of the headers. A call needs none of that. So while net/http waits for a connection's
// next request, the connection serves plain calls directly, with the same handler. The first request, and any that is in
// any way unusual, goes to net/http unchanged. journal/http-calls.md has the measurements.

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/net/limit"
)

// renewDeadlines is how often a connection that serves calls directly moves its deadlines. They may come this much early.
const renewDeadlines = time.Second

// closing counts the connections that have been told to close, and will once they have answered a call.
var closing atomic.Int64

// Closing reports whether any connection still has a call to answer before it closes. A server's Shutdown does not wait for those.
func Closing() bool { return closing.Load() > 0 }

// direct is a connection's state for serving calls itself. It belongs to whoever reads the connection.
type direct struct {
	server    *http.Server
	blank     *http.Request // with the connection's context
	framing   framing
	renewedAt time.Duration // 0 after anything else has set a deadline
}

// Read gives net/http all that the connection does not serve itself.
func (c *conn) Read(p []byte) (int, error) {
	for {
		n, err := c.readText(p)
		if err == nil && c.direct.framing.between() {
			served, keepAlive := c.serveDirectly(p[:n])
			if served && keepAlive {
				continue
			}
			if served {
				return 0, io.EOF
			}
			c.direct.renewedAt = 0
			c.lengths.forget()
		}
		c.lengths.gave(p[:n])
		c.direct.framing.gave(p[:n])
		return n, err
	}
}

// serveDirectly serves the request that text starts, if that is a plain call and text holds all its head and nothing of the next.
func (c *conn) serveDirectly(text []byte) (served, keepAlive bool) {
	x := directCalls.Get().(*directCall)
	defer x.recycle()
	parsed := x.parse(c, text)
	if !parsed {
		return false, false
	}
	open := c.beginCall()
	if !open {
		return true, false
	}
	defer c.endCall()
	loop.Arrived(1) // the loop batches its writes to hosts only once it knows that it is busy

	c.direct.server.Handler.ServeHTTP(x, &x.request)
	keepAlive = x.body.discard() && !x.closes && !c.closeWanted.Load()
	c.renewDeadlines()
	_, err := c.Write(x.finish(keepAlive))
	c.betweenRequests()
	return true, keepAlive && err == nil
}

// beginCall puts off any Close until endCall. To net/http the connection is idle, so a server that is stopping closes it at once.
func (c *conn) beginCall() (open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calling = !c.closed
	return c.calling
}

func (c *conn) endCall() {
	c.mu.Lock()
	c.calling = false
	c.mu.Unlock()
	wanted := c.closeWanted.Swap(false)
	if wanted {
		_ = c.Close() // there is nobody to tell
		closing.Add(-1)
	}
}

// putOffClose reports whether a call is being served, after which the connection will close. It needs c.mu.
func (c *conn) putOffClose() bool {
	if c.calling && !c.closeWanted.Load() {
		c.closeWanted.Store(true)
		closing.Add(1)
	}
	return c.calling
}

// renewDeadlines bounds the write of a response, and the wait for the next request.
func (c *conn) renewDeadlines() {
	d, now := &c.direct, clock.Now()
	if d.renewedAt != 0 && now-d.renewedAt < renewDeadlines {
		return
	}
	d.renewedAt = now
	// These fail only on a closed connection, and then so does the write.
	_ = c.SetWriteDeadline(time.Now().Add(d.server.WriteTimeout))
	_ = c.SetReadDeadline(time.Now().Add(d.server.IdleTimeout))
}

// directCall is one request that is served directly, and the http.ResponseWriter for it.
type directCall struct {
	head    head
	request http.Request
	body    directBody

	fields []byte // the response's headers
	closes bool   // one of them says that the connection will close
	out    []byte // the response so far
}

var directCalls = sync.Pool{New: func() any { return new(directCall) }}

func (x *directCall) recycle() {
	x.head.reset()
	x.fields, x.closes = x.fields[:0], false
	x.request, x.body, x.out = http.Request{}, directBody{}, x.out[:0]
	if cap(x.out) <= 2*limit.Small {
		directCalls.Put(x)
	}
}

// parse reports whether the request can be served directly. Its handler must need no more than to write one whole response.
func (x *directCall) parse(c *conn, text []byte) bool {
	at := bytes.Index(text, endOfHead)
	if !bytes.HasPrefix(text, []byte("POST /v1/namespaces/")) || at < 0 {
		return false
	}
	h, end := &x.head, at+len(endOfHead)
	plain := h.parse(string(text[:end]))
	read := text[end:]
	if !plain || h.bodyLength > limit.Small || h.bodyLength < int64(len(read)) {
		return false
	}
	if h.header["Expect"] != nil || !keepsAlive(h.header) || wantsStream(h.header) {
		return false
	}
	target, err := url.ParseRequestURI(h.target)
	if err != nil {
		return false
	}
	x.body = directBody{conn: c, read: read, unread: int(h.bodyLength) - len(read)}
	r := &x.request
	*r = *c.direct.blank
	r.Method, r.URL, r.RequestURI, r.Host, r.Header = h.method, target, h.target, h.host, h.header
	r.ContentLength, r.Body = h.bodyLength, &x.body
	return true
}

func keepsAlive(h http.Header) bool {
	values := h["Connection"]
	return values == nil || len(values) == 1 && strings.EqualFold(values[0], "keep-alive")
}

// Header is not offered, because a map of the headers took a twentieth of the call's CPU time.
func (*directCall) Header() http.Header {
	panic("httpapi: a route that is served directly must answer with setHeader and write")
}

func (x *directCall) addHeader(name, value string) {
	x.fields = appendHeader(x.fields, name, value)
	x.closes = x.closes || name == "Connection"
}

func (x *directCall) WriteHeader(status int) {
	if len(x.out) > 0 {
		return
	}
	out := strconv.AppendInt(append(x.out, "HTTP/1.1 "...), int64(status), 10)
	out = append(append(append(out, ' '), http.StatusText(status)...), "\r\n"...)
	out = appendHeader(out, "Date", currentDate())
	x.out = append(append(out, x.fields...), "\r\n"...)
}

func (x *directCall) Write(p []byte) (int, error) {
	x.WriteHeader(http.StatusOK)
	x.out = append(x.out, p...)
	return len(p), nil
}

// finish returns the whole response.
func (x *directCall) finish(keepAlive bool) []byte {
	if keepAlive || x.closes {
		return x.out
	}
	return bytes.Replace(x.out, []byte("\r\n"), []byte("\r\nConnection: close\r\n"), 1)
}

// appendHeader puts spaces for line breaks, as net/http does. A host chooses its own name, and could otherwise add headers.
func appendHeader(out []byte, name, value string) []byte {
	out = append(append(out, name...), ": "...)
	for _, b := range []byte(value) {
		if b == '\r' || b == '\n' {
			b = ' '
		}
		out = append(out, b)
	}
	return append(out, "\r\n"...)
}

type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

func currentDate() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}

// directBody is the body of a request that is served directly.
type directBody struct {
	conn    *conn
	read    []byte // what came with the head, and has yet to be taken
	unread  int    // what is still to come from the connection
	waiting bool   // the deadline for that has been set
	err     error
}

func (b *directBody) Read(p []byte) (int, error) {
	switch {
	case len(b.read) > 0:
		n := copy(p, b.read)
		b.read = b.read[n:]
		return n, nil
	case b.err != nil:
		return 0, b.err
	case b.unread == 0:
		return 0, io.EOF
	case !b.waiting:
		b.waiting, b.conn.direct.renewedAt = true, 0
		_ = b.conn.SetReadDeadline(time.Now().Add(b.conn.direct.server.ReadTimeout)) // or else the read fails too
	}
	n, err := b.conn.readText(p[:min(len(p), b.unread)])
	b.unread -= n
	if err == io.EOF { //nolint:errorlint // a reader returns it unwrapped
		err = io.ErrUnexpectedEOF
	}
	b.err = err
	return n, err
}

func (*directBody) Close() error { return nil }

// discard reads what the handler has left, which would otherwise be taken for the next request. It reports whether that worked.
func (b *directBody) discard() bool {
	if b.unread > 0 {
		_, _ = io.Copy(io.Discard, b) // a failure leaves some unread
	}
	return b.unread == 0
}
