package transport

import (
	"crypto/tls"
	"errors"
	"testing"

	"berth.dev/berth/internal/limit"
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
	const size, clients = 64 << 20, 8
	pool := limit.PoolOf(size)
	share, queued, ended := pool.NewShare(), make(chan bool), make(chan error)
	s := listen(t, func(c *Conn, _ *wire.Hello) {
		c.ChargeQueueTo(share)
		for range 32 { // more than the kernel takes
			c.Send(request(1, 1<<20))
		}
		queued <- c.Send(wire.Frame{Body: &wire.Lease{Term: 1}})
		ended <- c.Run(ignore)
	})
	for range clients {
		s.client(t)
		if !<-queued {
			t.Error("a lease was refused for lack of memory")
		}
		if used := pool.Used(); used > size {
			t.Errorf("%d bytes wait, in a pool of %d", used, size)
		}
	}
	// Memory is short whatever has been closed so far, as if others held it.
	others := pool.NewShare()
	others.Add(size)
	for range clients {
		if err := <-ended; !errors.Is(err, errSlowReader) {
			t.Errorf("one ended with %v", err)
		}
	}
	if held := share.Held(); held != 0 {
		t.Errorf("they left %d bytes counted", held)
	}
}
