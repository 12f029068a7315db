package balance

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

type datacenter struct {
	nodes  []Node
	shards []*wire.Members

	// These are for run.
	now       time.Duration
	balancers map[wire.Addr]*Balancer
	rates     map[int]float64 // work a second, by shard
	work      map[int]uint64
	standIns  map[int]wire.Addr // that lead in place of the first voter
	moves     []moved
}

// moved is a move that was made.
type moved struct {
	Move
	at     time.Duration
	leader bool // the first voter changed
}

func founded(nodes int) *datacenter { return foundedWith(nodes, cluster.FewShards(nodes)) }

func foundedWith(nodes, shards int) *datacenter {
	d := &datacenter{balancers: map[wire.Addr]*Balancer{}, rates: map[int]float64{}, work: map[int]uint64{}, standIns: map[int]wire.Addr{}}
	c := &cluster.Cluster{Shards: shards, FoundedAtVersion: wire.NewestVersion, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, nodes)}}}
	for range nodes {
		d.add()
	}
	for shard := range shards {
		m := new(wire.Members)
		for _, node := range c.Replicas(0, wire.Shard(shard)) {
			m.Voters = append(m.Voters, uint32(node))
		}
		d.shards = append(d.shards, m)
	}
	return d
}

func (d *datacenter) add() {
	d.nodes = append(d.nodes, Node{Addr: wire.NodeAddr(0, len(d.nodes)), Told: &wire.Health{Speed: 1}})
}

func allLed(wire.Shard) bool { return true }

const step = 100 * time.Millisecond

// run has every node's Balancer make its moves, which take no time.
func (d *datacenter) run(length time.Duration) { d.runBy(step, length) }

func (d *datacenter) runBy(step, length time.Duration) {
	for range length / step {
		d.now += step
		shards := make([]Shard, len(d.shards))
		for i, m := range d.shards {
			d.work[i] += uint64(d.rates[i] * step.Seconds())
			shards[i] = Shard{Members: m, Leader: cmp.Or(d.standIns[i], wire.Addr(m.Voters[0])), Work: d.work[i]}
		}
		for _, n := range d.nodes {
			if d.balancers[n.Addr] == nil {
				d.balancers[n.Addr] = New(n.Addr)
			}
			for _, move := range d.balancers[n.Addr].Step(d.now, d.nodes, shards) {
				d.make(move)
			}
		}
	}
}

func (d *datacenter) make(move Move) {
	m, before := move.Members.CloneVT(), d.shards[move.Shard]
	if m.Learner != 0 {
		m.Voters[2], m.Learner = m.Learner, 0
	}
	m.Index++
	d.shards[move.Shard], d.moves = m, append(d.moves, moved{move, d.now, m.Voters[0] != before.Voters[0]})
	if m.Voters[0] != before.Voters[0] {
		delete(d.standIns, int(move.Shard))
	}
}

// settle makes moves until none is left, and counts those of replicas and of leaders.
func (d *datacenter) settle(t *testing.T) (replicas, leaders int) {
	t.Helper()
	d.moves = nil
	for before := -1; before != len(d.moves); {
		before = len(d.moves)
		if d.runBy(Rest, 2*Rest); len(d.moves) > 10*len(d.shards) {
			t.Fatal("the moves do not end")
		}
	}
	for _, move := range d.moves {
		if move.Members.Learner != 0 {
			replicas++
		} else if move.leader {
			leaders++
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
		d := founded(nodes)
		if d.settle(t); len(d.moves) > 0 {
			t.Errorf("%d nodes: %d moves were made", nodes, len(d.moves))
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
	if d.nodes[0].Health = Unfit; NextReplicas(d.nodes, d.shards, 1, allLed) != nil {
		t.Error("a node that has only just gone lost a replica")
	}
	d.nodes[0].Health = Dead
	first := NextReplicas(d.nodes, d.shards, 1, allLed)[0]
	if d.shards[first.Shard] = first.Members; !first.prompt {
		t.Error("a rebuild is not urgent")
	}
	if NextReplicas(d.nodes, d.shards, 1, allLed) != nil {
		t.Error("two moves are under way")
	}
	if NextReplicas(d.nodes, d.shards, 1, func(s wire.Shard) bool { return s != first.Shard }) == nil {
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

func TestSeveralReplicasMoveAtOnceAndNoneNeedlessly(t *testing.T) {
	const atOnce = 4
	d := foundedWith(3, 60)
	d.add()
	var underWay []Move
	made := 0
	for {
		for _, move := range NextReplicas(d.nodes, d.shards, atOnce, allLed) {
			d.shards[move.Shard], underWay = move.Members, append(underWay, move)
		}
		if want := min(atOnce, 45-made); len(underWay) != want {
			t.Fatalf("after %d moves, %d are under way; want %d", made, len(underWay), want)
		}
		if len(underWay) == 0 {
			return
		}
		d.make(underWay[0])
		underWay, made = underWay[1:], made+1
	}
}

// Each of its last few shards lists it twice: as the absent voter, and as the learner.
func TestANodeThatIsCatchingUpMakesNoReplicaMove(t *testing.T) {
	d := foundedWith(4, 80)
	back, behind := uint32(d.nodes[2].Addr), 0
	for _, m := range d.shards {
		if m.Voters[0] == back && behind < 4 {
			m.Absent, m.Learner = back, back
			behind++
		}
	}
	if moves := NextReplicas(d.nodes, d.shards, 5, allLed); moves != nil {
		t.Fatalf("a replica of shard %d was moved for a restart", moves[0].Shard)
	}
}
