package gateway

import (
	"math"

	"berth.dev/berth/internal/wire"
)

// unknownHome stands for a name that the node does not know. It may be misspelt, or have been added while the node was cut off.
const unknownHome = wire.DC(math.MaxUint8)

// namedHome returns the datacenter that a request names. A home for a new actor matters only if the key has none, so an
// unknown one is not refused yet. Otherwise a datacenter that had missed an addition would refuse calls to its own actors.
func (g *Gateway) namedHome(m *wire.Request) (wire.DC, *wire.Error) {
	if m.Home == "" {
		return g.Self.DC(), nil
	}
	home, err := g.findDatacenter(m.Home)
	if err != nil && (m.Op == wire.Op_CALL || m.Op == wire.Op_GET_OR_CREATE) {
		return unknownHome, nil
	}
	return home, err
}

// findDatacenter refuses a name for good only if the node knows of every addition that has been acknowledged.
func (g *Gateway) findDatacenter(name string) (wire.DC, *wire.Error) {
	if dc, known := g.Cluster.DC(name); known {
		return dc, nil
	}
	sure := g.Sure == nil || g.Sure() // first, since a node learns of a datacenter before it is sure
	if _, knownToNode := g.View().Cluster().DC(name); knownToNode || !sure {
		return 0, wire.UnheardDatacenter(name)
	}
	return 0, wire.UnknownDatacenter(name)
}

// createInUnknownHome is for a request whose key has turned out to have no actor.
func (g *Gateway) createInUnknownHome(r *request) {
	home, err := g.findDatacenter(r.Home)
	if err != nil {
		g.onError(r, err)
		return
	}
	r.home = home
	g.resolve(r)
}
