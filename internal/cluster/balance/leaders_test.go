package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// busy is the work a second of a shard at its usual peak.
const busy = 12_000

func (d *datacenter) setRates(rate float64) {
	for i := range d.shards {
		d.rates[i] = rate
	}
}

func (d *datacenter) leads() (counts []int) {
	for _, n := range d.nodes {
		_, leads := d.share(n)
		counts = append(counts, leads)
	}
	return counts
}

// wantLeads takes the counts in any order, but for the first node's.
func (d *datacenter) wantLeads(t *testing.T, when string, want ...int) {
	t.Helper()
	got := d.leads()
	if slices.Sort(got[1:]); !slices.Equal(got, want) {
		t.Fatalf("%s, the nodes lead %v; want %v", when, d.leads(), want)
	}
}

func (d *datacenter) handovers() []moved {
	return slices.DeleteFunc(slices.Clone(d.moves), func(m moved) bool { return !m.leader })
}

func (d *datacenter) wantNoneMovedTwice(t *testing.T) {
	t.Helper()
	seen := map[wire.Shard]bool{}
	for _, m := range d.handovers() {
		if seen[m.Shard] {
			t.Fatalf("the leader of shard %d moved twice", m.Shard)
		}
		seen[m.Shard] = true
	}
}

func TestASlowNodesShardsAreSpreadAndComeBackOneAtATime(t *testing.T) {
	for _, rate := range []float64{0, busy} {
		d := founded(4)
		d.setRates(rate)
		d.run(time.Minute)
		d.nodes[0].Told.Speed = 0.25
		d.run(time.Second)
		if d.leads()[0] > 0 {
			t.Fatalf("after a second the nodes lead %v", d.leads())
		}
		d.run(time.Minute)
		d.wantLeads(t, "with one slow node", 0, 5, 5, 6)
		d.wantNoneMovedTwice(t)

		d.moves, d.nodes[0].Told.Speed = nil, 1
		d.run(time.Minute)
		d.wantLeads(t, "once it is well", 4, 4, 4, 4)
		for i, m := range d.handovers()[1:] {
			if gap := m.at - d.handovers()[i].at; gap < Rest {
				t.Fatalf("two shards came back within %v", gap)
			}
		}
	}
}

func TestLeadersFollowSpeeds(t *testing.T) {
	for _, c := range []struct {
		speeds []float32
		want   []int
	}{
		{[]float32{0.9, 1, 1, 1}, []int{4, 4, 4, 4}},
		{[]float32{0.6, 1, 1, 1}, []int{2, 4, 5, 5}},
		{[]float32{0.6, 0.6, 1, 1}, []int{3, 3, 5, 5}},
		{[]float32{0.1, 1, 0.1, 1}, []int{2, 2, 6, 6}},
		{[]float32{0.2, 0.2, 0.2, 0.2}, []int{4, 4, 4, 4}},
	} {
		d := founded(4)
		d.setRates(busy)
		d.run(time.Minute)
		for i, speed := range c.speeds {
			d.nodes[i].Told.Speed = speed
		}
		d.run(time.Minute)
		d.wantLeads(t, "a minute after the speeds changed", c.want...)
		d.wantNoneMovedTwice(t)
	}
}

func TestNoiseMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shards := range []int{16, 20, 48, 80} {
		d := foundedWith(4, shards)
		for range 600 {
			for i := range d.shards {
				d.rates[i] = busy * (0.5 + random.Float64())
			}
			d.runBy(time.Second, time.Second)
		}
		if len(d.moves) > 0 {
			t.Errorf("%d shards: %d moves were made under an even load", shards, len(d.moves))
		}
	}
}

func TestAHotShardGetsANodeWithLessToDo(t *testing.T) {
	d := founded(4)
	d.setRates(busy)
	d.run(time.Minute)
	d.rates[0] = 4 * busy
	d.run(2 * time.Second)
	d.rates[0] = busy
	d.run(time.Minute)
	if len(d.moves) > 0 {
		t.Fatal("a burst of 2 s moved a leader")
	}
	d.rates[0] = 6 * busy
	d.run(5 * time.Minute)
	if _, leads := d.share(Node{Addr: wire.Addr(d.shards[0].Voters[0])}); leads > 2 {
		t.Fatalf("the hot shard's node leads %d shards, of %v", leads, d.leads())
	}
	d.wantNoneMovedTwice(t)
}

func TestMovesEndWhateverTheSpeedsAndCosts(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := founded(3 + random.IntN(4))
		for i := range d.shards {
			d.rates[i] = busy * random.ExpFloat64()
		}
		for _, n := range d.nodes {
			n.Told.Speed = min(1, 0.01+2*random.Float32())
		}
		d.runBy(Rest, 2*time.Minute)
		if d.settle(t); len(d.moves) > 0 {
			t.Fatalf("seed %d: leaders still move after two minutes", seed)
		}
	}
}

// depose has the second voters take over the first node's shards.
func (d *datacenter) depose() {
	for i, m := range d.shards {
		if wire.Addr(m.Voters[0]) == d.nodes[0].Addr {
			d.standIns[i] = wire.Addr(m.Voters[1])
		}
	}
	d.nodes[0].Health, d.nodes[0].Told = Unfit, nil
}

func TestANodeThatIsAwayKeepsItsPlaceUnlessItIsBackWithLessSpeed(t *testing.T) {
	d := founded(4)
	d.run(time.Second)
	d.depose()
	d.run(20 * time.Second)
	if len(d.moves) > 0 {
		t.Fatalf("%d moves were made for a restart", len(d.moves))
	}
	standIns := len(d.standIns)
	d.nodes[0].Health, d.nodes[0].Told = Fit, &wire.Health{Speed: 0.25}
	d.run(3 * step)
	for _, m := range d.handovers() {
		if m.Members.Voters[0] != founded(4).shards[m.Shard].Voters[1] {
			t.Errorf("shard %d needed another election", m.Shard)
		}
	}
	if len(d.handovers()) != standIns {
		t.Fatalf("only %d of %d shards were kept from going back", len(d.handovers()), standIns)
	}
}

func TestTheShardsOfANodeThatStaysAwayAreEvenedOut(t *testing.T) {
	d := founded(4)
	d.depose()
	d.run(time.Minute)
	leads := map[wire.Addr]int{}
	for i, m := range d.shards {
		leader, displaced := d.standIns[i]
		if !displaced {
			leader = wire.Addr(m.Voters[0])
		}
		leads[leader]++
	}
	for _, n := range d.nodes[1:] {
		if leads[n.Addr] < 5 {
			t.Fatalf("the nodes lead %v", leads)
		}
	}
}

func TestSuccessorsStaySpreadAndFast(t *testing.T) {
	seconds := func(d *datacenter, of, node int) (count int) {
		for _, m := range d.shards {
			if wire.Addr(m.Voters[0]) == d.nodes[of].Addr && wire.Addr(m.Voters[1]) == d.nodes[node].Addr {
				count++
			}
		}
		return count
	}
	d := founded(3)
	d.nodes[1].Told.Speed = 0.1
	if d.settle(t); seconds(d, 0, 1)+seconds(d, 2, 1) > 0 {
		t.Fatal("a slow node would take over from a dead one")
	}
	d.nodes[1].Told.Speed = 1
	d.settle(t)
	for of := range 3 {
		if got := seconds(d, of, (of+1)%3); got != 2 {
			t.Fatalf("if node %d died, the next would get %d of its 4 shards", of, got)
		}
	}
}

// Release 0.3.0 evens out the counts among the nodes that do not say that they are slow.
func TestNoMoveIsMadeThatAnOldNodeWouldUndo(t *testing.T) {
	d := founded(4)
	d.setRates(busy)
	d.rates[1], d.nodes[2].Told.Speed, d.nodes[0].Told = 5*busy, 0.4, new(wire.Health)
	if d.run(time.Minute); len(d.moves) > 0 {
		t.Fatalf("%d moves were made that an old node would undo", len(d.moves))
	}
	d.nodes[0].Health, d.nodes[0].Told.Slow = Unfit, true
	d.run(time.Minute)
	d.wantLeads(t, "with the old node slow", 0, 5, 5, 6)
}

func TestANodeThatMissesHostsOrHasJustStartedIsGivenNothing(t *testing.T) {
	d := founded(3)
	d.nodes[0].MissesHosts = true
	d.settle(t)
	d.wantLeads(t, "while one misses hosts", 0, 6, 6)
	d.nodes[0].MissesHosts, d.nodes[0].Told = false, nil
	d.settle(t)
	d.wantLeads(t, "while it has told no speed", 0, 6, 6)
}

func TestAVoterThatIsToGoIsGivenNothing(t *testing.T) {
	d := foundedWith(4, 1)
	d.shards[0].Learner = uint32(d.nodes[3].Addr)
	d.nodes[0].Told.Speed, d.nodes[1].Told.Speed = 0.1, 0.1
	if d.run(time.Minute); len(d.moves) > 0 {
		t.Fatalf("%v was chosen", wire.Addr(d.moves[0].Members.Voters[0]))
	}
}

func TestReplicasLeaveANodeThatStaysSlowAndComeBack(t *testing.T) {
	d := founded(5)
	d.nodes[0].Health, d.nodes[0].Told = Unfit, &wire.Health{Speed: 0.1, Slow: true}
	if replicas, _ := d.settle(t); replicas > 0 {
		t.Fatalf("%d replicas left a node that has only just become slow", replicas)
	}
	d.nodes[0].Told.Lasting = true
	if replicas, _ := d.settle(t); replicas > 14 || HoldsAny(d.shards, d.nodes[0].Addr) {
		t.Fatalf("%d replicas moved; want the 12 of the node that stays slow", replicas)
	}
	d.nodes[0].Health, d.nodes[0].Told = Fit, &wire.Health{Speed: 1}
	d.settle(t)
	if holds, leads := d.share(d.nodes[0]); holds != 12 || leads != 4 {
		t.Fatalf("once it is well it holds %d shards and leads %d", holds, leads)
	}
}

// Two nodes answer late, and could carry as much as any.
func TestNodesThatAreOnlyLateLeadBusyShards(t *testing.T) {
	d := founded(4)
	for _, n := range d.nodes {
		n.Told.Capacity = 1
	}
	d.nodes[0].Told.Speed, d.nodes[2].Told.Speed = 0.1, 0.1
	d.run(time.Minute)
	d.wantLeads(t, "while the shards are idle", 0, 0, 8, 8)
	d.setRates(busy)
	if d.run(time.Minute); slices.Max(d.leads()) > 5 || slices.Min(d.leads()) < 3 {
		t.Fatalf("once the shards are busy, the nodes lead %v", d.leads())
	}

	d = founded(4)
	d.setRates(busy)
	d.run(time.Minute)
	d.nodes[0].Told = &wire.Health{Speed: 0.1, Capacity: 1}
	if d.run(time.Minute); len(d.handovers()) > 0 {
		t.Fatalf("a late node gave up busy shards, and the nodes lead %v", d.leads())
	}
}

func TestAFullNodeTakesShardsOnlyFromOneThatCannotCarryThem(t *testing.T) {
	d := founded(4)
	d.setRates(busy)
	for _, n := range d.nodes {
		n.Told.Capacity, n.Told.Full = 1, true
	}
	d.run(time.Minute)
	d.nodes[0].Told.Speed, d.nodes[0].Told.Capacity = 0.1, 0.6
	d.run(time.Minute)
	d.wantLeads(t, "with all full, and one late", 4, 4, 4, 4)
	d.nodes[0].Told.Capacity = 0.1
	d.run(time.Minute)
	d.wantLeads(t, "with all full, and one short of cores", 0, 5, 5, 6)
}

func TestLeadersMoveAsFastHoweverManyShardsThereAre(t *testing.T) {
	for _, shards := range []int{16, 80, 256} {
		d := foundedWith(4, shards)
		d.setRates(busy * 16 / float64(shards))
		d.run(time.Minute)
		d.nodes[0].Told.Speed = 0.6
		if d.run(3 * time.Second); d.leads()[0] > shards/4*3/4 {
			t.Errorf("3 s after one lost some speed, the nodes lead %v", d.leads())
		}
		d.nodes[0].Told.Speed = 0.1
		if d.run(time.Second); d.leads()[0] > 0 {
			t.Errorf("a second after one lost most of its speed, the nodes lead %v", d.leads())
		}
		d.run(time.Minute)
		d.wantNoneMovedTwice(t)
		d.nodes[0].Told.Speed = 1
		if d.run(5 * time.Second); d.leads()[0] < shards/4*3/4 {
			t.Errorf("5 s after it was well, the nodes lead %v", d.leads())
		}
	}
}

func TestLeadersStayWhileALostHostsLeaseRunsOutButNotWhileHostsKeepCrashing(t *testing.T) {
	d := founded(4)
	d.run(time.Minute)
	d.nodes[0].Told.Speed = 0.1
	crashFor := func(length time.Duration) {
		for range length / step {
			for _, b := range d.balancers {
				b.NoteLostHost(d.now)
			}
			d.run(step)
		}
	}
	if crashFor(3 * time.Second); len(d.moves) > 0 {
		t.Fatalf("%d moves were made just after a host was lost", len(d.moves))
	}
	if crashFor(3 * time.Second); d.leads()[0] > 0 {
		t.Fatalf("while hosts keep crashing, the nodes lead %v", d.leads())
	}
}

func TestAFullNodeIsRelievedWhileAReplicaFills(t *testing.T) {
	d := foundedWith(4, 80)
	d.setRates(busy / 5)
	d.nodes[3].Told.Speed = 0.1
	d.run(time.Minute)
	m := d.shards[0]
	m.Absent, m.Learner, d.nodes[3].Told.Speed = m.Voters[2], m.Voters[2], 1
	if d.run(10 * time.Second); d.leads()[3] > 0 {
		t.Fatalf("with no need for haste, the nodes lead %v", d.leads())
	}
	d.nodes[0].Told.Full = true
	if d.run(5 * time.Second); d.leads()[3] < 15 {
		t.Fatalf("while calls are refused, the nodes lead %v", d.leads())
	}
}

// Stolen time comes and goes. Every few seconds each node's capacity is drawn anew.
func TestSpeedsThatWanderMoveFewLeaders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	d := foundedWith(4, 80)
	d.setRates(busy / 5)
	d.run(time.Minute)
	for range 40 {
		for _, n := range d.nodes {
			n.Told.Speed = 0.8 + 0.2*random.Float32()
		}
		d.run(3 * time.Second)
	}
	if moved := len(d.handovers()); moved > 40 {
		t.Fatalf("%d leaders moved in two minutes", moved)
	}
}

// Two machines are bad, and the good ones have all that they would lead if one node were lost.
func TestANodeThatRefusesCallsIsRelievedBeyondTheOthersLimit(t *testing.T) {
	d := foundedWith(4, 80)
	d.setRates(busy / 5)
	d.run(time.Minute)
	d.nodes[0].Told.Speed, d.nodes[3].Told.Speed = 0.4, 0.1
	d.run(time.Minute)
	before := d.leads()
	d.nodes[0].Told.Full = true
	if d.run(3 * time.Second); slices.Max(before) > 32 || d.leads()[0] > before[0]-5 {
		t.Fatalf("the nodes led %v, and 3 s after the first began to refuse calls they lead %v", before, d.leads())
	}
	d.moves, d.nodes[0].Told.Full = nil, false
	if d.run(time.Minute); len(d.handovers()) > 0 {
		t.Fatalf("%d leaders moved once it had ceased to", len(d.handovers()))
	}
}
