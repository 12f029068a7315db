package consensus

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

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

// heardEnough reports whether the canvass, with this datacenter added, must show any claim that
// was decided. A majority that is sure does. So do all the voters who are left, since too few lose data
// to erase a decision; that is how five datacenters go on after losing power together.
func (in *Instance) heardEnough() bool {
	all, sure := in.canvass.members.With(in.cfg.Self), in.canvass.sure()
	if !in.unsure {
		sure = sure.With(in.cfg.Self)
	}
	return in.cfg.Voters.Quorum(sure) || in.cfg.Voters.All()&^all&^in.cfg.lost() == 0
}

// sure returns the members who remember all that they did.
func (c *canvass) sure() quorum.Set { return c.members &^ c.unsure }

func (c *Config) lost() (lost quorum.Set) {
	for _, dc := range c.Lost {
		lost = lost.With(dc)
	}
	return lost
}
