package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// These are how many bytes a tenant's connection may read to no purpose before it pays for them.
	// The first must cover a request that has been read but not yet admitted.
	maxHTTPWaste, maxSocketWaste = 2 * limit.Small, 4 << 10
	// pingWaste is counted for a WebSocket's ping beyond its bytes, because the answer takes a system call.
	pingWaste = 32
	// headerLineBytes is about the memory that net/http takes for a header, beyond its text.
	headerLineBytes = 128
	// maxWait bounds each wait for an account.
	maxWait = wire.MaxTimeout
	// maxStrangersWait bounds each wait for the strangers' budget. Under overload callers open connections faster than that
	// admits them. Those must be turned away while their requests still have time, and not be left to time out.
	maxStrangersWait = wire.MaxTimeout / 2
)

// meter lies beneath TLS. It charges a connection's work to whoever causes it, before that work is done.
//
// A stranger pays for everything. A tenant pays for what an ordinary call does not need: requests that reach no actor,
// new tokens, large things, and bytes that are part of no request or message, such as pings and empty fragments.
// A nil meter, for a handler that is not under NewServer, charges nothing.
type meter struct {
	net.Conn
	stranger atomic.Pointer[limit.Stranger]
	secure   bool
	begun    atomic.Bool                   // it has asked the strangers' budget for the first time
	tenant   atomic.Pointer[limit.Account] // nil for a stranger
	waste    atomic.Int64
	upgraded atomic.Bool     // to a WebSocket
	open     context.Context // ends when the connection is closed
	closed   context.CancelFunc
}

func newMeter(raw net.Conn, secure bool) *meter {
	var handshake time.Duration
	if secure {
		handshake = limit.HandshakePrice
	}
	m := &meter{Conn: raw, secure: secure}
	m.stranger.Store(limit.Strangers().Enter(raw, handshake, maxStrangersWait))
	m.open, m.closed = context.WithCancel(context.Background())
	return m
}

func meterOf(r *http.Request) *meter {
	if c := connOf(r); c != nil {
		return c.meter
	}
	return nil
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	if n > 0 && m.tenant.Load() == nil && !m.pay(time.Duration(n)*limit.ParsedBytePrice) {
		return 0, io.EOF
	}
	return n, err
}

// payForWaste precedes a read above TLS. By then, most of what was read before has been used if it ever will be.
func (m *meter) payForWaste() bool {
	if m == nil {
		return true
	}
	allowed, price := m.wasteTerms()
	return m.waste.Load() <= allowed || m.pay(time.Duration(m.waste.Swap(0))*price)
}

// wasteTerms returns how many bytes the connection may waste before it pays, and the price of each.
func (m *meter) wasteTerms() (allowed int64, price time.Duration) {
	if m != nil && m.upgraded.Load() {
		return maxSocketWaste, limit.FragmentBytePrice
	}
	return maxHTTPWaste, limit.ParsedBytePrice
}

// wasted counts bytes that a tenant's connection has read, until they are used.
func (m *meter) wasted(bytes int) {
	if m != nil && m.tenant.Load() != nil {
		m.waste.Add(int64(bytes))
	}
}

// CloseWrite shuts down the sending side, if the connection can.
func (m *meter) CloseWrite() error {
	if half, ok := m.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// pay waits until CPU time has been paid for. If that takes too long, it closes the connection and returns false.
func (m *meter) pay(price time.Duration) bool {
	if m == nil {
		return true
	}
	var err error
	if tenant := m.tenant.Load(); tenant == nil {
		err = m.stranger.Load().Pay(price)
		// Under TLS the handshake fails instead, which also tells the caller that its request was not taken.
		if first := !m.begun.Swap(true); first && !m.secure && errors.Is(err, context.DeadlineExceeded) {
			writeProblem(m.Conn, wire.Errorf(wire.CodeOverloaded, "too many new connections are waiting for this node"))
		}
	} else if !tenant.TryPay(price) {
		err = m.wait(func(ctx context.Context) error { return tenant.Pay(ctx, price) })
	}
	if err != nil {
		_ = m.Close() // it may be closed already
	}
	return err == nil
}

// wait runs something that blocks, for at most maxWait, and for no longer than the connection is open.
func (m *meter) wait(block func(context.Context) error) error {
	open := context.Background()
	if m != nil {
		open = m.open
	}
	ctx, cancel := context.WithTimeout(open, maxWait)
	defer cancel()
	return block(ctx)
}

// payForToken precedes the check of a token that is not in the cache.
func (m *meter) payForToken() bool { return m.pay(limit.TokenPrice) }

// used undoes wasted, for bytes that were part of a request or a message.
func (m *meter) used(bytes int) {
	if m != nil && m.waste.Add(-int64(bytes)) < 0 {
		m.waste.Store(0)
	}
}

// account is where the connection reserves memory just now.
func (m *meter) account() *limit.Account {
	if m == nil {
		return limit.AccountOf(limit.Party{})
	}
	if tenant := m.tenant.Load(); tenant != nil {
		return tenant
	}
	return m.stranger.Load().Account()
}

// payload reads a body or a message, whose bytes are no waste.
type payload struct {
	io.Reader
	meter *meter
}

func (p payload) Read(buf []byte) (int, error) {
	// A chunked body fills the whole buffer before it returns, and until then what it has read counts as waste.
	// With a larger buffer an honest payload would be charged as if it were empty fragments.
	allowed, _ := p.meter.wasteTerms()
	n, err := p.Reader.Read(buf[:min(len(buf), int(allowed/2))])
	p.meter.used(n + n/16) // with its share of chunks' or fragments' headers, unless those are tiny
	return n, err
}

// errNoRoom is of a large body or message that has waited too long for its namespace's account.
var errNoRoom = errors.New("the namespace has too many large bodies and messages on their way to this node")

// readPayload reads a body or a message to its end. If that is not limit.Small, it first waits for the account to have
// room for maxBytes, which r must not exceed. The caller must release as many bytes as it says are reserved.
func readPayload(m *meter, r io.Reader, maxBytes int) (data []byte, reserved int, err error) {
	r = payload{r, m}
	data, err = io.ReadAll(io.LimitReader(r, limit.Small+1))
	if err != nil || len(data) <= limit.Small {
		return data, 0, err
	}
	account := m.account()
	if m.wait(func(ctx context.Context) error { return account.Reserve(ctx, maxBytes) }) != nil {
		return nil, 0, errNoRoom
	}
	for err == nil {
		// It pays as the buffer doubles, so a message that turns out to be short pays for little more than its length.
		room := min(2*len(data), maxBytes+2) // r may give one byte too many before it fails
		if !m.pay(time.Duration(room-len(data)) * limit.BulkBytePrice) {
			err = errNoRoom
			break
		}
		data = append(make([]byte, 0, room), data...)
		for err == nil && len(data) < room {
			var n int
			n, err = r.Read(data[len(data):room])
			data = data[:len(data)+n]
		}
		if len(data) == maxBytes+2 && err == nil {
			err = io.ErrShortBuffer
		}
	}
	if err != io.EOF { //nolint:errorlint // an error that only wraps it is of a connection that broke
		account.Release(maxBytes)
		return nil, 0, err
	}
	account.Release(maxBytes - len(data))
	return data, len(data), nil
}

// headers is the memory of a request's line and headers, which net/http parses before Berth sees any of them.
type headers struct {
	bytes    int
	reserved int
	account  *limit.Account
}

// add counts text that net/http is about to parse, and reports whether there is room for it.
func (h *headers) add(m *meter, text []byte) bool {
	if end := bytes.Index(text, []byte("\r\n\r\n")); end >= 0 {
		text = text[:end] // the rest is the body
	}
	h.bytes += len(text) + headerLineBytes*bytes.Count(text, []byte("\n"))
	more := h.bytes - limit.Small - h.reserved
	if more <= 0 {
		return true
	}
	if h.reserved == 0 {
		h.account = m.account()
	}
	if !h.account.TryReserve(more) {
		return false
	}
	h.reserved += more
	return true
}

func (h *headers) release() {
	if h.reserved > 0 {
		h.account.Release(h.reserved)
	}
	*h = headers{}
}
