package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
)

// knock is an attempt at a connect, as one node of a fake datacenter got it.
type knock struct {
	*http.Request
	w      http.ResponseWriter
	node   int
	frozen *atomic.Bool
}

func (k knock) accept() {
	if conn, err := websocket.Accept(k.w, k.Request, nil); err == nil {
		_ = conn.CloseNow()
	}
}

func (k knock) refuse(code, detail, executed string) {
	k.w.WriteHeader(http.StatusServiceUnavailable)
	retryable := (&wire.Error{Code: code}).Retryable()
	_ = json.NewEncoder(k.w).Encode(map[string]any{"code": code, "detail": detail, "executed": executed, "retryable": retryable})
}

func stopping(k knock) { k.refuse(wire.CodeUnavailable, "the node is stopping", "no") }

func freeze(k knock) {
	k.frozen.Store(true)
	<-k.Context().Done()
}

func exists(a arrival) { a.answer(&wire.Reply{Id: "A"}) }

// script answers a datacenter's knocks in turn, and sends on the node of each.
func (d *datacenter) script(answers ...func(knock)) chan int {
	nodes := make(chan int, 64)
	var count atomic.Int32
	d.door = func(k knock) {
		nodes <- k.node
		answers[min(int(count.Add(1)), len(answers))-1](k)
	}
	return nodes
}

func connect(ctx context.Context, ref client.Ref, options ...client.Option) error {
	socket, err := ref.Connect(ctx, nil, options...)
	if err == nil {
		_ = socket.Close() // the node has hung up
	}
	return err
}

func TestConnectFailsOver(t *testing.T) {
	for name, fault := range map[string]func(knock){
		"stopping": stopping,
		"closed":   func(knock) { panic(http.ErrAbortHandler) },
		"frozen":   freeze,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDatacenter(t, 3, exists)
			nodes := d.script(fault, knock.accept)
			if err := connect(t.Context(), counter(d.dial(t))); err != nil {
				t.Fatal(err)
			}
			if first, second := <-nodes, <-nodes; first == second {
				t.Errorf("both attempts went to node %d", first)
			}
		})
	}
}

func TestASocketEndsWhenItsNodeStaysSilent(t *testing.T) {
	t.Parallel()
	d := newDatacenter(t, 3, exists)
	d.script(func(k knock) {
		if conn, err := websocket.Accept(k.w, k.Request, nil); err == nil {
			k.frozen.Store(true)
			_, _, _ = conn.Read(t.Context()) // until the client hangs up
		}
	})
	socket, err := counter(d.dial(t)).Connect(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	_, err = socket.Receive(t.Context())
	if closed, ok := errors.AsType[*client.CloseError](err); !ok || closed.Code != client.CloseBroken || !closed.Retryable {
		t.Fatalf("it ended with %v", err)
	}
}

func TestConnectAvoidsANodeThatHasHandedOver(t *testing.T) {
	d := newDatacenter(t, 3, func(a arrival) {
		if a.node != 0 {
			a.conn.Send(wire.Frame{Body: &wire.Status{Leads: slices.Repeat([]uint64{0, 0, 1}, shards)[a.node:][:shards]}})
		}
		a.answer(&wire.Reply{Id: "A", Generation: uint64(a.node)})
	})
	nodes := d.script(knock.accept)
	c := d.dial(t)
	for heard, key := [3]bool{true}, 'a'; heard != [3]bool{true, true, true}; key++ {
		result, err := c.Actor("default", "counter", string(key)).Lookup(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		heard[result.Generation] = true
	}
	for range 6 {
		if err := connect(t.Context(), counter(c)); err != nil || <-nodes == 0 {
			t.Fatalf("it went to the node that leads nothing, or failed: %v", err)
		}
	}
}

func TestAConnectsErrorSpeaksForAllItsAttempts(t *testing.T) {
	refused := func(k knock) { k.refuse(wire.CodeActorError, strings.Repeat("why ", 1000), "no") }
	stale := func(k knock) { k.refuse(wire.CodeStaleActor, "", "no") }
	doubted := func(k knock) { k.refuse(wire.CodeTimeout, "", "maybe") }
	for _, c := range []struct {
		first, last func(knock)
		want        error
		maybe       bool
	}{
		{stopping, refused, client.ErrActor, false},
		{doubted, refused, client.ErrActor, true},
		{stopping, stale, client.ErrStaleActor, false},
	} {
		d := newDatacenter(t, 3, exists)
		d.script(c.first, c.last, knock.accept)
		wantError(t, connect(t.Context(), counter(d.dial(t)).Pin("A")), c.want, c.maybe)
	}
}

func TestAConnectEndsAsACallDoes(t *testing.T) {
	d := newDatacenter(t, 1, exists)
	ctx, cancel := context.WithCancel(t.Context())
	d.script(func(k knock) {
		if ms := k.Header.Get("Berth-Timeout-Ms"); ms == "" || len(ms) > 4 {
			t.Errorf("it allows %q ms", ms)
		}
		cancel()
		<-k.Context().Done()
	})
	wantError(t, connect(ctx, counter(d.dial(t))), client.ErrCanceled, true)
}

// An attempt that was given up on might otherwise bring back a key that has been destroyed since.
func TestNoAttemptAtAConnectCreates(t *testing.T) {
	var created atomic.Bool
	d := newDatacenter(t, 1, func(a arrival) {
		if a.Op == wire.Op_GET_OR_CREATE && a.Home == "us-east" {
			created.Store(true)
		}
		exists(a) // as far as a lookup knows
	})
	d.script(func(k knock) {
		if k.URL.Query().Get("berth-create") != "false" {
			t.Errorf("it asks for %s", k.URL)
		}
		if created.Load() {
			k.accept()
		} else {
			k.refuse(wire.CodeNotFound, "", "no")
		}
	})
	ref := counter(d.dial(t))
	wantError(t, connect(t.Context(), ref, client.NoCreate()), client.ErrNotFound, false)
	if err := connect(t.Context(), ref, client.Home("us-east")); err != nil {
		t.Error(err)
	}
}

func TestASocketRefusesATextThatANodeWouldTakeForAToken(t *testing.T) {
	d, heard := newDatacenter(t, 1, exists), make(chan string, 1)
	d.script(func(k knock) {
		if conn, err := websocket.Accept(k.w, k.Request, nil); err == nil {
			_, data, _ := conn.Read(t.Context())
			heard <- string(data)
			_ = conn.CloseNow()
		}
	})
	socket, err := d.dial(t).Actor("default", "doc", "k").Connect(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }() // the node has hung up
	if err := socket.Send(t.Context(), client.Message{Data: []byte(wire.RefreshPrefix + "text"), Text: true}); !errors.Is(err, client.ErrBadRequest) {
		t.Fatalf("a message that would never reach the actor gets %v", err)
	}
	if err := socket.Send(t.Context(), client.Message{Data: []byte(wire.RefreshPrefix + "bytes")}); err != nil {
		t.Fatal(err)
	}
	if got := <-heard; got != wire.RefreshPrefix+"bytes" {
		t.Errorf("the node heard %q", got)
	}
}
