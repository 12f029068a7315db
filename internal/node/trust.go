package node

import (
	"errors"
	"fmt"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// A frame names its sender, but a connection's certificate shows only which neighbour handed it over. A datacenter is
// trusted as a whole. So the name is believed if that neighbour is in the sender's datacenter, or is in this one and has
// made the same check. A frame that goes round a dead link, by way of a third datacenter, must be sealed: signed by a node
// of the sender's datacenter or of the receiver's.

// Credentials reads a node's certificate files.
func Credentials(cfg *cluster.Config) (*pki.Credentials, error) {
	self, _ := cfg.Cluster.Find(cfg.Name)
	return pki.Load(identity(&cfg.Cluster, self),
		pki.Files{CA: cfg.CA, Cert: cfg.Cert, Key: cfg.Key, HTTPSCert: cfg.HTTPSCert, HTTPSKey: cfg.HTTPSKey})
}

func identity(c *cluster.Cluster, node wire.Addr) pki.Identity {
	return pki.Identity{Datacenter: c.Datacenters[node.DC()].Name, Node: c.Node(node).Name}
}

// recheckLinks closes those whose certificates' root is no longer trusted. The others are dialled again at once.
func (n *node) recheckLinks() {
	for other, l := range n.links() {
		for _, bulk := range []bool{false, true} {
			if conn := l.slot(bulk).Load(); conn != nil {
				n.recheckLink(other, conn)
			}
		}
	}
}

func (n *node) recheckLink(other wire.Addr, conn *transport.Conn) {
	if n.credentials.Check(conn.TLS()) != nil {
		n.log.Warn("closed a link whose certificate is no longer trusted", "peer", n.name(other))
		conn.Close()
	}
}

// needsSeal leaves out a call's traffic, for which a signature would cost more than all the rest of the call.
// Whoever relays that is trusted with it, as every node is with the calls that it takes.
func needsSeal(m wire.Message) bool {
	switch m.(type) {
	case *wire.Request, *wire.Reply, *wire.Part, *wire.Flow, *wire.Follow, *wire.Push, *wire.Tail, *wire.Tailed, *wire.Delayed, *wire.Sealed:
		return false
	}
	return true
}

func isThird(dc wire.DC, f *wire.Frame) bool { return dc != f.From.DC() && dc != f.To.DC() }

// handOver sends a frame to a neighbour. One that leaves this datacenter for any but its receiver's is sealed.
func (n *node) handOver(next wire.Addr, f wire.Frame) bool {
	if dc := next.DC(); dc != n.self.DC() && dc != f.To.DC() && needsSeal(f.Body) {
		sealed, err := seal(n.credentials, f)
		if err != nil {
			return false
		}
		n.metrics.note("sealed a frame")
		f.Body = sealed
	}
	return n.send(next, f)
}

// seal signs a frame. Its deadline is repeated outside the signature, where each connection on its way can translate it.
func seal(credentials *pki.Credentials, f wire.Frame) (_ *wire.Sealed, err error) {
	sealed := &wire.Sealed{Frame: f.Append(nil)[wire.LengthSize:], Bulk: f.Bulk(), Class: uint32(f.Class()), Datacenters: uint32(f.Within())}
	if deadline := wire.ClockReading(f.Body); deadline != nil {
		sealed.Deadline = *deadline
	}
	sealed.Chain, sealed.Signature, err = credentials.Sign(sealed.Frame)
	return sealed, err
}

// takeOver passes on a frame that a neighbour has handed over, if it is to be believed.
func (n *node) takeOver(neighbour wire.Addr, f wire.Frame) {
	f, err := believe(n.nodes(), n.credentials, n.self.DC(), neighbour.DC(), f)
	if err != nil {
		n.metrics.note("refused a forged frame")
		n.forgeries.Do(func() { n.log.Error("refused a frame", "peer", n.name(neighbour), "error", err) })
		return
	}
	f.Hops, f.Via = f.Hops+1, neighbour
	n.transmit(f)
}

// believe checks a frame that came here from a node of the datacenter near, and opens its seal if it has arrived.
func believe(c *cluster.Cluster, credentials *pki.Credentials, here, near wire.DC, f wire.Frame) (_ wire.Frame, err error) {
	sealed, isSealed := f.Body.(*wire.Sealed)
	if isSealed && f.To.DC() == here {
		if f, err = unseal(c, credentials, sealed, f); err != nil {
			return f, err
		}
	}
	switch {
	case int(f.Shard) >= c.Shards || !c.Has(f.From):
		return f, errors.New("it names a shard or a sender that the cluster does not have")
	case f.To.IsHost(): // which takes it for the word of this datacenter
		return f, fmt.Errorf("%T is addressed to a host", f.Body)
	case isSealed || !needsSeal(f.Body):
	case isThird(here, &f): // or this node might seal it, or take it in as its own datacenter's word
		return f, fmt.Errorf("%T from %v to %v came this way with no seal", f.Body, f.From, f.To)
	case near != here && near != f.From.DC():
		return f, fmt.Errorf("%T claims to be from %v, and has no seal", f.Body, f.From)
	}
	return f, nil
}

func unseal(c *cluster.Cluster, credentials *pki.Credentials, sealed *wire.Sealed, outer wire.Frame) (wire.Frame, error) {
	signer, err := credentials.Signer(sealed.Frame, sealed.Chain, sealed.Signature)
	if err != nil {
		return outer, fmt.Errorf("its seal is bad: %w", err)
	}
	f, err := wire.ParseFrame(sealed.Frame)
	if err != nil {
		return outer, err
	}
	node, listed := c.Find(signer.Node)
	if !listed || c.Node(node).Standing == cluster.Removed || identity(c, node) != signer || isThird(node.DC(), &f) || f.To != outer.To {
		return outer, fmt.Errorf("%T from %v to %v is sealed by %v, which may not vouch for it", f.Body, f.From, f.To, signer)
	}
	if deadline := wire.ClockReading(f.Body); deadline != nil {
		*deadline = sealed.Deadline // the signed one is on the sender's clock
	}
	f.Hops = outer.Hops
	return f, nil
}
