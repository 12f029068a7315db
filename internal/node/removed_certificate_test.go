package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestARemovedNodesCertificateGetsOnlyTheRoster(t *testing.T) {
	before := &cluster.Cluster{ID: "test", Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a"}}}
	for _, name := range []string{"a1", "a2", "a3"} {
		before.Datacenters[0].Nodes = append(before.Datacenters[0].Nodes, cluster.Node{Name: name, Address: name + ".private:1"})
	}
	must := func(c *cluster.Cluster, err error) *cluster.Cluster {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	removed, ca := wire.NodeAddr(0, 2), pkitest.New(t)
	grown := must(before.Add(0, &wire.Enlisted{Name: "a4", Address: "a4.private:1"}))
	after := must(grown.Demote(removed, cluster.Removed))
	n := newNode(&cluster.Config{Cluster: *after, Name: "a1"}, ca.Credentials("a", "a1"), slog.New(slog.DiscardHandler))
	cert, _ := ca.Node("a", "a3").GetClientCertificate(nil)
	dial := func(as wire.Addr, r *wire.Roster) (*wire.Welcome, error) {
		hello := &wire.Hello{Role: wire.Hello_NODE, Addr: uint64(as), Cluster: after.ID, Roster: r, Versions: n.versions.get()}
		return n.admit(hello, tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}})
	}

	if _, err := dial(removed, nil); err == nil {
		t.Error("it gets a link")
	}
	again := grown.Roster()
	again.Nodes = append(again.Nodes, &wire.Enlisted{Addr: uint32(wire.NodeAddr(0, 4)), Name: "a3", Address: "a3.private:2"})
	if _, err := dial(wire.NodeAddr(0, 4), again); err == nil {
		t.Error("it enlists again")
	}
	welcome, err := dial(removed, must(grown.Add(0, &wire.Enlisted{Name: "a5", Address: "a5.private:1"})).Roster())
	switch {
	case err != nil:
		t.Fatal(err)
	case n.nodes().Checksum() != after.Checksum():
		t.Error("its news is taken")
	case must(before.Merge(welcome.Roster)).Node(removed).Standing != cluster.Removed:
		t.Error("it does not learn of its removal")
	case !slices.Equal(n.welcome().Removed, []string{"a3"}):
		t.Errorf("hosts and clients are told to distrust %v", n.welcome().Removed)
	}
}

// The thief answers at the address of a node that is still listed.
func TestHostsAndClientsShowNothingToANodeThatTheyKnowWasRemoved(t *testing.T) {
	for name, run := range map[string]func(ctx context.Context, address, caFile string){
		"client": func(ctx context.Context, address, caFile string) {
			for ctx.Err() == nil { // a busy machine may fail a dial
				if c, err := client.Dial(ctx, client.Config{Nodes: []string{address}, CAFile: caFile}); err == nil {
					<-ctx.Done()
					c.Close()
				}
			}
		},
		"host": func(ctx context.Context, address, caFile string) {
			methods := actor.Methods[struct{}]{"m": func(*actor.Context, *struct{}, []byte) ([]byte, error) { return nil, nil }}
			if err := actor.Serve(ctx, actor.Config{Nodes: []string{address}, CAFile: caFile}, actor.Spec[struct{}]{Name: "k", Methods: methods}); err != nil {
				t.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			ca, welcome := pkitest.New(t), &wire.Welcome{Datacenter: "a", Addr: uint64(wire.NodeAddr(0, 0)), Shards: 1, Removed: []string{"removed"}}
			var listeners [2]net.Listener
			for i := range listeners {
				l, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				listeners[i], welcome.Nodes = l, append(welcome.Nodes, l.Addr().String())
			}
			ctx, stop := context.WithCancel(t.Context())
			thief, dials := ca.Node("a", "removed"), make(chan bool, 1<<10)
			thief.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
				if dials <- true; len(dials) > 2 {
					stop()
				}
				return nil, nil
			}
			var nodes sync.WaitGroup
			defer nodes.Wait()
			defer stop()
			for i, config := range []*tls.Config{ca.Node("a", "a1"), thief} {
				admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
					if config == thief {
						t.Error("the thief was greeted")
						stop()
					}
					return welcome, nil
				}
				nodes.Go(func() { // it ends with ctx
					_ = transport.Serve(ctx, listeners[i], config, admit, func(c *transport.Conn, _ *wire.Hello) { _ = c.Run(func(wire.Frame) {}) })
				})
			}
			run(ctx, welcome.Nodes[0], ca.File)
		})
	}
}

// Its thief says that it is one of three nodes, and neither of the others bears that out.
func TestAClientDoesNotTakeARemovedNodeForItsDatacenter(t *testing.T) {
	knownbug.Expect(t, "nodes-trust-each-other", "the client trusts it")
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ca, address := pkitest.New(t), l.Addr().String()
	admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
		return &wire.Welcome{Datacenter: "a", Addr: uint64(wire.NodeAddr(0, 0)), Shards: 1, Nodes: []string{address, address, address}}, nil
	}
	go func() { // it ends with the test
		_ = transport.Serve(t.Context(), l, ca.Node("a", "removed"), admit, func(c *transport.Conn, _ *wire.Hello) { _ = c.Run(func(wire.Frame) {}) })
	}()
	c, err := client.Dial(t.Context(), client.Config{Nodes: []string{address}, TLS: ca.Client()})
	if err == nil {
		defer c.Close()
		t.Error("the client trusts it")
	}
}
