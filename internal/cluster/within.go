package cluster

import (
	"strings"

	"berth.dev/berth/internal/wire"
)

// Names returns the datacenters in a namespace's list, or nil if it has none.
func (c *Cluster) Names(within wire.Within) (names []string) {
	for dc, d := range c.Datacenters {
		if within != 0 && within.Allows(wire.DC(dc)) {
			names = append(names, d.Name)
		}
	}
	return names
}

// List is Names for a sentence.
func (c *Cluster) List(within wire.Within) string { return strings.Join(c.Names(within), " or ") }
