package states

import (
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// numbers is a store that has only the numbers of states.
type numbers map[string][]byte

func (n numbers) Get(key []byte) ([]byte, bool) {
	value, ok := n[string(key)]
	return value, ok
}

func (numbers) Scan(_, _ []byte, _ func(key, value []byte) bool) {}

func tableWith(id string, stored SaveNumber) *Table {
	return Open(lead.Begin(lead.Config{
		Cluster: &cluster.Cluster{Datacenters: make([]cluster.Datacenter, 1)}, Self: wire.NodeAddr(0, 0),
		Reader: numbers{string(LastKey(id)): stored.Encode()}, Propose: func(kv.Batch) {}, Wall: time.Now,
	}, 0))
}

// A home on old disks can learn in one batch that an actor has left, come back without its state, and left again.
func TestTheNumberOfAnEarlierStayGivesABlankStateNoRevision(t *testing.T) {
	table := tableWith("id", SaveNumber{1, 1})
	table.ForgetLast("id")
	if r := table.Revision(&wire.Binding{Id: "id", Generation: 3}); r != nil {
		t.Fatalf("a blank state has the revision %v", r)
	}
}

func TestEachChangeIsNumberedBetweenTheSavesOfTwoGenerations(t *testing.T) {
	table, b := tableWith("id", SaveNumber{5, 900}), &wire.Binding{Id: "id"}
	for _, generation := range []uint64{5, 5, 4, 7} {
		before := table.Last("id")
		table.Renumber(b, generation)
		if n := table.Last("id"); !n.After(before) || !(SaveNumber{max(generation, 5) + 1, 1}).After(n) {
			t.Fatalf("after %v, in generation %d, comes %v", before, generation, n)
		}
	}
}
