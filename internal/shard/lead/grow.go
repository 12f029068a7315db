package lead

import (
	"fmt"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// grownKey is where, in the table Rosters, a shard keeps the cluster as of the last datacenter that was added.
const grownKey = "grown"

// Grow takes up a cluster that has more datacenters. It is saved with the shard, since the next leader's node may have an older
// roster, and the shard's records may name those datacenters from now on.
func (t *Term) Grow(c *cluster.Cluster) {
	t.setCluster(c)
	t.Put(Rosters, grownKey, c.Roster())
	t.SaveProgress()
}

func (t *Term) loadCluster() {
	c := t.Cluster
	if saved := new(wire.Roster); len(t.Progress.Seats) > len(c.Datacenters) && t.Get(Rosters, grownKey, saved) {
		var err error
		if c, err = c.Merge(saved); err != nil {
			panic(fmt.Sprintf("shard %d has other datacenters than its node's file: %v", t.Shard, err))
		}
		t.SendNow(t.Self, saved)
	}
	t.setCluster(c)
}

func (t *Term) setCluster(c *cluster.Cluster) {
	t.Cluster, t.Roster = c, c
	for dc, d := range c.Datacenters {
		if dc == len(t.Progress.Seats) {
			t.Progress.Seats = append(t.Progress.Seats, new(wire.Seat))
		}
		if t.names[dc] == "" {
			t.names[dc] = d.Name
		}
	}
}

// NameOf returns a datacenter's name. It may be called aside, for one that a stored record names: each name is written once,
// before any such record.
func (t *Term) NameOf(dc wire.DC) string { return t.names[dc] }
