package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// turnoverSeeds is the bit of a seed whose operator adds and removes nodes of the first datacenter while faults strike.
// It needs storeSeeds. What each node does about that is in roster.go.
const turnoverSeeds = 1 << 38

// lookEvery is how often the operator looks at the list of nodes.
const lookEvery = 5 * time.Second

// turnover is that operator. It repeats each request until every node has heard of the change.
// Two changes at once would meet the known issue forgotten-removal-splits-rosters.
type turnover struct {
	used   bool
	wanted *wire.Amend
}

func (w *world) planTurnover() {
	p := &w.plan
	if !p.realStore || p.hostsWitness || p.grows || w.surge != nil {
		return
	}
	w.turnover.used = true
	p.nodes, p.datacenters, p.drill = pick(w, 3, 3, 4), min(p.datacenters, pick(w, 3, 3, 5)), nil
	p.length += w.upTo(20 * time.Second)
}

// turnNodesOver takes steps for as long as faults strike.
func (w *world) turnNodesOver() {
	t, dc := &w.turnover, w.datacenters[0]
	if !t.used {
		return
	}
	w.whileTurmoil(2*time.Second, func() {
		active := slices.DeleteFunc(dc.inService(), func(n *node) bool { return w.cluster.Node(n.addr).Standing != cluster.Active })
		switch {
		case w.unheardAmendment() != "":
		case len(active) > 3 && !w.oneIn(4):
			t.wanted = &wire.Amend{Remove: w.cluster.Node(pick(w, active[0], pick(w, active...)).addr).Name}
		case len(dc.nodes) < firstHost:
			name := fmt.Sprint(dc.name, ".", len(dc.nodes))
			t.wanted = &wire.Amend{Add: enlisted(name)}
		}
		w.askToAmend()
	})
}

func (w *world) askToAmend() {
	if m, n := w.turnover.wanted, pick(w, w.datacenters[0].inService()...); m != nil {
		n.do(func() { n.transmit(wire.Frame{From: n.addr, To: wire.LeaderAddr(0), Body: m}) })
	}
}

// unheardAmendment names a node that does not know of the operator's last request, if there is one.
func (w *world) unheardAmendment() string {
	m := w.turnover.wanted
	if m == nil {
		return ""
	}
	for _, dc := range w.datacenters {
		for _, n := range dc.inService() {
			addr, known := n.cluster.Find(m.Add.GetName() + m.Remove)
			if dc.loss == nil && (!known || m.Add == nil && n.cluster.Node(addr).Standing == cluster.Active) {
				return fmt.Sprintf("%s has not heard of {%v}", n.name, m)
			}
		}
	}
	w.turnover.wanted = nil
	return ""
}

// followRoster is given each roster that any node learns. It gives a new node its machine, which the operator may be slow to start.
func (w *world) followRoster(learned *cluster.Cluster) {
	c, err := w.cluster.Merge(learned.Roster())
	if err != nil {
		w.failf("two rosters: %v", err)
	}
	w.cluster = c
	for dc := w.datacenters[0]; len(dc.nodes) < len(c.Datacenters[0].Nodes); {
		w.note("sim: nodes: added one")
		index, loss := len(dc.nodes), dc.loss
		dc.nodes, dc.machines, dc.loss = append(dc.nodes, nil), append(dc.machines, &machine{fs: vfs.NewCrashableMem(), file: c}), nil
		w.startNode(dc, index)
		n := dc.nodes[index]
		if dc.loss = loss; loss != nil || w.striking() && w.oneIn(2) {
			n.kill()
			w.endAfter(w.spread(longAbsence), w.inflict(w.trouble(check.Kill, n.process), n.restart))
		}
	}
}

// retireNode stops a node for as long as some other remembers its removal. That may never be noted, or may be lost with
// the disks in a cut. A shard may then wait for the node, which is the known issue shard-waits-for-a-node-that-left,
// and the operator starts it again.
func (w *world) retireNode(n *node) {
	m, since := n.store.machine, w.now
	m.retired, m.damagedAt = true, 0
	n.kill()
	absence := check.Fault{Kind: check.Kill, In: n.dc.set(), Nodes: 1, Start: since, End: since}
	w.history.AddFault(absence)
	var look func()
	look = func() {
		if w.remembersRemoval(n.addr) || n.dc.loss != nil {
			w.after(lookEvery, look)
			return
		}
		m.retired, absence.End = false, w.now
		w.history.AddFault(absence)
		n.restart()
	}
	w.after(lookEvery, look)
}

func (w *world) remembersRemoval(of wire.Addr) bool {
	return slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool {
		return slices.ContainsFunc(dc.inService(), func(n *node) bool {
			return n.cluster.Has(of) && n.cluster.Node(of).Standing == cluster.Removed && n.introduced()
		})
	})
}

func (dc *datacenter) isRetired(index int) bool {
	return dc.machines != nil && dc.machines[index].retired
}

// inService lists the nodes that have not been retired, running or not.
func (dc *datacenter) inService() []*node {
	return slices.DeleteFunc(slices.Clone(dc.nodes), func(n *node) bool { return dc.isRetired(n.addr.Index()) })
}

// finishTurnover requires, once faults have stopped, that every leaving node goes and all the others agree on the roster.
func (w *world) finishTurnover() {
	if !w.turnover.used || w.datacenters[0].loss != nil {
		return
	}
	w.await(2*recoveryTime, "no change of nodes", func() string { // the stores' recovery, and the moves of replicas
		w.askToAmend()
		if left := w.unheardAmendment(); left != "" {
			return left
		}
		for _, dc := range w.datacenters {
			for _, n := range dc.nodes {
				switch standing, retired := w.cluster.Node(n.addr).Standing, dc.isRetired(n.addr.Index()); {
				case standing == cluster.Leaving, standing == cluster.Removed && !retired:
					return n.name + " has yet to leave"
				case !retired && dc.loss == nil && n.cluster.Checksum() != w.cluster.Checksum():
					return n.name + " has an old roster"
				}
			}
		}
		return ""
	})
}
