package consensus

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Config is one datacenter's view of the cluster. Many instances may share it.
type Config struct {
	Self wire.DC
	// Ranks has a number from 0 to 255 for each datacenter. The highest wins a
	// conflict, so it should be the most central. Only speed depends on them.
	Ranks []int
	// Voters says who counts toward a majority. It may change between calls, as the package's comment describes.
	Voters quorum.Voters
	// Lost lists the datacenters that have been declared lost. It may change between calls.
	Lost []wire.DC
	// Lives has the latest life of each datacenter that this one has met, its own included.
	// Messages share it, so between calls it may be replaced but not modified.
	Lives []uint32
	// SkipsFastPath is set while this datacenter has rejoined without an answer from some other. It then
	// neither asks for first-round votes nor gives one. It may change between calls. See the package's comment.
	SkipsFastPath bool
}

// Alone reports whether this datacenter is the only voter.
func (c *Config) Alone() bool { return c.Voters.All() == quorum.Of(c.Self) }

// onFastPath reports whether this datacenter asks for first-round votes, and gives one. [canvass.choose] relies on all such
// votes, and their proposers, being of one set of voters.
func (c *Config) onFastPath() bool {
	return !c.SkipsFastPath && c.Voters.Present.Has(c.Self) && !c.Voters.Changing()
}

func (c *Config) has(dc wire.DC) bool { return dc < wire.DC(len(c.Ranks)) }

// ballot returns this datacenter's ballot in a round.
func (c *Config) ballot(round uint64) ballot {
	return ballot(round)<<16 | ballot(uint8(c.Ranks[c.Self]))<<8 | ballot(c.Self)
}

// A ballot is (round, rank, owner), packed so that integers compare in that
// order. The owner keeps ballots distinct even where ranks are tied or disputed.
type ballot uint64

const (
	noBallot ballot = 0
	// firstRound belongs to proposers. Recoveries use the later ones.
	firstRound = 1
	// lastRound is never reached. It keeps a corrupt ballot from wrapping around.
	lastRound = 1 << 40
)

func (b ballot) round() uint64 { return uint64(b >> 16) }

func (b ballot) owner() wire.DC { return wire.DC(uint8(b)) }
