package mesh

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

func TestFramesGoRoundACut(t *testing.T) {
	c := &cluster.Cluster{Shards: 1}
	for rank := range 3 {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Rank: rank, Nodes: make([]cluster.Node, 3)})
	}
	for name, cut := range map[string]func(from, to wire.DC) bool{
		"both ways": func(from, to wire.DC) bool { return from+to == 1 },
		"one way":   func(from, to wire.DC) bool { return from == 0 && to == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			meshes := gossip(c, cut)
			for _, from := range c.Nodes() {
				for _, to := range c.Nodes() {
					f := wire.Frame{To: to}
					for at := from; at != to; f.Hops++ {
						next := meshes[at].View().Next(f)
						if next == 0 || cut(at.DC(), next.DC()) {
							t.Fatalf("a frame from %v to %v is lost at %v, after %d hops", from, to, at, f.Hops)
						}
						at = next
					}
				}
			}
		})
	}
}

func TestAStreamKeepsToALinkThatIsInDoubt(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}}}
	self, caller := c.Nodes()[0], c.Nodes()[1]
	m := gossip(c, func(_, _ wire.DC) bool { return false })[self]
	m.Settle(2 * doubtAfter)
	for body, want := range map[wire.Message]wire.Addr{&wire.Reply{}: 0, &wire.Reply{Opened: true}: caller, &wire.Part{}: caller} {
		if next := m.View().Next(wire.Frame{To: caller, Via: caller, Body: body}); next != want {
			t.Errorf("%T %v goes to %v; want %v", body, body, next, want)
		}
	}
}

func TestANodeThatWasPausedOrCutOffTakesNoDatacenterForSilent(t *testing.T) {
	c := &cluster.Cluster{Shards: 1}
	for rank := range 3 {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Rank: rank, Nodes: make([]cluster.Node, 1)})
	}
	const step, dead = 50 * time.Millisecond, 2
	self, peer := c.Nodes()[0], c.Nodes()[1]
	m, other, now := New(c, self, 0), New(c, peer, 0), time.Duration(0)
	run := func(length time.Duration, linked bool) (silent bool) {
		for end := now + length; now < end; now += step {
			if _, status := m.Settle(now); status != nil && linked {
				other.Heard(now, self, status)
			}
			if _, status := other.Settle(now); status != nil && linked {
				m.Heard(now, peer, status)
			}
		}
		return m.View().Silent(dead)
	}
	for _, trouble := range []func(){func() {}, func() { now += 2 * cutAfter }, func() { run(2*cutAfter, false) }} {
		if trouble(); run(cutAfter-2*step, true) {
			t.Fatalf("silent too soon, at %v", now)
		}
		if !run(cutAfter, true) {
			t.Fatalf("still not silent at %v", now)
		}
	}
}

// gossip passes statuses over the links that work, until there is nothing new to tell.
func gossip(c *cluster.Cluster, cut func(from, to wire.DC) bool) map[wire.Addr]*Mesh {
	meshes := map[wire.Addr]*Mesh{}
	for _, node := range c.Nodes() {
		meshes[node] = New(c, node, 0)
	}
	for news := true; news; {
		news = false
		for _, from := range c.Nodes() {
			_, status := meshes[from].Settle(0)
			for _, to := range c.Nodes() {
				if status != nil && to != from && !cut(from.DC(), to.DC()) {
					meshes[to].Heard(0, from, status)
					news = true
				}
			}
		}
	}
	return meshes
}

func TestALargeClusterGathersNewsOfLinks(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 60)}}}
	self, announced := c.Nodes()[0], 0
	m := New(c, self, 0)
	for _, node := range c.Nodes()[1:] {
		m.Heard(0, node, &wire.Status{Leads: []uint64{0}, Hears: []uint32{uint32(self)}})
		if _, status := m.Settle(0); status != nil {
			announced++
		}
	}
	if _, status := m.Settle(gatherFor); announced != 1 || len(status.GetHears()) != 59 {
		t.Fatalf("announced %d times, and then %v", announced, status)
	}
}

// A node that is heard only by way of others may be the leader.
func TestAShardBeyondARelayIsNotTakenForLeaderless(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: make([]cluster.Datacenter, 3)}
	for dc := range c.Datacenters {
		c.Datacenters[dc].Nodes = make([]cluster.Node, 1)
	}
	self, relay, beyond := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	m := New(c, self, 0)
	for now := statusEvery; now < 2*cutAfter; now += statusEvery {
		m.Heard(now, relay, &wire.Status{Leads: []uint64{0}, Hears: []uint32{uint32(self), uint32(beyond)}})
		m.Settle(now)
	}
	if v := m.View(); !v.Leaderless(relay.DC(), 0) || v.Leaderless(beyond.DC(), 0) {
		t.Errorf("leaderless: the neighbour %v, and the one beyond it %v", v.Leaderless(relay.DC(), 0), v.Leaderless(beyond.DC(), 0))
	}
}

func TestAlignedStatusesAreNeverFurtherApart(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}}}
	m := New(c, c.Nodes()[0], 0)
	m.AlignStatuses()
	var sent []time.Duration
	for now := 60 * time.Millisecond; now < 700*time.Millisecond; now += 20 * time.Millisecond {
		if now == 300*time.Millisecond {
			m.Lead(0, 1) // news goes at once, and must not shift the statuses that follow
		}
		if _, status := m.Settle(now); status != nil {
			sent = append(sent, now/time.Millisecond)
		}
	}
	if want := []time.Duration{60, 200, 300, 400, 600}; !slices.Equal(sent, want) {
		t.Errorf("statuses went at %d ms, want %d", sent, want)
	}
}

func TestStateIsRelayedOnlyByItsOwnDatacenters(t *testing.T) {
	c := &cluster.Cluster{Shards: 1}
	for rank := range 4 {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Rank: rank, Nodes: make([]cluster.Node, 3)})
	}
	meshes := gossip(c, func(from, to wire.DC) bool { return from+to == 1 })
	from, to := wire.NodeAddr(0, 0), wire.NodeAddr(1, 0)
	for list, want := range map[uint32]wire.Addr{0: wire.NodeAddr(3, 0), 0b1011: wire.NodeAddr(3, 0), 0b0111: wire.NodeAddr(2, 0), 0b0011: 0} {
		for _, body := range []wire.Message{
			&wire.Deltas{Datacenters: list}, &wire.Copy{Datacenters: list}, &wire.FetchedCopy{Datacenters: list}, &wire.Sealed{Datacenters: list},
		} {
			if next := meshes[from].View().Next(wire.Frame{To: to, Body: body}); next != want {
				t.Errorf("a %T for %b goes to %v; want %v", body, list, next, want)
			}
		}
	}
}
