package status

import (
	"fmt"
	"maps"
	"slices"

	"berth.dev/berth/internal/base/release"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// NodesNotLost lists a cluster's nodes, but for those of datacenters that the status would show as Lost.
func NodesNotLost(c *cluster.Cluster, reports map[wire.Addr]*wire.Report) (nodes []wire.Addr) {
	a := &assembly{cluster: c, reports: reports}
	for dc := range wire.DC(len(c.Datacenters)) {
		if a.stateOf(dc) != Lost {
			nodes = append(nodes, c.NodesOf(dc)...)
		}
	}
	return nodes
}

// releaseOf names the release that a node runs. The first reported only Go's version of its module.
func releaseOf(report *wire.Report) string {
	if report.Versions == nil {
		return release.First
	}
	return report.Version
}

// highestVersions returns the highest of each number that any node has reported.
func (a *assembly) highestVersions() *wire.Versions {
	highest := new(wire.Versions)
	for _, report := range a.reports {
		v := report.Versions.OrFirst()
		highest = highest.Merge(v)
		highest.Newest = max(highest.Newest, v.Newest)
	}
	return highest
}

func (a *assembly) diagnoseVersions() {
	running, refused := map[string]int{}, map[wire.Addr]bool{}
	for _, report := range a.reports {
		running[releaseOf(report)]++
		for _, node := range report.Outdated {
			refused[wire.Addr(node)] = true
		}
	}
	for _, node := range a.missing(a.cluster.Nodes()) {
		if refused[node] {
			a.report(Warning, a.dcName(node.DC()), a.cluster.Node(node).Name+" runs an earlier release than the cluster now needs, so the others refuse it.",
				"Start it with the release that they run.")
		}
	}
	switch v := a.highestVersions(); {
	case len(running) > 1:
		var counts []string
		for _, name := range slices.Sorted(maps.Keys(running)) {
			counts = append(counts, fmt.Sprintf("%s on %d", name, running[name]))
		}
		advice := "Restart the rest with the same one."
		if v.Active < v.Newest {
			advice = "Restart the rest with the new one, and then run `berth upgrade finish`. Until then any node can go back."
		}
		a.report(Warning, "", "The nodes run different releases: "+list(counts)+".", advice)
	case v.Active < v.Floor:
		a.report(Warning, "", fmt.Sprintf("`berth upgrade finish` has not completed. Nodes can no longer go back, and version %d is not on yet.", v.Floor),
			"Run it again once every node answers.")
	case v.Active < v.Newest:
		a.report(Warning, "", fmt.Sprintf("The cluster is still at version %d, so what this release adds is off.", v.Active),
			"Once you are sure that you will not go back, run `berth upgrade finish`.")
	}
}
