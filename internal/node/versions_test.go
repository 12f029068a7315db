package node

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// The test plays the third node of an old cluster. It is of the last release, and then shows only neighbour 1 a higher floor.
func TestAFloorIsSavedBeforeALinkIsUsedAndEndsLinksWithOldNodes(t *testing.T) {
	cfg, listener := startTwoOfThree(t, func(c *cluster.Config) { c.Cluster.FoundedAtVersion = wire.Version3 })
	credentials, err := Credentials(cfg)
	if err != nil {
		t.Fatal(err)
	}
	isRaised := func(neighbour int) bool {
		label, _ := os.ReadFile(filepath.Join(cfg.Data, "../..", cfg.Cluster.Node(wire.NodeAddr(0, neighbour)).Name, "data/store/label"))
		return strings.Contains(string(label), `"format":8`)
	}
	var (
		upgraded, usedSince atomic.Bool
		told                sync.Map // the greetings that were answered with the floor
		links               [2]atomic.Pointer[transport.Conn]
		serving             sync.WaitGroup
	)
	admit := func(hello *wire.Hello, _ tls.ConnectionState) (*wire.Welcome, error) {
		welcome := &wire.Welcome{Addr: uint64(wire.NodeAddr(0, 2)), Process: oldProcess}
		welcome.Versions = &wire.Versions{Newest: 3, Floor: 3, Active: 3}
		if upgraded.Load() && wire.Addr(hello.Addr).Index() == 1 {
			welcome.Versions = &wire.Versions{Newest: 4, Floor: 4, Active: 3}
			told.Store(hello, true)
		}
		return welcome, nil
	}
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = transport.Serve(t.Context(), listener, credentials.Listen(), admit, func(conn *transport.Conn, hello *wire.Hello) {
			neighbour := wire.Addr(hello.Addr).Index()
			defer links[neighbour].CompareAndSwap(conn, nil)
			_ = conn.Run(func(wire.Frame) {
				if !hello.Bulk {
					links[neighbour].Store(conn)
				}
				if _, ok := told.Load(hello); ok && !usedSince.Swap(true) && !isRaised(1) {
					t.Error("a node used a link before it had saved its peer's floor")
				}
			})
		})
	})

	if !soon(func() bool { return links[0].Load() != nil && links[1].Load() != nil }) || isRaised(0) || isRaised(1) {
		t.Fatal("the nodes of an old cluster do not run beside the last release")
	}
	upgraded.Store(true)
	links[1].Load().Close()
	if !soon(func() bool { return usedSince.Load() && isRaised(0) }) {
		t.Fatal("the floor does not spread")
	}
	if !soon(func() bool { return links[0].Load() == nil }) {
		t.Fatal("a node keeps its link with the last release")
	}
}

func TestOnlyTheLastReleaseMayLinkWhateverTheClustersVersion(t *testing.T) {
	v := newVersions(wire.Version1)
	for theirs, want := range map[*wire.Versions]bool{nil: false, {Newest: wire.Version2}: false, {Newest: wire.Version3}: true} {
		if v.allow(theirs) != want {
			t.Errorf("wrong verdict on a node with {%v}", theirs)
		}
	}
}
