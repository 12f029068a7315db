package node

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// A handler that got the refusal would fail, and its host would save that failure before a sweep dismissed it.
func TestAStoppedHostIsDismissedAndNotAnswered(t *testing.T) {
	suspended := &wire.Namespace{Name: "acme", Version: 1, Suspended: true}
	revoked := &wire.Namespace{Name: "acme", Version: 1, RevokedSubjects: []string{"ann"}}
	for name, c := range map[string]struct {
		record      *wire.Namespace
		host, stale bool
		key, want   string
	}{
		"a suspended host":  {record: suspended, host: true, key: "acme/room/1", want: "dismissed with namespace_suspended"},
		"a revoked host":    {record: revoked, host: true, key: "acme/room/1", want: "dismissed with subject_revoked"},
		"a client":          {record: suspended, key: "acme/room/1", want: "answered with namespace_suspended"},
		"a stale node":      {record: suspended, host: true, stale: true, key: "acme/room/1", want: "answered with unavailable"},
		"another namespace": {record: suspended, host: true, key: "rival/room/1", want: "answered with forbidden"},
	} {
		t.Run(name, func(t *testing.T) {
			namespaces := namespace.NewSet(nil)
			namespaces.Learn(c.record)
			if c.stale {
				namespaces.ExpireAt(clock.Now())
			}
			conn := connectExternalConn(t, namespaces, c.host)
			conn.Send(wire.Frame{Body: &wire.Request{Seq: 1, Op: wire.Op_CALL, Key: c.key}})
			var got string
			err := conn.Run(func(f wire.Frame) {
				if reply, ok := f.Body.(*wire.Reply); ok {
					got = "answered with " + reply.Error.GetCode()
					conn.Close()
				}
			})
			if refusal, ok := errors.AsType[*transport.Refusal](err); ok && got == "" {
				got = "dismissed with " + refusal.Code
			}
			if got != c.want {
				t.Errorf("it was %s, and not %s: %v", got, c.want, err)
			}
		})
	}
}

// connectExternalConn connects acme's subject ann to a node that has no sweeps or heartbeats, and only checks requests.
func connectExternalConn(t *testing.T, namespaces *namespace.Set, host bool) *transport.Conn {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := reservePort(t)
	must(err)
	plan := provision.Plan{Shards: 1, Datacenters: []provision.PlannedDatacenter{
		{Name: "a", Nodes: []provision.PlannedNode{{Address: listener.Addr().String(), HTTP: "127.0.0.1:1"}}},
		{Name: "b", Nodes: []provision.PlannedNode{{Address: "127.0.0.1:2", HTTP: "127.0.0.1:3"}}},
		{Name: "c", Nodes: []provision.PlannedNode{{Address: "127.0.0.1:4", HTTP: "127.0.0.1:5"}}},
	}}
	dir := filepath.Join(t.TempDir(), "cluster")
	_, err = plan.Init(dir)
	must(err)
	m, err := provision.ReadManifest(filepath.Join(dir, provision.ManifestFile))
	must(err)
	cfg, err := cluster.LoadConfig(provision.ConfigPath(dir, "a-node-1"))
	must(err)
	credentials, err := Credentials(cfg)
	must(err)
	gate, err := auth.NewGate(m.ID, cfg.Auth, namespaces)
	must(err)
	token, err := m.Sign("ann", auth.Scope{Role: auth.RoleHost, Namespace: "acme"}, time.Hour)
	must(err)
	pass, refusal := gate.Check(token)
	if refusal != nil {
		t.Fatal(refusal)
	}

	n := &node{gate: gate}
	admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) { return new(wire.Welcome), nil }
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = transport.Serve(t.Context(), listener, credentials.Listen(), admit, func(conn *transport.Conn, _ *wire.Hello) {
			g := &externalConn{Conn: conn, pass: pass, host: host}
			_ = conn.Run(func(f wire.Frame) { n.allows(g, f.Shard, f.Body.(*wire.Request)) })
		})
	})
	config, err := pki.ClientTLS(m.CA)
	must(err)
	var conn *transport.Conn
	for began := time.Now(); conn == nil && time.Since(began) < time.Minute; { // a stall can outlast any greeting
		conn, _, err = transport.Dial(t.Context(), listener.Addr().String(), config, &wire.Hello{Role: wire.Hello_CLIENT})
	}
	must(err)
	return conn
}
