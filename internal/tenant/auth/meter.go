package auth

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// DefaultSubjectRate is the subject_requests_per_second of a namespace that sets none. No person at a browser comes near it.
const DefaultSubjectRate = 500

// meter is what a Gate has counted for one namespace.
type meter struct {
	refusals atomic.Uint64
	subjects limit.Subjects
}

// Caller is whose connections the Pass's count with. Tokens with no `sub` count together.
func (p *Pass) Caller(host bool) limit.Caller {
	return limit.Caller{Party: limit.Party{Namespace: p.namespace, Hosts: host}, Subject: p.chargedTo}
}

// rate returns the rate of a Pass's subject, and the name of that limit. A rate of 0 is no limit.
func (p *Pass) rate(limits *wire.Limits) (uint32, string) {
	if p.chargedTo.Narrowed {
		return cmp.Or(limits.GetSubjectRequestsPerSecond(), DefaultSubjectRate), "subject_requests_per_second"
	}
	return limits.GetBackendRequestsPerSecond(), "backend_requests_per_second"
}

// charge refuses a request that its token allows, if an operator has stopped its caller or its subject is over its rate.
func (g *Gate) charge(p *Pass, right Right, record *wire.Namespace) *wire.Error {
	if p.unstoppable(right) {
		return nil
	}
	if err := p.blockedBy(record); err != nil {
		g.countRefusalOf(p, record.Name)
		return g.RetryableIfStale(err)
	}
	if err := g.needCurrent(p, right); err != nil || p.chargedTo.Name == "" {
		return err
	}
	m := g.meter(record.Name)
	rate, name := p.rate(record.Limits)
	if m.subjects.Allow(clock.Now(), p.chargedTo, rate) {
		return nil
	}
	m.refusals.Add(1)
	g.overRate.Add(1)
	err := wire.Errorf(wire.CodeOverloaded, "the token's subject is over its namespace's %s, which is %d at each node", name, rate)
	err.Full = true // any key would get the same answer
	return err
}

// unstoppable is true of the cluster's admin, who must be able to examine a suspended namespace, and to clean up.
func (p *Pass) unstoppable(right Right) bool { return p.namespace == Everywhere && right != Call }

// needCurrent refuses a caller whom an operator may have stopped without this node's knowing.
func (g *Gate) needCurrent(p *Pass, right Right) *wire.Error {
	if p.unstoppable(right) || g.Current() {
		return nil
	}
	if g.Leaderless != nil {
		if err := g.Leaderless(); err != nil {
			return err
		}
	}
	return wire.Errorf(wire.CodeUnavailable, "this node has just started or been out of reach, and has yet to hear whom operators have stopped")
}

// RetryableIfStale turns a refusal that rests on a namespace's record into `unavailable` unless the node is current. A caller takes
// that refusal as final, and an operator may have created or resumed the namespace, or reinstated the subject, while this node was away.
func (g *Gate) RetryableIfStale(refusal *wire.Error) *wire.Error {
	if refusal == nil || g.Current() {
		return refusal
	}
	return unconfirmed(refusal)
}

func unconfirmed(refusal *wire.Error) *wire.Error {
	return wire.Errorf(wire.CodeUnavailable, "this node has just started or been out of reach, and has yet to hear whether this still holds: %s",
		refusal.Detail)
}

// Current reports whether the node knows whom operators have stopped.
func (g *Gate) Current() bool { return g.namespaces.Current() }

// currentPoll is how often whoever waits for Current looks again.
const currentPoll = 50 * time.Millisecond

// AwaitCurrent reports whether Current came true before ctx ended. By then every watch on a stopped caller has been ended.
func (g *Gate) AwaitCurrent(ctx context.Context) bool {
	for !g.Current() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(currentPoll):
		}
	}
	return true
}

// Pace counts a WebSocket's message against its subject's rate, and returns how long to hold it back.
func (g *Gate) Pace(p *Pass, namespace string) time.Duration {
	record := g.namespaces.Get(namespace)
	if p.chargedTo.Name == "" || record == nil {
		return 0
	}
	rate, _ := p.rate(record.Limits)
	return g.meter(record.Name).subjects.Reserve(clock.Now(), p.chargedTo, rate)
}

// Blocked returns an error if an operator has suspended a namespace, or revoked a Pass's subject in it.
func (g *Gate) Blocked(p *Pass, namespace string) *wire.Error {
	return p.blockedBy(g.namespaces.Get(namespace))
}

func (p *Pass) blockedBy(record *wire.Namespace) *wire.Error {
	if record.GetDeleted() {
		return wire.DeletedNamespace(record.Name)
	}
	if record.GetSuspended() {
		return wire.Suspended(record.Name)
	}
	_, revoked := slices.BinarySearch(record.GetRevokedSubjects(), p.subject)
	if revoked && p.namespace != Everywhere {
		return wire.Errorf(wire.CodeRevoked, "an operator has revoked the subject %.64q in the namespace %s", p.subject, record.Name)
	}
	return nil
}

// CountRefusal counts against a namespace a refusal that no gateway sees.
// It counts nothing for a namespace that does not exist, so callers cannot make meters.
func (g *Gate) CountRefusal(namespace string) {
	if g.namespaces.Get(namespace) != nil {
		g.meter(namespace).refusals.Add(1)
	}
}

// countRefusalOf is CountRefusal, and counts against the Pass's subject too.
func (g *Gate) countRefusalOf(p *Pass, namespace string) {
	g.CountRefusal(namespace)
	if p.chargedTo.Name != "" && g.namespaces.Get(namespace) != nil {
		g.meter(namespace).subjects.Refuse(clock.Now(), p.chargedTo)
	}
}

func (g *Gate) meter(namespace string) *meter {
	m, ok := g.meters.Load(namespace)
	if !ok {
		m, _ = g.meters.LoadOrStore(strings.Clone(namespace), new(meter))
	}
	return m.(*meter)
}

// AddCounts adds the requests that the Gate has refused to a sum by namespace. Those that it admits are counted by gateways.
func (g *Gate) AddCounts(sum map[string]limit.Counts) {
	for namespace, m := range g.meters.Range {
		refused, counts := m.(*meter).refusals.Load(), sum[namespace.(string)]
		sum[namespace.(string)] = limit.Counts{Requests: counts.Requests + refused, Refusals: counts.Refusals + refused}
	}
}

// DrainSubjects returns the counts of a namespace's subjects since the last call. It may leave out those that asked for little.
func (g *Gate) DrainSubjects(namespace string) map[string]limit.Counts {
	m, ok := g.meters.Load(namespace)
	if !ok {
		return nil
	}
	return m.(*meter).subjects.Drain()
}

// OverRate counts the requests that were refused for their subject's rate.
func (g *Gate) OverRate() uint64 { return g.overRate.Load() }
