package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

const (
	here wire.DC = iota
	there
)

const (
	key  = "default/counter/k"
	x, y = "xxxxxxxxxxxxxxxxxxxx", "yyyyyyyyyyyyyyyyyyyy" // actors
)

var (
	self, leader = wire.NodeAddr(here, 0), wire.LeaderAddr(here)
	host1, host2 = wire.HostAddr(1), wire.HostAddr(2)
)

// A stage is one gateway. The test plays its caller, its shard's leader and its hosts.
// No other datacenter is ever heard, so after a few seconds they count as cut off.
type stage struct {
	testing.TB
	g       *Gateway
	mesh    *mesh.Mesh
	now     time.Duration
	sent    []wire.Frame
	replies []*wire.Reply
}

func newStage(t testing.TB) *stage {
	c := &cluster.Cluster{Shards: 1, Namespaces: []string{"default"}}
	for _, name := range []string{"here", "there", "yonder"} {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Nodes: make([]cluster.Node, 1)})
	}
	s := &stage{TB: t, mesh: mesh.New(c, self, 0)}
	s.mesh.Lead(0, 1)
	s.g = New(Config{
		Cluster: c, Self: self, View: s.mesh.View, Random: rand.NewPCG(1, 0).Uint64,
		Transmit:  func(f wire.Frame) bool { s.sent = append(s.sent, wiretest.Keep(f)); return true },
		Connected: func(wire.Addr) bool { return true },
		Note:      func(event.Name) {},
	})
	s.wait(0)
	return s
}

func (s *stage) wait(d time.Duration) {
	s.now += d
	s.mesh.Settle(s.now)
	s.g.Tick(s.now)
}

func call() *wire.Request { return &wire.Request{Op: wire.Op_CALL, Key: key, Method: "add"} }

func (s *stage) submit(m *wire.Request) {
	s.g.Submit(s.now, m, func(r *wire.Reply) { s.replies = append(s.replies, r) })
}

// takeSent returns the one message that the gateway has sent since the last.
func takeSent[M wire.Message](s *stage, to wire.Addr) M {
	s.Helper()
	if len(s.sent) != 1 || s.sent[0].To != to {
		s.Fatalf("sent %v, want one frame to %v", s.sent, to)
	}
	defer func() { s.sent = nil }()
	return s.sent[0].Body.(M)
}

// leaderAnswers expects the gateway to have asked, and returns the question.
func (s *stage) leaderAnswers(m *wire.Answer) *wire.Ask {
	s.Helper()
	ask := takeSent[*wire.Ask](s, leader)
	m.Seq = ask.Seq
	s.g.Receive(s.now, wire.Frame{From: self, Body: m})
	return ask
}

// outcomeQueryFinds expects the gateway to have asked every datacenter. Only one abroad has anything to say.
func (s *stage) outcomeQueryFinds(finding *wire.Answer) {
	s.Helper()
	asked := s.sent
	if s.sent = nil; len(asked) != len(s.g.Cluster.Datacenters) {
		s.Fatalf("sent %v, want an inquest", asked)
	}
	seq := asked[0].Body.(*wire.Ask).Seq
	for dc, m := range []*wire.Answer{{}, finding, {}} {
		m.Seq = seq
		s.g.Receive(s.now, wire.Frame{From: wire.NodeAddr(wire.DC(dc), 0), Body: m})
	}
}

// runs is the answer for an actor that is homed here, and has long been its key's only one.
func runs(id string, host wire.Addr, generation uint64) *wire.Answer {
	return &wire.Answer{
		Binding: &wire.Binding{Key: key, Version: 1, Id: id, Home: here},
		Host:    uint64(host), Generation: generation, SettledMs: uint32(time.Hour.Milliseconds()),
	}
}

// hostReplies expects the gateway to have called a host, and returns the call.
func (s *stage) hostReplies(host wire.Addr, err *wire.Error) *wire.Request {
	s.Helper()
	m := takeSent[*wire.Request](s, host)
	s.g.Receive(s.now, wire.Frame{From: host, Body: &wire.Reply{Seq: m.Seq, Id: m.Id, Error: err}})
	return m
}

// outcome is what a caller is told. It has no code if all went well.
type outcome struct {
	code, id string
	maybe    bool
}

// callerGets expects one reply, and nothing more to have been sent.
func (s *stage) callerGets(want outcome) {
	s.Helper()
	if len(s.replies) != 1 || len(s.sent) != 0 {
		s.Fatalf("replied %v and sent %v, want only %+v", s.replies, s.sent, want)
	}
	r := s.replies[0]
	if got := (outcome{r.Error.GetCode(), r.Id, r.Error.GetMaybe()}); got != want {
		s.Fatalf("the caller got %+v, want %+v", got, want)
	}
	s.replies = nil
}
