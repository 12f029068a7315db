package node

import (
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// The old machines of a datacenter that was replaced may have been only cut off, and still run its actors. They are refused as
// superseded, but an earlier release takes that only from a neighbour, and this one not from a minority of datacenters.
//
// So a superseded process that dials again after a refusal is let listen for a while, as an outdated one is: it is sent a copy of each
// Renew for its datacenter, which carries the declaration, and nothing of its own is read. A leader may be given a Renew twice, so that does no
// harm if the process is sound after all. See journal/bugs/replaced-datacenter-never-stops.md.

// hearing is the part of a link that serves the other node's superseded processes.
type hearing struct {
	refused  atomic.Uint64 // the process whose last dial was refused
	listener outdatedPeer
	serving  sync.Mutex
}

// grants is asked for each refusal that is due, and lets every other one pass. A process that heeds refusals must still get them.
func (h *hearing) grants(process uint64) bool {
	if h.refused.CompareAndSwap(process, 0) {
		return true
	}
	h.refused.Store(process)
	return false
}

// serve holds a connection open for outdatedFor, unless it has one already.
func (h *hearing) serve(conn *transport.Conn, theirs *wire.Versions) {
	if h.serving.TryLock() {
		defer h.serving.Unlock()
		defer time.AfterFunc(outdatedFor, conn.Close).Stop()
		h.listener.serve(conn, theirs, false)
	}
}

// hearingFor returns the hearing that a greeting may be given, or nil.
func (n *node) hearingFor(hello *wire.Hello) *hearing {
	other := wire.Addr(hello.Addr)
	l := n.links()[other]
	if l == nil || hello.Roster != nil || hello.Bulk || other.DC() == n.self.DC() {
		return nil
	}
	// An outdated process is refused before this node would dial back, and so is never found to be superseded.
	occupant, _ := l.processes()
	besideOccupant := l.main.Load() != nil && occupant != hello.Process && !n.versions.allow(hello.Versions)
	if !besideOccupant && n.refuseSuperseded(other, hello.Process) == nil {
		return nil
	}
	return &l.hearing
}

// tellSuperseded is given each frame that is on its way.
func (n *node) tellSuperseded(f wire.Frame) {
	if _, ok := f.Body.(*wire.Renew); !ok || f.Hops > 0 || f.From.DC() != n.self.DC() {
		return
	}
	c, links := n.nodes(), n.links()
	if int(f.To.DC()) >= len(c.Datacenters) {
		return
	}
	for i := range c.Datacenters[f.To.DC()].Nodes {
		if l := links[wire.NodeAddr(f.To.DC(), i)]; l != nil && l.hearing.listener.conn.Load() != nil {
			l.hearing.listener.tell(f, c.Founders().Len())
		}
	}
}
