package report

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
)

// Failover is the end of a home's failover lease, in one of its shards.
type Failover struct {
	Home workload.DC `json:"home"`
	At   time.Time   `json:"at"`
}

// Stall is a period within which a node's process, disk or commits stood still for seconds.
type Stall struct {
	In    workload.DC `json:"in"`
	From  time.Time   `json:"from"`
	Until time.Time   `json:"until"`
}

// stallLingers is how long after a stall a failover is still put down to it. A home that is heard again has that long to get its lease.
const stallLingers = 6 * time.Second

// needlessFailover returns an error if actors failed over during setup, which has no faults, and no stall explains that.
func (f *Facts) needlessFailover() error {
	for _, failover := range f.Setup.Failovers {
		if !f.explains(failover) {
			return fmt.Errorf("actors of %s failed over during setup, at %s UTC, though neither it nor the voters that it needs had stalled: see the nodes' logs",
				failover.Home, failover.At.UTC().Format(time.TimeOnly))
		}
	}
	if f.Setup.MovedBack > 0 && len(f.Setup.Failovers) == 0 {
		return fmt.Errorf("%d actors left their homes during setup, though no node reported a failover", f.Setup.MovedBack)
	}
	return nil
}

// explains reports whether a failover's home had just stalled, or so many voters that the rest were no majority.
func (f *Facts) explains(failover Failover) bool {
	voters := map[workload.DC]bool{}
	for _, stall := range f.Setup.Stalls {
		switch {
		case failover.At.Before(stall.From) || failover.At.After(stall.Until.Add(stallLingers)):
		case stall.In == failover.Home:
			return true
		case !slices.Contains(f.NonVoters, stall.In):
			voters[stall.In] = true
		}
	}
	return 2*len(voters) >= f.Workload.DCs()-len(f.NonVoters)
}
