package health

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A node cannot tell a dead host from a dead link to it, but its neighbours can. So nodes compare checksums of the hosts that
// they hear, and exchange lists while those differ. A node *misses* a host that it does not hear, and a neighbour does.

const (
	// missedAfter outlasts the time in which all nodes learn of a host that comes or goes.
	missedAfter = time.Second
	// lastingAfter outlasts a host's wait between attempts to connect to a node that has restarted.
	lastingAfter = 5 * time.Second
	// missesKept is longer than anything waits for a host after its link has been mended.
	missesKept = time.Minute
	// maxListed bounds a Status, and maxReported a Report.
	maxListed, maxReported = 1 << 13, 16
)

// HeardHost is a host, and one of its namespaces.
type HeardHost struct {
	Addr      wire.Addr
	Namespace string
}

// HostLinks is what a node knows of its links to hosts at one moment. It never changes, and its zero value knows nothing.
type HostLinks struct {
	at           time.Duration
	brief, whole *wire.HeardHosts
	unheardSince map[wire.Addr]time.Duration // of those that a neighbour hears
	counted      map[wire.Addr]bool          // in Missed
	missedAt     map[uint64]time.Duration    // by the hash of a namespace: when one of its hosts was last missed
}

// Next takes the hosts that the node hears now, and the last word of the neighbours that it hears, or nil for one that it does not.
// A node that is not settled does not ask to be spared its shards, since it is not ready until it has led them once.
func (l *HostLinks) Next(now time.Duration, heard []HeardHost, neighbours []*wire.HeardHosts, settled bool) *HostLinks {
	next := &HostLinks{at: now, whole: new(wire.HeardHosts), unheardSince: map[wire.Addr]time.Duration{}, missedAt: map[uint64]time.Duration{}}
	hears := map[wire.Addr]bool{}
	for _, h := range heard {
		hears[h.Addr] = true
		next.whole.Sum += uint64(h.Addr)
		if len(next.whole.List) < 2*maxListed {
			next.whole.List = append(next.whole.List, uint64(h.Addr), wire.HashKey(h.Namespace))
		}
	}
	maps.Copy(next.missedAt, l.missedAt)
	maps.DeleteFunc(next.missedAt, func(_ uint64, at time.Duration) bool { return now-at > missesKept })
	hearers := map[[2]uint64]int{} // by host and namespace
	nodes := 1                     // one that is down says nothing of where a host can be reached
	for _, theirs := range neighbours {
		if theirs != nil {
			nodes++
		}
		for list := theirs.GetList(); len(list) >= 2; list = list[2:] {
			if host := wire.Addr(list[0]); !hears[host] {
				next.noteUnheard(l, host, list[1])
				hearers[[2]uint64(list)]++
			}
		}
	}
	next.counted = map[wire.Addr]bool{}
	for key, count := range hearers {
		// Once counted it stays so, or a neighbour that has just restarted, and hears no host yet, would send the shards back.
		if host := wire.Addr(key[0]); settled && (2*count >= nodes || l.counted[host]) && now-next.unheardSince[host] >= lastingAfter {
			next.counted[host] = true
			next.whole.Missed++
		}
	}
	next.brief = &wire.HeardHosts{Sum: next.whole.Sum, Missed: next.whole.Missed}
	return next
}

func (l *HostLinks) noteUnheard(before *HostLinks, host wire.Addr, namespace uint64) {
	since, known := before.unheardSince[host]
	if !known {
		since = l.at
	}
	if l.unheardSince[host] = since; l.Misses(host) {
		l.missedAt[namespace] = l.at
	}
}

// For returns what to tell a neighbour, given its last word.
func (l *HostLinks) For(theirs *wire.HeardHosts) *wire.HeardHosts {
	if theirs != nil && theirs.Sum != l.brief.GetSum() {
		return l.whole
	}
	return l.brief
}

// Misses reports whether a host is alive, and its link to this node is not.
func (l *HostLinks) Misses(host wire.Addr) bool {
	since, unheard := l.unheardSince[host]
	return unheard && l.at-since >= missedAfter
}

// MissedAt returns when the node last missed one of a namespace's hosts, or 0.
func (l *HostLinks) MissedAt(namespace string) time.Duration {
	return l.missedAt[wire.HashKey(namespace)]
}

// LongMissed lists some of the hosts whose links need an operator.
func (l *HostLinks) LongMissed() (hosts []uint64) {
	for host, since := range l.unheardSince {
		if l.at-since >= lastingAfter {
			hosts = append(hosts, uint64(host))
		}
	}
	slices.Sort(hosts)
	return hosts[:min(len(hosts), maxReported)]
}

// WorstLinked returns the node that should hand over its shards, since their actors cannot wake on the hosts that it misses, or 0.
// It picks only one. Otherwise a tenant could draw every shard to a few nodes, by where its hosts connect.
func WorstLinked(nodes []wire.Addr, said func(wire.Addr) *wire.HeardHosts) (worst wire.Addr) {
	var most uint32
	for _, node := range nodes {
		if missed := said(node).GetMissed(); missed > most {
			worst, most = node, missed
		}
	}
	return worst
}
