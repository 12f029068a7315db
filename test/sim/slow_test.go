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
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(storeSeeds+seed, nil)
				defer w.closeStores()
				p := &w.plan
				p.datacenters, p.shards, p.nodes, p.commitTime, p.length = 3, 3, 3+2*int(seed), time.Millisecond, 0
				p.drill = &drill{name, func(w *world, dc *datacenter, _ *key) { w.drillSlowNode(dc, strike) }}
				if err := w.play(); err != nil {
					t.Fatal(err)
				}
				if result := check.Check(w.history); !result.OK() {
					t.Fatal(result.String())
				}
			})
		}
	}
}

// freezeInTurn does not keep an exact period. A simulated node misses the statuses that come while it is paused, where a real one
// reads them late, and so could miss them all.
func freezeInTurn(length time.Duration) func(*world, *node) func() {
	return func(w *world, n *node) func() {
		over := false
		var freeze func()
		freeze = func() {
			if !over {
				n.pause()
				w.after(length, n.resume)
				w.after(2*length+w.upTo(length/5), freeze)
			}
		}
		freeze()
		return func() { over = true }
	}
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
	w.runFor(25 * time.Second)
	if !leads() {
		w.failf("%s is well, and has not had its shards back", victim.name)
	}
}
