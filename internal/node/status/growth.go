package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// VotersProgress says how far a change of voters has come.
type VotersProgress struct {
	Voters []string `json:"voters"`
	Shards int      `json:"shards"`
	// ShardsDone counts those of which every datacenter that is not lost knows that they have these voters alone.
	ShardsDone int      `json:"shards_done"`
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Begun says that the first shard has taken up the voters that a request named.
	Begun bool `json:"begun,omitempty"`
}

func (a *assembly) anyLeader(match func(*wire.LeaderReport) bool) bool {
	for _, report := range a.reports {
		if slices.ContainsFunc(report.Leaders, match) {
			return true
		}
	}
	return false
}

// votes is true while any shard counts the datacenter. The roster has only the first one's voters.
func (a *assembly) votes(dc wire.DC) bool {
	counts := func(v *wire.Voting) bool { return quorum.Set(v.GetVoters() | v.GetNext()).Has(dc) }
	return a.cluster.Voters().All().Has(dc) || slices.ContainsFunc(latest(a, (*wire.LeaderReport).GetVoting), counts)
}

// joining does not go by a shard that waits, since that may have yet to learn what the others have heard.
func (a *assembly) joining(dc wire.DC) bool {
	return a.anyLeader(func(l *wire.LeaderReport) bool { return l.Waiting == "" && quorum.Set(l.Joining&^l.Lost).Has(dc) })
}

func (a *assembly) reportUnstarted(dc string) {
	a.report(Warning, dc, dc+" has been added, and none of its nodes answers. Until it serves, a shard that has lost data or recovers an actor waits for it.",
		fmt.Sprintf("Start its nodes, without --create. If it will never run, `berth dc declare-lost %s`.", dc))
}

// diagnoseChangeOfVoters also finds a command that was stopped when only some shards had begun.
func (a *assembly) diagnoseChangeOfVoters() {
	voters := a.cluster.Voters()
	differs := func(l *wire.LeaderReport) bool {
		return l.Waiting == "" && l.Voting != nil && cluster.VotersIn(l.Voting) != voters
	}
	if voters.Changing() || a.anyLeader(differs) {
		a.report(Warning, "", "A change of voters is under way. Creates are slower meanwhile, and need a majority of both sets.",
			fmt.Sprintf("It needs every datacenter that is not lost. `berth dc voters %s` says what it waits for, and sees it through. Name the old voters to call it off.",
				strings.Join(a.cluster.NamesOf(cmp.Or(voters.Next, voters.Present)), " ")))
	}
}
