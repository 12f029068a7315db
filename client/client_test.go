package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
)

var add = client.Request{Op: client.OpCall, Method: "add"}

func counter(c *client.Client) client.Ref { return c.Actor("default", "counter", "k") }

// begin starts a request, and returns a function that waits for it.
func begin(ctx context.Context, ref client.Ref, req client.Request) func() (client.Result, error) {
	var (
		result client.Result
		err    error
	)
	over := make(chan struct{})
	ref.Start(ctx, req, func(r client.Result, e error) {
		result, err = r, e
		close(over)
	})
	return func() (client.Result, error) {
		<-over
		return result, err
	}
}

func wantError(t *testing.T, err, kind error, maybe bool) {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](err); !ok || !errors.Is(err, kind) || e.Maybe != maybe {
		t.Fatalf("got %v, want %v with maybe %v", err, kind, maybe)
	}
}

func TestCallGoesToTheNodeThatLeadsItsShard(t *testing.T) {
	d := newDatacenter(t, 3, nil)
	c := d.dial(t)
	keys := map[string]bool{}
	for i := range 20 {
		wait := begin(t.Context(), c.Actor("default", "counter", strconv.Itoa(i)), add)
		a := d.expect(t, wire.Op_CALL, "")
		if shard := wire.ShardOf(a.Key, shards); a.shard != shard || a.node != int(shard)%3 {
			t.Errorf("shard %d went to node %d as shard %d", shard, a.node, a.shard)
		}
		if !a.FailsOver || a.KeepReceipt || a.IdempotencyKey == "" || keys[a.IdempotencyKey] || a.TimeoutMs == 0 || a.TimeoutMs >= 10_000 {
			t.Errorf("got %v", a.Request)
		}
		keys[a.IdempotencyKey] = true
		a.answer(&wire.Reply{Id: "A", Home: "eu-west", Host: "h1", Generation: 3, Body: []byte("1")})
		if r, err := wait(); err != nil || r.ID != "A" || r.Home != "eu-west" || r.Host != "h1" || r.Generation != 3 || string(r.Body) != "1" {
			t.Errorf("got %+v, %v", r, err)
		}
	}
}

func TestCallFollowsTheLeader(t *testing.T) {
	d := newDatacenter(t, 3, nil)
	c := d.dial(t)
	// nodeOf has the node that gets a key's call say that it leads every shard.
	nodeOf := func(key string) int {
		wait := begin(t.Context(), c.Actor("default", "counter", key), add)
		a := d.expect(t, wire.Op_CALL, "")
		a.conn.Send(wire.Frame{Body: &wire.Status{Leads: slices.Repeat([]uint64{1}, shards)}})
		a.answer(&wire.Reply{Id: "A"})
		if _, err := wait(); err != nil {
			t.Fatal(err)
		}
		return a.node
	}
	leader := nodeOf("k")
	for i := range 20 {
		if node := nodeOf(strconv.Itoa(i)); node != leader {
			t.Errorf("a call went to node %d, though %d leads", node, leader)
		}
	}
}

func TestOptionsAndJSON(t *testing.T) {
	c := newDatacenter(t, 1, func(a arrival) {
		if a.Home != "us-east" || !a.NoCreate || a.IdempotencyKey != "mine" || !a.KeepReceipt {
			t.Errorf("got %v", a.Request)
		}
		a.answer(&wire.Reply{Body: a.Body})
	}).dial(t)
	var out []int
	err := counter(c).CallJSON(t.Context(), "echo", []int{1, 2}, &out, client.Home("us-east"), client.NoCreate(), client.IdempotencyKey("mine"))
	if err != nil || !slices.Equal(out, []int{1, 2}) {
		t.Errorf("got %v, %v", out, err)
	}
}

func TestCallJSONRefusesWhatJSONWouldAlter(t *testing.T) {
	var calls atomic.Int64
	c := newDatacenter(t, 1, func(a arrival) {
		calls.Add(1)
		a.answer(&wire.Reply{Body: a.Body})
	}).dial(t)
	if err := counter(c).CallJSON(t.Context(), "echo", "\xff", nil); err == nil || calls.Load() > 0 {
		t.Errorf("a string that is not UTF-8 gets %v, after %d calls", err, calls.Load())
	}
	var out any
	if err := counter(c).CallJSON(t.Context(), "echo", int64(637831257272814405), &out); err == nil {
		t.Errorf("a large integer arrives as %v", out)
	}
}

// A fence against creates holds in one datacenter, and the address that a client was given may lead to another after a failover.
func TestAFenceEndsDoubtOfACreateOnlyInItsOwnDatacenter(t *testing.T) {
	for name, astray := range map[string]bool{"one datacenter": false, "two datacenters": true} {
		t.Run(name, func(t *testing.T) {
			var (
				reached [2]atomic.Bool
				fenced  atomic.Bool
			)
			d := newDatacenter(t, 2, func(a arrival) {
				reached[a.node].Store(true)
				switch {
				case !reached[1-a.node].Load():
					a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, Maybe: true}})
				case !fenced.Swap(true):
					a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeDiskFull, EndsDoubt: true}})
				default: // or a client in doubt would go on until its deadline
					a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeForbidden}})
				}
			})
			d.astray.Store(astray)
			_, err := begin(t.Context(), counter(d.dial(t)), client.Request{Op: client.OpGetOrCreate})()
			if e, ok := errors.AsType[*client.Error](err); !ok || e.Maybe != astray {
				t.Fatalf("got %v, want maybe to be %v", err, astray)
			}
		})
	}
}

// After a power cut, each datacenter's shard has a fence of its own.
func TestACreatePassesAFenceWhereItMetIt(t *testing.T) {
	d := newDatacenter(t, 2, func(a arrival) {
		if fence := uint64(a.node + 1); a.Fence != fence {
			a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, Fence: fence}})
			return
		}
		a.answer(&wire.Reply{Id: "A"})
	})
	d.astray.Store(true)
	c := d.dial(t)
	for range 20 { // the second node may not be connected at first
		if _, err := begin(t.Context(), counter(c), client.Request{Op: client.OpGetOrCreate})(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCallFailsOver(t *testing.T) {
	for name, fault := range map[string]func(arrival){
		"closed": func(a arrival) { a.conn.Close() },
		"frozen": func(a arrival) { a.frozen.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatacenter(t, 3, nil)
			var trace []string
			d.config.Trace.Answered = func(_ context.Context, a client.Attempt, _ client.Result, err error) {
				if a.Key == "default/counter/k" {
					trace = append(trace, fmt.Sprint(a.Number, " ", a.Op, " ", errors.Is(err, client.ErrUnavailable)))
				}
			}
			wait := begin(t.Context(), counter(d.dial(t)), add)
			first := d.expect(t, wire.Op_CALL, "")
			fault(first)
			d.expect(t, wire.Op_GET_OR_CREATE, "").answer(&wire.Reply{Id: "A", SettledMs: math.MaxUint32})
			second := d.expect(t, wire.Op_CALL, "A")
			if second.node == first.node || second.IdempotencyKey != first.IdempotencyKey {
				t.Errorf("%v on node %d, then %v on node %d", first.Request, first.node, second.Request, second.node)
			}
			second.conn.Send(wire.Frame{Body: &wire.Reply{Seq: first.Seq, Id: "an answer to the abandoned attempt"}})
			second.answer(&wire.Reply{Id: "A"})
			if r, err := wait(); err != nil || r.ID != "A" {
				t.Errorf("got %+v, %v", r, err)
			}
			if want := []string{"1 call true", "2 get_or_create false", "3 call false"}; !slices.Equal(trace, want) {
				t.Errorf("traced %q", trace)
			}
		})
	}
}

func TestLostCallDoesNotReachTheNextActor(t *testing.T) {
	d := newDatacenter(t, 1, nil)
	wait := begin(t.Context(), counter(d.dial(t)), add)
	d.expect(t, wire.Op_CALL, "").conn.Close()
	d.expect(t, wire.Op_GET_OR_CREATE, "").answer(&wire.Reply{Id: "B", SettledMs: 1})
	d.expect(t, wire.Op_INQUEST, "").answer(&wire.Reply{Error: wire.Errorf(wire.CodeStaleActor, "nobody can tell")})
	_, err := wait()
	wantError(t, err, client.ErrStaleActor, true)
}

func TestDestroyKeepsItsPinAndItsIdempotencyKey(t *testing.T) {
	d := newDatacenter(t, 3, nil)
	wait := begin(t.Context(), counter(d.dial(t)), client.Request{Op: client.OpDestroy})
	d.expect(t, wire.Op_LOOKUP, "").answer(&wire.Reply{Id: "A"})
	first := d.expect(t, wire.Op_DESTROY, "A")
	first.conn.Close()
	second := d.expect(t, wire.Op_DESTROY, "A")
	second.answer(&wire.Reply{Id: "A"})
	if _, err := wait(); err != nil || first.IdempotencyKey == "" || second.IdempotencyKey != first.IdempotencyKey {
		t.Errorf("%v, then %v: %v", first.Request, second.Request, err)
	}
}

func TestGivingUp(t *testing.T) {
	d := newDatacenter(t, 1, nil)
	c := d.dial(t)

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-d.arrivals
		cancel()
	}()
	_, err := counter(c).Call(ctx, "add", nil)
	wantError(t, err, context.Canceled, true)
	_, err = counter(c).Call(ctx, "add", nil)
	wantError(t, err, client.ErrCanceled, false)

	wait := begin(t.Context(), counter(c), add)
	d.expect(t, wire.Op_CALL, "")

	ctx, cancel = context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = begin(ctx, counter(c), client.Request{Op: client.OpLookup})()
	wantError(t, err, context.DeadlineExceeded, false)

	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	_, err = wait()
	wantError(t, err, client.ErrClosed, true)
	_, err = counter(c).Call(t.Context(), "add", nil)
	wantError(t, err, client.ErrClosed, false)
}

func TestARequestThatWaitsOutACutEndsWithItsContextOrItsClient(t *testing.T) {
	d := newDatacenter(t, 1, func(a arrival) {
		a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, CutOff: true}})
	})
	c := d.dial(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	wait, closed := begin(ctx, counter(c), add), make(chan error, 1)
	counter(c).Start(t.Context(), add, func(_ client.Result, err error) { closed <- err })
	if _, err := c.Actor("probe", "probe", "a").Lookup(t.Context()); err != nil { // is answered after them
		t.Fatal(err)
	}

	cancel()
	if _, err := wait(); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	if len(closed) == 0 || !errors.Is(<-closed, client.ErrClosed) {
		t.Error("Close did not end the request")
	}
}

func TestBadRequestsAreNotSent(t *testing.T) {
	c := newDatacenter(t, 1, func(a arrival) { t.Errorf("sent %v", a.Request) }).dial(t)
	_, err := c.Actor("default/counter", "a", "k").Destroy(t.Context())
	wantError(t, err, client.ErrBadRequest, false)
	_, err = counter(c).Pin("A").GetOrCreate(t.Context())
	wantError(t, err, client.ErrBadRequest, false)
	_, err = counter(c).Call(t.Context(), "add", make([]byte, wire.MaxBody+1))
	wantError(t, err, client.ErrTooLarge, false)
}

func TestDialNeedsOneLiveNode(t *testing.T) {
	d := newDatacenter(t, 1, nil)
	t.Setenv("BERTH_CA", d.config.CAFile)
	t.Setenv("BERTH_NODES", "127.0.0.1:1")
	if _, err := client.Dial(t.Context(), client.Config{}); err == nil {
		t.Error("dialled nothing")
	}
	t.Setenv("BERTH_NODES", "127.0.0.1:1, "+d.config.Nodes[0])
	d.config = client.Config{}
	if got := d.dial(t).Datacenter(); got != "eu-west" {
		t.Errorf("reached %q", got)
	}
}

func TestEveryCallerGetsItsOwnAnswerAmidFaults(t *testing.T) {
	var arrived atomic.Int64
	c := newDatacenter(t, 3, func(a arrival) {
		switch n := arrived.Add(1); {
		case n%1000 == 0:
			a.conn.Close()
		case n%50 == 0:
			a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded}})
		default:
			a.answer(&wire.Reply{Id: "A", SettledMs: math.MaxUint32, Body: a.Body})
		}
	}).dial(t)
	var callers sync.WaitGroup
	for caller := range 50 {
		callers.Go(func() {
			for i := range 100 {
				key := fmt.Sprint(caller, "-", i)
				if r, err := c.Actor("default", "echo", key).Call(t.Context(), "echo", []byte(key)); err != nil || string(r.Body) != key {
					t.Errorf("%s got %q, %v", key, r.Body, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestLastingOverloadIsSeldomRetried(t *testing.T) {
	const requests = 5000
	var arrived atomic.Int64
	c := newDatacenter(t, 1, func(a arrival) {
		arrived.Add(1)
		a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded}})
	}).dial(t)
	var waits []func() (client.Result, error)
	for range requests {
		waits = append(waits, begin(t.Context(), counter(c), add))
	}
	for _, wait := range waits {
		_, err := wait()
		wantError(t, err, client.ErrOverloaded, false)
	}
	if n := arrived.Load(); n > requests*12/10 {
		t.Errorf("%d requests made %d attempts", requests, n)
	}
}

func TestAFullGatewayIsSparedTheTrip(t *testing.T) {
	c := newDatacenter(t, 1, func(a arrival) {
		a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded, Full: true}})
	}).dial(t)
	for braked := false; !braked; {
		var waits []func() (client.Result, error)
		for range 500 {
			waits = append(waits, begin(t.Context(), counter(c), add))
		}
		for _, wait := range waits {
			_, err := wait()
			wantError(t, err, client.ErrOverloaded, false)
			braked = braked || isBraked(err)
		}
	}
}

func TestOneNamespacesRefusalsBrakeNoOther(t *testing.T) {
	c := newDatacenter(t, 1, func(a arrival) {
		if strings.HasPrefix(a.Key, "default/") {
			a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeOverloaded, Full: true}})
		} else {
			a.answer(new(wire.Reply))
		}
	}).dial(t)
	neighbour := "k"
	for wire.ShardOf("default2/counter/"+neighbour, shards) != wire.ShardOf("default/counter/k", shards) {
		neighbour += "k"
	}
	for braked := 0; braked < 10_000; {
		var waits []func() (client.Result, error)
		for range 500 {
			waits = append(waits, begin(t.Context(), counter(c), add))
		}
		if _, err := begin(t.Context(), c.Actor("default2", "counter", neighbour), add)(); isBraked(err) {
			t.Fatal(err)
		}
		for _, wait := range waits {
			if _, err := wait(); isBraked(err) {
				braked++
			}
		}
	}
}

func isBraked(err error) bool { return err != nil && strings.Contains(err.Error(), "shard is full") }

// BenchmarkStart includes the fake gateways' work, and their allocations.
func BenchmarkStart(b *testing.B) {
	c := newDatacenter(b, 3, func(a arrival) { a.answer(&wire.Reply{Id: "0123456789abcdefghjk", Body: a.Body}) }).dial(b)
	refs := make([]client.Ref, 1024)
	for i := range refs {
		refs[i] = c.Actor("default", "counter", strconv.Itoa(i))
	}
	window := make(chan struct{}, 512)
	done := func(_ client.Result, err error) {
		if err != nil {
			b.Error(err)
		}
		<-window
	}
	req := client.Request{Op: client.OpCall, Method: "echo", Body: make([]byte, 100)}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		window <- struct{}{}
		refs[i%len(refs)].Start(context.Background(), req, done)
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

func TestASlowNodeIsAskedOnlyForTheShardsThatItLeads(t *testing.T) {
	d := newDatacenter(t, 3, nil)
	c := d.dial(t)
	// nodeOf has the node that gets a call send a status before its answer.
	nodeOf := func(status *wire.Status) int {
		wait := begin(t.Context(), counter(c), add)
		a := d.expect(t, wire.Op_CALL, "")
		a.conn.Send(wire.Frame{Body: status})
		a.answer(&wire.Reply{Id: "A"})
		if _, err := wait(); err != nil {
			t.Fatal(err)
		}
		return a.node
	}
	slow := &wire.Health{Slow: true}
	first := nodeOf(&wire.Status{Health: slow, Leads: slices.Repeat([]uint64{1}, shards)})
	if nodeOf(&wire.Status{Health: slow}) != first {
		t.Error("a call passed over its shard's leader")
	}
	if nodeOf(new(wire.Status)) == first {
		t.Error("a call went to a slow node that leads nothing")
	}
}

func TestDialTriesAgainIfANodeHangsUp(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var greetings atomic.Int64
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			greetings.Add(1)
			_, _ = conn.Read(make([]byte, 1)) // it is closed whatever it sends
			_ = conn.Close()
		}
	}()
	_, err = client.Dial(t.Context(), client.Config{Nodes: []string{l.Addr().String()}, TLS: &tls.Config{ServerName: "node"}})
	if err == nil || greetings.Load() != 4 {
		t.Errorf("after %d greetings: %v", greetings.Load(), err)
	}
}
