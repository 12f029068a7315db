package wan

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// Serve relays the connections of l to target until ctx ends, and then closes l and all of them.
// What a dialler sends crosses out, and what it receives crosses back.
func Serve(ctx context.Context, l net.Listener, target string, out, back *Link) {
	var relays sync.WaitGroup
	defer relays.Wait()
	couriers() // before connections can have used up the descriptors
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for {
		near, err := l.Accept()
		switch {
		case errors.Is(err, net.ErrClosed), err != nil && ctx.Err() != nil:
			return
		case err != nil: // out of descriptors, most likely
			time.Sleep(100 * time.Millisecond)
		default:
			relays.Go(func() { relay(ctx, near.(*net.TCPConn), target, out, back) })
		}
	}
}

// relay carries one connection until both of its directions have ended.
func relay(ctx context.Context, accepted *net.TCPConn, target string, out, back *Link) {
	c, there, home := nextCourier(), newPipe(out), newPipe(back)
	var sockets []*socket
	defer func() {
		c.drop(there, home)
		for _, s := range sockets {
			s.close()
		}
	}()
	near, err := newSocket(accepted)
	if err != nil {
		return
	}
	sockets = append(sockets, near)
	c.connect(there, near, nil)
	if !handshake(ctx, out, back, there.ended) {
		return
	}
	dialled, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	far, err := newSocket(dialled.(*net.TCPConn))
	if err != nil {
		return
	}
	sockets = append(sockets, far)
	c.connect(there, near, far)
	c.connect(home, far, near)
	for _, p := range []*pipe{there, home} {
		select {
		case <-p.drained:
		case <-ctx.Done():
		}
	}
}

// handshake stands in for TCP's own, which the kernel has already completed: it takes one
// round trip with both directions open. A dialler that gives up during a cut was never heard
// of, so it is forgotten at once, and an hour of redials holds no more than the latest.
func handshake(ctx context.Context, out, back *Link, gaveUp <-chan struct{}) bool {
	for {
		o, b := out.current.Load(), back.current.Load()
		var done <-chan time.Time
		var abandoned <-chan struct{}
		if o.cuts == 0 && b.cuts == 0 {
			done = time.After(out.delay(o) + back.delay(b))
		} else {
			abandoned = gaveUp
		}
		select {
		case <-done:
			return true
		case <-o.replaced:
		case <-b.replaced:
		case <-abandoned:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
