package balance

import (
	"math/rand/v2"
	"slices"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

type datacenter struct {
	nodes  []Node
	shards []*wire.Members
}

func founded(nodes int) *datacenter {
	d := new(datacenter)
	c := &cluster.Cluster{Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, nodes)}}}
	for range nodes {
		d.add()
	}
	for shard := range cluster.DefaultShards(nodes) {
		m := new(wire.Members)
		for _, node := range c.Replicas(0, wire.Shard(shard)) {
			m.Voters = append(m.Voters, uint32(node))
		}
		d.shards = append(d.shards, m)
	}
	return d
}

func (d *datacenter) add() { d.nodes = append(d.nodes, Node{Addr: wire.NodeAddr(0, len(d.nodes))}) }

func allLed(wire.Shard) bool { return true }

// settle makes moves until none is left, and counts those of replicas and of leaders.
func (d *datacenter) settle(t *testing.T) (replicas, leaders int) {
	t.Helper()
	for move, ok := Next(d.nodes, d.shards, allLed); ok; move, ok = Next(d.nodes, d.shards, allLed) {
		if m := move.Members; m.Learner != 0 {
			m.Voters[2], m.Learner = m.Learner, 0
			replicas++
		} else {
			leaders++
		}
		if d.shards[move.Shard] = move.Members; replicas+leaders > 10*len(d.shards) {
			t.Fatal("the moves do not end")
		}
	}
	return replicas, leaders
}

func (d *datacenter) share(node Node) (holds, leads int) {
	for _, m := range d.shards {
		if Has(m, node.Addr) {
			holds++
		}
		if wire.Addr(m.Voters[0]) == node.Addr {
			leads++
		}
	}
	return holds, leads
}

func TestNewClusterIsLeftAlone(t *testing.T) {
	for _, nodes := range []int{1, 3, 4, 5, 12, 16} {
		if replicas, leaders := founded(nodes).settle(t); replicas+leaders > 0 {
			t.Errorf("%d nodes: %d replicas and %d leaders moved", nodes, replicas, leaders)
		}
	}
}

func TestFourthNodeGetsItsShareAndNothingElseMoves(t *testing.T) {
	d := founded(3)
	d.add()
	if replicas, leaders := d.settle(t); replicas != 9 || leaders != 3 {
		t.Errorf("%d replicas and %d leaders moved", replicas, leaders)
	}
}

func TestSharesEvenOut(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := founded(3 + random.IntN(4))
		for range 8 {
			d.add()
			if random.IntN(2) == 0 {
				d.nodes[random.IntN(len(d.nodes))].Health = Leaving + Health(random.IntN(2))
			}
			d.settle(t)
			var held, led []int
			for _, n := range d.nodes {
				if holds, leads := d.share(n); n.Health == Fit {
					held, led = append(held, holds), append(led, leads)
				} else if holds > 0 {
					t.Fatalf("seed %d: %v keeps %d replicas", seed, n, holds)
				}
			}
			if slices.Max(held) > slices.Min(held)+1 || slices.Max(led) > slices.Min(led)+1 {
				t.Fatalf("seed %d: nodes hold %v and lead %v", seed, held, led)
			}
		}
	}
}

func TestWhatHoldsUpAMove(t *testing.T) {
	d := founded(4)
	if d.nodes[0].Health = Unfit; func() bool { _, ok := Next(d.nodes, d.shards, allLed); return ok }() {
		t.Error("a node that has only just gone lost a replica")
	}
	d.nodes[0].Health = Dead
	first, _ := Next(d.nodes, d.shards, allLed)
	if d.shards[first.Shard] = first.Members; !first.Urgent {
		t.Error("a rebuild is not urgent")
	}
	if _, ok := Next(d.nodes, d.shards, allLed); ok {
		t.Error("two moves are under way")
	}
	if _, ok := Next(d.nodes, d.shards, func(s wire.Shard) bool { return s != first.Shard }); !ok {
		t.Error("a shard with no leader holds up the others")
	}
}

func TestANodeWithNoRoomGivesReplicasAndGetsNone(t *testing.T) {
	d := founded(3)
	d.add()
	d.add()
	for i := range 4 {
		d.nodes[i].NoRoom = true
	}
	if replicas, _ := d.settle(t); replicas == 0 {
		t.Error("nothing moved to the one node that has room")
	}
	if slices.ContainsFunc(d.shards, func(m *wire.Members) bool { return Has(m, d.nodes[3].Addr) }) {
		t.Error("a replica moved to a node with no room")
	}
}
