package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/provision"
	"berth.dev/berth/internal/transport"
	"berth.dev/berth/internal/wire"
)

// The address of a's third node goes to a new machine while the old one runs. The first node keeps its connection to the old
// process, and cannot reach the new one, which can join by way of the second. Each would then make a majority with one of them.
func TestNeighboursAreNotLinkedWithDifferentProcessesOfOneNode(t *testing.T) {
	const old, replacement = 1, 2
	type end struct {
		node    wire.Addr
		process uint64
	}
	first, second := wire.NodeAddr(0, 0), wire.NodeAddr(0, 1)
	for _, bothKnewTheOld := range []bool{true, false} {
		t.Run(fmt.Sprint("both knew the old one=", bothKnewTheOld), func(t *testing.T) {
			var (
				answers [2]atomic.Uint64 // the process that each node finds at the address, or 0
				links   sync.Map         // by end
				running sync.WaitGroup
			)
			t.Cleanup(running.Wait)
			third, listener := startTwoOfThree(t)
			credentials, err := Credentials(third)
			if err != nil {
				t.Fatal(err)
			}
			var admitted sync.Map // by Hello
			admit := func(hello *wire.Hello, _ tls.ConnectionState) (*wire.Welcome, error) {
				process := answers[wire.Addr(hello.Addr).Index()].Load()
				if process == 0 {
					return nil, errors.New("out of reach")
				}
				admitted.Store(hello, process)
				return &wire.Welcome{Addr: uint64(wire.NodeAddr(0, 2)), Process: process}, nil
			}
			running.Go(func() {
				_ = transport.Serve(t.Context(), listener, credentials.Listen(), admit, func(conn *transport.Conn, hello *wire.Hello) {
					process, _ := admitted.Load(hello)
					if at := (end{wire.Addr(hello.Addr), process.(uint64)}); hello.Roster == nil && !hello.Bulk {
						defer links.Delete(at)
						_ = conn.Run(func(wire.Frame) { links.Store(at, conn) })
					}
				})
			})
			await := func(at end, want bool, failure string) {
				t.Helper()
				for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
					if _, linked := links.Load(at); linked == want {
						return
					} else if time.Since(began) > 20*time.Second {
						t.Fatal(failure)
					}
				}
			}

			answers[0].Store(old)
			await(end{first, old}, true, "the first node has no link")
			if bothKnewTheOld {
				answers[1].Store(old)
				await(end{second, old}, true, "the second node has no link")
			}
			answers[0].Store(0)
			answers[1].Store(replacement)
			if conn, ok := links.Load(end{second, old}); ok {
				conn.(*transport.Conn).Close()
			}
			await(end{second, replacement}, true, "the replacement has no link")
			await(end{first, old}, false, "the old process keeps its link beside the replacement's")
		})
	}
}

// startTwoOfThree runs two nodes of a datacenter. It returns the third's configuration, and a listener at its address.
func startTwoOfThree(t *testing.T) (*cluster.Config, net.Listener) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var reserved []net.Listener
	reserve := func() string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		context.AfterFunc(t.Context(), func() { _ = l.Close() })
		reserved = append(reserved, l)
		return l.Addr().String()
	}
	plan := provision.Plan{Shards: 1, Datacenters: []provision.PlannedDatacenter{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	for _, dc := range []int{0, 0, 0, 1, 2} {
		plan.Datacenters[dc].Nodes = append(plan.Datacenters[dc].Nodes, provision.PlannedNode{Address: reserve(), HTTP: reserve()})
	}
	dir := filepath.Join(t.TempDir(), "cluster")
	_, err := plan.Init(dir)
	must(err)
	load := func(i int) *cluster.Config {
		cfg, err := cluster.LoadConfig(provision.ConfigPath(dir, fmt.Sprint("a-node-", i+1)))
		must(err)
		return cfg
	}
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait) // before their folder is removed
	for i := range 2 {
		cfg := load(i)
		must(errors.Join(Create(cfg), reserved[2*i].Close(), reserved[2*i+1].Close()))
		nodes.Go(func() {
			if err := Run(t.Context(), cfg, slog.New(slog.DiscardHandler)); err != nil {
				t.Error(err)
			}
		})
	}
	return load(2), reserved[4]
}
