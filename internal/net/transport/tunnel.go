package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"berth.dev/berth/internal/wire"
)

// cipher lies between a connection's frames and its socket. It is a *tls.Conn, except in a tunnel.
type cipher interface {
	net.Conn
	Handshake() error
	CloseWrite() error
	ConnectionState() tls.ConnectionState
}

// noCipher passes bytes through, since whatever carries a tunnel has its own TLS.
type noCipher struct{ *socket }

func (noCipher) Handshake() error                     { return nil }
func (noCipher) CloseWrite() error                    { return nil }
func (noCipher) ConnectionState() tls.ConnectionState { return tls.ConnectionState{} }

// ServeTunnel is Serve for one client, whose frames come through a stream that was opened with the given token.
// The stream's Close must not block.
func ServeTunnel(ctx context.Context, stream net.Conn, token string,
	admit func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error), serve func(*Conn, *wire.Hello),
) {
	c := newBareConn(stream)
	c.tls, c.tunnelled = noCipher{c.socket}, true
	admitClient := func(hello *wire.Hello, state tls.ConnectionState) (*wire.Welcome, error) {
		if hello.Role != wire.Hello_CLIENT {
			return nil, &Refusal{wire.CodeForbidden, fmt.Sprintf("only clients may use a tunnel, and not the role %v", hello.Role)}
		}
		hello.Token = token // its check has been paid for, and that of any other has not
		return admit(hello, state)
	}
	hello, err := c.greet(ctx, false, func() (*wire.Hello, error) { return c.answerHello(admitClient) })
	if err == nil {
		c.lend(ctx, func() { serve(c, hello) })
	}
}
