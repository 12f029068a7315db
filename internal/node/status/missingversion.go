package status

import (
	"fmt"
	"maps"
	"slices"

	"berth.dev/berth/internal/wire"
)

// missingVersions returns each kind whose actors find no host of their version in a datacenter, with the highest that one needs.
func (a *assembly) missingVersions(dc wire.DC) map[string]uint64 {
	versions := map[string]uint64{}
	for _, node := range a.cluster.NodesOf(dc) {
		for _, leader := range a.reports[node].GetLeaders() {
			for _, s := range leader.MissingVersions {
				versions[s.Kind] = max(versions[s.Kind], s.HostVersion)
			}
		}
	}
	return versions
}

// diagnoseMissingVersions takes the failures that it explains out of noHost, which has the texts of gateways' errors.
func (a *assembly) diagnoseMissingVersions(dc wire.DC, noHost map[string]bool) {
	name, versions := a.dcName(dc), a.missingVersions(dc)
	for _, kind := range slices.Sorted(maps.Keys(versions)) {
		version := versions[kind]
		delete(noHost, fmt.Sprintf("%.*s", MaxQuoted, wire.NoNewerHost(name, kind, version).Detail))
		a.report(Error, name,
			fmt.Sprintf("Actors of %s in %s have run on version %d, and no host there is of that version or higher. They cannot wake, so their calls fail with `no_host`.", kind, name, version),
			fmt.Sprintf("Start a host of version %d or higher there. To roll back, start the older program under a higher version.", version))
	}
}
