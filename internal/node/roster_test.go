package node

import (
	"regexp"
	"strings"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

func TestTwoRemovalsAtOnceAreTakenOnlyAfterTheUpgrade(t *testing.T) {
	four := &cluster.Cluster{ID: "test", Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a"}}}
	for _, name := range []string{"a1", "a2", "a3", "a4"} {
		four.Datacenters[0].Nodes = append(four.Datacenters[0].Nodes, cluster.Node{Name: name, Address: name + ":1"})
	}
	forgotten, _ := four.Demote(wire.NodeAddr(0, 0), cluster.Leaving)
	later, _ := four.Demote(wire.NodeAddr(0, 1), cluster.Leaving)
	for version, want := range map[uint32]bool{wire.Version2: false, wire.Version3: true} {
		n := &node{versions: newVersions(version)}
		if _, err := n.merge(later, forgotten.Roster()); (err == nil) != want {
			t.Errorf("at version %d it gives %v", version, err)
		}
	}
}

// A node that was left out cannot know what the others lack.
func TestNoNodeIsToldToEraseWhatMayBeAnOnlyCopy(t *testing.T) {
	erases := regexp.MustCompile(`delete|empty|erase`)
	for _, err := range []error{errRemoved, errRetired, errReplaced} {
		if erases.MatchString(err.Error()) || !strings.Contains(err.Error(), "berth backup salvage") {
			t.Errorf("a node says: %v", err)
		}
	}
}
