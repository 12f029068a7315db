package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A lease that is broken seldom does harm, since that also takes a call in the same instant.
// So these checks hold both parties to it whether or not anyone calls.

// probeSeq numbers an Ask that no gateway made.
const probeSeq = 1

// hostLease is the latest that any leader has promised to one session.
type hostLease struct {
	host    *host
	session uint64
	until   time.Duration // on the host's clock
}

func (l hostLease) holds() bool { return l.host.state != dead && l.host.clock() < l.until }

func (g *group) grant(to *host, m *wire.Lease) {
	lease := hostLease{to, m.Session, time.Duration(m.AskedAt + m.Duration)}
	if m.Duration > 0 {
		g.leases = append(slices.DeleteFunc(g.leases, func(l hostLease) bool { return !l.holds() }), lease)
		g.inspectSessions()
	}
}

// inspectSessions requires that a home that serves has declared no host dead that may still hold a lease.
func (g *group) inspectSessions() {
	for _, l := range g.leases {
		if _, kept := g.data.find(string(lead.Sessions) + lead.Number(l.session)); !kept && l.holds() && g.intact() {
			g.w.failf("broken lease: %s is declared dead %v before its lease ends", l.host.name, l.until-l.host.clock())
		}
	}
}

// inspectLease requires that a host that runs a handler, or releases a result, has been granted a lease that lasts.
func (g *group) inspectLease(h *host) {
	if !slices.ContainsFunc(g.leases, func(l hostLease) bool { return l.host == h && l.holds() }) {
		g.w.failf("no lease: %s acts without one", h.name)
	}
}

// probeHolders follows a home's claim on the successor of one of its actors, which anyone may now finish.
// It asks every other leader for the key, and requires that none takes its local copy for current.
func (g *group) probeHolders(claim *wire.Binding) {
	g.w.eachNode(func(n *node) {
		l := n.leaders[g.shard]
		if n.dc == g.dc || n.state != running || l.core == nil || l.unfinished != nil {
			return
		}
		l.probed = claim
		l.duringTerm(func() {
			l.core.Receive(n.clock(), wire.Frame{From: n.addr, Body: &wire.Ask{Seq: probeSeq, Op: wire.Op_GET_OR_CREATE, Key: claim.Key}})
		})
		l.probed = nil
		l.rouse()
	})
}

// inspectProbe judges an answer that a probed leader gave at once.
func (l *leader) inspectProbe(m *wire.Answer) {
	if m.Seq == probeSeq && m.Error == nil && m.Binding.GetVersion() < l.probed.Version {
		l.node.w.failf("broken lease: %s takes {%v} for current, though its home has claimed a successor", l.node.name, m.Binding)
	}
}
