package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func TestAChangeOfNodesTakesEffectThoughItsAnswerIsLost(t *testing.T) {
	c := &cluster.Cluster{ID: "test", Shards: 1}
	for rank, name := range []string{"a", "b", "c"} {
		dc := cluster.Datacenter{Name: name, Rank: rank}
		for i := range 3 {
			dc.Nodes = append(dc.Nodes, cluster.Node{Name: fmt.Sprint(name, i), Address: fmt.Sprint(name, i, ":1")})
		}
		c.Datacenters = append(c.Datacenters, dc)
	}
	disk, self := memory{}, wire.NodeAddr(0, 0)
	// term reports whether a leader tells its own node of a3.
	term := func(question wire.Message) (told bool) {
		var proposed []kv.Batch
		l := Lead(lead.Config{
			Cluster: c, Self: self, Elected: 1, Reader: disk, Wall: func() time.Time { return time.UnixMilli(1) },
			Random: rand.NewPCG(1, 1).Uint64, Note: func(event.Name) {}, Propose: func(b kv.Batch) { proposed = append(proposed, b) },
			Transmit: func(f wire.Frame) {
				if roster, ok := f.Body.(*wire.Roster); ok && f.To == self {
					merged, err := c.Merge(roster)
					told = err == nil && merged.Has(wire.NodeAddr(0, 3))
				}
			},
		}, 0)
		if question != nil {
			if l.Receive(0, wire.Frame{From: wire.NodeAddr(0, 1), Body: question}); told {
				t.Error("the change was spread before it was durable")
			}
		}
		for now := tick; now < time.Second; now += tick {
			for l.Settle(now); len(proposed) > 0; proposed = proposed[1:] {
				if err := proposed[0].Each(disk.write); err != nil {
					t.Fatal(err)
				}
				l.Committed(now)
			}
		}
		return told
	}
	if !term(&wire.Amend{Add: &wire.Enlisted{Name: "a3", Address: "a3:1"}}) {
		t.Error("only the asker is told of the change")
	}
	if !term(nil) {
		t.Error("the next leader keeps the change to itself")
	}
}
