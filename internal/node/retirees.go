package node

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

const (
	// remindEvery is well under the time for which a shard that has restarted waits out its last run's leases.
	remindEvery = time.Second
	// remindTimeout keeps an address that drops packets from delaying the next round for much longer than that.
	remindTimeout = 2 * time.Second
)

// remindRetirees keeps telling the roster to the addresses of retired datacenters that could serve by themselves. On images of their
// machines those may know no node that is left, and would vouch for each other. See journal/bugs/retired-founders-serve-again.md.
func (n *node) remindRetirees(ctx context.Context) {
	wakeup.Repeat(ctx, remindEvery, func() {
		if n.leaders[0].term.Load() == 0 { // one node speaks for its datacenter
			return
		}
		ctx, cancel := context.WithTimeout(ctx, remindTimeout)
		defer cancel()
		var telling sync.WaitGroup
		c := n.nodes()
		for dc := range selfSufficientRetirees(c).All() {
			for i := range c.Datacenters[dc].Nodes {
				telling.Go(func() { _, _ = n.offerRoster(ctx, transport.Dial, wire.NodeAddr(dc, i), n.process) }) // nobody should be there
			}
		}
		telling.Wait()
	})
}

// selfSufficientRetirees returns the retired datacenters, if they may once have been a majority. One alone was only as the sole founder.
func selfSufficientRetirees(c *cluster.Cluster) quorum.Set {
	if retired := c.Those(c.Retired); retired.Len() > 1 || retired == c.Founders() {
		return retired
	}
	return 0
}
