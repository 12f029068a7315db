package status

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/wire"
)

// worryingLag is well above what an election or a burst of writes causes.
const worryingLag = 10 * time.Second

// unknownLag stands for a figure that is missing, so that whoever waits for a small one goes on waiting.
const unknownLag = recovery.LeastLag

// Standby is where a datacenter's actors are copied, and how far behind that is.
type Standby struct {
	// Datacenters is usually one, but each shard chooses for itself, and for each list of datacenters. It is empty if none has been in reach.
	Datacenters []string `json:"datacenters"`
	LagSeconds  float64  `json:"lag_seconds"`
	// SteadyLagSeconds is the lag of the actors that are in no backlog. BacklogActors are those that are known to be in one.
	SteadyLagSeconds float64 `json:"steady_lag_seconds"`
	BacklogActors    int     `json:"backlog_actors"`
	// UnknownShards have no leader that gives a figure. They may be any time behind, and LagSeconds is then at least unknownLag.
	UnknownShards int `json:"unknown_shards"`
	// SeededPercent is set while some namespace has yet to be copied in full.
	SeededPercent *int `json:"seeded_percent,omitempty"`

	noRoom bool
	stuck  bool // some shard is far behind, and does not say that its backlog is shrinking
}

// standby sums up the shards of a datacenter. It returns nil if none of them copies anything.
func (a *assembly) standby(dc wire.DC) *Standby {
	var (
		s              *Standby
		seeding        bool
		seeded, toSeed uint64
		lost           uint32
		terms          = map[uint32]uint64{} // by shard: of the latest leader that has a figure
	)
	for other := range wire.DC(len(a.cluster.Datacenters)) {
		if a.stateOf(other) == Lost {
			lost |= 1 << other
		}
	}
	for _, node := range a.cluster.NodesOf(dc) {
		for _, l := range a.reports[node].GetLeaders() {
			r := l.Standby
			if r == nil {
				continue
			}
			if s == nil {
				s = &Standby{Datacenters: []string{}}
			}
			terms[l.Shard] = max(terms[l.Shard], l.Term)
			if r.Chosen {
				s.Datacenters = append(s.Datacenters, a.dcName(r.Datacenter))
				s.Datacenters = append(s.Datacenters, a.cluster.Names(wire.Within(r.Datacenters))...)
			}
			s.LagSeconds, s.noRoom = max(s.LagSeconds, float64(r.LagMs)/1000), s.noRoom || r.NoRoom
			s.SteadyLagSeconds, s.BacklogActors = max(s.SteadyLagSeconds, float64(r.SteadyLagMs)/1000), s.BacklogActors+int(r.BacklogActors)
			s.stuck = s.stuck || r.LagMs >= uint64(worryingLag.Milliseconds()) && !r.BacklogShrinks
			if lost&^r.Lost != 0 { // its figure is from before it heard, and it may have the only copies
				s.LagSeconds = max(s.LagSeconds, unknownLag.Seconds())
			}
			seeding, seeded, toSeed = seeding || r.Seeding, seeded+r.KeysSeeded, toSeed+r.KeysToSeed
		}
	}
	if s == nil {
		return nil
	}
	for shard := range wire.Shard(a.cluster.Shards) {
		if term, reported := terms[uint32(shard)]; !reported || term < a.shard(dc, shard).Term {
			s.UnknownShards, s.LagSeconds = s.UnknownShards+1, max(s.LagSeconds, unknownLag.Seconds())
		}
	}
	slices.Sort(s.Datacenters)
	s.Datacenters = slices.Compact(s.Datacenters)
	if seeding { // the last actors that it has found may still be on their way
		s.SeededPercent = new(int(min(99, 100*seeded/max(1, toSeed))))
	}
	return s
}

// diagnoseStandby says nothing of a standby that is out of reach, or of shards that do not serve. Those are reported anyway.
func (a *assembly) diagnoseStandby(dc wire.DC) {
	d := a.Datacenters[dc]
	s := d.Standby
	if s == nil || len(s.Datacenters) == 0 || slices.ContainsFunc(s.Datacenters, func(name string) bool { return a.Named(name).State != OK }) {
		return
	}
	to, lag := list(s.Datacenters), time.Duration(s.LagSeconds)*time.Second
	switch {
	case s.noRoom:
		a.report(Warning, d.Name, fmt.Sprintf("%s refuses the copies of %s's actors for lack of disk space. They are %v behind.", to, d.Name, lag),
			fmt.Sprintf("Give the nodes of %s more disk space. If this lasts ten minutes, another datacenter becomes the standby.", to))
	case lag < worryingLag:
	case s.SeededPercent != nil:
		a.report(Warning, d.Name, fmt.Sprintf("%s is copying its actors' state to %s, and is %d%% done. Until then some of it may have no second copy.", d.Name, to, *s.SeededPercent),
			"This ends by itself. If it stands still, look for actors whose recovery waits for a datacenter.")
	default:
		advice := fmt.Sprintf("The backlog is shrinking, and has at least %d actors left. The others are %.1f s behind.", s.BacklogActors, s.SteadyLagSeconds)
		if s.stuck {
			advice = "The backlog is not shrinking. Look for actors whose recovery waits, a slow link, or nodes that are short of CPU or disk at either end. Fewer writes will help."
		}
		a.report(Warning, d.Name, fmt.Sprintf("The copies of %s's actors in %s are up to %v behind. If %s is destroyed now, its writes of that time may be lost.", d.Name, to, lag, d.Name), advice)
	}
}
