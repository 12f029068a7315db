package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/mesh"
	"berth.dev/berth/internal/wire"
)

// A node that was down, frozen or out of reach may have missed a revocation, and so may its datacenter's shard 0. So it lets
// tenants in only while its namespaces are current. Shard 0's answers keep them so, but cannot make them so.
//
// For that, and whenever shard 0 is silent, the node canvasses: it asks all other nodes what they know. That needs no shard,
// and ends after a fixed time, so neither a cut nor the loss of shard 0 keeps a datacenter from serving its own actors.
//
// A canvass counts only if it has reached the leader of some shard: see canvassed.reachedLeaders.

const (
	// currentFor is how long an answer is good for, from when the question was asked.
	currentFor = 5 * time.Second
	// canvassBefore is how long before the expiry a node stops waiting for shard 0.
	canvassBefore = 3 * time.Second
	// canvassPatience is how long a node waits for answers. One that has been away must first get its links back.
	canvassPatience, returningPatience = time.Second, 3 * time.Second
)

// keepCurrent canvasses whenever the namespaces are near their expiry or past it, until ctx ends.
func (a *Admin) keepCurrent(ctx context.Context) {
	for ctx.Err() == nil {
		wait := a.cfg.Namespaces.Expiry() - canvassBefore - clock.Now()
		if wait <= 0 {
			a.canvass(ctx)
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

func (a *Admin) canvass(ctx context.Context) {
	set, c, began := a.cfg.Namespaces, a.cfg.View().Cluster(), clock.Now()
	returning, patience := !set.Current(), canvassPatience
	if returning {
		patience = returningPatience
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	var mu sync.Mutex
	heard := canvassed{}
	hear := func(node wire.Addr, m *wire.Namespaces) {
		mu.Lock()
		defer mu.Unlock()
		heard[node] = standing{current: m.Current, leads: !m.LeadsNothing}
		// A node that is current hears everybody out. Otherwise two neighbours could keep each other current with old news.
		if returning && heard.enough(c, a.cfg.Self.DC()) && heard.reachedLeaders(a.cfg.View(), a.cfg.Self.DC()) {
			cancel()
		}
	}
	question := func(seq uint64) wire.Message { return &wire.Canvass{Seq: seq, Sum: set.BlocksSum()} }
	hearSelf := func() { hear(a.cfg.Self, &wire.Namespaces{LeadsNothing: !a.leadsAnyShard()}) }
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node wire.Addr) bool { return node == a.cfg.Self })
	if returning && len(others) == 0 {
		cancel()
	}
	hearSelf()
	for _, node := range others {
		asking.Go(func() {
			// A neighbour may become current, or be elected, while this node waits.
			for again := true; again; again = returning && node.DC() == a.cfg.Self.DC() && pause(ctx) {
				if m := ask[*wire.Namespaces](ctx, a, node, 0, question); m != nil {
					set.Learn(m.Namespaces...)
					hear(node, m)
				}
			}
		})
	}
	for pause(ctx) {
		hearSelf()
	}
	asking.Wait()

	hearSelf()
	if len(others) > 0 && !heard.reachedLeaders(a.cfg.View(), a.cfg.Self.DC()) {
		return
	}
	if !set.Current() {
		a.cfg.Sweep() // or the connections that it has kept would be served until the next one
	}
	set.ExpireAt(began + currentFor)
}

// pause waits before a question is repeated, and reports false if ctx ends first.
func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(backoff):
		return true
	}
}

// canvassed has the nodes that have answered, and what each last said of itself.
type canvassed map[wire.Addr]standing

type standing struct{ current, leads bool }

// reachedLeaders reports whether a shard's leader has answered in this datacenter, or in a majority of them.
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
	return led[here] || len(led) >= c.Majority()
}

// enough reports whether there is no need to wait for more. A neighbour that is current knows what the datacenter does. Failing
// that, a change needs a majority of the datacenters, and their running nodes are told of it.
func (heard canvassed) enough(c *cluster.Cluster, here wire.DC) bool {
	datacenters := 0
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
			datacenters++
		}
	}
	return datacenters >= c.Majority()
}

func (a *Admin) leadsAnyShard() bool {
	view := a.cfg.View()
	for shard := range a.cfg.Cluster.Shards {
		if view.Leader(a.cfg.Self.DC(), wire.Shard(shard)) == a.cfg.Self {
			return true
		}
	}
	return false
}

// onCanvass sends every record if any differ, since the asker may also have missed the end of a suspension.
func (a *Admin) onCanvass(f wire.Frame, m *wire.Canvass) {
	answer := &wire.Namespaces{Seq: m.Seq, Current: a.cfg.Namespaces.Current(), LeadsNothing: !a.leadsAnyShard()} // before the records are read
	if m.Sum != a.cfg.Namespaces.BlocksSum() {
		answer.Namespaces = a.cfg.Namespaces.All()
	}
	a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: f.From, Via: f.Via, Body: answer})
}
