package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

func (s *stage) define(dc wire.DC, record *wire.Namespace) {
	s.leaders[dc].Receive(s.now, wire.Frame{From: wire.NodeAddr(dc, gatewayNode), Body: &wire.Define{Seq: 1, Binding: record.Claim()}})
}

// agreed returns the namespaces, which must be the same in every datacenter.
func (s *stage) agreed(t *testing.T) []*wire.Namespace {
	t.Helper()
	first := s.leaders[0].dir.Census(new(wire.Census))
	for dc, l := range s.leaders {
		if got := l.dir.Census(new(wire.Census)); !proto.Equal(got, first) {
			t.Fatalf("datacenter %d has %v, and the first has %v", dc, got, first)
		}
	}
	return first.Namespaces
}

func TestOneOfRivalNamespacesHoldsEverywhere(t *testing.T) {
	s := newStage(t, 3)
	for dc := range wire.DC(len(names)) {
		s.define(dc, &wire.Namespace{Name: "acme", Version: 1, Limits: &wire.Limits{RequestsPerSecond: dc + 1}})
	}
	s.define(0, &wire.Namespace{Name: "hasty", Version: 2})
	s.run(3 * time.Second)
	if all := s.agreed(t); len(all) != 1 || all[0].Version != 1 {
		t.Fatalf("got %v", all)
	}

	s.lead(t, 1, true)
	s.run(6 * time.Second)
	s.agreed(t) // on an empty disk too
}

func TestANamespaceOutlivesTheDatacenterThatMadeIt(t *testing.T) {
	s := newStage(t, 3)
	s.cut[2] = true
	s.define(0, &wire.Namespace{Name: "acme", Version: 1})
	s.run(3 * time.Second)
	s.cut[0], s.cut[2] = true, false
	s.run(3 * time.Second)
	if all := s.agreed(t); len(all) != 1 {
		t.Fatalf("got %v", all)
	}
}

// A leader that was deposed during a freeze has nothing in flight at its thaw, and nothing that it proposes commits.
func TestALeaderThatCannotCommitKeepsNobodyCurrent(t *testing.T) {
	s, answers := newStage(t, 3), 0
	s.onAnswer = func(m wire.Message) {
		if _, ok := m.(*wire.Namespaces); ok {
			answers++
		}
	}
	l := s.leaders[0]
	for !l.t.Idle() {
		s.run(tick)
	}
	s.commitDelay = time.Second
	l.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Census{Seq: 1}})
	l.Confirm(s.now, func() { answers++ })
	if s.run(s.commitDelay / 2); answers != 0 {
		t.Fatal("it has answered before a commit")
	}
	if s.run(s.commitDelay); answers != 2 {
		t.Fatalf("after the commit there are %d answers; want 2", answers)
	}
}

// A shard that believes a later beat than its own erases the state of every namespace.
func TestAHostCannotClaimABeatThatItNeverSaw(t *testing.T) {
	s := newStage(t, 1)
	h, l := s.wake("k"), s.leaders[0]
	later := l.t.Progress.Seats[0].Beat + 1000
	l.Receive(s.now, wire.Frame{From: h.addr, Body: &wire.Witness{Beat: later, Seal: l.t.Seal(later - 1000)}})
	if l.dir.Outdated() {
		t.Fatal("a made-up beat was believed")
	}
	l.Receive(s.now, wire.Frame{From: h.addr, Body: &wire.Witness{Beat: later, Seal: l.t.Seal(later)}})
	if !l.dir.Outdated() {
		t.Fatal("a sealed beat was not believed")
	}
}

func TestOneNamespaceCannotFillTheCatalog(t *testing.T) {
	dir := newStage(t, 3).leaders[0].dir
	var methods []string
	for i := range 20_000 {
		methods = append(methods, fmt.Sprintf("greedy/kind/method-%05d", i))
	}
	dir.Announce(methods)
	dir.Announce([]string{"greedy/kind/later-and-no-shorter", "modest/kind/get"})
	if dir.NeedMethod(0, "greedy/kind/k", "later-and-no-shorter") == nil || dir.NeedMethod(0, "modest/kind/k", "get") != nil {
		t.Fatal("the catalog has no bound, or one for all namespaces together")
	}
}

// greedyHost announces 10,000 kinds that no other has.
func (s *stage) greedyHost(number int) {
	h := &host{addr: wire.HostAddr(uint64(len(s.hosts)))}
	s.hosts[h.addr] = h
	m := &wire.Heartbeat{HostVersion: 1}
	for i := range 10_000 {
		m.Methods = append(m.Methods, fmt.Sprintf("greedy/kind-%d-%d/get", number, i))
	}
	s.say(h, m)
}

// A Renew that is too large to send ends every namespace's leases.
func TestNoHostsCanSwellARenewPastTheCatalogsBound(t *testing.T) {
	s, largest := newStage(t, 3), 0
	s.onRenew = func(m *wire.Renew) { largest = max(largest, m.SizeVT()) }
	for number := range 5 {
		s.greedyHost(number)
	}
	if s.run(time.Second); largest > 1<<20 {
		t.Fatalf("a Renew had %d bytes", largest)
	}
}

func TestTheCatalogIsSentOnlyToThoseWhoLackIt(t *testing.T) {
	s, sent := newStage(t, 3), 0
	s.onRenew = func(m *wire.Renew) { sent += len(m.Methods) }
	knows := func(dc wire.DC) bool { return s.leaders[dc].dir.NeedMethod(0, "late/kind/k", "get") == nil }

	s.cut[2] = true
	s.leaders[0].dir.Announce([]string{"late/kind/get"})
	if s.run(600 * time.Millisecond); !knows(1) {
		t.Error("a new method was not told of")
	}
	s.cut[2] = false
	s.lead(t, 1, true)
	if s.run(6 * time.Second); !knows(1) || !knows(2) {
		t.Error("a new leader, or one that was cut off, was not told")
	}
	sent = 0
	if s.run(2 * time.Second); sent > 0 {
		t.Errorf("%d methods were sent to those who had them", sent)
	}
}

func TestNoNumberOfNamespacesCanSwellARenewPastAFrame(t *testing.T) {
	t.Parallel()
	s, largest, modest := newStage(t, 3), 0, false
	s.onRenew = func(m *wire.Renew) {
		largest = max(largest, m.SizeVT())
		modest = modest || slices.ContainsFunc(m.Newest, func(n *wire.Newest) bool { return n.Kind == "modest/kind" })
	}
	announce := func(methods ...string) {
		h := &host{addr: wire.HostAddr(uint64(len(s.hosts)))}
		s.hosts[h.addr] = h
		s.say(h, &wire.Heartbeat{HostVersion: 1, Methods: methods})
		s.run(5 * time.Millisecond)
	}
	for number := range 80 {
		var methods []string
		for i := range 1300 {
			methods = append(methods, fmt.Sprintf("greedy-%d/%0175d/get", number, i))
		}
		announce(methods...)
	}
	announce("modest/kind/get")
	s.run(time.Second)
	if largest > wire.MaxFrame*2/3 {
		t.Errorf("a Renew has %d bytes", largest)
	}
	if s.leaders[1].dir.NeedMethod(0, "modest/kind/k", "get") != nil || !modest {
		t.Error("other datacenters have not heard of a modest latecomer's method and version")
	}
}
