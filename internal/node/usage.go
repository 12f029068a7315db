package node

import (
	"time"

	"berth.dev/berth/internal/wire"
)

const usageRoundEvery = time.Second

// publishUsage gives the ledger the counts that a leader's turn has changed.
func (l *leader) publishUsage() {
	if l.core == nil {
		return
	}
	m, lost := l.core.TakeUsage(), l.core.Lost()
	if m != nil {
		m.Lost = lost
		l.node.ledger.Record(m)
	} else if lost != l.reportedLost {
		l.node.ledger.Record(&wire.ShardUsage{Shard: uint32(l.shard), Term: l.core.Term(), Lost: lost})
	}
	l.reportedLost = lost
}

// reportUsage tells every other node the counts that are due. Those of a round may wait to share a packet.
func (n *node) reportUsage(round bool) {
	for _, report := range n.ledger.Reports(round) {
		for other := range n.links() {
			n.transmit(wire.Frame{From: n.self, To: other, Body: report, Lazy: round})
		}
	}
}

// Usage implements httpapi.Backend.
func (n *node) Usage(namespace string) wire.Use { return n.ledger.Total(namespace) }

// usage has a series for each namespace. Only an operator can make one, so no caller chooses a label.
func (s scraper) usage(p page) {
	actors := p.metric("berth_namespace_actors", "A namespace's live actors in the whole cluster. Every node gives the same total.", "namespace")
	keys := p.metric("berth_namespace_keys", "Its keys that have ever had an actor.", "namespace")
	state := p.metric("berth_namespace_state_bytes", "The size of its actors' state, in the whole cluster and without replicas.", "namespace")
	receipts := p.metric("berth_namespace_receipt_bytes", "The size of their receipts and their WebSockets' entries.", "namespace")
	quotas := p.metric("berth_namespace_quota", "Each of its quotas that is not unlimited.", "namespace", "quota")
	for _, record := range s.namespaces.Live() {
		used := s.ledger.Total(record.Name)
		actors(float64(used.Actors), record.Name)
		keys(float64(used.Keys), record.Name)
		state(float64(used.StateBytes), record.Name)
		receipts(float64(used.ReceiptBytes), record.Name)
		for name, limit := range s.namespaces.QuotasOf(record).ByName() {
			quotas(float64(limit), record.Name, name)
		}
	}
}
