package sim

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/wire"
)

// This file keeps a node's list of nodes as package node does, if the seed has turnoverSeeds.
// Its files are on the store's disk, so that they go back in time with that.
const rosterFile, introducedFile = "roster", "introduced"

// recallRoster gives a starting node what its configuration and its disk say.
func (n *node) recallRoster() {
	if !n.w.turnover.used {
		return
	}
	m, saved := n.dc.machines[n.addr.Index()], new(wire.Roster)
	unread := saved.UnmarshalVT(m.read(rosterFile))
	c, err := cmp.Or(m.file, n.w.growth.files[0]).Merge(saved)
	if err := errors.Join(unread, err); err != nil {
		n.w.failf("bad roster: %s cannot start: %v", n.name, err)
	}
	n.cluster, n.statuses = c, map[wire.Addr]*wire.Status{}
}

// keepRoster follows a change of the node's roster. The disk has it only a little later.
func (n *node) keepRoster() {
	if !n.w.turnover.used {
		return
	}
	n.w.followRoster(n.cluster)
	n.store.SetNodes(n.cluster.NodesOf(n.dc.index))
	n.after(n.w.upTo(n.w.plan.commitTime), func() {
		saved, _ := n.cluster.Roster().MarshalVT() // it cannot fail
		n.store.machine.write(rosterFile, saved)
		if n.cluster.Node(n.addr).Standing == cluster.Removed {
			n.note("sim: nodes: one learned that it had been removed")
			n.w.retireNode(n)
		}
	})
}

// admits reports whether there can be a link to another process, and learns the roster that comes first on one between nodes.
// A node that has been removed is told so when it dials.
func (n *node) admits(other *process) bool {
	if !n.w.turnover.used || other.cluster == nil || other.cluster == n.cluster {
		return true
	}
	if !n.cluster.Has(other.addr) || !other.cluster.Has(n.addr) || n.cluster.Node(other.addr).Standing == cluster.Removed {
		return false
	}
	if knowsMore(other.cluster.Datacenters[0].Nodes, n.cluster.Datacenters[0].Nodes) {
		n.learn(other.cluster.Roster())
	}
	return other.cluster.Node(n.addr).Standing != cluster.Removed
}

func knowsMore(theirs, ours []cluster.Node) bool {
	for i, node := range theirs {
		if i == len(ours) || node.Standing != ours[i].Standing && node.Standing != cluster.Active {
			return true
		}
	}
	return false
}

func (n *node) keepStatus(from *node, status *wire.Status) {
	if n.statuses != nil {
		n.statuses[from.addr] = status
	}
}

// introduced reports whether a node may be given replicas.
func (n *node) introduced() bool {
	if !n.cluster.Node(n.addr).Added || n.store.machine.read(introducedFile) != nil {
		return true
	}
	if n.state == dead {
		return false
	}
	view := n.mesh.View()
	maps.DeleteFunc(n.statuses, func(other wire.Addr, _ *wire.Status) bool { return view.Via(other) != other })
	for _, dc := range balance.UnawareOf(n.addr, len(n.cluster.Datacenters), n.statuses) {
		if n.w.datacenters[dc].loss == nil {
			return balance.HoldsAny(n.store.Members(), n.addr)
		}
	}
	n.store.machine.write(introducedFile, []byte{1})
	return true
}

// seeOut ends the departure of each leaving node that holds no replica any more.
func (s *nodeStore) seeOut() {
	if !s.w.turnover.used || !s.balancer.Rested(s.w.now) || s.Ready() != nil {
		return
	}
	for _, addr := range balance.Drained(s.cluster, s.dc.index, s.members) {
		switch {
		case addr == s.addr:
			s.note("sim: nodes: one left by itself")
			s.after(1, func() { s.w.retireNode(s.node) })
		case s.MembersAreCurrent() && s.mesh.View().Via(addr) == 0:
			c, _ := s.cluster.Demote(addr, cluster.Removed) // it was counted out already
			s.learn(c.Roster())
		}
	}
}

// read returns nil if there is no such file.
func (m *machine) read(name string) []byte {
	f, err := m.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	data, err := io.ReadAll(f)
	if err := errors.Join(err, f.Close()); err != nil {
		panic(err)
	}
	return data
}

// write puts a file on the disk durably.
func (m *machine) write(name string, data []byte) {
	f, uncreated := m.fs.Create(name, vfs.WriteCategoryUnspecified)
	dir, unopened := m.fs.OpenDir("")
	if err := errors.Join(uncreated, unopened); err != nil {
		panic(err)
	}
	_, err := f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close(), dir.Sync(), dir.Close()); err != nil {
		panic(err)
	}
}
