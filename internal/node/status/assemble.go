package status

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

// assembly is a Status in the making.
type assembly struct {
	Status
	cluster *cluster.Cluster
	reports map[wire.Addr]*wire.Report
	blamed  map[string]bool // nodes that a problem of shards has said all about
}

// Assemble makes the status that a node has gathered. A node with no report is unreachable.
func Assemble(c *cluster.Cluster, self wire.Addr, now time.Time, reports map[wire.Addr]*wire.Report) *Status {
	a := &assembly{cluster: c, reports: reports, blamed: map[string]bool{}, Status: Status{
		Node: c.Node(self).Name, DC: c.Datacenters[self.DC()].Name, Time: now.UTC().Truncate(time.Millisecond),
		Namespaces: append([]string{}, c.Namespaces...), Problems: []Problem{}, Hosts: []Host{}, Links: []Link{},
	}}
	for bucket := range gateway.WaitBuckets {
		a.WaitBoundsMS = append(a.WaitBoundsMS, milliseconds(uint64(gateway.WaitBound(bucket).Microseconds())))
	}
	for dc := range wire.DC(len(c.Datacenters)) {
		a.Datacenters = append(a.Datacenters, Datacenter{Name: a.dcName(dc), State: a.stateOf(dc), Rebalancing: a.reached(dc) && a.rebalancing(dc)})
		a.Datacenters[dc].Voter, a.Datacenters[dc].Joining = a.votes(dc), a.joining(dc)
		a.Datacenters[dc].CopiedUntil, a.Datacenters[dc].Standby = a.copiedUntil(dc), a.standby(dc)
		a.Datacenters[dc].Evacuation, a.Datacenters[dc].SetAside = a.evacuation(dc), a.setAside(dc)
		a.Datacenters[dc].Failover, a.Datacenters[dc].Archive = a.failover(dc), a.archive(dc)
		for other := dc + 1; int(other) < len(c.Datacenters); other++ {
			a.Links = append(a.Links, a.link(dc, other))
		}
		for _, node := range a.cluster.NodesOf(dc) {
			a.Nodes = append(a.Nodes, a.node(node))
		}
		for shard := range c.Shards {
			a.Shards = append(a.Shards, a.shard(dc, wire.Shard(shard)))
		}
		a.Hosts = append(a.Hosts, a.hosts(dc)...)
	}
	a.Traffic, a.ClusterVersion = a.traffic(), a.highestVersions().Active
	a.diagnose()
	return &a.Status
}

func milliseconds(us uint64) float64 { return float64(us) / 1000 }

func (a *assembly) dcName(dc wire.DC) string { return a.cluster.Datacenters[dc].Name }

func (a *assembly) names(nodes []wire.Addr) (names []string) {
	for _, node := range nodes {
		names = append(names, a.cluster.Node(node).Name)
	}
	return names
}

func (a *assembly) answered(node wire.Addr) bool { return a.reports[node] != nil }

// missing lists, in the cluster's order, those of some nodes that did not answer.
func (a *assembly) missing(nodes []wire.Addr) []wire.Addr {
	return slices.DeleteFunc(slices.Sorted(slices.Values(nodes)), a.answered)
}

func (a *assembly) reached(dc wire.DC) bool {
	return slices.ContainsFunc(a.cluster.NodesOf(dc), a.answered)
}

func (a *assembly) stateOf(dc wire.DC) string {
	if a.cluster.Retired(dc) {
		return Lost // until DropRetired
	}
	if a.reached(dc) {
		return OK // until a problem says otherwise
	}
	if a.declaredLost(dc) {
		return Lost
	}
	return Unreachable
}

// declaredLost needs the word of every shard that has reported. One shard's may be from a declaration or a retirement that was
// interrupted, and the datacenter may then come back.
func (a *assembly) declaredLost(dc wire.DC) bool {
	lostIn := map[uint32]bool{}
	for _, report := range a.reports {
		for _, l := range report.Leaders {
			lostIn[l.Shard] = lostIn[l.Shard] || l.Lost&(1<<dc) != 0
		}
	}
	return len(lostIn) > 0 && !slices.Contains(slices.Collect(maps.Values(lostIn)), false)
}

// latest returns the highest version of each shard's record that any leader knows.
func latest[R interface {
	comparable
	GetVersion() uint64
}](a *assembly, record func(*wire.LeaderReport) R) []R {
	var none R
	records := make([]R, a.cluster.Shards)
	for _, report := range a.reports {
		for _, l := range report.Leaders {
			if int(l.Shard) < len(records) && record(l) != none && record(l).GetVersion() >= records[l.Shard].GetVersion() {
				records[l.Shard] = record(l)
			}
		}
	}
	return records
}

func (a *assembly) link(one, other wire.DC) Link {
	link := Link{A: a.dcName(one), B: a.dcName(other), State: Unknown}
	if a.reached(one) || a.reached(other) {
		link.State = Cut
	}
	var trips []uint32
	for node, report := range a.reports {
		for _, l := range report.Links {
			if near, far := node.DC(), wire.Addr(l.Node).DC(); min(near, far) == one && max(near, far) == other {
				if link.State = Up; l.RoundTripUs != 0 {
					trips = append(trips, l.RoundTripUs)
				}
			}
		}
	}
	if len(trips) > 0 { // a busy node only ever adds to one
		link.RoundTripMS = milliseconds(uint64(slices.Min(trips)))
	}
	return link
}

func (a *assembly) node(addr wire.Addr) Node {
	n, report := Node{Name: a.cluster.Node(addr).Name, DC: a.dcName(addr.DC()), State: Unreachable}, a.reports[addr]
	if n.Standing, n.Replicas = cmp.Or(string(a.cluster.Node(addr).Standing), "active"), a.holds(addr); report == nil {
		return n
	}
	n.State, n.Waiting = Ready, report.Waiting
	if report.Slow {
		n.State = Slow
	} else if n.Waiting != "" {
		n.State = Waiting
	}
	n.Version, n.Started, n.DiskBytes = releaseOf(report), time.UnixMilli(report.StartedUnixMs).UTC(), report.DiskBytes
	n.Speed, n.Cost = hundredths(report.Speed), hundredths(report.Cost)
	n.Memory = memoryOf(report.Memory)
	n.Decisions, n.Operations = &Decisions{report.FastDecisions, report.SlowDecisions}, map[string]Operation{}
	for _, tally := range report.Tallies {
		op := Operation{Failed: tally.Failed, WaitSumMS: milliseconds(tally.WaitSumUs), Waits: tally.Waits}
		for _, count := range tally.Waits {
			op.Count += count
		}
		n.Operations[strings.ToLower(tally.Op.String())] = op
	}
	return n
}

func hundredths(x float32) float64 { return math.Round(float64(x)*100) / 100 }

func (a *assembly) shard(dc wire.DC, number wire.Shard) Shard {
	replicas := a.voters(dc, number)
	s := Shard{DC: a.dcName(dc), Shard: int(number), Replicas: a.names(replicas)}
	if learner := wire.Addr(a.members(dc, number).Learner); a.cluster.Has(learner) && len(replicas) > 0 {
		s.Learner = a.cluster.Node(learner).Name
	}
	if absent := wire.Addr(a.members(dc, number).Absent); slices.Contains(replicas, absent) {
		s.Suspended = a.cluster.Node(absent).Name
	}
	for _, node := range replicas {
		for _, l := range a.reports[node].GetLeaders() {
			if l.Shard == uint32(number) && l.Term > s.Term { // the reports are not from one moment
				s.Leader, s.Term, s.Waiting, s.Vouched = a.cluster.Node(node).Name, l.Term, l.Waiting, l.Vouched
			}
		}
	}
	switch {
	case !a.reached(dc):
		s.State = Unknown
	case s.Leader == "":
		s.State = Leaderless
		s.Waiting, _ = a.whyLeaderless(dc, replicas)
	case s.Waiting != "":
		s.State = Waiting
	default:
		s.State = Serving
	}
	return s
}

// hosts takes each host's word from a node that still hears it, if any does.
func (a *assembly) hosts(dc wire.DC) (hosts []Host) {
	index := map[uint64]int{}
	for _, node := range a.cluster.NodesOf(dc) {
		for _, h := range a.reports[node].GetHosts() {
			host := Host{Name: h.Name, Version: h.HostVersion, DC: a.dcName(dc), Kinds: append([]string{}, h.Kinds...), Awake: h.Awake, Concurrency: h.Concurrency, Draining: h.Draining, Silent: h.Silent, Slow: h.Slow}
			host.Full, host.hungActors, host.hungKeys = h.Full, h.HungActors, h.HungKeys
			host.failingTaskKeys = h.FailingTaskKeys
			if i, met := index[h.Host]; !met {
				index[h.Host], hosts = len(hosts), append(hosts, host)
			} else if hosts[i].Silent {
				hosts[i] = host
			} else if !h.Silent {
				hosts[i].Slow = hosts[i].Slow && h.Slow // a node that is slow itself measures long round trips to some hosts
			}
		}
	}
	slices.SortFunc(hosts, func(a, b Host) int { return cmp.Compare(a.Name, b.Name) })
	return hosts
}
