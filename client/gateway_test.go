package client_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

const shards = 16

// arrival is a request as one node of a fake datacenter got it.
type arrival struct {
	*wire.Request
	node   int
	shard  wire.Shard
	conn   *transport.Conn
	frozen *atomic.Bool
}

func (a arrival) answer(reply *wire.Reply) {
	reply.Seq = a.Seq
	a.conn.Send(wire.Frame{Shard: a.shard, Body: reply})
}

// datacenter is a few gateways that leave every request to a test.
type datacenter struct {
	nodes    int
	config   client.Config
	arrivals chan arrival
	door     func(knock) // answers connects
	astray   atomic.Bool // the first node's address leads to another datacenter
}

// newDatacenter's gateways answer lookups under the namespace "probe" with their index, and hand the rest to serve.
func newDatacenter(t testing.TB, nodes int, serve func(arrival)) *datacenter {
	ca := pkitest.New(t)
	d := &datacenter{nodes: nodes, arrivals: make(chan arrival, 64)}
	if serve == nil {
		serve = func(a arrival) { d.arrivals <- a }
	}
	var (
		listeners []*freezer
		addresses []string
		serving   sync.WaitGroup
	)
	for range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, addresses = append(listeners, &freezer{Listener: l}), append(addresses, l.Addr().String())
	}
	config := ca.Node("eu-west", "node")
	for i, l := range listeners {
		admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
			addr := wire.NodeAddr(0, i)
			if i == 0 && d.astray.Load() {
				addr = wire.NodeAddr(1, i)
			}
			return &wire.Welcome{Addr: uint64(addr), Datacenter: "eu-west", Shards: shards, Nodes: addresses}, nil
		}
		serving.Go(func() {
			if err := transport.Serve(t.Context(), l, config, admit, func(conn *transport.Conn, hello *wire.Hello) {
				if hello.Role == wire.Hello_WEB {
					serveHTTP(conn.Stream(), func(w http.ResponseWriter, r *http.Request) { d.door(knock{r, w, i, &l.frozen}) })
					return
				}
				_ = conn.Run(func(f wire.Frame) {
					if _, refreshes := f.Body.(*wire.Refresh); refreshes && d.config.Token != nil {
						return
					}
					a := arrival{f.Body.(*wire.Request), i, f.Shard, conn, &l.frozen}
					if wire.KindOf(a.Key) == "probe/probe" {
						a.answer(&wire.Reply{Generation: uint64(i)})
					} else {
						serve(a)
					}
				})
			}); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(serving.Wait)
	d.config = client.Config{Nodes: addresses[:1], CAFile: ca.File}
	return d
}

// dial returns a client once it has reached all of the nodes.
func (d *datacenter) dial(t testing.TB) *client.Client {
	c, err := client.Dial(t.Context(), d.config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	for reached, key := map[uint64]bool{}, 'a'; len(reached) < d.nodes; key++ {
		result, err := c.Actor("probe", "probe", string(key)).Lookup(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		reached[result.Generation] = true
	}
	return c
}

// expect returns the next request, which must be as described.
func (d *datacenter) expect(t *testing.T, op wire.Op, pin string) arrival {
	t.Helper()
	a := <-d.arrivals
	if a.Op != op || a.Id != pin {
		t.Fatalf("got %v, want %v pinned to %q", a.Request, op, pin)
	}
	return a
}

// serveHTTP serves one connection, in the background.
func serveHTTP(conn net.Conn, handler http.HandlerFunc) {
	_ = http.Serve(&lone{conn: conn}, handler) // it ends at the second Accept
}

// lone is a listener of one connection.
type lone struct {
	net.Listener
	conn net.Conn
}

func (l *lone) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return struct{ net.Conn }{conn}, nil // its TLS is no business of the server's
}

func (*lone) Close() error { return nil }

// freezer makes a node fall silent without closing its connections.
type freezer struct {
	net.Listener
	frozen atomic.Bool
}

func (l *freezer) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return freezable{conn, &l.frozen}, err
}

type freezable struct {
	net.Conn
	frozen *atomic.Bool
}

func (c freezable) Write(p []byte) (int, error) {
	if c.frozen.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}
