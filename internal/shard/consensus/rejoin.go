package consensus

import "berth.dev/berth/internal/wire"

// Rejoin returns the Vote with which a datacenter that may have lost data takes
// part in a version again. It is given its own, if any, and those of all others
// that have one, from a survey as the package's comment describes. Forgot says
// that it is known to have lost data, as opposed to unable to rule that out.
//
// It promises more than anyone has, which covers any promise or ballot that it
// forgot and ends its first round. And it is unsure: what it reports with a promise
// is true but may not be all, and it may have decided its own claim on the fast path.
func Rejoin(cfg *Config, own *wire.Vote, others []*wire.Vote, forgot bool) *wire.Vote {
	in := New(cfg, own)
	round := max(in.promised.round(), firstRound)
	for _, v := range others {
		round = max(round, ballot(v.Promised).round())
		in.promise(in.promised, v.Claim)
	}
	in.promise(cfg.ballot(round+1), nil)
	in.unsure, in.forgot = true, in.forgot || forgot
	// Every candidate's count leaves out its proposer. And an old disk may hold a vote
	// for a claim that all had forgotten, whose proposer has since made another.
	if in.owns(in.voted) || forgot {
		in.voted = noBallot
	}
	return in.vote()
}

// SurveyQuorum is how many other datacenters must answer a survey, while they serve, for the asker to go on without the
// rest. It is the fewest that share a member with every majority, even one that included the asker.
func (c *Config) SurveyQuorum() int { return len(c.Ranks) - c.majority() + 1 }

// heardEnough reports whether the canvass, with this datacenter added, must show any claim that
// was decided. A majority that is sure does. So does everyone who is left, since too few lose data
// to erase a decision; that is how five datacenters go on after losing power together.
func (in *Instance) heardEnough() bool {
	all, sure := in.canvass.members.with(in.cfg.Self), in.canvass.sure()
	if !in.unsure {
		sure = sure.with(in.cfg.Self)
	}
	return sure.size() >= in.cfg.majority() || (all|in.cfg.lost()).size() == len(in.cfg.Ranks)
}

// sure returns the members who remember all that they did.
func (c *canvass) sure() set { return c.members &^ c.unsure }

func (c *Config) lost() (lost set) {
	for _, dc := range c.Lost {
		lost = lost.with(dc)
	}
	return lost
}
