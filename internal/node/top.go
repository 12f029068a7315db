package node

import (
	"context"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

// Top implements httpapi.Backend.
func (n *node) Top(ctx context.Context, m *wire.Top) ([]*wire.BusyActor, []string, *wire.Error) {
	return n.admin.Top(ctx, m)
}

// rank implements admin.Config.Rank.
func (n *node) rank(m *wire.Top) (end func() []*wire.BusyActor) {
	rankings := make([]*gateway.Ranking, len(n.lanes))
	for i, l := range n.lanes {
		l.mu.Lock()
		rankings[i] = l.gateway.BeginRanking(m)
		l.mu.Unlock()
	}
	return func() (all []*wire.BusyActor) {
		for i, l := range n.lanes {
			l.mu.Lock()
			all = append(all, l.gateway.EndRanking(rankings[i])...)
			l.mu.Unlock()
		}
		return all
	}
}
