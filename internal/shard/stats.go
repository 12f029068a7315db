package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/wire"
)

// Stats is what a leader can tell an operator.
type Stats struct {
	// At is when they were taken, on the leader's clock.
	At        time.Duration
	Standings []directory.Standing // by datacenter
	Undecided int                  // versions in flight, reads and marks
	// These are as in wire.LeaderReport.
	Voting          *wire.Voting
	Failovers       []*wire.FailoverReport
	MissingVersions []*wire.MissingVersion
	Joining         uint32
	CopiedUntil     []uint64
	CopiedWithin    []*wire.CopiedWithin
	Closure         *wire.Closure
	Evacuation      *wire.EvacuationReport
	SetAside        *wire.SetAsideReport
	Archived        *wire.ArchiveReport
	Residency       *wire.ResidencyReport
	Standby         *wire.StandbyReport // nil if no namespace is copied

	Takeovers directory.Inheritance
	Recovery  recovery.Report
}

// Stats describes the leader as it is now.
func (l *Leader) Stats() *Stats {
	report := l.sender.Report()
	if report != nil {
		lag := l.home.Recovery.Lag(time.Duration(report.LagMs) * time.Millisecond)
		report.LagMs, report.Lost = uint64(lag.Milliseconds()), l.dir.Lost()
	}
	stats := &Stats{At: l.t.Now, Standings: l.dir.Standings(), Undecided: l.dir.Pending(), Standby: report, Residency: l.Residency()}
	stats.Failovers, stats.MissingVersions = l.dir.Failover.Report(), l.home.MissingVersions()
	stats.Voting, stats.Joining = l.dir.Voters.Record(), l.dir.Joining()
	stats.Closure, stats.Evacuation = l.dir.Closure.Record(), l.evacuator.Report()
	stats.Archived = l.archived
	stats.SetAside, stats.Takeovers, stats.Recovery = l.holder.SetAside(), l.dir.Takeovers.Decided(), l.home.Recovery.Report()
	stats.CopiedUntil = make([]uint64, len(l.t.Cluster.Datacenters))
	settings, byList := l.t.StandbySettings(), map[wire.Within][]string{}
	if !settings.Known() && l.t.SavedStandby != nil {
		// After a power cut the node may hear nothing until a datacenter is declared lost, and the operator decides that by these times.
		settings = l.t.SavedStandby()
	}
	if len(settings.EverListed()) == 0 {
		byList[0] = settings.On()
	} else {
		for _, namespace := range settings.On() {
			within := settings.Of(namespace).Within
			byList[within] = append(byList[within], namespace)
		}
	}
	for _, within := range slices.Sorted(maps.Keys(byList)) {
		if times := l.copiedUntil(settings, byList[within]); within == 0 {
			stats.CopiedUntil = times
		} else {
			stats.CopiedWithin = append(stats.CopiedWithin, &wire.CopiedWithin{Datacenters: uint32(within), CopiedUntil: times})
		}
	}
	if len(byList[0]) == 0 && len(stats.CopiedWithin) > 0 {
		stats.CopiedUntil = slices.Repeat([]uint64{math.MaxUint64}, len(stats.CopiedUntil)) // none of those is copied, so none is missing
	}
	return stats
}

// copiedUntil says what a declaration that a datacenter is lost would keep of its actors' state in some namespaces.
// It covers those that count as heard too, as one does for seconds after it has died, or after this leader began.
func (l *Leader) copiedUntil(settings *wire.StandbySettings, namespaces []string) []uint64 {
	times := make([]uint64, len(l.t.Cluster.Datacenters))
	for dc := range wire.DC(len(times)) {
		if dc == l.t.DC() || len(namespaces) == 0 {
			continue
		}
		times[dc] = math.MaxUint64
		for _, namespace := range namespaces {
			times[dc] = min(times[dc], l.holder.CompleteUntil(dc, l.t.Life(dc), namespace, settings.Of(namespace).Version))
			if times[dc] == 0 {
				break
			}
		}
	}
	return times
}

// TakeUsage returns the namespaces' counts that have changed since it was last called, or nil.
func (l *Leader) TakeUsage() *wire.ShardUsage {
	m := l.t.TakeUsage()
	if m != nil {
		if m.FailoverLease, _ = l.dir.Failover.Lease(); l.dir.Failover.Orphans(l.t.DC()) > 0 {
			m.FailoverLease--
		}
	}
	return m
}

// Term names this leader's term. It rises from leader to leader, whatever has been lost.
func (l *Leader) Term() uint64 { return l.t.NumberInLife() }

// Waiting says why the shard does not serve yet, or returns nil if it does.
func (l *Leader) Waiting() error { return l.dir.Waiting() }

// Vouched reports whether the shard serves its own actors on an operator's word, and has yet to rejoin.
func (l *Leader) Vouched() bool { return l.dir.ServingAsHome() && !l.dir.Serving() }

// Pending counts what the leader has under way or awake. With no actors and no requests it falls to 0.
func (l *Leader) Pending() int { return l.dir.Pending() + l.home.Pending() }

// Lost has a bit for each datacenter that has been declared lost, and not replaced.
func (l *Leader) Lost() uint32 { return l.dir.Lost() }

// Holding reports whether actors that have lost their state wait for a restore.
func (l *Leader) Holding() bool { return l.dir.Holding() || l.home.Held.Unreleased(l.dir) }

// Losses lists the times that the shard has found that it had lost data. The list is never changed, so any thread may keep it.
func (l *Leader) Losses() *wire.Losses { return l.home.Losses() }

// Quarantined lists the first few actors that are quarantined, or lately were. The list is never changed, so any thread may keep it.
func (l *Leader) Quarantined() *[]*wire.Suspect { return l.home.Quarantined() }

// Residency says how far the shard is with the namespaces' lists of datacenters.
func (l *Leader) Residency() *wire.ResidencyReport { return l.keeper.Report() }

// freshFor is how old a leader's figures may be while it takes its turns on time.
const freshFor = 500 * time.Millisecond

// StandbyAt returns Standby as of a later time. A leader that has stalled since may have answered writes, and has copied none.
func (s *Stats) StandbyAt(now time.Duration) *wire.StandbyReport {
	overdue := now - s.At - freshFor
	if s.Standby == nil || overdue <= 0 {
		return s.Standby
	}
	aged := s.Standby.CloneVT()
	aged.LagMs += uint64(overdue.Milliseconds())
	return aged
}
