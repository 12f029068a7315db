package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// An old machine of a dials as release 0.2.0 does, which ignores another datacenter's refusals.
func TestASupersededProcessThatDialsOnHearsTheDeclaration(t *testing.T) {
	t.Run("found superseded", func(t *testing.T) { dialBesideAReplacement(t, oldProcess, newProcess) })
	t.Run("only outdated", func(t *testing.T) { dialBesideAReplacement(t, newProcess) })
}

func dialBesideAReplacement(t *testing.T, occupants ...uint64) {
	c := cluster.Cluster{ID: "test", Shards: 1, FoundedAtVersion: wire.Version3, Datacenters: []cluster.Datacenter{
		{Name: "a", Nodes: []cluster.Node{{Name: "a1"}, {Name: "a2"}, {Name: "a3"}}}, {Name: "b", Nodes: []cluster.Node{{Name: "b1"}}},
	}}
	old, ca := wire.NodeAddr(0, 0), pkitest.New(t)
	n := newNode(&cluster.Config{Cluster: c, Name: "b1"}, ca.Credentials("b", "b1"), slog.New(slog.DiscardHandler))
	for _, process := range occupants {
		n.links()[old].found(process, clock.Now()+1)
	}
	replacements := new(transport.Conn)
	n.links()[old].main.Store(replacements)
	listener, err := reservePort(t)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = transport.Serve(t.Context(), listener, n.credentials.Listen(), n.admit, n.serve) })

	dial := func(roster *wire.Roster) (*transport.Conn, *wire.Welcome, error) {
		hello := &wire.Hello{
			Role: wire.Hello_NODE, Addr: uint64(old), Cluster: c.ID, Process: oldProcess, Roster: roster,
			Versions: &wire.Versions{Newest: wire.Version2, Floor: wire.Version2, Active: wire.Version2},
		}
		return transport.DialPatiently(t.Context(), listener.Addr().String(), ca.Credentials("a", "a1").Dial(identity(&c, n.self)), hello)
	}
	wantRefusal := func(roster *wire.Roster) {
		t.Helper()
		if _, _, err := dial(roster); !errors.Is(err, transport.ErrRefused) {
			t.Fatalf("it is told %v", err)
		}
	}
	wantRefusal(nil)
	wantRefusal(c.Roster())
	conn, welcome, err := dial(nil)
	if err != nil || welcome.Versions.Floor > wire.Version2 {
		t.Fatalf("it would hear nothing after {%v}, %v", welcome, err)
	}
	context.AfterFunc(t.Context(), conn.Close)
	heard := make(chan wire.Message, 1)
	running.Go(func() {
		_ = conn.Run(func(f wire.Frame) {
			if len(heard) == 0 {
				heard <- f.Body
			}
		})
	})
	declared := []uint32{2, 0}
	if !soon(func() bool {
		for _, m := range []wire.Message{new(wire.Grant), &wire.Renew{FirstLives: declared}} {
			n.transmit(wire.Frame{From: n.self, To: wire.LeaderAddr(0), Body: m})
		}
		return len(heard) > 0
	}) {
		t.Fatal("it hears nothing")
	}
	if m, _ := (<-heard).(*wire.Renew); !slices.Equal(m.GetFirstLives(), declared) {
		t.Errorf("it hears something else than the declaration: {%v}", m)
	}
	if n.links()[old].main.Load() != replacements {
		t.Error("it has the link")
	}
	wantRefusal(nil)
}
