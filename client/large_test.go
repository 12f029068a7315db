package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
)

var upload = client.Request{Op: client.OpCall, Method: "put", Body: make([]byte, 512<<10)}

func TestACrowdOfLargeCallsIsNotSentToANodeThatIsBehind(t *testing.T) {
	const calls = 64
	var arrived atomic.Int32
	d := newDatacenter(t, 1, func(a arrival) {
		if len(a.Body) > 0 {
			a.frozen.Store(true) // it echoes no more pings
			arrived.Add(1)
			return
		}
		a.conn.Send(wire.Frame{Body: &wire.Status{Leads: slices.Repeat([]uint64{1}, shards)}})
		a.answer(&wire.Reply{Id: "A"})
	})
	c := d.dial(t)
	if _, err := counter(c).Do(t.Context(), add); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	var waits []func() (client.Result, error)
	for range calls {
		waits = append(waits, begin(ctx, counter(c), upload))
	}
	unsent := 0
	for _, wait := range waits {
		_, err := wait()
		if e, ok := errors.AsType[*client.Error](err); ok && !e.Maybe && errors.Is(err, client.ErrOverloaded) {
			unsent++
		}
	}
	if unsent < calls/2 || int(arrived.Load()) > calls-unsent {
		t.Errorf("of %d calls, %d arrived, and %d were refused for certain", calls, arrived.Load(), unsent)
	}
}

func TestLargeCallsToSlowHandlersAreAllSent(t *testing.T) {
	d := newDatacenter(t, 1, nil)
	c := d.dial(t)
	var waits []func() (client.Result, error)
	for range 12 {
		waits = append(waits, begin(t.Context(), counter(c), upload))
	}
	// Slow handlers are not overload, so all the calls come though none has been answered.
	var held []arrival
	for len(held) < len(waits) {
		select {
		case a := <-d.arrivals:
			held = append(held, a)
		case <-time.After(wire.MaxTimeout):
			t.Fatalf("only %d calls were sent", len(held))
		}
	}
	for _, a := range held {
		a.answer(&wire.Reply{Id: "A"})
	}
	for _, wait := range waits {
		if _, err := wait(); err != nil {
			t.Error(err)
		}
	}
}
