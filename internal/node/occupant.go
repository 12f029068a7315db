package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// A machine that was replaced may boot again, with its node's certificate and disk. The store takes each process of a node for
// the successor of the last, so two at once would each make a majority with a different peer.
//
// So a node is the one process that answers at its address, its occupant. A process that dials is given a link only once this
// node has found it there. One that has been superseded is never linked again, and is told to stop.
//
// A name may lead two neighbours to different machines. Nothing then says which process came later, so the one that a neighbour's
// news contradicts is displaced: it is never linked again either, and is told to start again as a new process, which has to join.
//
// It goes by the process and not by the disk, since a disk can be copied, and one that is put back may have the only copy of some commits.

const (
	// maxSuperseded is how many of a node's processes another remembers. Each restart adds one.
	maxSuperseded = 16
	// selfDialTimeout is short, since every start waits this long behind a firewall that drops what is sent to a closed port.
	selfDialTimeout = 250 * time.Millisecond
)

var errSuperseded = finalError("another process answers at this node's address: this machine was replaced, or its datacenter " +
	"was declared lost and replaced. Its data is left as it is. Disable this node, or stop the other and give this machine the address")

var errDisplaced = errors.New("a neighbour has had a link with another process of this node, so this one starts again. " +
	"If that repeats, this node's name leads to two running machines: stop one")

// finalError ends a node that would only end in the same way if it were started again.
type finalError string

func (e finalError) Error() string { return string(e) }

// ExitCode is the one that deploy/systemd/berth.service does not restart.
func (finalError) ExitCode() int { return 8 }

// occupancy is which of another node's processes a link belongs to.
type occupancy struct {
	mu         sync.Mutex
	occupant   uint64
	foundAt    time.Duration
	superseded []ousted
}

// ousted is a process that is never to be linked again.
type ousted struct {
	process   uint64
	displaced bool
}

func (l *link) oustedLocked(process uint64) bool {
	return slices.ContainsFunc(l.superseded, func(o ousted) bool { return o.process == process })
}

// found takes in that a process answered a dial that began no earlier than dialledAt. It reports whether that is the occupant.
func (l *link) found(process uint64, dialledAt time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	// An answer that was held up must not supersede the process that came after its sender.
	if process != l.occupant && dialledAt > l.foundAt && !l.oustedLocked(process) {
		l.supersedeLocked(ousted{process: l.occupant})
		l.occupant, l.foundAt = process, clock.Now()
	}
	return process != 0 && process == l.occupant
}

func (l *link) supersede(o ousted) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.supersedeLocked(o)
}

func (l *link) supersedeLocked(o ousted) {
	if o.process == 0 || l.oustedLocked(o.process) {
		return
	}
	l.superseded = append(l.superseded[max(0, len(l.superseded)+1-maxSuperseded):], o)
	if o.process != l.occupant {
		return
	}
	l.occupant = 0
	for _, bulk := range []bool{false, true} {
		if conn := l.slot(bulk).Load(); conn != nil {
			conn.Close()
		}
	}
}

// doubt takes in that a neighbour has a link with a process. If that is a stranger, it may join, and acknowledge entries
// that the occupant lacks. The occupant must not vote again as if it had missed nothing, even if it is the one that stays.
func (l *link) doubt(theirs uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.occupant != 0 && l.occupant != theirs && !l.oustedLocked(theirs) {
		l.supersedeLocked(ousted{process: l.occupant, displaced: true})
		l.foundAt = clock.Now()
	}
}

func (l *link) processes() (occupant uint64, superseded []ousted) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.occupant, slices.Clone(l.superseded)
}

// install makes a connection one of the link's two, unless its process is no longer the occupant.
func (l *link) install(conn *transport.Conn, process uint64, bulk bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if process != l.occupant {
		return false
	}
	if old := l.slot(bulk).Swap(conn); old != nil {
		old.Close()
	}
	return true
}

// openLink installs a connection, and tells the neighbours which process it leads to.
//
// A connection outlives a change of address, so a neighbour may still have one to a replaced machine. The new process can join
// without ever reaching that neighbour, since the store passes questions on. So the news must get there before any of those.
func (n *node) openLink(l *link, conn *transport.Conn, other wire.Addr, process uint64, bulk bool) bool {
	if other.DC() != n.self.DC() {
		return l.install(conn, process, bulk)
	}
	n.linking.Lock() // so that of two links that open together, each hears of the other
	defer n.linking.Unlock()
	// This goes before the store can send anything.
	conn.Send(wire.Frame{Body: &wire.Origins{Shards: n.origins.Load().Shards, Superseded: n.supersededHere(), Linked: n.linkedHere()}})
	if !l.install(conn, process, bulk) {
		return false
	}
	if !bulk {
		news := wire.Frame{Body: &wire.Origins{Superseded: n.supersededHere(), Linked: n.linkedHere()}}
		for neighbour, theirs := range n.links() {
			if neighbour.DC() != n.self.DC() || neighbour == other {
				continue
			}
			if to := theirs.main.Load(); to != nil && !to.Send(news) {
				to.Close() // its next connection begins with the news
			}
		}
	}
	return true
}

// confirm reports whether a process that has dialled this node is the occupant. It dials back unless that is known.
func (n *node) confirm(other wire.Addr, process uint64) bool {
	l := n.links()[other]
	if l == nil || process == 0 {
		return false
	}
	if occupant, _ := l.processes(); occupant == process {
		return true
	}
	dialledAt := clock.Now()
	// Even an answer that comes too late for this connection spares the next one the dialling back.
	welcome, err := n.swapRosters(n.running, transport.DialPatiently, other, 0) // with no process, so that the other does not dial back in turn
	if err != nil {
		n.log.Debug("cannot dial back a node that has dialled this one", "peer", n.name(other), "error", err)
		return false
	}
	if !l.found(welcome.Process, dialledAt) {
		return false
	}
	if welcome.Process != process {
		n.log.Warn("refused a process that does not answer at its node's address", "peer", n.name(other))
		l.supersede(ousted{process: process})
	}
	return welcome.Process == process
}

// checkGreeter is for a process that wants no link. The last node dials none, and would never be told that it was superseded.
// With no occupant known there is nobody to displace, and dialling back would only add to the handshakes of a cluster that is starting.
func (n *node) checkGreeter(other wire.Addr, process uint64) {
	if l := n.links()[other]; l != nil {
		if occupant, _ := l.processes(); occupant != 0 {
			n.confirm(other, process)
		}
	}
}

// refuseSuperseded returns the refusal that tells a process to stop or to start again, if it has been superseded or displaced.
func (n *node) refuseSuperseded(other wire.Addr, process uint64) error {
	if l := n.links()[other]; l != nil {
		switch _, all := l.processes(); {
		case slices.Contains(all, ousted{process: process}):
			return &transport.Refusal{Code: wire.CodeSuperseded, Detail: "another process answers at this node's address"}
		case slices.Contains(all, ousted{process: process, displaced: true}):
			return &transport.Refusal{Code: wire.CodeDisplaced, Detail: "a neighbour has had a link with another process of this node"}
		}
	}
	return nil
}

// heedRefusal stops this node if a peer has found it superseded. Other datacenters have a say only if this one has no other node,
// or if no majority is left without them. Its neighbours have then been replaced too, and would never tell it.
func (n *node) heedRefusal(by wire.Addr, refusal *transport.Refusal) {
	switch neighbour := by.DC() == n.self.DC(); {
	case refusal.Code == wire.CodeSuperseded && (neighbour || len(n.nodes().NodesOf(n.self.DC())) == 1 || n.shutOutBy(by.DC())):
		n.dismissal.CompareAndSwap(nil, &errSuperseded)
	case refusal.Code == wire.CodeDisplaced && neighbour:
		n.displaced.Store(true)
	}
}

// shutOutBy notes that a datacenter has found this process superseded, and reports whether those that have not are no majority.
func (n *node) shutOutBy(dc wire.DC) bool {
	c, refusing := n.nodes(), quorum.Set(n.supersededIn.Or(1<<dc)).With(dc)
	return !c.Voters().Quorum(c.Everyone() &^ refusing)
}

// supersededHere is for a neighbour, which may have restarted since, and may still have an old machine's address for a name.
func (n *node) supersededHere() (all []*wire.Process) {
	for other, l := range n.links() {
		if other.DC() == n.self.DC() {
			_, superseded := l.processes()
			for _, o := range superseded {
				all = append(all, &wire.Process{Node: uint32(other), Number: o.process, Displaced: o.displaced})
			}
		}
	}
	return all
}

func (n *node) learnSuperseded(all []*wire.Process) {
	byNode := map[wire.Addr][]ousted{}
	for _, p := range all {
		byNode[wire.Addr(p.Node)] = append(byNode[wire.Addr(p.Node)], ousted{p.Number, p.Displaced})
	}
	for node, theirs := range byNode {
		if l := n.links()[node]; node.DC() == n.self.DC() && l != nil {
			l.learn(theirs)
		}
	}
}

// learn takes in a neighbour's list, oldest first. Once this one is full, whatever comes before the first process that both have
// has been forgotten here. Taking those back would push out one process after another, and in the end the latest.
func (l *link) learn(theirs []ousted) {
	l.mu.Lock()
	defer l.mu.Unlock()
	forgotten := 0
	if len(l.superseded) == maxSuperseded {
		forgotten = slices.IndexFunc(theirs, func(o ousted) bool { return l.oustedLocked(o.process) })
	}
	for i, o := range theirs {
		if i >= forgotten || o.process == l.occupant {
			l.supersedeLocked(o)
		}
	}
}

func (n *node) linkedHere() (all []*wire.Process) {
	for other, l := range n.links() {
		if occupant, _ := l.processes(); other.DC() == n.self.DC() && occupant != 0 && l.main.Load() != nil {
			all = append(all, &wire.Process{Node: uint32(other), Number: occupant})
		}
	}
	return all
}

func (n *node) learnLinked(all []*wire.Process) {
	for _, p := range all {
		if node := wire.Addr(p.Node); node.DC() == n.self.DC() && n.links()[node] != nil {
			n.links()[node].doubt(p.Number)
		}
	}
}

// checkAddress comes before this node listens or opens its store. Whoever answers with its certificate then is another process.
func (n *node) checkAddress(ctx context.Context) error {
	// Only the connection is hurried. On a busy machine a greeting takes longer, and this node would then open its store.
	probe, err := (&net.Dialer{Timeout: selfDialTimeout}).DialContext(ctx, "tcp", n.nodes().Route(n.self.DC(), n.self))
	if err != nil {
		return nil //nolint:nilerr // nobody is there
	}
	probe.Close()
	if _, err := n.swapRosters(ctx, transport.Dial, n.self, 0); errors.Is(err, transport.ErrRefused) { // as a node refuses its own name
		return errSuperseded
	}
	return nil
}
