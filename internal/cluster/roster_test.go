package cluster

import (
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestRostersMergeInAnyOrder(t *testing.T) {
	founded, first := withDatacenters(3), wire.NodeAddr(0, 0)
	grown, _ := founded.Add(0, &wire.Enlisted{Name: "a4", Address: "a4:1"})
	shrunk, _ := grown.Demote(first, Removed)
	elsewhere, _ := founded.Add(1, &wire.Enlisted{Name: "b4", Address: "b4:1"})
	var sums []uint32
	for _, order := range [][]*Cluster{{grown, shrunk, elsewhere}, {elsewhere, shrunk, grown, founded}} {
		c := founded
		for _, other := range order {
			var err error
			if c, err = c.Merge(other.Roster()); err != nil {
				t.Fatal(err)
			}
		}
		if sums = append(sums, c.Checksum()); len(c.Nodes()) != 10 || slices.Contains(c.Replicas(0, 0), first) {
			t.Errorf("the nodes are %v, and a shard starts out on %v", c.Nodes(), c.Replicas(0, 0))
		}
	}
	if sums[0] != sums[1] || len(founded.Nodes()) != 9 {
		t.Error("the order mattered, or a cluster was changed in place")
	}
}

func TestRosterRefusals(t *testing.T) {
	c := withDatacenters(3)
	grown, _ := c.Add(0, &wire.Enlisted{Name: "a4", Address: "a4:1"})
	rival, _ := c.Add(0, &wire.Enlisted{Name: "a5", Address: "a5:1"})
	for want, change := range map[string]func() (*Cluster, error){
		"never used again":  func() (*Cluster, error) { return c.Add(0, &wire.Enlisted{Name: "b1", Address: "x:1"}) },
		"the address of a4": func() (*Cluster, error) { return grown.Add(0, &wire.Enlisted{Name: "a5", Address: "a4:1"}) },
		"must begin with a": func() (*Cluster, error) { return c.Add(0, &wire.Enlisted{Name: "spare", Address: "x:1"}) },
		"is invalid":        func() (*Cluster, error) { return c.Add(0, &wire.Enlisted{Name: "a/", Address: "x:1"}) },
		"add another first": func() (*Cluster, error) { return c.Demote(wire.NodeAddr(0, 0), Leaving) },
		"has another":       func() (*Cluster, error) { return grown.Merge(rival.Roster()) },
		"makes no sense":    func() (*Cluster, error) { return c.Merge(&wire.Roster{Nodes: []*wire.Enlisted{{}}}) },
	} {
		if _, err := change(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestNoTwoDatacentersMayAddOneName(t *testing.T) {
	c := withDatacenters(3)
	c.Datacenters[0].Name, c.Datacenters[1].Name = "us", "us-east"
	for name, owner := range map[string]wire.DC{"us-4": 0, "us-east-4": 1} {
		for dc := range wire.DC(3) {
			if _, err := c.Add(dc, &wire.Enlisted{Name: name, Address: "x:1"}); (err == nil) != (dc == owner) {
				t.Errorf("adding %s to %s: %v", name, c.Datacenters[dc].Name, err)
			}
		}
	}
}

// The first removal was made in a cut, and only a node that was off remembers it. Nodes whose rosters do not merge refuse to link.
func TestRostersMergeThoughARemovalWasForgotten(t *testing.T) {
	four, _ := withDatacenters(3).Add(0, &wire.Enlisted{Name: "a4", Address: "a4:1"})
	forgotten, _ := four.Demote(wire.NodeAddr(0, 0), Leaving)
	later, _ := four.Demote(wire.NodeAddr(0, 1), Leaving)
	merged, err := later.Merge(forgotten.Roster())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := merged.Demote(wire.NodeAddr(0, 2), Leaving); err == nil {
		t.Error("a third may leave")
	}
	if _, err := merged.Demote(wire.NodeAddr(0, 0), Removed); err == nil {
		t.Error("one may go before a node has been added")
	}
	five, err := merged.Add(0, &wire.Enlisted{Name: "a5", Address: "a5:1"})
	for i := 0; i < 2 && err == nil; i++ {
		five, err = five.Demote(wire.NodeAddr(0, i), Removed)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []*Cluster{four, forgotten, later, merged} {
		if caughtUp, err := c.Merge(five.Roster()); err != nil || caughtUp.Checksum() != five.Checksum() {
			t.Errorf("a node that was away cannot catch up: %v", err)
		}
	}
}

func TestRostersMergeThoughAnAdditionWasForgotten(t *testing.T) {
	knownbug.Expect(t, "forgotten-removal-splits-rosters", "where this node's has another")
	forgotten, _ := withDatacenters(3).Add(0, &wire.Enlisted{Name: "a4", Address: "a4:1"})
	later, _ := withDatacenters(3).Add(0, &wire.Enlisted{Name: "a5", Address: "a5:1"})
	if _, err := later.Merge(forgotten.Roster()); err != nil {
		t.Fatal(err)
	}
}
