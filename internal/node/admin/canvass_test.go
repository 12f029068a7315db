package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// town is three datacenters of three nodes. One node is real, and has just started with old news. The others answer from Sets.
type town struct {
	*namespace.Set
	self   wire.Addr
	others map[wire.Addr]*namespace.Set
	swept  atomic.Bool
	// onlyCanvasses drops the questions of keepComparing, which would hide a canvass that ends too soon.
	onlyCanvasses atomic.Bool

	mu      sync.Mutex
	inReach []wire.Addr
	leaders []wire.Addr // among the others
	// commits has how long a node's commits take, if they are slow.
	commits map[wire.Addr]time.Duration
}

// forever is how long the commits of a deposed leader take.
const forever = time.Hour

var revocation = &wire.Namespace{Name: "acme", Version: 2, RevokedSubjects: []string{"mallory"}}

// newTown has a shard 0 that knows of no revocation, and answers if shardAnswers. The nodes that know of it are current.
// Of the other nodes, a2, b1 and c1 lead shard 1. Any more nodes are in the datacenter that their names begin with.
func newTown(t *testing.T, shardAnswers, leads bool, inReach, knowing []wire.Addr, more ...cluster.Node) *town {
	c := &cluster.Cluster{Shards: 2}
	for _, name := range []string{"a", "b", "c"} {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}, {Name: name + "2"}, {Name: name + "3"}}})
	}
	for _, node := range more {
		d := &c.Datacenters[node.Name[0]-'a']
		d.Nodes = append(d.Nodes, node)
	}
	w := &town{self: wire.NodeAddr(0, 0), others: map[wire.Addr]*namespace.Set{}, inReach: inReach}
	w.commits = map[wire.Addr]time.Duration{}
	w.leaders = []wire.Addr{wire.NodeAddr(0, 1), wire.NodeAddr(1, 0), wire.NodeAddr(2, 0)}
	for _, node := range c.Nodes() {
		set := namespace.NewSet(nil)
		if set.Learn(&wire.Namespace{Name: "acme", Version: 1}); slices.Contains(knowing, node) {
			set.Learn(revocation)
		} else {
			set.ExpireAt(clock.Now())
		}
		w.others[node] = set
	}
	w.Set = w.others[w.self]
	m := mesh.New(c, w.self, 0)
	if leads {
		m.Lead(0, 1)
	}
	for _, node := range inReach {
		m.Heard(0, node, &wire.Status{Leads: make([]uint64, c.Shards), Hears: []uint32{uint32(w.self)}})
	}
	m.Settle(0)

	var a *Admin
	deliver := func(f wire.Frame) bool {
		time.AfterFunc(time.Duration(1+100*int(f.From.DC()))*time.Millisecond, func() { a.Receive(f) })
		return true
	}
	transmit := func(f wire.Frame) bool {
		if census, ok := f.Body.(*wire.Census); ok {
			return shardAnswers && deliver(wire.Frame{From: w.self, Body: &wire.Namespaces{Seq: census.Seq}})
		}
		if m, ok := f.Body.(*wire.Canvass); ok && m.Seq == 0 && w.onlyCanvasses.Load() {
			return false
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if f.To != w.self && !slices.Contains(w.inReach, f.To) {
			return false
		}
		theirs := mesh.New(c, f.To, 0)
		if slices.Contains(w.leaders, f.To) {
			theirs.Lead(1, 1)
		}
		theirs.Settle(0)
		cfg := Config{Cluster: c, Self: f.To, Namespaces: w.others[f.To], View: theirs.View, Transmit: deliver}
		if f.To == w.self {
			cfg.View = m.View
		}
		cfg.Confirm = func(_ wire.Shard, then func()) { w.commit(f.To, then) }
		(&Admin{cfg: cfg}).Receive(f)
		return true
	}
	a = New(Config{Cluster: c, Self: w.self, Namespaces: w.Set, View: m.View, Transmit: transmit, Sweep: func() { w.swept.Store(true) }})
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { a.FollowNamespaces(ctx) })
	t.Cleanup(func() { cancel(); following.Wait() })
	return w
}

func (w *town) reach(nodes ...wire.Addr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inReach = nodes
}

func (w *town) elect(nodes ...wire.Addr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.leaders = nodes
}

func (w *town) slowDown(commit time.Duration, nodes ...wire.Addr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, node := range nodes {
		w.commits[node] = commit
	}
}

// commit lets a moment pass first, in which a test that has just begun can slow the node down.
func (w *town) commit(node wire.Addr, then func()) {
	time.AfterFunc(time.Microsecond, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		time.AfterFunc(w.commits[node]+time.Microsecond, then)
	})
}

// await says when the node begins to let tenants in, and what it knows then.
func (w *town) await() string {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if synctest.Wait(); w.Current() {
			return fmt.Sprint(time.Since(began), " ", w.Get("acme").RevokedSubjects, " swept=", w.swept.Load())
		}
	}
	return "never"
}

func TestWhenANodeThatHasStartedLetsTenantsIn(t *testing.T) {
	type nodes = []wire.Addr
	a2, a3, b1, c1 := wire.NodeAddr(0, 1), wire.NodeAddr(0, 2), wire.NodeAddr(1, 0), wire.NodeAddr(2, 0)
	for story, s := range map[string]struct {
		shardAnswers, leads bool
		inReach, knowing    nodes
		want                string
	}{
		"a neighbour knows, and shard 0 is down":     {false, false, nodes{a2}, nodes{a2}, "10ms [mallory] swept=true"},
		"the whole datacenter was down":              {true, true, nodes{a2, a3, b1, c1}, nodes{c1}, "210ms [mallory] swept=true"},
		"it was, and a majority answers":             {true, true, nodes{a2, a3, b1}, nodes{b1}, "110ms [mallory] swept=true"},
		"it has restarted in a cut":                  {false, false, nodes{a2, a3}, nil, "3s [] swept=true"},
		"it is alone in a cut, and leads a shard":    {false, true, nil, nil, "3s [] swept=true"},
		"it has no links, and nothing that it leads": {false, false, nil, nil, "never"},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := newTown(t, s.shardAnswers, s.leads, s.inReach, s.knowing).await(); got != s.want {
				t.Errorf("%s: tenants are let in at %s; want %s", story, got, s.want)
			}
		})
	}
}

func TestOnlyALeaderSpeaksForADatacenter(t *testing.T) {
	type nodes = []wire.Addr
	a3, b1, b2, b3, c1, c2 := wire.NodeAddr(0, 2), wire.NodeAddr(1, 0), wire.NodeAddr(1, 1), wire.NodeAddr(1, 2), wire.NodeAddr(2, 0), wire.NodeAddr(2, 1)
	for story, s := range map[string]struct {
		inReach, knowing nodes
		want             string
	}{
		"two new neighbours have only each other":       {nodes{a3}, nil, "never"},
		"two nodes of different datacenters do":         {nodes{b2}, nil, "never"},
		"new nodes are most of two datacenters":         {nodes{a3, b2, b3}, nil, "never"},
		"a leader abroad may be cut off itself":         {nodes{b1}, nil, "never"},
		"the others were current when they lost touch":  {nodes{a3, b2, c2}, nodes{a3, b2, c2}, "never"},
		"its datacenter is down, and the others answer": {nodes{b1, c1}, nodes{b1, c1}, "210ms [mallory] swept=true"},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := newTown(t, false, false, s.inReach, s.knowing).await(); got != s.want {
				t.Errorf("%s: tenants are let in at %s; want %s", story, got, s.want)
			}
		})
	}
}

// The two are most of shard 1's replicas. Shard 0 is on the other three, which have confirmed the revocation.
func TestTwoOfFiveNodesThatLeadAShardDoNotLetARevokedSubjectIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2, a3, a4, a5 := wire.NodeAddr(0, 1), wire.NodeAddr(0, 2), wire.NodeAddr(0, 3), wire.NodeAddr(0, 4)
		w := newTown(t, false, false, []wire.Addr{a2}, []wire.Addr{a3, a4, a5}, cluster.Node{Name: "a4"}, cluster.Node{Name: "a5"})
		if got := w.await(); got != "never" {
			t.Fatalf("with three neighbours silent, tenants are let in at %s", got)
		}
		w.reach(a2, a3, a4)
		if w.await(); !w.Current() || w.Get("acme").Version != revocation.Version {
			t.Errorf("with one neighbour silent, the node has %v", w.Get("acme"))
		}
	})
}

// Shard 0 is on a2, a3 and a4, of which the last two have confirmed the revocation.
func TestTwoSilentNeighboursAreEnoughToHideARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2, a3, a4 := wire.NodeAddr(0, 1), wire.NodeAddr(0, 2), wire.NodeAddr(0, 3)
		if got := newTown(t, false, false, []wire.Addr{a2}, []wire.Addr{a3, a4}, cluster.Node{Name: "a4"}).await(); got != "never" {
			t.Errorf("tenants are let in at %s", got)
		}
	})
}

// In each datacenter, nodes 1 and 2 are most of shard 1's replicas, and nodes 3 and 4 most of shard 0's.
func TestMinoritiesOfSeveralDatacentersDoNotLetARevokedSubjectIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inReach, knowing []wire.Addr
		for dc := range wire.DC(3) {
			inReach = append(inReach, wire.NodeAddr(dc, 0), wire.NodeAddr(dc, 1))
			knowing = append(knowing, wire.NodeAddr(dc, 2), wire.NodeAddr(dc, 3))
		}
		w := newTown(t, false, false, inReach, knowing, cluster.Node{Name: "a4"}, cluster.Node{Name: "b4"}, cluster.Node{Name: "c4"})
		if got := w.await(); got != "never" {
			t.Errorf("tenants are let in at %s", got)
		}
	})
}

// Shard 0 is on a1, a2 and a3, of which the first two have confirmed the revocation and are silent. a4 leads another shard.
// The link between a3 and a4 is down, and a5 passes their frames on.
func TestANeighbourBehindARelayDoesNotPassForTheLeaderOfShardZero(t *testing.T) {
	c := &cluster.Cluster{Shards: 4, Datacenters: []cluster.Datacenter{
		{Name: "a", Nodes: make([]cluster.Node, 5)}, {Name: "b", Nodes: make([]cluster.Node, 1)}, {Name: "c", Nodes: make([]cluster.Node, 1)},
	}}
	a3, a4, a5 := wire.NodeAddr(0, 2), wire.NodeAddr(0, 3), wire.NodeAddr(0, 4)
	m, heard := mesh.New(c, a3, 0), canvassed{a3: {}, a4: {leads: true}, a5: {}}
	m.Heard(0, a5, &wire.Status{Leads: make([]uint64, c.Shards), Hears: []uint32{uint32(a3), uint32(a4)}})
	if m.Settle(0); heard.reachedLeaders(m.View(), a3.DC()) {
		t.Error("tenants are let in on the word of a neighbour that does not lead shard 0")
	}
}

// The node's own datacenter has no leader, so it needs both others.
func TestAnotherDatacenterCountsWithOneNodeSilentOrOnlyThreeNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inReach := []wire.Addr{wire.NodeAddr(1, 0), wire.NodeAddr(1, 1), wire.NodeAddr(1, 2), wire.NodeAddr(2, 0)}
		if got := newTown(t, false, false, inReach, inReach, cluster.Node{Name: "b4"}).await(); got != "210ms [mallory] swept=true" {
			t.Errorf("tenants are let in at %s", got)
		}
	})
}

func TestTheLeaderOfShardZeroSpeaksForItsOwnDatacenterWithTwoNodesSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := newTown(t, false, true, []wire.Addr{wire.NodeAddr(0, 2)}, nil, cluster.Node{Name: "a4"}).await(); got != "3s [] swept=true" {
			t.Errorf("tenants are let in at %s", got)
		}
	})
}

func TestNodesThatHaveLostTheirLeadersDoNotKeepEachOtherCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2, a3 := wire.NodeAddr(0, 1), wire.NodeAddr(0, 2)
		w := newTown(t, false, false, []wire.Addr{a2, a3}, []wire.Addr{a2, a3})
		w.await()
		w.reach(a3)
		time.Sleep(currentFor)
		if got := w.await(); got != "never" {
			t.Fatalf("with only a follower in reach, tenants are let in at %s", got)
		}
		w.elect(a3)
		if time.Sleep(2 * backoff); !w.Current() {
			t.Error("it has not noticed that its neighbour was elected")
		}
	})
}

// The neighbour was left alone in a cut, and so had expired too. It had begun to ask before this node was back.
func TestANodeNoticesThatItsNeighbourHasBecomeCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2 := wire.NodeAddr(0, 1)
		w := newTown(t, false, false, []wire.Addr{a2}, nil)
		time.AfterFunc(450*time.Millisecond, func() { w.others[a2].ExpireAt(clock.Now() + currentFor) })
		if got := w.await(); got != "510ms [] swept=true" {
			t.Errorf("tenants are let in at %s", got)
		}
	})
}

func TestTheOnlyNodeOfAClusterWaitsForNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: []cluster.Node{{Name: "a1"}}}}}
		self, set := wire.NodeAddr(0, 0), namespace.NewSet(nil)
		set.ExpireAt(clock.Now())
		a := New(Config{Cluster: c, Self: self, Namespaces: set, View: mesh.New(c, self, 0).View, Sweep: func() {}})
		go a.keepCurrent(t.Context())
		for range 100 {
			if synctest.Wait(); !set.Current() {
				t.Fatal("it refuses tenants")
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestANodeKeepsUpWithoutShardZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2, c1 := wire.NodeAddr(0, 1), wire.NodeAddr(2, 0)
		w := newTown(t, false, false, []wire.Addr{a2, c1}, []wire.Addr{a2, c1})
		w.onlyCanvasses.Store(true)
		w.await()
		stays := func(span time.Duration) {
			for began := time.Now(); time.Since(began) < span; time.Sleep(10 * time.Millisecond) {
				if !w.Current() {
					t.Fatalf("a node that hears its neighbour refuses tenants after %v", time.Since(began))
				}
			}
		}
		stays(time.Minute)
		w.others[c1].Learn(&wire.Namespace{Name: "acme", Version: 3, Suspended: true})
		if stays(currentFor); !w.Get("acme").Suspended {
			t.Fatal("a suspension that only another datacenter knows has not taken effect")
		}

		w.reach()
		if time.Sleep(currentFor); w.Current() {
			t.Fatal("a node that has lost its links goes on letting tenants in")
		}
		w.others[a2].Learn(&wire.Namespace{Name: "acme", Version: 4, RevokedSubjects: []string{"eve"}})
		w.reach(a2)
		if w.await(); !w.Current() || w.Get("acme").Version != 4 {
			t.Errorf("with its links back, the node has %v", w.Get("acme"))
		}
	})
}

// Each of these was frozen as a leader and deposed. It has just thawed, and has yet to step down.
func TestALeaderThatCannotCommitSpeaksForNobody(t *testing.T) {
	type nodes = []wire.Addr
	a1, a2, b1, c1 := wire.NodeAddr(0, 0), wire.NodeAddr(0, 1), wire.NodeAddr(1, 0), wire.NodeAddr(2, 0)
	for story, deposed := range map[string]nodes{"itself": {a1}, "a neighbour": {a2}, "one in each other datacenter": {b1, c1}} {
		synctest.Test(t, func(t *testing.T) {
			w := newTown(t, false, slices.Contains(deposed, a1), deposed, nil)
			w.slowDown(forever, deposed...)
			if got := w.await(); got != "never" {
				t.Errorf("%s: tenants are let in at %s", story, got)
			}
			if w.slowDown(0, deposed...); w.await() == "never" {
				t.Errorf("%s: tenants are refused although it commits", story)
			}
		})
	}
}

// The asker takes the answer for shard 0's, so it is not enough that the node rightly leads another shard.
func TestANodeThatBelievesItLeadsShardZeroConfirmsThatShard(t *testing.T) {
	c := &cluster.Cluster{Shards: 3, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 5)}}}
	m, confirmed := mesh.New(c, wire.NodeAddr(0, 0), 0), []wire.Shard{}
	m.Lead(2, 1)
	m.Lead(wire.NamespaceShard, 1)
	m.Settle(0)
	a := New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), View: m.View, Confirm: func(s wire.Shard, _ func()) { confirmed = append(confirmed, s) }})
	a.Receive(wire.Frame{From: wire.NodeAddr(0, 3), Body: &wire.Canvass{Seq: 1}})
	if !slices.Equal(confirmed, []wire.Shard{wire.NamespaceShard}) {
		t.Errorf("it confirms shards %v", confirmed)
	}
}

func TestSlowCommitsDoNotMakeANodeRefuseTenants(t *testing.T) { wantTenantsLetIn(t, 2*time.Second) }

// A commit waits for the sync in progress and then for its own, so this is a sync of 1.4 s.
func TestSlowerCommitsDoNotMakeANodeRefuseTenants(t *testing.T) {
	wantTenantsLetIn(t, 2800*time.Millisecond)
}

func TestCommitsOfFourSecondsDoNotMakeANodeRefuseTenants(t *testing.T) {
	knownbug.Expect(t, "slow-disks-refuse-tenants", "it refuses tenants after")
	wantTenantsLetIn(t, 4*time.Second)
}

func wantTenantsLetIn(t *testing.T, commit time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		a2, a3 := wire.NodeAddr(0, 1), wire.NodeAddr(0, 2)
		w := newTown(t, false, false, []wire.Addr{a2, a3}, []wire.Addr{a2, a3})
		w.slowDown(commit, a2)
		w.await()
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if !w.Current() {
				t.Fatalf("it refuses tenants after %v", time.Since(began))
			}
		}
	})
}

// Shard 0 answers, and so keeps the node current, but never learns of the revocation: its disks are too full to follow the feeds.
func TestANodeLearnsARevocationThatItsShardZeroHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2, c1 := wire.NodeAddr(0, 1), wire.NodeAddr(2, 0)
		w := newTown(t, true, false, []wire.Addr{a2, c1}, nil)
		w.await()
		time.Sleep(time.Minute)
		w.others[c1].Learn(revocation)
		if time.Sleep(3 * time.Second); w.Get("acme").Version != revocation.Version {
			t.Errorf("the node has missed the revocation: it has %v", w.Get("acme"))
		}
	})
}

// The node was away from before a suspension until after its end. Shard 0 knows only of the suspension.
func TestANodeThatMissedAWholeSuspensionDoesNotTakeItForNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2 := wire.NodeAddr(0, 1)
		w := newTown(t, false, false, nil, nil)
		for i, how := range []string{"started", "got its links back"} {
			suspension := &wire.Namespace{Name: "acme", Version: uint64(2 + 2*i), Suspended: true}
			w.others[a2].Learn(suspension, &wire.Namespace{Name: "acme", Version: suspension.Version + 1})
			w.reach(a2, wire.NodeAddr(0, 2))
			if w.await() == "never" {
				t.Fatalf("the node has %s, and refuses tenants", how)
			}
			if w.Learn(suspension); w.Get("acme").Suspended {
				t.Errorf("the node has %s, and applies a suspension that has ended", how)
			}
			w.reach()
			time.Sleep(time.Minute)
		}
	})
}

func TestANodeThatReturnsDoesNotAskOtherDatacentersForAllTheirRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a2, b1 := wire.NodeAddr(0, 1), wire.NodeAddr(1, 0)
		w := newTown(t, false, false, nil, nil)
		w.others[b1].Learn(&wire.Namespace{Name: "blocks-nobody", Version: 1})
		w.reach(a2, wire.NodeAddr(0, 2), b1)
		if w.await() == "never" {
			t.Fatal("the node refuses tenants")
		}
		if w.Get("blocks-nobody") != nil {
			t.Error("another datacenter has sent all its records")
		}
	})
}
