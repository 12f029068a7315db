package cluster

import (
	"errors"
	"fmt"
	"strings"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Everyone returns the set of all datacenters.
func (c *Cluster) Everyone() quorum.Set { return quorum.First(len(c.Datacenters)) }

// Those returns the datacenters of which something is true.
func (c *Cluster) Those(match func(wire.DC) bool) (s quorum.Set) {
	for dc := range c.Everyone().All() {
		if match(dc) {
			s = s.With(dc)
		}
	}
	return s
}

// NamesOf returns the names of some datacenters.
func (c *Cluster) NamesOf(s quorum.Set) []string { return c.Names(wire.Within(s)) }

// FoundingVoters returns the datacenters that voted when the cluster was new.
func (c *Cluster) FoundingVoters() quorum.Voters {
	return quorum.Voters{Present: c.Those(func(dc wire.DC) bool { return !c.Datacenters[dc].NonVoting })}
}

// Voters returns the datacenters that vote, as far as a node has heard. No shard counts by this, since each has its own record.
func (c *Cluster) Voters() quorum.Voters {
	if c.Voting == nil {
		return c.FoundingVoters()
	}
	return VotersIn(c.Voting)
}

// VotersIn reads a shard's record.
func VotersIn(record *wire.Voting) quorum.Voters {
	return quorum.Voters{Present: quorum.Set(record.Voters), Next: quorum.Set(record.Next)}
}

// ChooseVoters checks an operator's list of voters.
func (c *Cluster) ChooseVoters(names []string) (voters quorum.Set, _ error) {
	for _, name := range names {
		dc, known := c.DC(name)
		switch {
		case !known:
			return 0, fmt.Errorf("no datacenter is named %.64q", name)
		case c.Retired(dc):
			return 0, fmt.Errorf("%s has been retired", name)
		case voters.Has(dc):
			return 0, fmt.Errorf("%s is named twice as a voter", name)
		}
		voters = voters.With(dc)
	}
	return voters, c.CheckVoters(voters)
}

// CheckVoters says why some datacenters may not become the voters, if they may not.
func (c *Cluster) CheckVoters(voters quorum.Set) error {
	switch n := voters.Len(); {
	case voters&^c.Everyone() != 0:
		return errors.New("a voter is none of the cluster's datacenters")
	case n > quorum.MaxVoters:
		return fmt.Errorf("%d voters: want at most %d", n, quorum.MaxVoters)
	}
	return checkVoters(voters, c.Everyone())
}

// Founders returns the datacenters that the cluster began with.
func (c *Cluster) Founders() quorum.Set {
	return c.Those(func(dc wire.DC) bool { return !c.Datacenters[dc].Added })
}

func checkVoters(voters, among quorum.Set) error {
	switch n := voters.Len(); {
	case n < 1 || n > quorum.MaxSafeVoters:
		return fmt.Errorf("%d voters: want 1 to %d", n, quorum.MaxVoters)
	case n == 1 && among.Len() > 1:
		// It could decide a destroy alone and lose its disks. The others would then bring that actor back.
		return errors.New("one voter is allowed only while there is one datacenter: name at least two")
	}
	return nil
}

// Tally says for a sentence how many voters are among some datacenters. Self is what that sentence calls the one that counts them.
func (c *Cluster) Tally(voters quorum.Voters, reached quorum.Set, self string) string {
	short := voters.Present
	if voters.Changing() && (reached&short).Len() >= short.Majority() {
		short = voters.Next
	}
	if short == c.Everyone() {
		return fmt.Sprintf("%d of %d datacenters, %s included", reached.Len(), short.Len(), self)
	}
	return fmt.Sprintf("%d of the %d voters (%s)", (reached & short).Len(), short.Len(), strings.Join(c.NamesOf(short), ", "))
}
