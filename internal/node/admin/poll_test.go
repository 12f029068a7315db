package admin

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

func TestAStatusThatBeginsWithACutShowsItsLinksCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster.Cluster{Shards: 1}
		for _, name := range []string{"a", "b", "c"} {
			c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
		}
		self, near, gone := wire.NodeAddr(0, 0), wire.NodeAddr(1, 0), wire.NodeAddr(2, 0)
		m := mesh.New(c, self, 0)
		for _, other := range []wire.Addr{near, gone} {
			m.Heard(0, other, &wire.Status{Hears: []uint32{uint32(self)}, Leads: []uint64{1}})
		}
		m.Settle(0)

		cut := time.Now()
		report := func() *wire.Report {
			r := &wire.Report{Links: []*wire.LinkReport{{Node: uint32(near)}}}
			if time.Since(cut) < time.Second {
				r.Links = append(r.Links, &wire.LinkReport{Node: uint32(gone)})
			}
			return r
		}
		var a *Admin
		a = New(Config{Cluster: c, Self: self, Namespaces: namespace.NewSet(nil), View: m.View, Report: report, Transmit: func(f wire.Frame) bool {
			if r := report(); f.To == near {
				r.Seq = f.Body.(*wire.Poll).Seq
				a.Receive(wire.Frame{Body: r})
			}
			return true
		}})
		if got := fmt.Sprint(a.Status().Links, time.Since(cut)); got != "[{a b up 0} {a c cut 0} {b c cut 0}] 1.5s" {
			t.Errorf("got %s", got)
		}
	})
}
