package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/dev"
)

// TestNodesComeAndGo takes us-east from nodes 1, 2 and 3 to 2, 3 and 4, and edits nobody's file.
func TestNodesComeAndGo(t *testing.T) {
	w := startWith(t, dev.Options{Shards: 4, HostsPerDC: 1, RebuildAfter: 2 * time.Second})
	const first, second, third, fourth = "us-east-node-1", "us-east-node-2", "us-east-node-3", "us-east-node-4"
	counters := w.counters(usEast)
	counters.add(usEast)
	early, calls := w.client(usEast).Actor("default", "counter", "early"), 0
	call := func() {
		t.Helper()
		result, err := insist(w.ctx, early, client.Request{Op: client.OpCall, Method: "add", IdempotencyKey: strings.Repeat("k", calls+1)})
		w.must(err)
		calls++
		if got := decoded[struct{ Count int }](w, string(result.Body)).Count; got != calls {
			t.Fatalf("call %d counted %d", calls, got)
		}
	}
	call()
	remembered := filepath.Join(t.TempDir(), "nodes")
	stopHost := w.hostInTypeScript(remembered)
	if _, _, notes := w.try("node remove " + first); !strings.Contains(notes, "add another first") {
		t.Errorf("removing one node of three: %s", notes)
	}

	w.addNodeInACut()
	w.until("the new node leads a shard", func() bool { return slices.ContainsFunc(w.status(usWest).Shards, ledBy(fourth)) })
	counters.add(usWest)
	call()

	// A datacenter that is cut off rebuilds a dead node's replicas, and then gets over a second restart.
	w.must(w.Cut(w.ctx, []string{usEast}, nil, false))
	w.must(w.Kill(w.ctx, first))
	w.until("the dead node holds nothing", func() bool { return w.nodeStatus(usEast, first).Replicas == 0 })
	w.must(w.Kill(w.ctx, second))
	w.must(w.Start(w.ctx, second))
	w.until("the second node is back", func() bool { return w.nodeStatus(usEast, second).State == status.Ready })
	w.must(w.RemoveNode(w.ctx, first))
	w.must(w.Heal(w.ctx))

	// The removed node comes back with its old disk.
	w.must(w.Start(w.ctx, first))
	w.until("it has said why it stops", func() bool {
		log, _ := os.ReadFile(filepath.Join(w.options.Dir, "logs", first+".log"))
		return strings.Contains(string(log), "has been removed from the cluster") && w.processes("node", usEast)[0].State == "down"
	})
	w.until("another datacenter has forgotten it", func() bool { return w.nodeStatus(euWest, first).Name == "" })
	if list := w.run(0, "node list --dc "+euWest); strings.Contains(list, first) || !strings.Contains(list, fourth) {
		t.Errorf("the list is\n%s", list)
	}

	// A host that was told only of the removed node still finds the others after a restart.
	addresses := w.addresses(usEast)
	w.until("the TypeScript host remembers the present nodes", func() bool {
		text, _ := os.ReadFile(remembered)
		return slices.Equal(strings.Fields(string(text)), addresses[1:])
	})
	stopHost()
	w.hostInTypeScript(remembered)

	// Nothing serves now without the new node, which the host and the client from before have had to find.
	w.until("the new node is ready", func() bool { return w.nodeStatus(usEast, fourth).State == status.Ready })
	w.must(w.Kill(w.ctx, third))
	counters.add(euWest)
	call()
	url := w.processes("node", usEast)[3].URL
	w.until("the TypeScript host serves", func() bool {
		return fetch("POST", url+"/v1/namespaces/default/actors/roamer/k/call/add", "").Status == 200
	})
	if list := decoded[struct{ URLs []string }](w, fetch("GET", url+"/v1/nodes", "").Body).URLs; len(list) != 3 || !slices.Contains(list, url) {
		t.Errorf("HTTP clients are told of %s", list)
	}
}

// TestEmptyDisksDoNotRestartAShardThatMoved takes a shard from nodes 1, 2 and 3 to 3, 4 and 5, and then wipes all that it began on.
func TestEmptyDisksDoNotRestartAShardThatMoved(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{Shards: 1, HostsPerDC: 1, RebuildAfter: 2 * time.Second, Standby: new(false)})
	counters, founders := w.counters(usEast), w.processes("node", usEast)
	takesOver := func(node, from dev.Process) {
		t.Helper()
		w.until(node.Name+" has taken over from "+from.Name, func() bool {
			return w.nodeStatus(usEast, node.Name).Replicas == 1 && w.nodeStatus(usEast, from.Name).Replicas == 0
		})
		w.ready(node)
	}
	w.each(w.Kill, founders[0])
	w.addNodeInACut()
	fourth := w.processes("node", usEast)[3]
	takesOver(fourth, founders[0])

	// A spare that was introduced once need not be again.
	w.must(w.AddNode(w.ctx, usEast))
	fifth := w.processes("node", usEast)[4]
	w.must(w.Cut(w.ctx, []string{usEast}, nil, false))
	w.each(w.Kill, fifth)
	w.each(w.Start, fifth)
	w.ready(fifth)
	w.each(w.Kill, founders[1])
	takesOver(fifth, founders[1])
	counters.add(usEast)

	// The founders' files list only themselves.
	w.each(w.Pause, fourth, fifth)
	w.each(w.Wipe, founders...)
	w.each(w.Start, founders...)
	w.waitsFor(founders[0], dev.Process{Name: "too few other datacenters"})
	w.must(w.Heal(w.ctx))
	for _, founder := range founders {
		w.waitsFor(founder, fourth)
	}
	w.each(w.Resume, fourth, fifth)
	counters.add(usWest)
}

// addNodeInACut gives us-east a fourth node, which must get no replica before the heal.
// If nobody abroad knew of it, it could carry on a shard that the others, on empty disks, would start again.
func (w *world) addNodeInACut() {
	w.Helper()
	w.must(w.Cut(w.ctx, []string{usEast}, nil, false))
	added := make(chan error, 1)
	go func() { added <- w.AddNode(w.ctx, usEast) }()
	var fourth status.Node
	w.until("the new node says that it is not known abroad", func() bool {
		nodes := w.processes("node", usEast)
		if len(nodes) < 4 || !strings.Contains(fetch("GET", nodes[3].URL+"/readyz", "").Body, euWest) {
			return false
		}
		fourth = w.nodeStatus(usEast, nodes[3].Name)
		return fourth.Name != "" && fourth.Replicas >= 0
	})
	if fourth.Replicas > 0 {
		w.Fatalf("a node that no other datacenter knows of has %d replicas", fourth.Replicas)
	}
	w.must(errors.Join(w.Heal(w.ctx), <-added))
}

// hostInTypeScript starts a host that is told only of the first node of us-east.
func (w *world) hostInTypeScript(nodesFile string) (stop func()) {
	host := exec.Command("node", filepath.Join(typescript(w.T), "dist/e2e/probe.js"), "roamer")
	host.Env = append(dev.HostEnvironment(w.cluster.Manifest(), usEast, "roamer"), "BERTH_NODES="+w.addresses(usEast)[0], transport.NodesFileVariable+"="+nodesFile)
	_, err := host.StdinPipe() // it ends with that
	w.must(errors.Join(err, host.Start()))
	stop = sync.OnceFunc(func() { _ = errors.Join(host.Process.Kill(), host.Wait()) })
	w.Cleanup(stop)
	return stop
}

func ledBy(node string) func(status.Shard) bool {
	return func(s status.Shard) bool { return s.Leader == node }
}

// status is empty if no node of the datacenter gives one.
func (w *world) status(dc string) (s status.Status) {
	if _, out, _ := w.try("status --json --dc " + dc); strings.Contains(out, `"nodes"`) {
		return decoded[status.Status](w, out)
	}
	return s
}

func (w *world) nodeStatus(dc, name string) status.Node {
	nodes := w.status(dc).Nodes
	if i := slices.IndexFunc(nodes, func(n status.Node) bool { return n.Name == name }); i >= 0 {
		return nodes[i]
	}
	if len(nodes) == 0 {
		return status.Node{Name: name, Replicas: -1}
	}
	return status.Node{}
}
