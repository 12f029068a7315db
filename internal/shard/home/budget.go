package home

import (
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// Some of a host's frames are a few bytes long, and cost a leader far more: a heartbeat that starts a session, a request for
// state that has been sent before, or any frame about an actor that is not awake here. Each namespace has a budget for each
// of these at each shard. While one is overdrawn, that namespace's frames of that kind are dropped at no cost, and its hosts
// repeat them. Renewing a lease, saving, and loading a state for the first time need no budget.
const (
	// Starting a session costs the bytes of its methods, and these overheads. A typical host costs under 1 KiB.
	// It pays nothing for methods that the shard has from another host: see program.go.
	sessionCost, methodCost              = 256, 32
	sessionCostPerSecond, sessionReserve = 64 << 10, 2 << 20
	// A fleet that restarts needs all its sessions at once, so ordinary ones have a larger reserve. Each takes a TLS
	// handshake, which spreads them over time. As many bytes in a few huge sessions would stall the leader.
	maxOrdinarySession, ordinarySessionReserve = 32 << 10, 16 << 20
	// A new method has the whole catalog sorted and sent to the other datacenters. The charge for that is capped, since
	// most of a large catalog is other namespaces'.
	maxCatalogCost = sessionReserve / 4
	// A new program is work for each shard, and those of one node share its cores. So its methods cost once more for each so many.
	shardsWithOwnBudget = 12

	// Reading state again costs its bytes, and at least minReadCost. The rate is for all shards together.
	minReadCost                    = 1 << 10
	readCostPerSecond, readReserve = 32 << 20, 4 << 20
	minReadCostPerSecond           = 1 << 20 // for one shard, however many there are

	// A frame about a generation that has ended costs 1. Hosts repeat these when many actors stop at once.
	stalePerSecond, staleReserve = 2 << 10, 8 << 10
)

// freeSessionsFor is how long sessions cost nothing after a rejoin. That ends them all, so every honest host needs a new one
// at once, and no host can bring it about.
const freeSessionsFor = 5 * time.Second

// budget is a token bucket that may be overdrawn by one charge, so that no piece of work is too large ever to be done.
type budget struct {
	namespace          string
	perSecond, reserve int64
	fullAt             time.Duration
}

func (b *budget) duration(cost int64) time.Duration {
	return time.Duration(cost) * time.Second / time.Duration(b.perSecond)
}

func (b *budget) covers(now time.Duration, reserve int64) bool {
	return b.fullAt-now <= b.duration(reserve)
}

func (b *budget) charge(now time.Duration, cost int) {
	b.fullAt = max(b.fullAt, now) + b.duration(int64(cost))
}

// budgets is one namespace's.
type budgets struct{ sessions, announcements, reads, stale budget }

// budgetsOf returns the budgets of the namespace of a key or a method. The node has checked that it is the host's own.
func (h *Home) budgetsOf(key string) *budgets {
	namespace, _, _ := wire.SplitKey(key)
	b := h.budgets[namespace]
	if b == nil {
		namespace = strings.Clone(namespace) // so that it does not keep the frame in memory
		readRate := max(readCostPerSecond/int64(h.t.Cluster.Shards), minReadCostPerSecond)
		sessions := budget{namespace: namespace, perSecond: sessionCostPerSecond, reserve: sessionReserve}
		b = &budgets{
			sessions: sessions, announcements: sessions,
			reads: budget{namespace: namespace, perSecond: readRate, reserve: readReserve},
			stale: budget{namespace: namespace, perSecond: stalePerSecond, reserve: staleReserve},
		}
		h.budgets[namespace] = b
	}
	return b
}

// budgetsOfHost goes by a host's first method. Hosts with no methods can run nothing, and share one set of budgets.
func (h *Home) budgetsOfHost(m *wire.Heartbeat) *budgets {
	if len(m.Methods) == 0 {
		return h.budgetsOf("")
	}
	return h.budgetsOf(m.Methods[0])
}

// overdrawn reports whether to drop a frame that would be charged to a budget.
func (h *Home) overdrawn(b *budget) bool { return h.overdrawnBy(b, b.reserve) }

func (h *Home) overdrawnBy(b *budget, reserve int64) bool {
	if b.covers(h.t.Now, reserve) {
		return false
	}
	h.t.Note("dropped a host's frame that was over its namespace's budget")
	if h.t.Refused != nil {
		h.t.Refused(b.namespace)
	}
	return true
}

// admit charges for a host's new session, and returns its program, or nil if the budget is overdrawn.
func (h *Home) admit(m *wire.Heartbeat) *program {
	b := &h.budgetsOfHost(m).sessions
	if h.overdrawnBy(b, ordinarySessionReserve) { // which keeps a refusal cheap
		return nil
	}
	digest := digestOf(m)
	p := h.programs.byDigest[digest]
	switch {
	case p == nil:
		led := h.t.Cluster.Shards / max(1, len(h.t.Roster.NodesOf(h.t.DC())))
		if h.announce(b, m, max(1, led/shardsWithOwnBudget)) {
			return h.programs.open(digest, m.Methods)
		}
	case p.stored && p.relistAt == 0 && h.programs.storesApart():
		h.chargeSession(b, sessionCost+len(m.Name)+methodCost*(len(p.runs.pools)+len(p.failsOver.pools)))
		return p
	case h.announce(b, m, 1):
		if p.relistAt != 0 {
			h.programs.relist(p, m.Methods)
		}
		return p
	}
	return nil
}

func (h *Home) chargeSession(b *budget, cost int) {
	if h.t.Now >= h.freeSessionsUntil {
		b.charge(h.t.Now, cost)
	}
}

// announce adds a host's methods to the catalog and charges for them so many times, or reports that the budget is overdrawn.
func (h *Home) announce(b *budget, m *wire.Heartbeat, times int) bool {
	cost, reserve := sessionCost+methodCost*len(m.Methods), b.reserve
	if cost <= maxOrdinarySession && cost+m.SizeVT() <= maxOrdinarySession { // the first test keeps a refusal cheap
		reserve = ordinarySessionReserve
	}
	if h.overdrawnBy(b, reserve) {
		return false
	}
	cost = (cost + m.SizeVT()) * times
	rebuilt := 0
	// Until then a host may be running and have no session here, and its methods would seem to be out of use.
	if h.dir.ServingAsHome() && h.t.Now >= max(h.freeSessionsUntil, h.t.Inherited(sessionLength)) {
		rebuilt = h.dir.MakeRoom(m.Methods)
	}
	h.chargeSession(b, cost+min(max(rebuilt, h.dir.Announce(m.Methods)), maxCatalogCost))
	return true
}

// Announce takes a host's methods while the shard does not serve. Hosts have no sessions then, so every heartbeat comes
// here. It has a budget of its own, which leaves the one for sessions full for when the shard serves again.
func (h *Home) Announce(m *wire.Heartbeat) { h.announce(&h.budgetsOfHost(m).announcements, m, 1) }

func (h *Home) chargeRead(key string, bytes int) {
	h.budgetsOf(key).reads.charge(h.t.Now, max(bytes, minReadCost))
}

func (h *Home) mayReadAgain(key string) bool { return !h.overdrawn(&h.budgetsOf(key).reads) }
