package status

import (
	"fmt"

	"berth.dev/berth/internal/wire"
)

// diagnoseQuarantines names each actor that is kept from waking because it was killing hosts.
func (a *assembly) diagnoseQuarantines(dc wire.DC) {
	for _, node := range a.cluster.NodesOf(dc) {
		for _, leader := range a.reports[node].GetLeaders() {
			for _, q := range leader.Quarantined {
				a.report(Error, a.dcName(dc),
					fmt.Sprintf("The actor %q is quarantined until %s: two hosts in a row died under it, the last (%s) while it ran %q. Its calls fail, and its alarms wait.",
						q.Key, formatMillis(q.QuarantinedUntilUnixMs), q.Host, q.Method),
					"Read that host's log, and deploy a fix under a higher host version, which ends the quarantine. So does rescheduling or destroying the actor.")
			}
		}
	}
}
