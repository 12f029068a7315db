package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// maxGreeting bounds a Hello or Welcome from a node, which may hold the roster.
	maxGreeting = 128 << 10
	// maxStrangersGreeting bounds anyone else's, on the wire and decoded. It has room for a token and little more.
	maxStrangersGreeting = 8 << 10
)

// greet shakes hands and runs one side's half of Hello and Welcome. It either starts the connection or closes it.
func (c *Conn) greet(ctx context.Context, dialled bool, exchange func() (*wire.Hello, error)) (*wire.Hello, error) {
	timeout := wire.MaxFrameAge
	if dialled {
		timeout = maxPatience
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stop := context.AfterFunc(ctx, c.socket.drop)

	c.echoed.Store(int64(clock.Now())) // the peer can say nothing before it has our half of the handshake
	var hello *wire.Hello
	err := c.tls.Handshake()
	if err == nil {
		hello, err = exchange()
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		c.socket.drop()
		return nil, err
	}
	if hello.Role == wire.Hello_WEB {
		return hello, nil
	}
	if hello.Role == wire.Hello_NODE {
		limit.Strangers().NotePeer(c.socket.RemoteAddr())
	}
	return hello, c.start(hello.Role, dialled)
}

// Stream is all that may be used of a connection whose role is WEB. Whoever takes it must close it.
func (c *Conn) Stream() net.Conn { return c.tls }

// GreetedAt is when a connection whose role is WEB sent its greeting. Whatever it reads arrived after that.
func (c *Conn) GreetedAt() time.Duration { return time.Duration(c.echoed.Load()) }

// Socket returns what lies beneath Stream. It must not be read or written.
func (c *Conn) Socket() net.Conn { return c.socket.Conn }

// WithinMachine reports whether both ends have the same address.
func (c *Conn) WithinMachine() bool {
	local, _ := c.socket.LocalAddr().(*net.TCPAddr)
	remote, _ := c.socket.RemoteAddr().(*net.TCPAddr)
	return local != nil && remote != nil && local.IP.Equal(remote.IP)
}

// SetSocket puts another way to the same socket beneath Stream, which must not yet be in use.
func (c *Conn) SetSocket(socket net.Conn) { c.socket.Conn = socket }

// TLS describes the handshake.
func (c *Conn) TLS() tls.ConnectionState { return c.tls.ConnectionState() }

// writeGreeting doubles as the first ping: whatever the peer sends next, it sends after reading this.
func (c *Conn) writeGreeting(m wire.Message) error {
	c.echoed.Store(int64(clock.Now()))
	_, err := c.tls.Write(wire.Frame{Body: m}.Append(nil))
	return err
}

// greeting is a Hello or a Welcome.
type greeting interface{ GetSentAt() int64 }

func readGreeting[M greeting](c *Conn) (m M, err error) {
	var f wire.Frame
	if c.tunnelled || c.socket.stranger != nil && len(c.TLS().PeerCertificates) == 0 {
		f, err = c.in.readWith(c.tls, maxStrangersGreeting, parseStrangersGreeting)
	} else {
		f, err = c.in.read(c.tls, maxGreeting)
	}
	if err != nil {
		return m, err
	}
	c.heard.Store(int64(clock.Now()))
	m, ok := f.Body.(M)
	if !ok {
		return m, fmt.Errorf("%w: it began with %T", errProtocol, f.Body)
	}
	c.peerClock.observe(m.GetSentAt(), time.Duration(c.heard.Load()))
	return m, nil
}

func parseStrangersGreeting(frame []byte) (wire.Frame, error) {
	footprint, err := wire.Measure(frame, maxStrangersGreeting)
	if err != nil {
		return wire.Frame{}, err
	}
	return footprint.Parse(frame)
}

// lend runs use, closes the connection when that returns or ctx ends, and waits for its last frames to leave.
func (c *Conn) lend(ctx context.Context, use func()) {
	defer context.AfterFunc(ctx, c.Close)()
	use()
	c.Close()
	<-c.written
}
