package consensus

import (
	"math"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Everyone addresses a message to every other datacenter.
const Everyone wire.DC = math.MaxUint32

// Output is what the caller must do after an event.
type Output struct {
	// Save, if not nil, replaces the stored Vote. A decision may be stored instead.
	Save *wire.Vote
	// Send leaves once Save and all before it are durable, with or without a decision.
	Send []Message
	// Decided, if not nil, ends the instance.
	Decided *wire.Binding
	// Fast says that first-round votes alone made the decision.
	Fast bool
}

// Message is one to send. Body is the caller's, to fill in Key, Version and Previous.
type Message struct {
	To   wire.DC // or Everyone
	Body *wire.Consensus
}

// WantsAnswer reports whether a datacenter that has decided should answer m with the decision.
func WantsAnswer(m *wire.Consensus) bool {
	kind := m.GetKind()
	return kind == wire.Consensus_CLAIM || kind == wire.Consensus_PREPARE || kind == wire.Consensus_ACCEPT || kind == wire.Consensus_OFFER
}

// MayOpen reports whether m is worth an instance to a datacenter that has none.
func MayOpen(m *wire.Consensus) bool {
	return (WantsAnswer(m) || m.GetKind() == wire.Consensus_ACCEPTED) && m.Claim != nil
}

// wellFormed reports whether a correct peer could have sent m.
func (c *Config) wellFormed(from wire.DC, m *wire.Consensus) bool {
	if m.GetKind() == wire.Consensus_OFFER {
		return c.has(from) && from != c.Self && m.Claim != nil
	}
	b := ballot(m.GetBallot())
	if !c.has(from) || from == c.Self || !c.has(b.owner()) || b.round() < firstRound || b.round() > lastRound {
		return false
	}
	if m.Claim == nil && m.Kind != wire.Consensus_VOTED {
		return false
	}
	if len(m.Lives) > quorum.MaxDatacenters { // its sender may know of more datacenters
		return false
	}
	switch m.Kind {
	case wire.Consensus_CLAIM:
		return b.owner() == from && b.round() == firstRound
	case wire.Consensus_VOTED:
		return b.owner() == c.Self && b.round() == firstRound
	case wire.Consensus_PREPARE, wire.Consensus_ACCEPT:
		return b.owner() == from
	case wire.Consensus_PROMISED:
		return b.owner() == c.Self && c.has(ballot(m.Voted).owner()) && m.Accepted < m.Ballot
	case wire.Consensus_ACCEPTED:
		return true
	default:
		return false
	}
}
