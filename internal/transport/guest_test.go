package transport

import (
	"crypto/tls"
	"errors"
	"testing"

	"berth.dev/berth/internal/wire"
)

// client greets a server, and then does only what the test does with it.
func (s server) client(t *testing.T) *tls.Conn {
	c, err := tls.Dial("tcp", s.address, s.ca.Client())
	if err == nil {
		t.Cleanup(func() { _ = c.NetConn().Close() })
		_, err = c.Write(wire.Frame{Body: &wire.Hello{Protocol: wire.Protocol, Role: wire.Hello_CLIENT}}.Append(nil))
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAClientsFrameIsNoLongerThanACall(t *testing.T) {
	ended := make(chan error)
	s := listen(t, func(c *Conn, _ *wire.Hello) { ended <- c.Run(ignore) })
	_, _ = s.client(t).Write(request(1, maxClientFrame).Append(nil)[:100])
	if err := <-ended; !errors.Is(err, errProtocol) {
		t.Errorf("it ended with %v", err)
	}
}

func TestClientsThatDoNotReadShareOneBudget(t *testing.T) {
	others := hoard.Add(maxHoard)
	defer hoard.Add(-maxHoard)
	ended := make(chan error)
	listen(t, func(c *Conn, _ *wire.Hello) {
		for range 32 { // more than the kernel takes
			c.Send(request(1, 1<<20))
		}
		ended <- c.Run(ignore)
	}).client(t)
	if err := <-ended; !errors.Is(err, errSlowReader) || hoard.Load() != others {
		t.Errorf("it ended with %v, and left %d bytes counted", err, hoard.Load()-others)
	}
}
