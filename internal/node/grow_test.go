package node

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/cluster"
)

func TestANodeOfAnAddedDatacenterIsNeverCreated(t *testing.T) {
	err := Create(&cluster.Config{Name: "b-1", Data: t.TempDir(), Cluster: cluster.Cluster{ID: "id", Shards: 1, Datacenters: []cluster.Datacenter{
		{Name: "a", Nodes: []cluster.Node{{Name: "a-1"}}}, {Name: "b", Nodes: []cluster.Node{{Name: "b-1"}}, Added: true, NonVoting: true},
	}}})
	if err == nil || !strings.Contains(err.Error(), "without --create") {
		t.Errorf("formatting its disk as a founder's gives %v", err)
	}
}
