package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// Residency says whether a namespace's state is only in the datacenters that it names.
type Residency struct {
	Namespace   string   `json:"namespace"`
	Datacenters []string `json:"datacenters"`
	// Version is that of the namespace's record in which they last changed.
	Version uint64 `json:"version"`
	// Met says that every shard obeys the list, and has found nothing outside it.
	Met bool `json:"met"`
	// Unconfirmed lists the datacenters in which some shard has not said that it obeys every list.
	Unconfirmed   []string `json:"unconfirmed,omitempty"`
	ActorsOutside uint64   `json:"actors_outside"`
	CopiesOutside uint64   `json:"copies_outside"`
	// Obstacle says why some of those cannot leave for now.
	Obstacle string `json:"obstacle,omitempty"`
}

// Outside describes what is left for a sentence.
func (r Residency) Outside() string {
	return fmt.Sprintf("%d actors and %d copies of %s are still outside %s", r.ActorsOutside, r.CopiesOutside, r.Namespace, list(r.Datacenters))
}

// NoteResidency adds how far the shards are with the lists in some settings.
func (s *Status) NoteResidency(c *cluster.Cluster, settings *wire.StandbySettings, reports map[wire.Addr]*wire.Report) {
	if settings.ListsSum() == 0 {
		return
	}
	var unconfirmed []string
	unmet := map[string][]*wire.Outside{}
	for dc, d := range s.Datacenters {
		if d.State == Lost {
			continue
		}
		for _, leader := range latestLeaders(c, wire.DC(dc), reports) {
			if leader.GetResidency().GetSum() != settings.ListsSum() {
				unconfirmed = append(unconfirmed, d.Name)
			}
			for _, outside := range leader.GetResidency().GetUnmet() {
				unmet[outside.Namespace] = append(unmet[outside.Namespace], outside)
			}
		}
	}
	unconfirmed = slices.Compact(unconfirmed)
	for _, namespace := range settings.EverListed() {
		setting := settings.Of(namespace)
		if setting.Within == 0 {
			continue
		}
		r := Residency{Namespace: namespace, Datacenters: c.Names(setting.Within), Version: setting.WithinVersion, Unconfirmed: unconfirmed}
		r.Met = len(unconfirmed)+len(unmet[namespace]) == 0
		for _, outside := range unmet[namespace] {
			r.ActorsOutside, r.CopiesOutside = r.ActorsOutside+outside.Actors, r.CopiesOutside+outside.Copies
			r.Obstacle = cmp.Or(r.Obstacle, outside.Obstacle)
		}
		s.Residency = append(s.Residency, r)
		s.diagnoseResidency(r, setting.On)
	}
}

// latestLeaders returns the report of each of a datacenter's shards, or nil for one that has none.
func latestLeaders(c *cluster.Cluster, dc wire.DC, reports map[wire.Addr]*wire.Report) []*wire.LeaderReport {
	leaders := make([]*wire.LeaderReport, c.Shards)
	for _, node := range c.NodesOf(dc) {
		for _, l := range reports[node].GetLeaders() {
			if int(l.Shard) < len(leaders) && l.Term > leaders[l.Shard].GetTerm() {
				leaders[l.Shard] = l
			}
		}
	}
	return leaders
}

func (s *Status) diagnoseResidency(r Residency, copied bool) {
	if r.ActorsOutside+r.CopiesOutside > 0 {
		advice := "They are being moved in, and this ends by itself."
		if r.Obstacle != "" {
			advice = fmt.Sprintf("Some cannot leave for now: %s.", r.Obstacle)
		}
		s.Problems = append(s.Problems, Problem{Severity: Warning, Summary: r.Outside() + ".", Advice: advice})
	}
	left := slices.DeleteFunc(slices.Clone(r.Datacenters), func(name string) bool { return s.Named(name).State == Lost })
	if len(left) < len(r.Datacenters) && (len(left) == 0 || copied && len(left) == 1) {
		problem := Problem{
			Severity: Error, Summary: fmt.Sprintf("Every datacenter that may hold the state of %s is lost, so its actors have no home.", r.Namespace),
			Advice: fmt.Sprintf("Replace a lost datacenter, or name another with `berth namespace set %s --datacenters`.", r.Namespace),
		}
		if len(left) == 1 {
			problem.Severity, problem.Summary = Warning, fmt.Sprintf("The state of %s has no second copy, since only %s is left of the datacenters that may hold it.", r.Namespace, left[0])
		}
		s.Problems = append(s.Problems, problem)
		slices.SortStableFunc(s.Problems, func(a, b Problem) int { return cmp.Compare(a.Severity, b.Severity) }) // errors first
	}
}

// copiedWithin is copiedUntil for the namespaces that have a list of datacenters. Each list may have a different standby.
// A datacenter outside a list counts too, since it may have actors that are yet to move in.
func (a *assembly) copiedWithin(dc wire.DC) uint64 {
	byList := map[wire.Within][]uint64{}
	for _, report := range a.reports {
		for _, leader := range report.Leaders {
			for _, copied := range leader.CopiedWithin {
				within := wire.Within(copied.Datacenters)
				if int(dc) >= len(copied.CopiedUntil) || int(leader.Shard) >= a.cluster.Shards {
					continue
				}
				if byList[within] == nil {
					byList[within] = make([]uint64, a.cluster.Shards)
				}
				byList[within][leader.Shard] = max(byList[within][leader.Shard], copied.CopiedUntil[dc])
			}
		}
	}
	earliest := uint64(math.MaxUint64)
	for _, byShard := range byList {
		earliest = min(earliest, slices.Min(byShard))
	}
	return earliest
}
