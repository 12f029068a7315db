package admin

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// newDefiner returns a node of three datacenters. So many of them save what it defines, and its shard 0 is so stale.
func newDefiner(saving int, staleness time.Duration) *Admin {
	c := &cluster.Cluster{Shards: 1}
	for _, name := range []string{"a", "b", "c"} {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
	}
	self := wire.NodeAddr(0, 0)
	m := mesh.New(c, self, 0)
	for _, node := range c.Nodes()[1:] {
		m.Heard(0, node, &wire.Status{Leads: []uint64{1}, Hears: []uint32{uint32(self)}})
	}
	m.Settle(0)
	var a *Admin
	a = New(Config{Cluster: c, Self: self, Namespaces: namespace.NewSet([]string{"default"}), View: m.View, Transmit: func(f wire.Frame) bool {
		switch m := f.Body.(type) {
		case *wire.Census:
			a.Receive(wire.Frame{Body: &wire.Namespaces{Seq: m.Seq, Staleness: int64(staleness)}})
		case *wire.Define:
			if int(f.To.DC()) < saving {
				a.Receive(wire.Frame{Body: &wire.Defined{Seq: m.Seq, Binding: m.Binding}})
			}
		}
		return true
	}})
	a.cfg.Versions = func() *wire.Versions { return new(wire.Versions) }
	return a
}

func TestANodeDeniesANameOnlyIfItsShardHasHeardFromAMajority(t *testing.T) {
	for staleness, want := range map[time.Duration]string{0: wire.CodeUnknownNamespace, wire.DenialLease: wire.CodeUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			a := newDefiner(3, staleness)
			ctx, cancel := context.WithCancel(t.Context())
			var following sync.WaitGroup
			following.Go(func() { a.FollowNamespaces(ctx) })
			time.Sleep(10 * time.Second)
			if err := a.cfg.Namespaces.Need("acme"); err.GetCode() != want {
				t.Errorf("with an answer that is %v old, the node says %v", staleness, err)
			}
			cancel()
			following.Wait()
		})
	}
}

func TestAnAdditionIsAcknowledgedOnlyOnceNoNodeCanDenyIt(t *testing.T) {
	one, two := []string{"https://one.example"}, []string{"https://one.example", "https://two.example"}
	synctest.Test(t, func(t *testing.T) {
		a := newDefiner(3, 0)
		for _, step := range []struct {
			name   string
			record *wire.Namespace
			waits  bool
		}{
			{"a create", &wire.Namespace{Name: "acme", Version: 1}, true},
			{"its repeat", &wire.Namespace{Name: "acme", Version: 1}, true},
			{"new origins", &wire.Namespace{Name: "acme", Version: 2, Origins: two}, true},
			{"their repeat", &wire.Namespace{Name: "acme", Version: 2, Origins: two}, true},
			{"one origin fewer", &wire.Namespace{Name: "acme", Version: 3, Origins: one}, false},
			{"a suspension", &wire.Namespace{Name: "acme", Version: 4, Origins: one, Suspended: true}, false},
			{"a first change to a founding namespace", &wire.Namespace{Name: "default", Version: 1, Suspended: true}, false},
		} {
			began := time.Now()
			if _, err := a.Define(t.Context(), step.record); err != nil || time.Since(began) > wire.DenialLease != step.waits {
				t.Errorf("%s is answered after %v with %v", step.name, time.Since(began), err)
			}
		}
		if _, err := newDefiner(1, 0).Define(t.Context(), &wire.Namespace{Name: "acme", Version: 1}); !err.GetMaybe() {
			t.Errorf("a create that only a minority has saved is answered with %v", err)
		}
	})
}

func TestAFullRecordDoesNotKeepAnOperatorFromStoppingCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newDefiner(3, 0)
		record := &wire.Namespace{Name: "acme", Version: 1, Origins: []string{strings.Repeat("x", wire.MaxNamespaceBytes)}}
		record.Origins[0] = record.Origins[0][record.SizeVT()-wire.MaxNamespaceBytes:]
		for _, step := range []struct {
			name string
			edit func()
			code string
		}{
			{"filling it", func() {}, ""},
			{"a suspension", func() { record.Suspended = true }, ""},
			{"a revocation", func() { record.RevokedSubjects = []string{"mallory"} }, ""},
			{"another origin", func() { record.Origins = append(record.Origins, "*") }, wire.CodeTooLarge},
		} {
			step.edit()
			if _, err := a.Define(t.Context(), record.CloneVT()); err.GetCode() != step.code {
				t.Fatalf("%s is answered with %v", step.name, err)
			}
			record.Version++
		}
	})
}
