package node

import (
	"context"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/wire"
)

const balanceEvery = 100 * time.Millisecond

// balanced is what the balancer last found, for the metrics and the status.
type balanced struct {
	cost    float64
	pending bool
}

// balancer makes the moves that package balance asks of this node, and sees leaving nodes out.
type balancer struct {
	*node
	members []*wire.Members
	current bool                        // those are not stale
	silence map[wire.Addr]time.Duration // counted in surveys, so that a pause of this node is nobody's fault
}

func (n *node) balance(ctx context.Context, quit func(error)) {
	b, rule := balancer{node: n, silence: map[wire.Addr]time.Duration{}}, balance.New(n.self)
	wakeup.Repeat(ctx, balanceEvery, func() {
		b.current = n.store.MembersAreCurrent() // first, or it could speak of newer members than these
		b.members = n.store.Members()
		now := clock.Now()
		if n.hostLost.Swap(false) {
			rule.NoteLostHost(now)
		}
		for _, move := range rule.Step(now, b.withSpeeds(b.survey()), b.shards()) {
			n.store.Reseat(move.Shard, move.Members)
		}
		n.balanced.Store(&balanced{rule.Cost(), rule.Pending()})
		if rule.Rested(now) && (b.current || n.store.Ready() == nil) { // or else its members may be old; a full disk is never ready
			b.seeOut(quit)
		}
	})
}

// withSpeeds adds what says how well each node would lead.
func (b *balancer) withSpeeds(nodes []balance.Node) []balance.Node {
	worst := health.WorstLinked(b.nodes().NodesOf(b.self.DC()), b.hostsHeardBy)
	for i, n := range nodes {
		nodes[i].Told, nodes[i].MissesHosts = b.healthOf(n.Addr), n.Addr == worst
	}
	return nodes
}

// shards says who holds and leads each shard, and how much work its leader has done.
func (b *balancer) shards() (shards []balance.Shard) {
	view := b.view.Load()
	for i, m := range b.members {
		s := balance.Shard{Members: m, Leader: view.Leader(b.self.DC(), wire.Shard(i))}
		if s.Leader == b.self {
			s.Work = b.workFor(wire.Shard(i))
		} else if l := b.links()[s.Leader]; l != nil {
			if work := l.status.Load().GetWork(); i < len(work) {
				s.Work = work[i]
			}
		}
		shards = append(shards, s)
	}
	return shards
}

// workFor counts what this node has done for a shard. That includes its gateway, since clients follow the leader.
func (n *node) workFor(shard wire.Shard) uint64 {
	return n.lanes[shard].work.Load() + n.leaders[shard].work.Load()
}

// survey says what each of this datacenter's nodes is good for.
func (b *balancer) survey() (nodes []balance.Node) {
	c, view := b.nodes(), b.view.Load()
	for _, addr := range c.NodesOf(b.self.DC()) {
		if b.silence[addr] += balanceEvery; view.Via(addr) != 0 {
			b.silence[addr] = 0
		}
		node := balance.Node{Addr: addr, Health: balance.Unfit, NoRoom: b.links()[addr].hasNoRoom()}
		if addr == b.self {
			node.NoRoom = b.store.NoRoomForReplica()
		}
		switch {
		case b.silence[addr] >= c.RebuildAfter():
			node.Health = balance.Dead
		case c.Node(addr).Standing == cluster.Leaving:
			node.Health = balance.Leaving
		case addr == b.self && b.fit(), view.Via(addr) == addr && b.links()[addr].isFit():
			node.Health = balance.Fit
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// seeOut ends the departure of each leaving node that holds no replica any more. Such a node stops by itself, so that it
// finishes its calls. The others mark it as removed only once they have ceased to hear it.
func (b *balancer) seeOut(quit func(error)) {
	for _, addr := range balance.Drained(b.nodes(), b.self.DC(), b.members) {
		switch {
		case addr == b.self:
			quit(errLeft)
		case !b.current: // it may have become a voter while this node was cut off, and a removal cannot be undone
		case b.view.Load().Via(addr) == 0:
			_ = b.amend(func(c *cluster.Cluster) (*cluster.Cluster, error) { return c.Demote(addr, cluster.Removed) }) // it was counted out already
		}
	}
}

// holds has a bit for each shard that this node is a member of.
func (n *node) holds() []byte {
	bits := make([]byte, (n.cluster.Shards+7)/8)
	for shard, m := range n.store.Members() {
		if balance.Has(m, n.self) {
			bits[shard/8] |= 1 << (shard % 8)
		}
	}
	return bits
}
