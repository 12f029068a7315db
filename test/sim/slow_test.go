package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
)

// Each run has the real store, callers at work and every invariant, and no fault but one slow node.
func TestASlowNodeLosesItsShardsAndGetsThemBack(t *testing.T) {
	for name, strike := range map[string]func(*world, *node) (undo func()){
		"freezes of 50 ms":  freezeInTurn(50 * time.Millisecond),
		"freezes of 300 ms": freezeInTurn(300 * time.Millisecond),
		"throttled disk": func(_ *world, n *node) func() {
			n.store.machine.throttle = 40 * time.Millisecond
			return func() { n.store.machine.throttle = 0 }
		},
		"slow link": func(_ *world, n *node) func() {
			n.linkDelay = 25 * time.Millisecond
			return func() { n.linkDelay = 0 }
		},
		"lossy link": func(w *world, n *node) func() { // TCP turns a loss into a wait
			return w.inTurn(func() { n.linkDelay = 100 * time.Millisecond }, func() { n.linkDelay = 0 }, 500*time.Millisecond, 200*time.Millisecond)
		},
		"stuttering disk": func(w *world, n *node) func() {
			m := n.store.machine
			return w.inTurn(func() { m.throttle = 200 * time.Millisecond }, func() { m.throttle = 0 }, 200*time.Millisecond, 600*time.Millisecond)
		},
	} {
		for seed, size := range []struct{ nodes, shards int }{{3, 3}, {5, 3}, {5, 5}} {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				playPlacement(t, uint64(seed), size.nodes, size.shards, func(w *world, dc *datacenter) { w.drillSlowNode(dc, strike) })
			})
		}
	}
}

// freezeInTurn does not keep an exact period. A simulated node misses the statuses that come while it is paused, where a real one
// reads them late, and so could miss them all.
func freezeInTurn(length time.Duration) func(*world, *node) func() {
	return func(w *world, n *node) func() { return w.inTurn(n.pause, n.resume, length, length) }
}

// inTurn begins and ends a fault again and again, until it is undone.
func (w *world) inTurn(begin, end func(), length, gap time.Duration) (undo func()) {
	over := false
	var again func()
	again = func() {
		if !over {
			begin()
			w.after(length, end)
			w.after(length+gap+w.upTo(gap/5), again)
		}
	}
	again()
	return func() { over = true }
}

func playPlacement(t *testing.T, seed uint64, nodes, shards int, play func(*world, *datacenter)) {
	w := newWorld(storeSeeds+seed, nil)
	defer w.closeStores()
	p := &w.plan
	p.datacenters, p.shards, p.nodes, p.commitTime, p.length = 3, shards, nodes, time.Millisecond, 0
	p.drill = &drill{t.Name(), func(w *world, dc *datacenter, _ *key) { play(w, dc) }}
	if err := w.play(); err != nil {
		t.Fatal(err)
	}
	if result := check.Check(w.history); !result.OK() {
		t.Fatal(result.String())
	}
}

// leadersAfter returns how many shards each node leads after a while, and how many elections there were meanwhile.
func (w *world) leadersAfter(dc *datacenter, length time.Duration) (leads []int, elections int) {
	for range length / nodeTick {
		var before []*term
		for _, g := range dc.groups {
			before = append(before, g.current)
		}
		w.runFor(nodeTick)
		for i, g := range dc.groups {
			if g.current != before[i] {
				elections++
			}
		}
	}
	leads = make([]int, len(dc.nodes))
	for _, g := range dc.groups {
		leads[g.current.leader.node.addr.Index()]++
	}
	return leads, elections
}

func TestLeadersAreSpreadOverTheFastNodes(t *testing.T) {
	for name, c := range map[string]struct {
		slow          int
		want          []int // sorted
		mostElections int
	}{
		"none is slow":    {0, []int{3, 3, 3, 3}, 0},
		"one is slow":     {1, []int{0, 4, 4, 4}, 5},
		"two of four are": {2, []int{0, 0, 6, 6}, 8},
		"all are as slow": {4, []int{3, 3, 3, 3}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playPlacement(t, 0, 4, 12, func(w *world, dc *datacenter) {
				for _, m := range dc.machines[:c.slow] {
					m.throttle = 30 * time.Millisecond
				}
				leads, elections := w.leadersAfter(dc, 20*time.Second)
				if !slices.Equal(slices.Sorted(slices.Values(leads)), c.want) || leads[0] != c.want[0] || elections > c.mostElections {
					w.failf("the nodes lead %v, after %d elections", leads, elections)
				}
				for _, m := range dc.machines {
					m.throttle = 0
				}
			})
		})
	}
}

func TestANodeThatKeepsFreezingIsNotGivenItsShardsBack(t *testing.T) {
	t.Parallel()
	playPlacement(t, 0, 3, 6, func(w *world, dc *datacenter) {
		undo := w.inTurn(dc.nodes[0].pause, dc.nodes[0].resume, time.Second, 6*time.Second)
		w.runFor(22 * time.Second)
		if leads, elections := w.leadersAfter(dc, 30*time.Second); leads[0] > 0 || elections > 0 {
			w.failf("the node was given shards again: the nodes lead %v, after %d more elections", leads, elections)
		}
		undo()
	})
}

func (w *world) drillSlowNode(dc *datacenter, strike func(*world, *node) func()) {
	terms := func() (terms []*term) {
		for _, g := range dc.groups {
			terms = append(terms, g.current)
		}
		return terms
	}
	victim := dc.groups[0].current.leader.node
	leads := func() bool {
		return slices.ContainsFunc(terms(), func(t *term) bool { return t.leader.node == victim })
	}

	undo := strike(w, victim)
	w.runFor(5 * time.Second)
	if leads() || dc.idleShard() != "" {
		w.failf("%s still leads after 5 s, or has no successor: %q", victim.name, dc.idleShard())
	}
	before := terms()
	w.runFor(25 * time.Second)
	if !slices.Equal(terms(), before) {
		w.failf("leaders changed again while %s was slow", victim.name)
	}
	undo()
	// With fewer shards than nodes, some node must lead none.
	if counts, _ := w.leadersAfter(dc, 25*time.Second); slices.Max(counts) > 1 || len(dc.groups) == len(dc.nodes) && !leads() {
		w.failf("%s is well, and has not had its shards back", victim.name)
	}
}
