package status

import (
	"cmp"
	"fmt"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Evacuation says how far a datacenter has been emptied. The counts are those of its shards that answered.
type Evacuation struct {
	// Done says that every shard has decided that it has no actor there, and no copy that could be elsewhere.
	Done       bool   `json:"done"`
	ShardsDone int    `json:"shards_done"`
	ActorsLeft uint64 `json:"actors_left"`
	CopiesLeft uint64 `json:"copies_left"`
	// These stay: the copies that no other datacenter may hold, and those that are set aside.
	CopiesKept     uint64 `json:"copies_kept"`
	CopiesSetAside uint64 `json:"copies_set_aside"`
	// Counting says that some shard has yet to give its counts.
	Counting bool `json:"counting"`
	// Retiring says that some shard has begun to retire the datacenter.
	Retiring bool `json:"retiring"`
	// Progress says all that, and what is in the way, in a sentence or two.
	Progress string `json:"progress"`
}

// evacuation returns nil unless some leader takes the datacenter for closed.
func (a *assembly) evacuation(dc wire.DC) *Evacuation {
	if a.cluster.Retired(dc) || !a.anyLeader(func(l *wire.LeaderReport) bool { return l.Waiting == "" && quorum.Set(l.Closure.GetClosed()).Has(dc) }) {
		return nil
	}
	e, closed := new(Evacuation), 0
	for _, record := range latest(a, (*wire.LeaderReport).GetClosure) {
		e.Retiring = e.Retiring || quorum.Set(record.GetLeaving()).Has(dc)
		if quorum.Set(record.GetClosed()).Has(dc) {
			closed++
		}
		if quorum.Set(record.GetEmptied()).Has(dc) {
			e.ShardsDone++
		}
	}
	var (
		counting bool
		awaited  quorum.Set
		obstacle string
	)
	for _, leader := range latestLeaders(a.cluster, dc, a.reports) {
		r := leader.GetEvacuation()
		e.ActorsLeft, e.CopiesLeft = e.ActorsLeft+r.GetActors(), e.CopiesLeft+r.GetCopies()
		e.CopiesKept, e.CopiesSetAside = e.CopiesKept+r.GetKept(), e.CopiesSetAside+r.GetSetAside()
		e.Counting = e.Counting || r.GetCounting() && leader.Waiting == ""
		counting, awaited, obstacle = counting || r == nil || r.Counting, awaited|quorum.Set(r.GetAwaited()), cmp.Or(obstacle, r.GetObstacle())
	}
	name := a.dcName(dc)
	e.Done = e.ShardsDone == a.cluster.Shards && e.ActorsLeft+e.CopiesLeft == 0
	e.Progress = fmt.Sprintf("%s is being evacuated: %d actors and %d copies are left", name, e.ActorsLeft, e.CopiesLeft)
	switch {
	case e.Done:
		e.Progress = name + " is evacuated, and takes no actors"
	case closed < a.cluster.Shards:
		e.Progress = fmt.Sprintf("%s is being evacuated in only %d of %d shards", name, closed, a.cluster.Shards)
	case !a.reached(dc):
		e.Progress = name + " cannot be evacuated while none of its nodes answers"
	case counting:
		e.Progress = name + " is being evacuated: its shards are counting their actors"
	case obstacle != "":
		e.Progress += ". Some cannot leave for now: " + obstacle
	case awaited != 0 && e.ActorsLeft == 0:
		e.Progress += ". It waits for " + list(a.cluster.NamesOf(awaited))
	}
	return e
}

func (a *assembly) diagnoseEvacuations() {
	for _, d := range a.Datacenters {
		switch e := d.Evacuation; {
		case e == nil || d.State == Lost:
		case e.Retiring:
			a.report(Warning, d.Name, e.Progress+". Its retirement has begun.", fmt.Sprintf("`berth dc retire %s` sees that through.", d.Name))
		case e.Done:
			a.report(Warning, d.Name, e.Progress+".", fmt.Sprintf("`berth dc evacuate %s --cancel` lets it take actors again.", d.Name))
		default:
			a.report(Warning, d.Name, e.Progress+".", fmt.Sprintf("`berth dc evacuate %s` sees it through, and --cancel calls it off.", d.Name))
		}
	}
}
