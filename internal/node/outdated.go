package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// A node is outdated if its release is before the last, or cannot run the version that is this node's floor. It gets no link.
//
// A datacenter that has been declared lost is the exception. An upgrade does not wait for it, and it may only have been cut off.
// It stops its actors when it hears the declaration, so with no link they would run beside the adopted ones for ever.
// Its nodes get a connection on which they are sent only Renew, which carries the declaration, and nothing of theirs is read.

// outdatedFor is how long a refusal is reported. A node with no link greets every greetEvery.
const outdatedFor = 3 * greetEvery

// protocolOfVersions is the first protocol whose greetings have wire.Versions.
const protocolOfVersions = 8

// outdatedPeer is the part of a link that is used while the other node is outdated.
type outdatedPeer struct {
	conn         atomic.Pointer[transport.Conn]
	refusedUntil atomic.Int64 // on clock.Now
	first        atomic.Bool  // its release is the first
}

// serve holds a connection open until it ends.
func (o *outdatedPeer) serve(conn *transport.Conn, theirs *wire.Versions, bulk bool) {
	if !bulk {
		o.first.Store(theirs == nil)
		o.conn.Store(conn)
		defer o.conn.CompareAndSwap(conn, nil)
	}
	_ = conn.Run(func(wire.Frame) {}) // it is dialled again
}

// knowsLost goes by the shards that this node leads, since only a leader has a declaration to tell of.
func (n *node) knowsLost(dc wire.DC) bool {
	for _, l := range n.leaders {
		if l.lost.Load()&(1<<dc) != 0 {
			return true
		}
	}
	return false
}

// stateVersions puts this node's versions in a greeting. The first release reads none, and is made to refuse by the protocol.
// wasOutdated is what the other node's last answer showed.
func (n *node) stateVersions(hello *wire.Hello, to wire.Addr, wasOutdated bool) {
	hello.Versions, hello.OldestProtocol = n.versionsFor(to, wasOutdated), 0
	if hello.Versions.Floor > wire.Version1 && !n.knowsLost(to.DC()) {
		hello.OldestProtocol = protocolOfVersions
	}
}

// versionsFor keeps the floor from an outdated node of a lost datacenter, which would hang up before it had heard the declaration.
func (n *node) versionsFor(other wire.Addr, outdated bool) *wire.Versions {
	if outdated && n.knowsLost(other.DC()) {
		return versionsForAny()
	}
	return n.versions.get()
}

// versionsForAny are those that every release accepts, and that raise no disk's label.
func versionsForAny() *wire.Versions {
	return &wire.Versions{Newest: wire.NewestVersion, Floor: wire.Version1, Active: wire.Version1}
}

// refuseOutdated returns an error if a node is to get no connection.
func (n *node) refuseOutdated(other wire.Addr, theirs *wire.Versions) error {
	if n.versions.allow(theirs) || n.knowsLost(other.DC()) {
		return nil
	}
	if l := n.links()[other]; l != nil {
		l.outdated.refusedUntil.Store(int64(clock.Now() + outdatedFor))
	}
	if n.versions.get().Floor < wire.OldestPeer {
		err := errors.New("this release runs beside no node of a release before 0.3.0: upgrade to that first, or stop every node and start them all with this one")
		n.oldPrograms.Do(func() { n.log.Error("refused a node", "peer", n.name(other), "error", err) })
		return err
	}
	return fmt.Errorf("the cluster has been upgraded to version %d, and the node that dials runs only up to %d: start it with the release that the others run",
		n.versions.get().Floor, theirs.OrFirst().Newest)
}

// refusedAsOutdated is for the status.
func (n *node) refusedAsOutdated() (nodes []uint32) {
	for other, l := range n.links() {
		if l.main.Load() == nil && clock.Now() < time.Duration(l.outdated.refusedUntil.Load()) {
			nodes = append(nodes, uint32(other))
		}
	}
	return nodes
}

// tellOutdated is given each frame for which there is no way. Any node of the lost datacenter passes a Renew to its leader.
func (n *node) tellOutdated(f wire.Frame) {
	if _, ok := f.Body.(*wire.Renew); !ok || f.From.DC() != n.self.DC() {
		return
	}
	founders := n.nodes().Founders().Len()
	for other, l := range n.links() {
		if other.DC() == f.To.DC() {
			l.outdated.tell(f, founders)
		}
	}
	for other, o := range n.oldRetirees.Range {
		if other.(wire.Addr).DC() == f.To.DC() {
			o.(*outdatedPeer).tell(f, founders)
		}
	}
}

// tell passes on a Renew. The first release ignores declarations unless they are of just the datacenters that it knows.
func (o *outdatedPeer) tell(f wire.Frame, founders int) {
	conn := o.conn.Load()
	if conn == nil {
		return
	}
	if lives := f.Body.(*wire.Renew).FirstLives; o.first.Load() && len(lives) > founders {
		f.Body = &wire.Renew{FirstLives: lives[:founders]}
	}
	conn.Send(f)
}

// tellOldRetiree follows a greeting. The first release makes no sense of a roster that has retired its datacenter, and has no link
// any more. So it is given a connection for a while, on which to hear the declaration.
func (n *node) tellOldRetiree(other wire.Addr, theirs *wire.Versions) {
	c, peer := n.nodes(), new(outdatedPeer)
	if theirs != nil || !c.Has(other) || !c.Retired(other.DC()) || !n.knowsLost(other.DC()) {
		return
	}
	if _, telling := n.oldRetirees.LoadOrStore(other, peer); telling {
		return
	}
	defer n.oldRetirees.Delete(other)
	ctx, cancel := context.WithTimeout(n.running, outdatedFor)
	defer cancel()
	hello := &wire.Hello{Role: wire.Hello_NODE, Addr: uint64(n.self), Cluster: c.ID, Process: n.process}
	n.stateVersions(hello, other, true)
	if conn, _, err := transport.Dial(ctx, c.Route(n.self.DC(), other), n.credentials.Dial(identity(c, other)), hello); err == nil {
		context.AfterFunc(ctx, conn.Close)
		peer.serve(conn, theirs, false)
	}
}
