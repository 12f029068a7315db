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
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

const oldProcess, newProcess = 1, 2

// thirdNode stands in for the processes of a node whose two neighbours are real.
type thirdNode struct {
	t       *testing.T
	answers [2]atomic.Uint64 // the process that each neighbour finds at the address, or 0
	links   sync.Map         // those that are open, by linkEnds
	opened  [2]atomic.Int64  // how many each neighbour has made
	made    sync.Map         // the same as an *atomic.Int64, by linkEnds
	dialled [2]atomic.Int64  // and how often it has tried
	dialler [2]atomic.Uint64 // its own process, as of then

	displaced atomic.Uint64 // a neighbour's process that is to be refused
}

type linkEnds struct {
	neighbour int
	process   uint64
}

func newThirdNode(t *testing.T) *thirdNode {
	n := &thirdNode{t: t}
	cfg, listener := startTwoOfThree(t)
	credentials, err := Credentials(cfg)
	if err != nil {
		t.Fatal(err)
	}
	var admitted sync.Map // by Hello
	admit := func(hello *wire.Hello, _ tls.ConnectionState) (*wire.Welcome, error) {
		neighbour := wire.Addr(hello.Addr).Index()
		if hello.Roster == nil && !hello.Bulk {
			n.dialled[neighbour].Add(1)
			n.dialler[neighbour].Store(hello.Process)
		}
		if hello.Process != 0 && hello.Process == n.displaced.Load() {
			return nil, &transport.Refusal{Code: wire.CodeDisplaced, Detail: "displaced"}
		}
		process := n.answers[neighbour].Load()
		if process == 0 {
			return nil, errors.New("out of reach")
		}
		admitted.Store(hello, linkEnds{neighbour, process})
		return &wire.Welcome{Addr: uint64(wire.NodeAddr(0, 2)), Process: process, Versions: hello.Versions}, nil
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = transport.Serve(t.Context(), listener, credentials.Listen(), admit, func(conn *transport.Conn, hello *wire.Hello) {
			if ends, _ := admitted.Load(hello); hello.Roster == nil && !hello.Bulk {
				defer n.links.CompareAndDelete(ends, conn)
				_ = conn.Run(func(f wire.Frame) {
					if _, origins := f.Body.(*wire.Origins); origins {
						if was, _ := n.links.Swap(ends, conn); was != conn {
							n.linksMade(ends.(linkEnds)).Add(1)
							n.opened[ends.(linkEnds).neighbour].Add(1)
						}
					}
				})
			}
		})
	})
	return n
}

func (n *thirdNode) linked(neighbour int, process uint64) bool {
	_, ok := n.links.Load(linkEnds{neighbour, process})
	return ok
}

// link has a neighbour find a process at the address from now on, and waits until it has made a link.
func (n *thirdNode) link(neighbour int, process uint64) {
	n.t.Helper()
	before := n.opened[neighbour].Load()
	if conn, ok := n.links.Load(linkEnds{neighbour, n.answers[neighbour].Swap(process)}); ok {
		conn.(*transport.Conn).Close()
	}
	if !soon(func() bool { return n.opened[neighbour].Load() > before }) {
		n.t.Fatalf("neighbour %d makes no link with process %d", neighbour, process)
	}
}

func (n *thirdNode) linksMade(ends linkEnds) *atomic.Int64 {
	count, _ := n.made.LoadOrStore(ends, new(atomic.Int64))
	return count.(*atomic.Int64)
}

// linkNew is link for the new machine, and returns once that has cost the old process its link, if it ever does.
// The neighbour's news of the old process may arrive just after it has found the new one, which is then displaced before anyone
// has heard of it. The old one rightly keeps its link then. So the new machine starts again if it is turned down, as a real one does.
func (n *thirdNode) linkNew(neighbour int) linkEnds {
	n.t.Helper()
	const lateNews = 3 // one for the old process's link, and one for each connection between the neighbours
	for process := uint64(newProcess); process <= newProcess+lateNews; process++ {
		ends := linkEnds{neighbour, process}
		if conn, ok := n.links.Load(linkEnds{neighbour, n.answers[neighbour].Swap(process)}); ok {
			conn.(*transport.Conn).Close()
		}
		dials, made := n.dialled[neighbour].Load(), n.linksMade(ends)
		won := func() bool { return made.Load() > 0 && (!n.linked(0, oldProcess) || n.opened[0].Load() > 1) }
		turnedDown := func() bool { return n.dialled[neighbour].Load() >= dials+2 && !n.linked(neighbour, process) }
		if !soon(func() bool { return won() || turnedDown() }) {
			break
		}
		if won() {
			return ends
		}
	}
	n.t.Fatalf("neighbour %d makes no link with the new machine, or the old process keeps its link", neighbour)
	return linkEnds{}
}

func soon(done func() bool) bool {
	for began := time.Now(); !done() && time.Since(began) < 20*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	return done()
}

// The address goes to a new machine while the old one runs. The first neighbour keeps its connection to the old process, and
// cannot reach the new one, which can join by way of the second. Each would then make a majority with one of them.
func TestNeighboursAreNotLinkedWithDifferentProcessesOfOneNode(t *testing.T) {
	for _, bothKnewTheOld := range []bool{true, false} {
		t.Run(fmt.Sprint("both knew the old one=", bothKnewTheOld), func(t *testing.T) {
			n := newThirdNode(t)
			if n.link(0, oldProcess); bothKnewTheOld {
				n.link(1, oldProcess)
			}
			n.answers[0].Store(0)
			n.linkNew(1)
			if !soon(func() bool { return !n.linked(0, oldProcess) }) {
				t.Fatal("the old process keeps its link beside the replacement's")
			}
		})
	}
}

// The same, but the node's name still leads the first neighbour to the old machine, which the second has never met.
func TestANameThatLeadsToTwoMachinesLinksOnlyOne(t *testing.T) {
	n := newThirdNode(t)
	n.link(0, oldProcess)
	second := n.linkNew(1)
	// The second dial shows that the first, which found the old process again, has been acted on.
	dials := n.dialled[0].Load()
	if !soon(func() bool {
		return n.opened[0].Load() > 1 || n.dialled[0].Load() >= dials+2 && !n.linked(0, oldProcess)
	}) {
		t.Fatal("the old process keeps its link")
	}
	if n.opened[0].Load() > 1 || n.linksMade(second).Load() > 1 {
		t.Fatal("the two processes take turns, and neither is shut out")
	}
}

// A real node, whose neighbour refuses it as displaced.
func TestADisplacedProcessStartsAgain(t *testing.T) {
	n := newThirdNode(t)
	n.link(0, oldProcess)
	first := n.dialler[0].Load()
	n.displaced.Store(first)
	if conn, ok := n.links.Load(linkEnds{0, oldProcess}); ok {
		conn.(*transport.Conn).Close()
	}
	if !soon(func() bool { return n.dialler[0].Load() != first && n.opened[0].Load() > 1 }) {
		t.Fatal("no new process of that node has made a link")
	}
}

// reservePort listens at a free port. A connection to it stays open until the test ends, so once the listener is closed a node
// can listen there, but the system gives the port to no other process meanwhile.
func reservePort(t testing.TB) (net.Listener, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	for _, open := range []func() (net.Conn, error){func() (net.Conn, error) { return net.Dial("tcp", l.Addr().String()) }, l.Accept} {
		conn, err := open()
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	return l, nil
}

// startTwoOfThree runs two nodes of a datacenter. It returns the third's configuration, and a listener at its address.
func startTwoOfThree(t *testing.T, adjust ...func(*cluster.Config)) (*cluster.Config, net.Listener) {
	return startOfThree(t, 2, []string{"b", "c"}, slog.New(slog.DiscardHandler), adjust...)
}

// startOfThree runs the first few of a datacenter's three nodes. The other datacenters have one each, which does not run.
func startOfThree(t *testing.T, running int, others []string, log *slog.Logger, adjust ...func(*cluster.Config)) (*cluster.Config, net.Listener) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var reserved []net.Listener
	reserve := func() string {
		l, err := reservePort(t)
		must(err)
		context.AfterFunc(t.Context(), func() { _ = l.Close() })
		reserved = append(reserved, l)
		return l.Addr().String()
	}
	node := func() provision.PlannedNode { return provision.PlannedNode{Address: reserve(), HTTP: reserve()} }
	plan := provision.Plan{Shards: 1, Datacenters: []provision.PlannedDatacenter{{Name: "a", Nodes: []provision.PlannedNode{node(), node(), node()}}}}
	for _, name := range others {
		plan.Datacenters = append(plan.Datacenters, provision.PlannedDatacenter{Name: name, Nodes: []provision.PlannedNode{node()}})
	}
	dir := filepath.Join(t.TempDir(), "cluster")
	_, err := plan.Init(dir)
	must(err)
	load := func(i int) *cluster.Config {
		cfg, err := cluster.LoadConfig(provision.ConfigPath(dir, fmt.Sprint("a-node-", i+1)))
		must(err)
		for _, f := range adjust {
			f(cfg)
		}
		return cfg
	}
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait) // before their folder is removed
	for i := range running {
		cfg := load(i)
		must(errors.Join(Create(cfg), reserved[2*i].Close(), reserved[2*i+1].Close()))
		nodes.Go(func() {
			if err := Run(t.Context(), cfg, log); err != nil {
				t.Error(err)
			}
		})
	}
	return load(2), reserved[4]
}
