package gateway

import "berth.dev/berth/internal/wire"

// inquire asks what became of a call that may have reached an actor which has since been destroyed.
// Any datacenter may have been that actor's last home, and any may have known of its end before the call began.
func (g *Gateway) inquire(r *request, b *wire.Binding) {
	g.Note("held an inquest")
	seq := g.next(r)
	ask := func() *wire.Ask {
		return &wire.Ask{Seq: seq, Op: wire.Op_INQUEST, Key: r.Key, IdempotencyKey: r.IdempotencyKey, Learned: b}
	}
	for dc := range wire.DC(len(g.Cluster.Datacenters)) {
		if dc != g.Self.DC() && !g.View().CutOff(dc) && !g.View().Leaderless(dc, g.Shard) {
			r.unheard |= 1 << dc
			g.transmit(wire.LeaderAddr(dc), ask())
		}
	}
	r.unheard |= 1 << g.Self.DC()
	g.send(r, wire.LeaderAddr(g.Self.DC()), ask(), timeout)
}

// onFinding takes one datacenter's answer to an outcome query. The first that settles the matter ends it.
func (g *Gateway) onFinding(r *request, from wire.DC, m *wire.Answer) {
	r.unheard &^= 1 << from
	switch {
	// A caller's own idempotency key may be an earlier request's too, and this one may have begun after the destroy.
	case m.Receipt != nil && !r.KeepReceipt:
		g.Note("answered from a destroyed actor's receipt")
		m.Receipt.Home = g.name(from)
		g.finish(r, m.Receipt)
	case g.endedBefore(r, m) && r.Op == wire.Op_INQUEST:
		g.report(r, m)
	case g.endedBefore(r, m):
		g.Note("unpinned after an inquest")
		g.unpin(r)
	case r.unheard == 0:
		g.Note("ended an inquest with no finding")
		g.fail(r, wire.Errorf(wire.CodeStaleActor, "the call got no answer, and may have reached an actor that has since been destroyed"))
	}
}

// unpin makes a request as good as new, once it is known that no attempt so far has had any effect or ever will.
func (g *Gateway) unpin(r *request) {
	r.pin, r.maybe, r.doubted, r.void = "", false, 0, r.lastSeq
	r.early, r.doubts = nil, nil
	g.resolve(r)
}
