package status

import (
	"slices"

	"berth.dev/berth/internal/cluster"
)

// DropRetired comes last. Until then a datacenter's place in the status is its index.
func (s *Status) DropRetired(c *cluster.Cluster) {
	s.Retired = []string{}
	for dc := range c.Those(c.Retired).All() {
		s.Retired = append(s.Retired, c.Datacenters[dc].Name)
	}
	retired := func(dc string) bool { return slices.Contains(s.Retired, dc) }
	s.Datacenters = slices.DeleteFunc(s.Datacenters, func(d Datacenter) bool { return retired(d.Name) })
	s.Links = slices.DeleteFunc(s.Links, func(l Link) bool { return retired(l.A) || retired(l.B) })
	s.Shards = slices.DeleteFunc(s.Shards, func(shard Shard) bool { return retired(shard.DC) })
}
