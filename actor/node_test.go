package actor_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

const shards = 4

// datacenter is two fake nodes and a real host, over the real transport.
// Node 0 leads every shard; the host has to learn of node 1, through which calls arrive.
type datacenter struct {
	log hostLog

	t    testing.TB
	stop func() // drains the host, and waits for it

	mu         sync.Mutex
	changed    *sync.Cond
	conns      [2]*transport.Conn
	beat       *wire.Heartbeat
	methods    []string
	disks      map[string]map[string][]byte // by ID
	generation map[string]uint64            // by ID, less 1
	lost       bool
	saves      int
	seq        uint64
	waiting    map[uint64]waitingCall

	laterSessions uint64 // how often the host has been declared dead
}

type hostLog struct {
	mu   sync.Mutex
	text []byte
}

func (l *hostLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p...)
	return len(p), nil
}

func (l *hostLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return string(l.text)
}

func start(t testing.TB, kinds ...actor.Kind) *datacenter {
	d := &datacenter{
		t: t, disks: map[string]map[string][]byte{}, generation: map[string]uint64{}, waiting: map[uint64]waitingCall{},
	}
	d.changed = sync.NewCond(&d.mu)
	authority := pkitest.New(t)
	var listeners []net.Listener
	var addresses []string
	for range d.conns {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
	}
	nodesCtx, stopNodes := context.WithCancel(context.Background())
	var nodes, host sync.WaitGroup
	for n, l := range listeners {
		config := authority.Node("eu-west", fmt.Sprint("node-", n))
		welcome := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
			return &wire.Welcome{Addr: uint64(wire.NodeAddr(2, n)), Datacenter: "eu-west", Shards: shards, Nodes: addresses}, nil
		}
		nodes.Go(func() {
			if err := transport.Serve(nodesCtx, l, config, welcome, func(c *transport.Conn, _ *wire.Hello) {
				_ = c.Run(func(f wire.Frame) { d.receive(n, c, f) }) // ends when the host hangs up
			}); err != nil {
				t.Error(err)
			}
		})
	}

	hostCtx, stopHost := context.WithCancel(context.Background())
	cfg := actor.Config{Name: "host-1", Nodes: addresses[:1], CAFile: authority.File, Log: slog.New(slog.NewTextHandler(&d.log, nil))}
	host.Go(func() {
		if err := actor.Serve(hostCtx, cfg, kinds...); err != nil {
			t.Error(err)
		}
	})
	d.stop = func() { stopHost(); host.Wait() }
	t.Cleanup(func() { d.stop(); stopNodes(); nodes.Wait() })
	d.await(func() bool { return d.conns[0] != nil && d.conns[1] != nil })
	return d
}

func (d *datacenter) receive(node int, c *transport.Conn, f wire.Frame) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.changed.Broadcast()
	answer := func(m wire.Message) { c.Send(wire.Frame{Shard: f.Shard, Body: m}) }
	switch m := f.Body.(type) {
	case *wire.Heartbeat:
		if d.conns[node] = c; node == 0 {
			if d.beat = m; m.Name != "" {
				d.methods = m.Methods
			}
			for shard := range wire.Shard(shards) {
				c.Send(wire.Frame{Shard: shard, Body: &wire.Lease{Term: 1, Session: 1 + d.laterSessions, AskedAt: m.AskedAt, Duration: int64(time.Minute)}})
			}
		}
	case *wire.Load:
		state := &wire.State{Term: 1, Session: 1, Key: m.Key, Id: m.Id, Generation: m.Generation, Lost: d.lost}
		for _, key := range slices.Sorted(maps.Keys(d.disks[m.Id])) {
			state.Entries = append(state.Entries, &wire.Entry{Key: []byte(key), Value: d.disks[m.Id][key]})
		}
		answer(state)
	case *wire.Save:
		if d.saves++; d.disks[m.Id] == nil {
			d.disks[m.Id] = map[string][]byte{}
		}
		for _, e := range m.Entries {
			if d.disks[m.Id][string(e.Key)] = e.Value; e.Deleted {
				delete(d.disks[m.Id], string(e.Key))
			}
		}
		answer(&wire.Saved{Term: 1, Id: m.Id, Generation: m.Generation, Seq: m.Seq})
	case *wire.Stopped:
		d.generation[m.Id] = max(d.generation[m.Id], m.Generation)
		answer(&wire.Order{Term: 1, Kind: wire.Order_EVICT, Key: m.Key, Id: m.Id, Generation: m.Generation})
	case *wire.Reply:
		call := d.waiting[m.Seq]
		if fence := m.Error.GetFence(); fence != 0 && d.lost && call.request.Fence == 0 { // after a loss, each call meets one
			again := call.request.CloneVT()
			again.Fence = fence
			answer(again)
			return
		}
		call.reply <- m
		delete(d.waiting, m.Seq)
	}
}

type waitingCall struct {
	request *wire.Request
	reply   chan *wire.Reply
}

// await returns once the condition holds, which it checks under the lock.
func (d *datacenter) await(condition func() bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for !condition() {
		d.changed.Wait()
	}
}

func (d *datacenter) do(f func()) { d.await(func() bool { f(); return true }) }

// send calls an actor of the kind default/test. Its ID is "id-" and its key.
func (d *datacenter) send(key, method, body string) <-chan *wire.Reply {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seq++
	m := &wire.Request{
		Seq: d.seq, Op: wire.Op_CALL, Key: "default/test/" + key, Id: "id-" + key, Generation: d.generation["id-"+key] + 1,
		Method: method, Body: []byte(body), IdempotencyKey: fmt.Sprint("call-", d.seq),
	}
	reply := make(chan *wire.Reply, 1)
	d.waiting[m.Seq] = waitingCall{m, reply}
	d.conns[1].Send(wire.Frame{Shard: wire.ShardOf(m.Key, shards), Body: m})
	return reply
}

// want checks a reply's body, or its error's code.
func (d *datacenter) want(reply <-chan *wire.Reply, want string) *wire.Reply {
	d.t.Helper()
	m := <-reply
	if got := string(m.Body) + m.Error.GetCode(); got != want {
		d.t.Fatalf("got %s (%s), want %s", got, m.Error.GetDetail(), want)
	}
	return m
}

// reschedule ends an actor's generation, so that its next call finds only what was saved.
func (d *datacenter) reschedule(key string) { d.do(func() { d.generation["id-"+key]++ }) }
