package node

import (
	"context"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// AddDatacenter implements httpapi.Growth.
func (n *node) AddDatacenter(ctx context.Context, m *wire.AddDatacenter) (*cluster.Cluster, *wire.Error) {
	r, err := n.admin.AddDatacenter(ctx, m)
	if err != nil {
		return nil, err
	}
	n.learn(r)
	return n.nodes(), nil
}

// SureOfDatacenters implements httpapi.Growth.
func (n *node) SureOfDatacenters() bool { return n.namespaces.Complete() && n.namespaces.Sure() }

// Retire implements httpapi.Growth.
func (n *node) Retire(ctx context.Context, name string, begun bool) (waiting string, _ *wire.Error) {
	return n.admin.Retire(ctx, name, begun)
}

// ChangeVoters implements httpapi.Growth.
func (n *node) ChangeVoters(ctx context.Context, names []string, begun bool) (*status.VotersProgress, *wire.Error) {
	return n.admin.ChangeVoters(ctx, names, begun)
}

// sendRosterAhead puts the roster on a connection before any frame that could name an added datacenter. A node that has come
// back with an old roster would otherwise be handed bindings whose home it does not know.
func sendRosterAhead(conn *transport.Conn, c *cluster.Cluster) {
	if conn != nil && c.HasGrown() && !conn.Send(wire.Frame{Body: c.Roster()}) {
		conn.Close() // the next begins with it
	}
}

// announceGrowth must come before any leader or gateway of this node hears of the added datacenter.
func (n *node) announceGrowth(c *cluster.Cluster) {
	for _, l := range n.links() {
		sendRosterAhead(l.main.Load(), c)
		sendRosterAhead(l.bulk.Load(), c)
	}
}
