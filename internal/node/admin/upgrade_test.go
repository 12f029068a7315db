package admin

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
)

// upgrading is three datacenters of one node each, of which a1 is asked, b1 follows it, and c1 is the test's to describe.
type upgrading struct {
	*Admin
	mu       sync.Mutex
	versions *wire.Versions // a1's
	lost     uint32
}

func newUpgrading(c1 func(a1 *wire.Versions) *wire.Report) *upgrading {
	c := &cluster.Cluster{Shards: 1}
	for _, name := range []string{"a", "b", "c"} {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
	}
	self := wire.NodeAddr(0, 0)
	m := mesh.New(c, self, 0)
	for _, other := range c.Nodes()[1:] {
		m.Heard(0, other, &wire.Status{Hears: []uint32{uint32(self)}, Leads: []uint64{1}})
	}
	m.Settle(0)

	u := &upgrading{versions: &wire.Versions{Newest: wire.NewestVersion, Floor: 1, Active: 1}}
	report := func() *wire.Report {
		return &wire.Report{Versions: u.get(), Leaders: []*wire.LeaderReport{{Lost: u.lost}}}
	}
	u.Admin = New(Config{
		Cluster: c, Self: self, View: m.View, Report: report, Versions: u.get,
		RaiseVersions: func(to *wire.Versions) error {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.versions = u.versions.Merge(to)
			return nil
		},
		Transmit: func(f wire.Frame) bool {
			r := report()
			if f.To.DC() == 2 {
				r = c1(u.get())
			}
			if r != nil {
				r.Seq = f.Body.(*wire.Poll).Seq
				u.Receive(wire.Frame{Body: r})
			}
			return true
		},
	})
	return u
}

func (u *upgrading) get() *wire.Versions {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.versions
}

func TestFinishingAnUpgrade(t *testing.T) {
	follows := func(a1 *wire.Versions) *wire.Report { return &wire.Report{Versions: a1} }
	silent := func(*wire.Versions) *wire.Report { return nil }
	for _, c := range []struct {
		name       string
		c1         func(a1 *wire.Versions) *wire.Report
		lost       bool
		want, says string // a1's floor, its active version, the nodes that have not confirmed and the error's code; and the error's detail
	}{
		{name: "all are new", c1: follows, want: "4 4 []"},
		{name: "one is old", c1: func(*wire.Versions) *wire.Report { return new(wire.Report) }, want: "1 1 []not_upgraded", says: "earlier release: c1"},
		{name: "one is newer", c1: func(*wire.Versions) *wire.Report {
			return &wire.Report{Versions: &wire.Versions{Newest: wire.NewestVersion + 1}}
		}, want: "1 1 []not_upgraded", says: "a1, b1"},
		{name: "one is silent", c1: silent, want: "1 1 []unavailable", says: "do not answer: c1"},
		{name: "one is lost", c1: silent, lost: true, want: "4 4 []"},
		{name: "a lost one answers, and is old", c1: func(*wire.Versions) *wire.Report { return new(wire.Report) }, lost: true, want: "1 1 []not_upgraded"},
		{name: "one cannot save its floor", want: "4 1 []unavailable", says: "have not saved that: c1", c1: func(*wire.Versions) *wire.Report {
			return &wire.Report{Versions: &wire.Versions{Newest: wire.NewestVersion, Floor: 1, Active: 1}}
		}},
		{name: "one stops at the last step", want: "4 4 [c1]", c1: func(a1 *wire.Versions) *wire.Report {
			if a1.Active == wire.NewestVersion {
				return nil
			}
			return follows(a1)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				u := newUpgrading(c.c1)
				if c.lost {
					u.lost = 1 << 2
				}
				for range 2 { // a repeat ends in the same way
					unconfirmed, err := u.FinishUpgrade(t.Context())
					v := u.get()
					if got := fmt.Sprint(v.Floor, v.Active, unconfirmed) + err.GetCode(); got != c.want || !strings.Contains(err.GetDetail(), c.says) {
						t.Fatalf("it ended with %q, and said %q; want %q", got, err.GetDetail(), c.want)
					}
					if refused := u.NeedVersion(wire.Version2, "this") != nil; refused != (v.Active < 2) {
						t.Fatalf("with the versions %v, a command's refusal is %v", v, refused)
					}
				}
			})
		})
	}
}

func TestAnUpgradeIsFinishedOnlyOnceEveryHostHasHadANewLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUpgrading(func(a1 *wire.Versions) *wire.Report { return &wire.Report{Versions: a1} })
		for _, which := range []string{"the command", "a repeat"} {
			began := time.Now()
			if _, err := u.FinishUpgrade(t.Context()); err != nil || time.Since(began) < 3*time.Second {
				t.Errorf("%s ended after %v with %v", which, time.Since(began), err)
			}
		}
	})
}
