package status

import (
	"fmt"
	"slices"

	"berth.dev/berth/internal/wire"
)

// diagnoseHostLinks names the hosts that a node does not hear, though another does.
func (a *assembly) diagnoseHostLinks(dc wire.DC) {
	nodes := a.cluster.NodesOf(dc)
	for _, node := range nodes {
		missed := a.reports[node].GetMissedHosts()
		var names []string
		for _, other := range nodes {
			for _, h := range a.reports[other].GetHosts() {
				if slices.Contains(missed, h.Host) && !h.Silent && !slices.Contains(names, h.Name) {
					names = append(names, h.Name)
				}
			}
		}
		if len(names) > 0 {
			slices.Sort(names)
			a.report(Warning, a.dcName(dc), fmt.Sprintf("%s does not hear %s, though other nodes do. Its shards' actors wake only on the hosts that it hears.",
				a.cluster.Node(node).Name, list(names)), "Mend the network between them, or stop that node.")
		}
	}
}
