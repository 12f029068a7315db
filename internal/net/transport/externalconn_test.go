package transport

import (
	"crypto/tls"
	"errors"
	"testing"

	"berth.dev/berth/internal/net/limit"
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
	const size = 1 << 30
	pool := limit.PoolOf(size)
	share, ended := pool.NewShare(), make(chan error)
	// More than the kernel takes. It is made beforehand and sent as one frame, since growing a queue takes seconds under the
	// race detector on a busy machine, and the connection would go stale first.
	large := request(1, 15<<20)
	listen(t, func(c *Conn, _ *wire.Hello) {
		c.ChargeQueueTo(share)
		c.Send(large)
		pool.NewShare().Add(size) // others hold all the rest
		ended <- c.Run(ignore)
	}).client(t)
	if err := <-ended; !errors.Is(err, errSlowReader) || share.Held() != 0 {
		t.Errorf("it ended with %v, and left %d bytes counted", err, share.Held())
	}
}

func TestQueuesStayWithinTheirPoolAndRefuseOnlyPayloads(t *testing.T) {
	const size, conns = 8 << 20, 20
	pool := limit.PoolOf(size)
	share, queued := pool.NewShare(), 0
	for range conns {
		c := &Conn{driver: new(plainDriver)} // which does not run, so nothing leaves
		c.ChargeQueueTo(share)
		for range 10 {
			c.Send(request(1, 256<<10))
		}
		if len(c.queue) > size/4+limit.Small {
			t.Errorf("one connection has %d bytes waiting, in a pool of %d", len(c.queue), size)
		}
		queued += len(c.queue)
		if !c.Send(wire.Frame{Body: &wire.Lease{Term: 1}}) {
			t.Error("a lease was refused for lack of memory")
		}
	}
	if queued > size || queued < size/2 {
		t.Errorf("%d bytes wait, in a pool of %d", queued, size)
	}
}

// The chunks before it leave the connection with buffers that are charged for, and each new attempt at the snapshot does so again.
func TestTheLargestValueLeavesAConnectionThatHasNoBacklog(t *testing.T) {
	const smallestPool = 32 << 20
	c := &Conn{driver: new(plainDriver)} // which does not run: the test does its work
	c.ChargeQueueTo(limit.PoolOf(smallestPool).NewShare())
	send := func(bytes int) bool {
		return c.Send(wire.Frame{Body: &wire.Replication{Bulk: true, Data: make([]byte, bytes)}})
	}
	write := func() {
		c.takeQueue()
		c.unsealed = nil
		c.recycle()
	}
	for _, before := range []int{128 << 10, smallestPool/16 - 1<<10, wire.MaxSave} {
		for range 2 {
			if !send(before) {
				t.Fatalf("a chunk of %d bytes was refused", before)
			}
			write()
		}
		if !send(wire.MaxSave) {
			t.Fatalf("after chunks of %d bytes have left, the largest value is refused", before)
		}
		if send(wire.MaxSave) {
			t.Fatal("a second one was queued behind it")
		}
		write()
	}
}
