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

func TestANodeThatCouldNeverBeReachedIsNotAdded(t *testing.T) {
	for e, sound := range map[*wire.Enlisted]bool{
		{Address: "[::1]:1", Url: "https://b.example:2", AddressFrom: map[string]string{"a": "10.0.0.1:1"}}: true,

		{Address: "127.0.0.1"}: false, {Address: "b:0"}: false, {Address: " b:1"}: false, {Address: "https://b:1"}: false,
		{Address: "b:1", Url: "b:2"}: false, {Address: "b:1", AddressFrom: map[string]string{"a": "b"}}: false,
	} {
		e.Name = "a4"
		_, asNode := threeNodes().Add(0, e)
		if _, asDatacenter := threeNodes().AddDatacenter("b", []*wire.Enlisted{e}); (asNode == nil) != sound || (asDatacenter == nil) != sound {
			t.Errorf("{%v} gives %v, and %v", e, asNode, asDatacenter)
		}
	}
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
