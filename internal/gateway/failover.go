package gateway

import "berth.dev/berth/internal/wire"

// onFailover repeats the requests that wait for a home whose failover lease has ended. Asking for an orphan gives it a new home.
func (g *Gateway) onFailover(home wire.DC) {
	g.routes.dropFailedOver(home)
	for _, number := range g.pending.numbers() {
		r := g.pending.get(number)
		if r == nil || !r.mayFailOver || home == g.Self.DC() {
			continue
		}
		if r.to != 0 && r.to.DC() == home || r.to == 0 && r.blocked != 0 && r.blocked.DC() == home {
			g.Note("repeated a request after a failover")
			g.again(r)
		}
	}
}

// waitsItsTurn reports whether a datacenter's refusal is of an orphan for which it has no room yet.
func waitsItsTurn(err *wire.Error, b *wire.Binding, from wire.DC) bool {
	return err.GetCode() == wire.CodeUnavailable && !err.Maybe && b.Live() && b.Home != from
}

// crowded reports whether this gateway is short of room: as long a queue stands as its limit would aim at. See wire.Ask.Crowded.
func (g *Gateway) crowded() bool {
	return len(g.queueing) > 0 || max(g.sharedWait(), g.limit.Standing()) >= shardTarget
}

// awaitAdoption has a request wait for an orphan that some shard has no room for yet. Meanwhile it is no part of the load,
// or such requests would soon hold every place under the limit, and calls to the survivors' own actors would be refused.
func (g *Gateway) awaitAdoption(r *request, m *wire.Answer) {
	// It would fill its own gateway's way to this heir, which calls to this home's own actors share. So it waits there, outside that.
	if r.forwarded() {
		g.finish(r, &wire.Reply{Binding: m.Binding, Error: m.Error})
		return
	}
	r.to, r.lastErr = 0, m.Error
	g.leaveWay(r)
	g.waitFor(r, wire.LeaderAddr(m.Binding.Home))
	switch {
	case m.Binding.FailoverLease == 0:
		g.awaitTurn(r)
	case r.fillsAWindow():
		g.fail(r, m.Error)
	default: // an actor that fails over has been promised a time, so it waits behind no other
		g.retryWithin(r, 2*maxBackoff<<min(r.refused, 2))
		r.refused++
	}
}

// fillsAWindow reports whether a request that waited here would keep others out of its client's window. The client waits outside that.
func (r *request) fillsAWindow() bool {
	return r.FailsOver && (r.Throttled || r.tenant.queue.patience.shedding())
}
