package gateway

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A gateway tells its shard's leader of callers this often, or once it has counted so many actors.
const reportCallersEvery, maxCounted = time.Second, 256

// callers counts where calls come from, for the actors of this datacenter that follow their callers. See shard/follow.
type callers struct {
	byKey   map[string]*wire.ActorCalls
	report  []*wire.ActorCalls // the same, in order
	startAt time.Duration
}

// countCaller takes a call that its host has answered. Actors' calls do not count, or actors that call each other would chase each other.
func (g *Gateway) countCaller(r *request, afterSeconds uint32) {
	if len(r.Chain) > 0 {
		return
	}
	c, from := &g.callers, g.Self.DC()
	if r.forwarded() {
		from = r.sender.DC()
	}
	if c.byKey == nil {
		c.byKey, c.startAt = map[string]*wire.ActorCalls{}, g.now
	}
	calls := c.byKey[r.Key]
	if calls == nil {
		calls = &wire.ActorCalls{Key: r.Key, AfterSeconds: afterSeconds}
		c.byKey[r.Key], c.report = calls, append(c.report, calls)
	}
	for len(calls.ByDatacenter) <= int(from) {
		calls.ByDatacenter = append(calls.ByDatacenter, 0)
	}
	calls.ByDatacenter[from]++
	g.reportCallers()
}

// reportCallers sends what has been counted, if it is time. A report that is lost is not repeated.
func (g *Gateway) reportCallers() {
	if c := &g.callers; len(c.report) >= maxCounted || len(c.report) > 0 && g.now >= c.startAt+reportCallersEvery {
		g.Transmit(wire.Frame{From: g.Self, To: wire.LeaderAddr(g.Self.DC()), Shard: g.Shard, Body: &wire.Callers{Actors: c.report}})
		*c = callers{}
	}
}
