package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// growthSeeds is the bit of a seed whose operator adds datacenters and changes the voters while faults strike.
// Nodes learn of both from each other, and may restart with any roster that their files could have.
const growthSeeds = 1 << 49

const votersKey = "/voters"

// growth is that operator.
type growth struct {
	used bool
	most int // datacenters

	files  []*cluster.Cluster // the cluster as it was founded, and after each addition
	adding bool
	wanted quorum.Set // the voters that it is asking for, if any
	// abandoned has the sets that it asked for, and then called off. A late request may still bring one about.
	abandoned []check.DCs

	joining map[*datacenter]time.Duration // when each was added that has yet to serve
	// decidedUnder has, for each decision, the version of the voters' record that its maker knew.
	decidedUnder map[version]uint64
}

func (w *world) planGrowth() {
	p, g := &w.plan, &w.growth
	if w.surge != nil {
		return
	}
	g.used, g.joining, g.decidedUnder = true, map[*datacenter]time.Duration{}, map[version]uint64{}
	if w.oneIn(2) && !p.hostsWitness {
		p.datacenters, p.nonVoters = pick(w, 1, 1, 2), 0
	}
	if g.most = min(maxDCs, p.datacenters+1+w.IntN(4)); p.nodes > 1 {
		g.most = min(g.most, 5)
	}
	p.length, p.drill, p.grows = p.length+w.upTo(30*time.Second), nil, true
	p.faultGap *= pick[time.Duration](w, 1, 2, 4) // each step waits for every datacenter
}

// grow takes steps for as long as faults strike.
func (w *world) grow() {
	g := &w.growth
	if !g.used {
		return
	}
	w.whileTurmoil(time.Second, func() {
		switch w.followGrowth(); {
		case g.wanted != 0 && w.oneIn(12):
			w.callOff()
		case g.adding || g.wanted != 0 || len(g.joining) > 0:
		case len(w.datacenters) < g.most && (len(w.datacenters) < 3 || w.oneIn(2)):
			g.adding = true
		case len(w.datacenters) > 2:
			w.drawVoters()
		}
		w.askForGrowth()
	})
	w.whileTurmoil(4*w.plan.faultGap, func() {
		if len(w.plan.faults) > 0 {
			step := pick[wire.Message](w, new(wire.Survey), new(wire.Surveyed), new(wire.Consensus))
			w.ambushes = append(w.ambushes, ambush{pick(w, w.plan.faults...), reflect.TypeOf(step)})
		}
	})
}

func (w *world) drawVoters() {
	var wanted quorum.Set
	for _, dc := range w.Perm(len(w.datacenters))[:min(len(w.datacenters), pick(w, 2, 2, 3, 3, 3, 4, 5))] {
		wanted = wanted.With(wire.DC(dc))
	}
	if w.failovers.used && wanted.Len() < 3 { // or no new actor could run
		return
	}
	if wanted&(w.damaged()|w.retiring()) == 0 && !slices.Contains(w.voterSets(), wanted) {
		w.wantVoters(wanted)
	}
}

func (w *world) wantVoters(voters quorum.Set) {
	w.logf("GROWTH the voters are to be %b", voters)
	w.growth.wanted = voters
	w.history.Run.Voters = append(w.history.Run.Voters, check.Voters{Are: check.DCs(voters), From: w.now, Until: check.Forever})
}

func (w *world) callOff() {
	g, sets := &w.growth, w.voterSets()
	if back := sets[0]; back != g.wanted && back.Len() > 1 && back.Len() <= quorum.MaxVoters && g.abandoned == nil && w.retiring() == 0 {
		w.logf("GROWTH the voters are to stay %b", back)
		g.abandoned, g.wanted = append(g.abandoned, check.DCs(g.wanted), check.DCs(back)), back
	}
}

// askForGrowth repeats the operator's requests, at any node.
func (w *world) askForGrowth() {
	g, dc := &w.growth, pick(w, w.datacenters...)
	n := pick(w, dc.nodes...)
	ask := func(shard wire.Shard, m wire.Message) {
		n.do(func() { n.transmit(wire.Frame{From: n.addr, To: wire.LeaderAddr(dc.index), Shard: shard, Body: m}) })
	}
	if g.adding {
		name := fmt.Sprint("dc", len(w.datacenters))
		m := &wire.AddDatacenter{Name: name}
		for _, node := range w.nameNodes(name) {
			m.Nodes = append(m.Nodes, enlisted(node.Name))
		}
		ask(0, m)
	}
	if g.wanted != 0 && len(w.datacenters) > 2 { // the second datacenter gets its vote unasked
		for _, group := range dc.groups {
			ask(group.shard, &wire.ChangeVoters{Voters: uint32(g.wanted), Version: group.data.binding(votersKey).GetVersion()})
		}
	}
}

// followGrowth notes what has been done, and says what is left, if anything.
func (w *world) followGrowth() (left string) {
	g := &w.growth
	changed := g.wanted != 0
	for _, dc := range w.datacenters {
		if since, joining := g.joining[dc]; joining && (dc.sound() || dc.loss != nil) {
			w.history.AddFault(check.Fault{Kind: check.Kill, In: dc.set(), Start: since, End: w.now, Nodes: w.plan.nodes, AllHosts: true})
			if dc.index == 1 {
				w.history.AddFault(check.Fault{Kind: check.NoStandby, End: w.now})
			}
			dc.servedAt = w.now
			delete(g.joining, dc)
		} else if joining {
			left = dc.name + " has yet to serve"
		}
		for _, group := range dc.groups {
			if g.wanted != 0 && dc.loss == nil && (group.voters() != quorum.Voters{Present: g.wanted} || !group.intact()) {
				changed, left = false, fmt.Sprintf("shard %d of %s has the voters %b, and not %b", group.shard, dc.name, group.voters(), g.wanted)
			}
		}
	}
	if changed {
		w.logf("GROWTH the voters are %b", g.wanted)
		w.note("sim: saw a change of voters through")
		for i, v := range w.history.Run.Voters {
			if v.Until == check.Forever && v.Are != check.DCs(g.wanted) && !slices.Contains(g.abandoned, v.Are) {
				w.history.Run.Voters[i].Until = w.now
			}
		}
		g.wanted = 0
	}
	if g.adding {
		return "a datacenter has yet to be added"
	}
	return left
}

func (g *group) voters() quorum.Voters {
	if b := g.data.binding(votersKey); b != nil {
		return cluster.VotersIn(b.Roster.Voting)
	}
	return g.w.cluster.FoundingVoters()
}

// finishGrowth requires that what the operator has begun ends, once faults have stopped.
func (w *world) finishGrowth() {
	g := &w.growth
	if !g.used {
		return
	}
	w.await(3*recoveryTime, "no growth", func() string { // an addition, the newcomer's rejoin, and a change of voters
		for _, dc := range w.datacenters {
			if g.wanted.Has(dc.index) {
				w.refill(dc)
			}
		}
		w.askForGrowth()
		if slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool { return dc.loss != nil && dc.loss.givenUp }) {
			return "a datacenter has yet to be replaced"
		}
		return w.followGrowth()
	})
}

// inspectGrowth is given each decision when it first commits.
func (w *world) inspectGrowth(maker *group, v version, b *wire.Binding) {
	g := &w.growth
	if !g.used {
		return
	}
	g.decidedUnder[v] = maker.data.binding(votersKey).GetVersion()
	if b.Key == votersKey {
		w.inspectVoters(v, b.Roster.Voting)
	} else if b.Roster != nil {
		w.addDatacenter(b.Roster)
	}
}

// inspectVoters requires that new voters take over only once every datacenter knows of the change, and holds each decision
// that the old voters made alone.
func (w *world) inspectVoters(v version, next *wire.Voting) {
	v.number--
	if last := w.decided[v].GetRoster().GetVoting(); last.GetNext() != next.Voters {
		return
	}
	for _, dc := range w.datacenters {
		g := dc.groups[v.shard]
		var lacking []string
		for old, under := range w.growth.decidedUnder {
			if old.shard == v.shard && under < v.number && g.intact() && !w.deleted(old.key) && g.data.binding(old.key).GetVersion() < old.number {
				lacking = append(lacking, fmt.Sprintf("version %d of %s", old.number, old.key))
			}
		}
		if len(lacking) > 0 {
			w.failf("changed too soon: the voters are %b, though %s lacks %s", next.Voters, dc.name, slices.Min(lacking))
		}
	}
}

// addDatacenter builds one whose addition has just been decided. The operator may be slow to start it.
func (w *world) addDatacenter(decided *wire.Roster) {
	g := &w.growth
	c, err := w.cluster.Merge(decided)
	if err != nil || len(c.Datacenters) != len(w.datacenters)+1 {
		w.failf("bad addition: {%v}: %v", decided, err)
	}
	dc := &datacenter{index: wire.DC(len(w.datacenters)), name: c.Datacenters[len(w.datacenters)].Name, added: true}
	w.logf("GROWTH %s is added", dc.name)
	w.cluster, g.files, g.adding, g.joining[dc] = c, append(g.files, c), false, w.now
	w.datacenters, w.history.Run.Datacenters = append(w.datacenters, dc), append(w.history.Run.Datacenters, dc.name)
	if w.history.Run.Added == nil {
		w.history.Run.Added = map[check.DC]time.Duration{}
	}
	w.history.Run.Added[check.DC(dc.index)] = w.now
	w.layCablesOf(int(dc.index))
	w.build(dc)
	if len(w.datacenters) == 2 {
		w.wantVoters(quorum.First(2))
	}
	if w.striking() && len(w.plan.faults) > 0 && w.oneIn(3) {
		for _, p := range dc.processes() {
			p.powerOff()
		}
		w.inflictAWhile(check.Fault{Kind: check.Kill, In: dc.set(), Nodes: w.plan.nodes, AllHosts: true}, func() { w.startAll(dc) })
	}
}

// fileFor draws the cluster that a node starts with. Once there are two datacenters, every node's file has both.
func (w *world) fileFor(dc *datacenter) *cluster.Cluster {
	if !w.growth.used {
		return w.cluster
	}
	least := max(int(dc.index)+1, min(2, len(w.datacenters)))
	return pick(w, slices.DeleteFunc(slices.Clone(w.growth.files), func(c *cluster.Cluster) bool { return len(c.Datacenters) < least })...)
}

// learnFrom stands for the roster that a real node sends ahead of all else.
func (n *node) learnFrom(other *cluster.Cluster) {
	retired := other.Those(other.Retired) &^ n.cluster.Those(n.cluster.Retired)
	if retired != 0 || len(other.Datacenters) > len(n.cluster.Datacenters) || other.Voting.GetVersion() > n.cluster.Voting.GetVersion() {
		n.learn(other.Roster())
	}
}

func (n *node) learn(r *wire.Roster) {
	c, err := n.cluster.Merge(r)
	if err != nil {
		n.w.failf("bad roster: %s: %v", n.name, err)
	}
	if c != n.cluster {
		n.cluster = c
		n.keepRoster()
		n.mesh.Regroup(c)
		n.settleMesh()
	}
}

// enlisted describes a node that is to be added, whose address must have a port.
func enlisted(name string) *wire.Enlisted { return &wire.Enlisted{Name: name, Address: name + ":7000"} }
