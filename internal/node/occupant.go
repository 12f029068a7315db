package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/transport"
	"berth.dev/berth/internal/wire"
)

// A machine that was replaced may boot again, with its node's certificate and disk. The store takes each process of a node for
// the successor of the last, so two at once would each make a majority with a different peer.
//
// So a node is the one process that answers at its address, its occupant. A process that dials is given a link only once this
// node has found it there. One that has been superseded is never linked again, and is told to stop.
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
	superseded []uint64
}

// found takes in that a process answered a dial that began no earlier than dialledAt. It reports whether that is the occupant.
func (l *link) found(process uint64, dialledAt time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	// An answer that was held up must not supersede the process that came after its sender.
	if process != l.occupant && dialledAt > l.foundAt && !slices.Contains(l.superseded, process) {
		l.supersedeLocked(l.occupant)
		l.occupant, l.foundAt = process, clock.Now()
	}
	return process != 0 && process == l.occupant
}

func (l *link) supersede(process uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.supersedeLocked(process)
}

func (l *link) supersedeLocked(process uint64) {
	if process == 0 || slices.Contains(l.superseded, process) {
		return
	}
	l.superseded = append(l.superseded[max(0, len(l.superseded)+1-maxSuperseded):], process)
	if process == l.occupant {
		l.vacateLocked()
	}
}

func (l *link) vacateLocked() {
	l.occupant = 0
	for _, bulk := range []bool{false, true} {
		if conn := l.slot(bulk).Load(); conn != nil {
			conn.Close()
		}
	}
}

// doubt takes in that a neighbour has a link with a process. If that is a stranger, nothing says which of the two came later,
// so the occupant loses its link until it is found at the address again.
func (l *link) doubt(theirs uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.occupant != 0 && l.occupant != theirs && !slices.Contains(l.superseded, theirs) {
		l.vacateLocked()
		l.foundAt = clock.Now()
	}
}

func (l *link) processes() (occupant uint64, superseded []uint64) {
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
	welcome, err := n.swapRosters(n.running, other, 0) // with no process, so that the other does not dial back in turn
	if err != nil {
		n.log.Debug("cannot dial back a node that has dialled this one", "peer", n.name(other), "error", err)
		return false
	}
	if !l.found(welcome.Process, dialledAt) {
		return false
	}
	if welcome.Process != process {
		n.log.Warn("refused a process that does not answer at its node's address", "peer", n.name(other))
		l.supersede(process)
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

// refuseSuperseded returns the refusal that tells a process to stop, if it has been superseded.
func (n *node) refuseSuperseded(other wire.Addr, process uint64) error {
	if l := n.links()[other]; l != nil {
		if _, superseded := l.processes(); slices.Contains(superseded, process) {
			return &transport.Refusal{Code: wire.CodeSuperseded, Detail: "another process answers at this node's address"}
		}
	}
	return nil
}

// heedRefusal stops this node if a peer has found it superseded. Another datacenter has a say only if this one has no other node.
func (n *node) heedRefusal(by wire.Addr, refusal *transport.Refusal) {
	if refusal.Code == wire.CodeSuperseded && (by.DC() == n.self.DC() || len(n.nodes().NodesOf(n.self.DC())) == 1) {
		n.dismissal.CompareAndSwap(nil, &errSuperseded)
	}
}

// supersededHere is for a neighbour, which may have restarted since, and may still have an old machine's address for a name.
func (n *node) supersededHere() (all []*wire.Process) {
	for other, l := range n.links() {
		if other.DC() == n.self.DC() {
			_, superseded := l.processes()
			for _, process := range superseded {
				all = append(all, &wire.Process{Node: uint32(other), Number: process})
			}
		}
	}
	return all
}

func (n *node) learnSuperseded(all []*wire.Process) {
	for _, p := range all {
		if node := wire.Addr(p.Node); node.DC() == n.self.DC() && n.links()[node] != nil {
			n.links()[node].supersede(p.Number)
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
	if _, err := n.swapRosters(ctx, n.self, 0); errors.Is(err, transport.ErrRefused) { // as a node refuses its own name
		return errSuperseded
	}
	return nil
}
