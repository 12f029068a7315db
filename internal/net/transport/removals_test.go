package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/wire"
)

func TestARemovedNodesCertificateIsBarredOnceThatIsKnown(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ca := pkitest.New(t)
	admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) { return &wire.Welcome{}, nil }
	go func() { // it ends with the test
		_ = Serve(t.Context(), l, ca.Node("a", "a3"), admit, func(c *Conn, _ *wire.Hello) { _ = c.Run(func(wire.Frame) {}) })
	}()
	var removals Removals
	config := removals.Guard(ca.Client())
	removals.Learn(&wire.Welcome{Removed: []string{"a2"}})
	c, _, err := DialPatiently(t.Context(), l.Addr().String(), config, &wire.Hello{})
	if err != nil || removals.Bars(c) {
		t.Fatalf("a node that was not removed is barred, or gives %v", err)
	}
	defer c.Close()
	if removals.Learn(&wire.Welcome{Removed: []string{"a3"}}); !removals.Bars(c) {
		t.Error("its connection is not barred")
	}
	if _, _, err := DialPatiently(t.Context(), l.Addr().String(), config, &wire.Hello{}); !errors.Is(err, errRemoved) {
		t.Errorf("another dial gives %v", err)
	}
}
