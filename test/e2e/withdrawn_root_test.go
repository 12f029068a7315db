package e2e

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// Whoever stole a node's key, and has its address, keeps every connection that it has been given.
func TestHostsAndClientsLeaveANodeWhoseRootIsWithdrawn(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	sdk, old := typescript(t), pkitest.New(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	nodes := []string{l.Addr().String()}
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		open    int
	)
	t.Cleanup(running.Wait)
	count := func(by int) int {
		mu.Lock()
		defer mu.Unlock()
		open += by
		return open
	}
	await := func(want int) {
		t.Helper()
		for began := time.Now(); count(0) != want; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the thief has %d connections; want %d", count(0), want)
			}
		}
	}
	welcome := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
		return &wire.Welcome{Addr: uint64(wire.NodeAddr(0, 0)), Datacenter: "a", Shards: 1, Nodes: nodes}, nil
	}
	stolen := old.Node("a", "a-node-1")
	running.Go(func() {
		_ = transport.Serve(t.Context(), l, stolen, welcome, func(conn *transport.Conn, _ *wire.Hello) {
			count(1)
			defer count(-1)
			_ = conn.Run(func(wire.Frame) {}) // until it is hung up on
		})
	})

	running.Go(func() {
		_ = actor.Serve(t.Context(), actor.Config{Nodes: nodes, CAFile: old.File, Log: slog.New(slog.DiscardHandler)}, room)
	})
	script := fmt.Sprintf(`import { actor, serve } from %q; await serve([actor({ name: "a", methods: { m() {} } })]);`,
		filepath.Join(sdk, "dist/src/index.js"))
	host := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script)
	host.Env = append(os.Environ(), "BERTH_NODES="+nodes[0], "BERTH_CA="+old.File)
	host.Stderr = t.Output()
	must(host.Start())
	running.Go(func() { _ = host.Wait() }) // it is killed
	await(2)
	var c *client.Client
	for began := time.Now(); c == nil; { // a greeting may time out on a busy machine
		if c, err = client.Dial(t.Context(), client.Config{Nodes: nodes, CAFile: old.File}); time.Since(began) > time.Minute {
			must(err)
		}
	}
	defer c.Close()
	await(3)

	must(os.Rename(pkitest.New(t).File, old.File))
	await(0)
}
