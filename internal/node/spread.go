package node

import (
	"context"
	"math/rand/v2"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

// spreadSockets tells the neighbours how many sockets this node has, and closes those that balance.Spreader says are too many.
func (n *node) spreadSockets(ctx context.Context) {
	var rule balance.Spreader
	wakeup.Repeat(ctx, time.Second, func() {
		byLane, own := n.countSockets()
		var word *wire.SocketCount
		if n.Serving() == nil { // else a load balancer sends it none
			word = &wire.SocketCount{Count: uint32(own), Newcomer: time.Since(n.started) < balance.Newcomer}
		}
		n.socketCount.Store(word)
		var neighbours []*wire.SocketCount
		for other, status := range n.neighbourStatuses() {
			if other.DC() == n.self.DC() && status.Sockets != nil {
				neighbours = append(neighbours, status.Sockets)
			}
		}
		for range rule.Step(clock.Now(), own, neighbours) {
			lane := 0
			for drawn := rand.N(own); drawn >= byLane[lane]; lane++ {
				drawn -= byLane[lane]
			}
			n.lanes[lane].withSockets((*sockets.Sockets).Shed)
		}
	})
}
