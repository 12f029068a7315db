package status

import (
	"fmt"
	"time"

	"berth.dev/berth/internal/wire"
)

// diagnoseQuarantines names each actor that is kept from waking because hosts died under it, or lately was.
func (a *assembly) diagnoseQuarantines(dc wire.DC) {
	for _, node := range a.cluster.NodesOf(dc) {
		for _, leader := range a.reports[node].GetLeaders() {
			for _, q := range leader.Quarantined {
				severity, tense := Error, "is"
				if a.Time.After(time.UnixMilli(int64(q.QuarantinedUntilUnixMs))) {
					severity, tense = Warning, "was"
				}
				what := "The actor"
				if q.AlarmsWaitUntil > q.QuarantinedUntil {
					what = "An alarm of the actor"
				}
				a.report(severity, a.dcName(dc),
					fmt.Sprintf("%s %q %s quarantined until %s: %s.", what, q.Key, tense, formatMillis(q.QuarantinedUntilUnixMs), q.Reason()),
					"Read that host's log. If the actor is at fault, deploy a fix under a higher host version, which ends a quarantine. So does rescheduling the actor.")
			}
		}
	}
}
