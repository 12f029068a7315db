package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

func withDatacenters(n int) *Cluster {
	c := &Cluster{ID: "test", Shards: DefaultShards(3), Namespaces: []string{"default"}}
	for rank := range n {
		name := "abcdefghijklmnopqrstuvwxyzABCDEFGH"[rank:][:1]
		nodes := []Node{{Name: name + "1"}, {Name: name + "2"}, {Name: name + "3"}}
		c.Datacenters = append(c.Datacenters, Datacenter{Name: name, Rank: rank, Nodes: nodes})
	}
	return c
}

func TestHowManyDatacentersAndVoters(t *testing.T) {
	for n := range 34 {
		for voters := range n + 1 {
			c := withDatacenters(n)
			for dc := voters; dc < n; dc++ {
				c.Datacenters[dc].NonVoting = true
			}
			if err := c.Validate(); (err == nil) != (1 <= n && n <= 32 && min(n, 2) <= voters && voters <= 6) {
				t.Errorf("%d voters of %d datacenters: %v", voters, n, err)
			}
		}
	}
}

func TestValidateSaysWhatIsWrong(t *testing.T) {
	for want, spoil := range map[string]func(c *Cluster, b *Datacenter){
		"no id":                           func(c *Cluster, _ *Datacenter) { c.ID = "" },
		"0 shards":                        func(c *Cluster, _ *Datacenter) { c.Shards = 0 },
		"257 shards":                      func(c *Cluster, _ *Datacenter) { c.Shards = 257 },
		`namespace "a/b"`:                 func(c *Cluster, _ *Datacenter) { c.Namespaces[0] = "a/b" },
		`"" is invalid`:                   func(_ *Cluster, b *Datacenter) { b.Name = "" },
		`"a" is invalid or used twice`:    func(_ *Cluster, b *Datacenter) { b.Name = "a" },
		`"a1" is invalid or used twice`:   func(_ *Cluster, b *Datacenter) { b.Nodes[0].Name = "a1" },
		"b: ranks must run from 0 to 2":   func(_ *Cluster, b *Datacenter) { b.Rank = 3 },
		"each used once":                  func(_ *Cluster, b *Datacenter) { b.Rank = 0 },
		"b has 0 nodes":                   func(_ *Cluster, b *Datacenter) { b.Nodes = nil },
		"b has 2 nodes: want 1, or 3 to ": func(_ *Cluster, b *Datacenter) { b.Nodes = b.Nodes[:2] },
	} {
		c := withDatacenters(3)
		spoil(c, &c.Datacenters[1])
		if err := c.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

// Shards take turns at which node they prefer as their leader.
func ExampleCluster_Replicas() {
	c := &Cluster{Datacenters: []Datacenter{{Nodes: make([]Node, 4)}, {Nodes: make([]Node, 1)}}}
	fmt.Println(c.Replicas(0, 0), c.Replicas(0, 3), c.Replicas(1, 3))
	// Output: [dc0.0 dc0.1 dc0.2] [dc0.3 dc0.0 dc0.1] [dc1.0]
}

func TestByDefaultEveryNodeHasAnEqualShare(t *testing.T) {
	for nodes := 1; nodes <= 255; nodes++ {
		c := &Cluster{Shards: DefaultShards(nodes), FoundedAtVersion: wire.NewestVersion, Datacenters: []Datacenter{{Nodes: make([]Node, nodes)}}}
		shares := make([][3]int, nodes)
		for shard := range c.Shards {
			for place, node := range c.Replicas(0, wire.Shard(shard)) {
				shares[node.Index()][place]++
			}
		}
		if c.Shards > maxShards || shares[0][0] == 0 || len(slices.Compact(shares)) != 1 {
			t.Fatalf("%d nodes share %d shards unequally", nodes, c.Shards)
		}
	}
}

func TestANodeOfTwelveHasFivePartnersInADatacenter(t *testing.T) {
	c := &Cluster{Shards: DefaultShards(12), FoundedAtVersion: wire.NewestVersion, Datacenters: slices.Repeat([]Datacenter{{Nodes: make([]Node, 12)}}, 2)}
	var partners []int
	for i := range 12 {
		if c.Partners(wire.NodeAddr(0, 0), wire.NodeAddr(1, i)) {
			partners = append(partners, i)
		}
	}
	if !slices.Equal(partners, []int{0, 1, 2, 10, 11}) {
		t.Fatalf("got %v", partners)
	}
}

func TestALostNodesShardsAreSpreadUnlessTheClusterIsFromAnEarlierRelease(t *testing.T) {
	for _, test := range []struct {
		version uint32
		want    []int // by node: how many of the first one's shards it would take over
	}{
		{wire.Version4, []int{0, 7, 6, 7}},
		{wire.Version4, []int{0, 7, 3, 0, 3, 7}},
		{wire.Version3, []int{0, 10, 10, 0}},
	} {
		nodes := len(test.want)
		c := &Cluster{Shards: 20 * nodes, FoundedAtVersion: test.version, Datacenters: []Datacenter{{Nodes: make([]Node, nodes)}}}
		got := make([]int, nodes)
		for shard := 0; shard < c.Shards; shard += nodes {
			got[c.Replicas(0, wire.Shard(shard))[1].Index()]++
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("founded at version %d: got %v, want %v", test.version, got, test.want)
		}
	}
}

// Stores must agree on their first members, and a new node of an upgraded cluster works those out for itself.
func TestAClusterFromAnEarlierReleaseKeepsItsOrderOfReplicas(t *testing.T) {
	asIn030 := func(shard, nodes int) []wire.Addr {
		second, third := wire.NodeAddr(0, (shard+1)%nodes), wire.NodeAddr(0, (shard+2)%nodes)
		if shard/nodes%2 == 1 {
			second, third = third, second
		}
		return []wire.Addr{wire.NodeAddr(0, shard%nodes), second, third}
	}
	for founded := range uint32(wire.Version4) {
		for nodes := 3; nodes <= 16; nodes++ {
			c := &Cluster{Shards: min(20*nodes, maxShards), FoundedAtVersion: founded, Datacenters: []Datacenter{{Nodes: make([]Node, nodes)}}}
			for shard := range c.Shards {
				if got, want := c.Replicas(0, wire.Shard(shard)), asIn030(shard, nodes); !slices.Equal(got, want) {
					t.Fatalf("founded at version %d with %d nodes, shard %d is on %v; want %v", founded, nodes, shard, got, want)
				}
			}
		}
	}
}
