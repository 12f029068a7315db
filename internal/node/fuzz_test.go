package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

// FuzzGuest sends frames to a real node, over a real connection. Each time, the node must then answer a question or hang up.
// What gets past these checks is for package hostile, which is faster and repeats exactly.
func FuzzGuest(f *testing.F) {
	const key, last = "default/a/k", 1 << 50
	dial := startNodes(f)
	messages := []wire.Message{
		&wire.Request{Op: wire.Op_CALL, Key: key, Method: "m", TimeoutMs: 10}, &wire.Request{Op: wire.Op_MOVE, Key: key, Home: "b", TimeoutMs: 10},
		&wire.Heartbeat{Name: "h", Methods: []string{"default/a/m"}, KnowsTasks: true, KeepsAlarmKeys: true},
		&wire.Request{Op: wire.Op_LIST, TimeoutMs: 100},
		new(wire.Flow), new(wire.Reply), new(wire.Part), new(wire.Witness), new(wire.Refresh), new(wire.Ping), new(wire.Hello), new(wire.Welcome),
		&wire.Load{Key: key}, &wire.ReadPage{Key: key, From: []byte("ua"), To: []byte("v")}, &wire.Save{Key: key}, &wire.Recall{Key: key}, &wire.Stopped{Key: key}, &wire.Trial{Key: key}, &wire.AwaitCopy{Key: key},
		&wire.Ephemeral{Key: key},
		&wire.Ask{Key: key}, new(wire.Answer), new(wire.Consensus), new(wire.Sealed), new(wire.Replication), new(wire.Restore), new(wire.Define),
	}
	for i := range messages {
		f.Add([]byte{0, byte(i)})
		f.Add([]byte{1, byte(i)})
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wiretest.New(input, key, "default", "default/", "other/a/k", wire.NamespacePrefix+"default", "a", "b", "", "\xff", wire.SocketMethod)
		conn, err := dial(wiretest.Pick(d, wire.Hello_CLIENT, wire.Hello_HOST))
		if err != nil {
			t.Fatal(err)
		}
		for i := 0; i < 32 && d.More(); i++ {
			m := wiretest.Spoil(d, wiretest.Pick(d, messages...))
			if request, _ := m.(*wire.Request); request.GetOp() == wire.Op_LIST && request.Body == nil {
				request.Body = wire.Marshal(wiretest.Spoil(d, &wire.List{Prefix: "default/", Limit: 1}))
			}
			from := wiretest.Pick(d, 0, wire.NodeAddr(0, 0), wire.NodeAddr(1, 0), 0xffff)
			conn.Send(wire.Frame{Shard: wiretest.Pick[wire.Shard](d, 0, 0, 0, 0, 0, 0, 1, 255), From: from, To: from, Body: m})
		}
		conn.Send(wire.Frame{Body: &wire.Request{Seq: last}})
		_ = conn.Run(func(f wire.Frame) {
			if reply, _ := f.Body.(*wire.Reply); reply.GetSeq() == last {
				conn.Close()
			}
		})
	})
}

// startNodes runs three datacenters of one node and one shard. It returns how to dial the first, with a token for "default".
func startNodes(f testing.TB) func(wire.Hello_Role) (*transport.Conn, error) {
	must := func(err error) {
		if f.Helper(); err != nil {
			f.Fatal(err)
		}
	}
	plan, dir := provision.Plan{Shards: 1}, filepath.Join(f.TempDir(), "cluster")
	var reserved []net.Listener
	reserve := func() string {
		l, err := reservePort(f)
		must(err)
		reserved = append(reserved, l)
		return l.Addr().String()
	}
	for _, name := range []string{"a", "b", "c"} {
		plan.Datacenters = append(plan.Datacenters, provision.PlannedDatacenter{Name: name, Nodes: []provision.PlannedNode{{Address: reserve(), HTTP: reserve()}}})
	}
	_, err := plan.Init(dir)
	must(err)
	m, err := provision.ReadManifest(filepath.Join(dir, provision.ManifestFile))
	must(err)
	var running sync.WaitGroup
	f.Cleanup(running.Wait)
	for i, p := range m.Processes {
		cfg, err := cluster.LoadConfig(provision.ConfigPath(dir, p.Name))
		must(err)
		must(errors.Join(Create(cfg), reserved[2*i].Close(), reserved[2*i+1].Close()))
		running.Go(func() {
			if err := Run(f.Context(), cfg, slog.New(slog.DiscardHandler)); err != nil {
				panic(err) // f may not be used once fuzzing has begun
			}
		})
	}
	config, err := pki.ClientTLS(m.CA)
	must(err)
	tokens := map[wire.Hello_Role]string{}
	for role, name := range map[wire.Hello_Role]string{wire.Hello_CLIENT: auth.RoleClient, wire.Hello_HOST: auth.RoleHost} {
		tokens[role], err = m.Sign("", auth.Scope{Role: name, Namespace: "default"}, 24*time.Hour)
		must(err)
	}
	life := f.Context()
	hello := func(role wire.Hello_Role) *wire.Hello {
		return &wire.Hello{Role: role, Addr: uint64(wire.HostAddr(1)), Token: tokens[role]}
	}
	starting, started := context.WithTimeout(life, time.Minute)
	transport.Keep(starting, m.Processes[0].Address, config, hello(wire.Hello_CLIENT), func(*transport.Conn, *wire.Welcome) { started() })
	started()
	return func(role wire.Hello_Role) (*transport.Conn, error) {
		conn, _, err := transport.Dial(life, m.Processes[0].Address, config, hello(role))
		return conn, err
	}
}
