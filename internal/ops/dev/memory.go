package dev

import (
	"cmp"

	"berth.dev/berth/internal/base/memory"
)

// memoryBudgets returns the variables that give nodes and hosts their budgets. Left alone, each would take the whole
// machine for its own. They are variables and not flags, so that a release from before budgets ignores them.
func (c *Cluster) memoryBudgets() []string {
	machine := memory.Available() / memory.Size(len(c.layout.names()))
	node := cmp.Or(c.options.NodeMemory, max(machine/2/memory.Size(c.layout.nodesPerDC), memory.MinNode))
	host := cmp.Or(c.options.HostMemory, max(machine/4/memory.Size(c.layout.hostsPerDC), memory.MinHost))
	return []string{"BERTH_NODE_MEMORY=" + node.String(), "BERTH_HOST_MEMORY=" + host.String()}
}
