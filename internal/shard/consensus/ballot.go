package consensus

import (
	"math/bits"

	"berth.dev/berth/internal/wire"
)

// maxDatacenters is the most for which a majority is a safe fast quorum.
const maxDatacenters = 6

// Config is one datacenter's view of the cluster. Many instances may share it.
type Config struct {
	Self wire.DC
	// Ranks has a number from 0 to 255 for each datacenter. The highest wins a
	// conflict, so it should be the most central. Only speed depends on them.
	Ranks []int
	// Lost lists the datacenters that have been declared lost. It may change between calls.
	Lost []wire.DC
	// Lives has the latest life of each datacenter that this one has met, its own included.
	// Messages share it, so between calls it may be replaced but not modified.
	Lives []uint32
	// SkipsFastPath is set while this datacenter has rejoined without an answer from some other. It then
	// neither asks for first-round votes nor gives one. It may change between calls. See the package's comment.
	SkipsFastPath bool
}

func (c *Config) majority() int { return len(c.Ranks)/2 + 1 }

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

// A set holds datacenters.
type set uint8

func (s set) with(dc wire.DC) set { return s | 1<<dc }

func (s set) has(dc wire.DC) bool { return s&(1<<dc) != 0 }

func (s set) size() int { return bits.OnesCount8(uint8(s)) }
