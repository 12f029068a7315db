package cluster

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func threeNodes() *Cluster {
	return &Cluster{ID: "x", Shards: 1, Namespaces: []string{"default"}, Datacenters: []Datacenter{
		{Name: "a", Nodes: []Node{{Name: "a1", Address: "a:1"}, {Name: "a2", Address: "a:2"}, {Name: "a3", Address: "a:3"}}},
	}}
}

func TestARepeatedAdditionWithAnotherURLIsRefused(t *testing.T) {
	node := &wire.Enlisted{Name: "b1", Address: "b:1", Url: "http://b:2", AddressFrom: map[string]string{"a": "b:9"}}
	c, err := threeNodes().AddDatacenter("b", []*wire.Enlisted{node})
	if err != nil {
		t.Fatal(err)
	}
	node.AddressFrom = nil
	if _, err := c.AddDatacenter("b", []*wire.Enlisted{node}); err != nil {
		t.Errorf("a repeat that gives no routes: %v", err)
	}
	node.Url = "https://b:3"
	if _, err := c.AddDatacenter("b", []*wire.Enlisted{node}); err == nil {
		t.Error("it was confirmed, and changed nothing")
	}
}
