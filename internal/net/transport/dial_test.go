package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestKeepWaitsLongerForANodeThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ca := pkitest.New(t)
	config := ca.Node("dc", "server")
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(greetTimeout)
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*greetTimeout)
	defer cancel()
	served := make(chan error)
	go func() {
		admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) { return &wire.Welcome{}, nil }
		served <- Serve(ctx, l, config, admit, func(*Conn, *wire.Hello) {})
	}()

	connected := false
	Keep(ctx, l.Addr().String(), ca.Client(), &wire.Hello{}, func(*Conn, *wire.Welcome) { connected = true; cancel() })
	if err := <-served; err != nil || !connected {
		t.Errorf("connected is %t, and the server ended with %v", connected, err)
	}
}

func TestKeepWaitsLongerForANodeThatIsSlowToGreet(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ca := pkitest.New(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var greetings atomic.Int32
	admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
		if greetings.Add(1) > 2 {
			cancel()
		}
		sleep(ctx, 2*greetTimeout)
		return &wire.Welcome{}, ctx.Err()
	}
	go func() { _ = Serve(ctx, l, ca.Node("dc", "server"), admit, func(*Conn, *wire.Hello) {}) }() // it ends with ctx

	connected := false
	if Keep(ctx, l.Addr().String(), ca.Client(), &wire.Hello{}, func(*Conn, *wire.Welcome) { connected = true; cancel() }); !connected {
		t.Error("the dialler gave up on the greeting twice")
	}
}

// Each link that is lost costs another handshake, which takes more of the time that the other links lack.
func TestANewLinkStaysUpWhileItsNodeIsBusyWithOtherHandshakes(t *testing.T) {
	knownbug.Expect(t, "redials-starve-handshakes", "the link did not stay up")
	dialled := listen(t, func(c *Conn, _ *wire.Hello) {
		sleep(t.Context(), wire.MaxFrameAge+greetTimeout) // its reader gets no turn
		c.Send(request(1, 0))
		_ = c.Run(ignore) // the dialler sees how it ends
	}).dial(t)
	heard := false
	if err := dialled.Run(func(wire.Frame) { heard = true; dialled.Close() }); !heard {
		t.Errorf("the link did not stay up: %v", err)
	}
}
