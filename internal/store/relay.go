package store

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// Raft needs only a leader that one follower hears. But joining and takeovers need an answer from every voter, so one dead link
// would keep a shard down after a restart. A replica that waits therefore also asks by way of a node that it does hear.
// Only questions and answers go that way, and to their receivers it is only a slower link.

// relayTo returns a node by which to ask another that has not been answering directly, or 0.
func (r *replica) relayTo(node wire.Addr) wire.Addr {
	if a, ok := r.recentAnswer(node); ok && a.via == 0 {
		return 0
	}
	for i := range r.node.Nodes {
		via := r.node.Nodes[(i+r.polls)%len(r.node.Nodes)]
		if a, ok := r.recentAnswer(via); ok && a.via == 0 && via != r.node.Self {
			return via
		}
	}
	return 0
}

// tellVia sends one item, by way of another node unless via is 0.
func (r *replica) tellVia(via, to wire.Addr, kind uint64, add func(*packet)) {
	if via == 0 {
		add(r.tell(r.node.packetTo(to), kind))
		return
	}
	var inner packet
	add(r.tell(&inner, kind))
	r.node.packetTo(via).addRelayed(r.node.Self, to, inner.message.Data)
}

func (p *packet) addRelayed(from, to wire.Addr, item []byte) {
	p.add(relayItem, uint64(from), uint64(to))
	p.addBytes(item)
}

// receiveRelayed passes a neighbour's item on, or takes one that a neighbour has passed on.
func (n *node) receiveRelayed(neighbour wire.Addr, d *decoder) (ok bool) {
	from, to, item := wire.Addr(d.uint()), wire.Addr(d.uint()), d.bytes()
	switch {
	case d.bad || len(item) == 0 || item[0] != questionItem && item[0] != answerItem:
		return false
	case from == n.Self || !n.lists(from) || !n.lists(to): // one of the lists is out of date
	case to == n.Self:
		return n.receiveItem(from, neighbour, &decoder{rest: item})
	case from == neighbour:
		n.packetTo(to).addRelayed(from, to, item)
	}
	return true
}

func (n *node) lists(node wire.Addr) bool { return slices.Contains(n.Nodes, node) }
