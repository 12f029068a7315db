package node

import (
	"errors"
	"testing"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

func TestASupersededProcessIsNeverLinkedAgain(t *testing.T) {
	const old, replacement = 1, 2
	l := newLink()
	if !l.found(old, clock.Now()+1) || !l.found(replacement, clock.Now()+1) {
		t.Fatal("the process that answers at the address is not the occupant")
	}
	if l.install(nil, old, false) {
		t.Error("a connection of the old process took the link")
	}
	if l.found(old, clock.Now()+1) { // as through a name that some cache has kept
		t.Error("the old process is the occupant again")
	}
}

func TestALateAnswerSupersedesNothing(t *testing.T) {
	const dead, running = 1, 2
	l, dialledAt := newLink(), clock.Now()
	l.found(running, clock.Now()+1)
	if l.found(dead, dialledAt) || !l.found(running, dialledAt) {
		t.Error("an answer from before a restart displaced the process that came after it")
	}
}

func TestANodeThatRestartsLearnsWhichProcessesWereSuperseded(t *testing.T) {
	const old, replacement = 1, 2
	replaced := wire.NodeAddr(0, 0)
	neighbour := func(index int) *node {
		n := &node{self: wire.NodeAddr(0, index)}
		n.linkTable.Store(&map[wire.Addr]*link{replaced: newLink()})
		n.links()[replaced].found(old, clock.Now()+1)
		return n
	}
	running, restarted := neighbour(1), neighbour(2)
	running.links()[replaced].found(replacement, clock.Now()+1)
	restarted.learnSuperseded(running.supersededHere())
	if refusal, ok := errors.AsType[*transport.Refusal](restarted.refuseSuperseded(replaced, old)); !ok || refusal.Code != wire.CodeSuperseded {
		t.Errorf("the old process is told %v", refusal)
	}
	if err := restarted.refuseSuperseded(replaced, replacement); err != nil {
		t.Errorf("the replacement is told %v", err)
	}
}

// The news may only be late, so the occupant is not told to stop for good.
func TestNewsOfAnotherProcessMakesTheOccupantStartAgain(t *testing.T) {
	const dead, running, stranger, next = 1, 2, 3, 4
	other := wire.NodeAddr(0, 0)
	neighbour := func(index int) *node {
		n := &node{self: wire.NodeAddr(0, index)}
		n.linkTable.Store(&map[wire.Addr]*link{other: newLink()})
		return n
	}
	first, second := neighbour(1), neighbour(2)
	l := first.links()[other]
	l.found(dead, clock.Now()+1)
	l.found(running, clock.Now()+1)
	if l.doubt(dead); !l.install(nil, running, false) {
		t.Error("news of a superseded process took the link")
	}
	if l.doubt(stranger); l.install(nil, running, false) || l.found(running, clock.Now()+1) {
		t.Error("the occupant has a link without starting again")
	}
	second.learnSuperseded(first.supersededHere())
	for _, n := range []*node{first, second} {
		if refusal, ok := errors.AsType[*transport.Refusal](n.refuseSuperseded(other, running)); !ok || refusal.Code != wire.CodeDisplaced {
			t.Errorf("the process is told %v", refusal)
		}
	}
	if !l.found(next, clock.Now()+1) {
		t.Error("the next process that answers at the address is shut out")
	}
}

// The second neighbour has yet to hear of the last restart, and still lists a process that the first has forgotten.
func TestLateNewsOfOldProcessesDoesNotPushOutTheLast(t *testing.T) {
	const last, running = maxSuperseded + 1, maxSuperseded + 2
	other := wire.NodeAddr(0, 0)
	neighbour := func(index int, restarts uint64) *node {
		n := &node{self: wire.NodeAddr(0, index)}
		n.linkTable.Store(&map[wire.Addr]*link{other: newLink()})
		for process := range restarts {
			n.links()[other].found(process+1, clock.Now()+1)
		}
		return n
	}
	first, second := neighbour(1, running), neighbour(2, last)
	for range 2 * maxSuperseded {
		first.learnSuperseded(second.supersededHere())
	}
	if first.refuseSuperseded(other, last) == nil {
		t.Error("the last process could be linked again")
	}
	if first.learnLinked([]*wire.Process{{Node: uint32(other), Number: last}}); first.refuseSuperseded(other, running) != nil {
		t.Error("news of a process that was superseded here displaced its successor")
	}
	if second.learnSuperseded(first.supersededHere()); second.refuseSuperseded(other, last) == nil {
		t.Error("the second neighbour has not learned of the restart")
	}
}

func TestAWholeDatacenterThatWasReplacedStopsOnTheOthersWord(t *testing.T) {
	c := &cluster.Cluster{Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}, {Nodes: make([]cluster.Node, 3)}, {Nodes: make([]cluster.Node, 3)}}}
	n := &node{self: wire.NodeAddr(2, 0)}
	n.roster.current.Store(c)
	for i, by := range []wire.Addr{wire.NodeAddr(0, 0), wire.NodeAddr(0, 1), wire.NodeAddr(1, 0)} {
		n.heedRefusal(by, &transport.Refusal{Code: wire.CodeSuperseded})
		if stops := n.dismissal.Load() != nil; stops != (by.DC() == 1) {
			t.Errorf("after %d refusals, that it stops is %v", i+1, stops)
		}
	}
}
