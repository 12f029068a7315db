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

// sendCrowd makes so many large calls at once, and returns how many were refused as overloaded, for certain.
func sendCrowd(t *testing.T, c *client.Client, calls int) int {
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
	return unsent
}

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
	unsent := sendCrowd(t, c, calls)
	if unsent < calls/2 || int(arrived.Load()) > calls-unsent {
		t.Errorf("of %d calls, %d arrived, and %d were refused for certain", calls, arrived.Load(), unsent)
	}
}

// The other node is prompt, so only the pings of the one that leads show that anything is amiss.
func TestACrowdOfLargeCallsIsHeldBackWhileOneNodeLags(t *testing.T) {
	const calls = 64
	var frozen [2]atomic.Pointer[atomic.Bool]
	d := newDatacenter(t, 2, func(a arrival) {
		if len(a.Body) == 0 {
			frozen[a.node].Store(a.frozen)
			a.conn.Send(wire.Frame{Body: &wire.Status{Leads: slices.Repeat([]uint64{1}, shards)}})
			a.answer(&wire.Reply{Id: "A", Generation: uint64(a.node)})
		}
	})
	c := d.dial(t)
	leader, err := counter(c).Do(t.Context(), add)
	if err != nil {
		t.Fatal(err)
	}
	frozen[leader.Generation].Load().Store(true)
	if unsent := sendCrowd(t, c, calls); unsent < calls/2 {
		t.Errorf("of %d calls, %d were refused for certain", calls, unsent)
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
