package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A node that was down, frozen or out of reach may have missed a revocation, and so may its datacenter's shard 0. So it lets
// tenants in only while its namespaces are current. Shard 0's answers keep them so, but cannot make them so.
//
// For that, and whenever shard 0 is silent, the node canvasses: it asks all other nodes what they know. That needs no shard,
// and ends after a fixed time, so neither a cut nor the loss of shard 0 keeps a datacenter from serving its own actors.
//
// A canvass counts only if it has reached the leader of some shard: see canvassed.reachedLeaders.
//
// A leader answers, as shard 0 or in a canvass, only once it has committed a batch since the question arrived. What it believes
// is no evidence: one that was frozen and deposed believes that it leads for a second or two after its thaw.

const (
	// currentFor is how long an answer is good for, from when the question was asked.
	currentFor = 5 * time.Second
	// canvassBefore is how long before the expiry a node stops waiting for shard 0.
	canvassBefore = 3 * time.Second
	// canvassTimeout is how long a node waits for answers, once it has a leader's. One that has been away must first get its
	// links back, and so waits for longestTimeout.
	canvassTimeout, longestTimeout = time.Second, 3 * time.Second
	// canvassEvery is how soon one canvass follows another that is still open. If each waited for the last, two commits would
	// have to fit in currentFor. slowestCommit is then the latest that a leader's answer can keep a node current.
	canvassEvery  = 1500 * time.Millisecond
	slowestCommit = currentFor - canvassEvery
	// compareEvery bounds how long a node misses a revocation that another datacenter in reach knows of.
	compareEvery = 2 * time.Second
)

// keepCurrent canvasses whenever the namespaces are near their expiry or past it, until ctx ends.
func (a *Admin) keepCurrent(ctx context.Context) {
	var open sync.WaitGroup
	defer open.Wait()
	for ctx.Err() == nil {
		wait := a.cfg.Namespaces.Expiry() - canvassBefore - clock.Now()
		if wait <= 0 {
			wait = canvassEvery
			open.Go(func() { a.canvass(ctx) })
		}
		pause(ctx, wait)
	}
}

func (a *Admin) canvass(ctx context.Context) {
	set, began := a.cfg.Namespaces, clock.Now()
	if !a.hearOthers(ctx, began) {
		return
	}
	if !set.Current() {
		a.cfg.Sweep() // or the connections that it has kept would be served until the next one
	}
	set.ExpireAt(began + currentFor)
	a.heardSinceExpiry.Clear()
}

// hearOthers learns what the other nodes know, and reports whether their answers count.
func (a *Admin) hearOthers(ctx context.Context, began time.Duration) bool {
	set, c, here := a.cfg.Namespaces, a.cfg.View().Cluster(), a.cfg.Self.DC()
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node wire.Addr) bool { return node == a.cfg.Self })
	if len(others) == 0 {
		return true
	}
	returning := !set.Current()
	ctx, cancel := context.WithTimeout(ctx, slowestCommit)
	defer cancel()

	var mu sync.Mutex
	heard := canvassed{a.cfg.Self: {}}
	stopIfDone := func() {
		mu.Lock()
		defer mu.Unlock()
		// A node that is current hears everybody out. Otherwise two neighbours could keep each other current with old news.
		waited := returning && heard.enough(c, here) || !returning && clock.Now() >= began+canvassTimeout
		if (waited || clock.Now() >= began+longestTimeout) && heard.reachedLeaders(a.cfg.View(), here) {
			cancel()
		}
	}
	var asking sync.WaitGroup
	for _, node := range append(others, a.cfg.Self) {
		every := canvassTimeout // a node may become current, or be elected, while this one waits
		if node == a.cfg.Self || returning && node.DC() == here {
			every = backoff
		}
		question := func(seq uint64) wire.Message { return &wire.Canvass{Seq: seq, Sum: a.sumFor(node, returning)} }
		asking.Go(func() {
			for again := true; again; again = pause(ctx, every) {
				if m := ask[*wire.Namespaces](ctx, a, node, 0, question); m != nil {
					set.Learn(m.Namespaces...)
					if returning {
						a.heardSinceExpiry.Store(node, true)
					}
					mu.Lock()
					heard[node] = standing{current: m.Current, leads: !m.LeadsNothing}
					mu.Unlock()
					stopIfDone()
				}
			}
		})
	}
	for pause(ctx, backoff) {
		stopIfDone()
	}
	asking.Wait()
	return heard.reachedLeaders(a.cfg.View(), here)
}

// sumFor returns the sum to canvass a node with. A node that returns sends its neighbours a wrong one at first, to get every record.
// If it was away for the whole of a suspension its sum is the same as the others', and it would not hear of the resume.
// It would then take the suspension for news, if shard 0 has missed the resume too.
// Other datacenters are not asked so: over a slow link, their answers would come too late and be asked for without end.
func (a *Admin) sumFor(node wire.Addr, returning bool) uint64 {
	sum := a.cfg.Namespaces.BlocksSum()
	if _, heard := a.heardSinceExpiry.Load(node); returning && !heard && node != a.cfg.Self && node.DC() == a.cfg.Self.DC() {
		return sum + 1
	}
	return sum
}

// keepComparing asks a node of each other datacenter for any revocations and suspensions that differ, until ctx ends.
//
// This datacenter's shard 0 keeps the node current, but may itself be behind. What it missed in a cut reaches it only in the feeds,
// after all the keys that it missed, and not at all while its disks are too full for those.
func (a *Admin) keepComparing(ctx context.Context) {
	for turn := 0; pause(ctx, compareEvery); turn++ {
		view := a.cfg.View()
		for dc := range wire.DC(len(a.cluster().Datacenters)) {
			inReach := slices.DeleteFunc(view.Cluster().NodesOf(dc), func(node wire.Addr) bool { return view.Via(node) == 0 })
			if dc == a.cfg.Self.DC() || len(inReach) == 0 {
				continue
			}
			to := inReach[(a.cfg.Self.Index()+turn)%len(inReach)]
			// With no Seq, the answer is taken as an announcement: it is learned, and makes nobody current.
			a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: to, Body: &wire.Canvass{Sum: a.cfg.Namespaces.BlocksSum()}})
		}
	}
}

// pause waits before a question is repeated, and reports false if ctx ends first.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}

// canvassed has the nodes that have answered, and what each last said of itself.
type canvassed map[wire.Addr]standing

type standing struct{ current, leads bool }

// reachedLeaders reports whether a shard's leader has answered in this datacenter, or in a majority of the voters.
//
// Only a leader speaks for a datacenter, since it needs most of its shard's replicas. Other nodes may all have lost their links
// together, however many they are: new ones would then let a revoked subject in on each other's word, and ones that were
// current would keep each other so. A datacenter that has no leader has nothing of its own to serve.
func (heard canvassed) reachedLeaders(view *mesh.View, here wire.DC) bool {
	c, led := view.Cluster(), map[wire.DC]bool{}
	for node, s := range heard {
		if s.leads {
			led[node.DC()] = true
		}
	}
	// Two silent nodes may be the replicas of shard 0 that confirmed a revocation, while another shard has its majority there.
	// Only at home does a node know who leads shard 0. Among three nodes, a leader's majority is every shard's.
	for dc := range led {
		nodes, silent := c.NodesOf(dc), 0
		for _, node := range nodes {
			if _, ok := heard[node]; !ok {
				silent++
			}
		}
		leader := view.Leader(dc, wire.NamespaceShard) // only a guess, unless it is heard directly
		if silent > 1 && (dc == here && (view.Via(leader) != leader || !heard[leader].leads) || dc != here && len(nodes) > 3) {
			delete(led, dc)
		}
	}
	return led[here] || c.Voters().Quorum(c.Those(func(dc wire.DC) bool { return led[dc] }))
}

// enough reports whether there is no need to wait for more. A neighbour that is current knows what the datacenter does. Failing
// that, a change needs a majority of the voters, and their running nodes are told of it.
func (heard canvassed) enough(c *cluster.Cluster, here wire.DC) bool {
	var datacenters quorum.Set
	for i := range c.Datacenters {
		nodes := c.NodesOf(wire.DC(i))
		current, answered := slices.ContainsFunc(nodes, func(node wire.Addr) bool { return heard[node].current }), 0
		for _, node := range nodes {
			if _, ok := heard[node]; ok {
				answered++
			}
		}
		switch own := wire.DC(i) == here; {
		case own && current:
			return true
		case current, answered > len(nodes)/2:
			datacenters = datacenters.With(wire.DC(i))
		}
	}
	return c.Voters().Quorum(datacenters)
}

// firstShardLed returns the lowest shard that this node believes it leads.
func (a *Admin) firstShardLed() (_ wire.Shard, leads bool) {
	view := a.cfg.View()
	for shard := range a.cfg.Cluster.Shards {
		if view.Leader(a.cfg.Self.DC(), wire.Shard(shard)) == a.cfg.Self {
			return wire.Shard(shard), true
		}
	}
	return 0, false
}

// mayHaveForked reports whether this datacenter was once the sole voter, and its shard 0 has yet to show that it knows that to be
// over. Its records may then be from a history that the others do not share. See directory/lineage.go.
func (a *Admin) mayHaveForked() bool {
	c := a.cluster()
	return c.Voting != nil && !a.sharesVote.Load() && c.FoundingVoters().Present == quorum.Of(a.cfg.Self.DC())
}

// onCanvass sends every record if any differ, since the asker may also have missed the end of a suspension.
//
// A leader confirms its lowest shard. If it has told the asker that it leads shard 0, the answer is taken as that shard's.
func (a *Admin) onCanvass(f wire.Frame, m *wire.Canvass) {
	if f.From.DC() != a.cfg.Self.DC() && a.mayHaveForked() {
		return
	}
	reply := func(leads bool) {
		answer := &wire.Namespaces{Seq: m.Seq, Current: a.cfg.Namespaces.Current(), LeadsNothing: !leads} // before the records are read
		if m.Sum != a.cfg.Namespaces.BlocksSum() {
			answer.Namespaces = a.cfg.Namespaces.All()
		}
		a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: f.From, Via: f.Via, Body: answer})
	}
	shard, leads := a.firstShardLed()
	if !leads || m.Seq == 0 { // keepComparing wants only the records
		reply(false)
		return
	}
	a.cfg.Confirm(shard, func() { reply(true) })
}
