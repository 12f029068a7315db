package status

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"berth.dev/berth/internal/wire"
)

// lossShownFor is how long a loss of data is a problem. Shards keep their losses on disk, so a restart does not end that.
const lossShownFor = 24 * time.Hour

// diagnoseLosses speaks once of all the shards of a datacenter that have lately found that they had lost data.
func (a *assembly) diagnoseLosses(dc wire.DC) {
	shards := map[uint32]bool{}
	var found, complete []uint64
	for _, node := range a.cluster.NodesOf(dc) {
		for _, leader := range a.reports[node].GetLeaders() {
			for _, loss := range leader.Losses {
				if a.Time.Sub(time.UnixMilli(int64(loss.FoundAt))) < lossShownFor {
					shards[leader.Shard] = true
					found, complete = append(found, loss.FoundAt), append(complete, loss.CompleteUntil)
				}
			}
		}
	}
	if len(shards) == 0 {
		return
	}
	var numbers []string
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		numbers = append(numbers, strconv.Itoa(int(shard)))
	}
	which := "shard " + numbers[0]
	if len(numbers) > 1 {
		which = "shards " + list(numbers)
	}
	left := "Actors there may have lost all of their state."
	if until := slices.Min(complete); until > 1 {
		left = fmt.Sprintf("The state of the actors there is complete up to %s, and later writes may be missing.", formatMillis(until))
	}
	name := a.dcName(dc)
	a.report(Warning, name, fmt.Sprintf("%s lost data in %s, and found that on %s. %s", name, which, formatMillis(slices.Max(found)), left),
		"Each actor takes back any newer state that another datacenter has, and is told before it next runs. If you have a newer backup, restore it now: an actor that has written since is not restored. "+
			"Then `berth restore release "+name+"` accepts the loss, for actors that have no hook for lost state. This is shown for 24 hours.")
}

// diagnoseDoubts is for shards that may have lost writes of which no witness is left.
func (a *assembly) diagnoseDoubts(dc wire.DC) {
	var latest uint64
	for _, node := range a.cluster.NodesOf(dc) {
		for _, leader := range a.reports[node].GetLeaders() {
			latest = max(latest, leader.DoubtedAt)
		}
	}
	if name := a.dcName(dc); latest != 0 && a.Time.Sub(time.UnixMilli(int64(latest))) < lossShownFor {
		a.report(Warning, name, fmt.Sprintf("On %s, shards of %s went on with most of their disks empty. Nothing shows that writes are missing, but that cannot be ruled out.", formatMillis(latest), name),
			"No actor has been told. Only writes that the disk which was left had yet to receive can be missing. This is shown for 24 hours.")
	}
}

func formatMillis(unixMs uint64) string {
	return time.UnixMilli(int64(unixMs)).UTC().Format("2 January at 15:04:05 MST")
}

// copiedUntil returns the time up to which every shard of a silent datacenter has a complete copy in some other, or zero.
func (a *assembly) copiedUntil(dc wire.DC) time.Time {
	byShard := make([]uint64, a.cluster.Shards)
	for _, report := range a.reports {
		for _, leader := range report.Leaders {
			if int(dc) < len(leader.CopiedUntil) && int(leader.Shard) < len(byShard) {
				byShard[leader.Shard] = max(byShard[leader.Shard], leader.CopiedUntil[dc])
			}
		}
	}
	earliest := min(slices.Min(byShard), a.copiedWithin(dc))
	if a.reached(dc) || earliest == 0 || earliest == math.MaxUint64 {
		return time.Time{}
	}
	return time.UnixMilli(int64(earliest)).UTC()
}

// Outlook says what becomes of the state of a datacenter's actors if that is declared lost.
func (d Datacenter) Outlook() string {
	if d.CopiedUntil.IsZero() {
		return "No complete copy of its actors' state is in reach. Those that have no copy lose their state."
	}
	return fmt.Sprintf("Its actors' state is copied up to %s, except in namespaces whose standby is off. Later writes may be lost, unless they were `replicated`.",
		d.CopiedUntil.Format("2 January at 15:04:05.000 MST"))
}
