package admin

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
)

// rankedCluster returns the first of three nodes, and how often it has begun to count. The last never answers, as an old one would not.
func rankedCluster() (*Admin, *atomic.Int32) {
	c := &cluster.Cluster{Shards: 1}
	for _, name := range []string{"a", "b", "c"} {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Nodes: []cluster.Node{{Name: name + "1"}}})
	}
	self, near, old := wire.NodeAddr(0, 0), wire.NodeAddr(1, 0), wire.NodeAddr(2, 0)
	m := mesh.New(c, self, 0)
	for _, other := range []wire.Addr{near, old} {
		m.Heard(0, other, &wire.Status{Hears: []uint32{uint32(self)}, Leads: []uint64{1}})
	}
	m.Settle(0)
	admins, counts := map[wire.Addr]*Admin{}, map[wire.Addr]*atomic.Int32{self: {}, near: {}}
	for addr, own := range map[wire.Addr]string{self: "n/k/here", near: "n/k/there"} {
		admins[addr] = New(Config{
			Cluster: c, Self: addr, View: m.View,
			Transmit: func(f wire.Frame) bool {
				if to := admins[f.To]; to != nil {
					to.Receive(f)
				}
				return true
			},
			Rank: func(*wire.Top) func() []*wire.BusyActor {
				counts[addr].Add(1)
				return func() []*wire.BusyActor {
					return []*wire.BusyActor{{Key: own, Calls: 3 + uint64(addr.DC())}, {Key: "n/k/shared", Calls: 3}}
				}
			},
		})
	}
	return admins[self], counts[self]
}

func TestTopAddsUpTheNodesThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := rankedCluster()
		actors, missing, err := a.Top(t.Context(), &wire.Top{Namespace: "n", DurationMs: 3500, Limit: 2, ByCalls: true})
		if err != nil || len(actors) != 2 || fmt.Sprint(actors[0].Key, actors[0].Calls, actors[1].Key, missing) != "n/k/shared6n/k/there[c1]" {
			t.Errorf("got %v without %v: %v", actors, missing, err)
		}
		if began.Load() != 1 {
			t.Errorf("a question that was repeated began %d counts", began.Load())
		}
	})
}

func TestOneNamespaceCannotTakeEveryRanking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := rankedCluster()
		top := func(namespace string) *wire.Error {
			_, _, err := a.Top(t.Context(), &wire.Top{Namespace: namespace, DurationMs: 2500, Limit: 1})
			return err
		}
		var first sync.WaitGroup
		for range maxRankingsOfANamespace {
			first.Go(func() { _ = top("n") })
		}
		time.Sleep(100 * time.Millisecond)
		first.Go(func() {
			if err := top("other"); err != nil {
				t.Errorf("another namespace got %v", err)
			}
		})
		if err := top("n"); err.GetCode() != wire.CodeOverloaded {
			t.Errorf("one more got %v", err)
		}
		first.Wait()
		if err := top("n"); err != nil {
			t.Errorf("a later one got %v", err)
		}
	})
}
