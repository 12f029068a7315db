package gateway

import "berth.dev/berth/internal/wire"

// onFailover repeats the requests that wait for a home whose failover lease has ended. Asking for an orphan gives it a new home.
func (g *Gateway) onFailover(home wire.DC) {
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
