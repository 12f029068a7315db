package consensus

import (
	"fmt"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Instance is one datacenter's part in deciding one version of one key.
type Instance struct {
	cfg *Config

	// Durable.
	record
	promised ballot

	// Lost in a restart.
	canvass canvass // for the ballot that it is preparing
	tally   tally
}

// New opens an instance from the last Vote that it saved, or from nil if none.
// A Vote with only a Claim, which someone must have proposed, lets it recover a claim that it has only heard of.
func New(cfg *Config, saved *wire.Vote) *Instance {
	if n := len(cfg.Ranks); n > quorum.MaxDatacenters || !cfg.has(cfg.Self) || cfg.Voters.Present.Len() > quorum.MaxSafeVoters {
		panic(fmt.Sprintf("consensus: cannot be datacenter %d of %d", cfg.Self, n))
	}
	return &Instance{
		cfg:      cfg,
		record:   record{saved.GetClaim(), ballot(saved.GetVoted()), ballot(saved.GetAccepted()), saved.GetUnsure(), saved.GetForgot()},
		promised: ballot(saved.GetPromised()),
	}
}

// Claim returns a claim on this version, not always the same one or the winner.
// It is nil only if the instance has never heard of one, voted, promised or accepted.
func (in *Instance) Claim() *wire.Binding { return in.claim }

// Leading reports whether the latest ballot that this datacenter knows of is its own.
func (in *Instance) Leading() bool { return in.owns(max(in.voted, in.promised)) }

// Propose makes this datacenter's claim. It must know of no other: Claim must be nil.
func (in *Instance) Propose(claim *wire.Binding) Output {
	in.takeFirst(claim)
	if !in.cfg.onFastPath() {
		return in.Recover()
	}
	in.voted = in.cfg.ballot(firstRound)
	return in.saveAndSend(Everyone, &wire.Consensus{Kind: wire.Consensus_CLAIM, Ballot: uint64(in.voted), Claim: claim})
}

// Offer is Propose for a datacenter that does not vote. It asks a voter to make the claim, and saves it as one that it has
// heard of: the claim may be decided from now on, so its actor must stay stopped even after a restart.
func (in *Instance) Offer(voter wire.DC, claim *wire.Binding) Output {
	in.takeFirst(claim)
	return in.saveAndSend(voter, &wire.Consensus{Kind: wire.Consensus_OFFER, Claim: claim})
}

func (in *Instance) takeFirst(claim *wire.Binding) {
	if claim == nil || in.claim != nil {
		panic("consensus: a proposal needs a claim, and must be the first known here")
	}
	in.claim = claim
}

// DecideAlone ends the instance if this datacenter is the only voter, and knows a claim. Nobody can have decided anything
// but the claim that it last accepted. It is a step of its own, so that a version is always still open after Propose.
func (in *Instance) DecideAlone() Output {
	if !in.cfg.Alone() {
		return Output{}
	}
	return Output{Decided: in.claim, Fast: true}
}

// Recover starts a ballot higher than any that this datacenter has promised.
// An instance that knows no claim has nothing to recover.
func (in *Instance) Recover() Output {
	if in.claim == nil {
		return Output{}
	}
	b := in.cfg.ballot(max(in.promised.round(), firstRound) + 1)
	in.promise(b, in.claim)
	return in.saveAndSend(Everyone, &wire.Consensus{Kind: wire.Consensus_PREPARE, Ballot: uint64(b), Claim: in.claim})
}

// Step takes a message from another datacenter. It ignores one that is malformed.
func (in *Instance) Step(from wire.DC, m *wire.Consensus) Output {
	if !in.cfg.wellFormed(from, m) {
		return Output{}
	}
	b := ballot(m.Ballot)
	switch m.Kind {
	case wire.Consensus_OFFER:
		if in.claim != nil { // whoever decides the version tells everyone
			return Output{}
		}
		return in.Propose(m.Claim)
	case wire.Consensus_CLAIM:
		return in.onClaim(b, m.Claim)
	case wire.Consensus_PREPARE:
		return in.onPrepare(b, m.Claim)
	case wire.Consensus_VOTED:
		return in.onPromise(from, b, record{claim: in.claim, voted: b}, m.Lives)
	case wire.Consensus_PROMISED:
		return in.onPromise(from, b, record{m.Claim, ballot(m.Voted), ballot(m.Accepted), m.Unsure, m.Forgot}, m.Lives)
	default:
		return in.onAcceptance(from, b, m.Claim)
	}
}

func (in *Instance) onClaim(b ballot, claim *wire.Binding) Output {
	if !in.cfg.onFastPath() {
		return in.onPrepare(b, claim)
	}
	if in.voted == noBallot && in.promised == noBallot {
		in.claim, in.voted = claim, b
		in.promise(b, claim)
		return in.saveAndSend(b.owner(), &wire.Consensus{Kind: wire.Consensus_VOTED, Ballot: uint64(b), Lives: in.cfg.Lives})
	}
	if b < in.preparing() {
		// Its proposer will yield to our claim, so ours keeps its fast path.
		return Output{}
	}
	return in.onPrepare(b, claim)
}

func (in *Instance) onPrepare(b ballot, claim *wire.Binding) Output {
	if b <= in.promised {
		return Output{}
	}
	in.promise(b, claim)
	return in.saveAndSend(b.owner(), &wire.Consensus{
		Kind: wire.Consensus_PROMISED, Ballot: uint64(b),
		Claim: in.claim, Voted: uint64(in.voted), Accepted: uint64(in.accepted),
		Unsure: in.unsure, Forgot: in.forgot, Lives: in.cfg.Lives,
	})
}

// onPromise acts as soon as a majority has answered. More answers might yet
// complete the fast path, but they might be owed by datacenters that are down.
func (in *Instance) onPromise(from wire.DC, b ballot, r record, lives []uint32) Output {
	if b != in.preparing() {
		return Output{}
	}
	in.canvass.meet(in.cfg.Lives)
	in.canvass.meet(lives)
	if in.canvass.outdated(from, lives) {
		return Output{}
	}
	in.canvass.add(from, r)
	if !in.heardEnough() {
		return Output{}
	}
	in.canvass.add(in.cfg.Self, in.record)
	if in.promised == noBallot && int(in.canvass.votes[in.cfg.Self]) >= in.cfg.Voters.Present.Majority() {
		return Output{Decided: in.claim, Fast: true}
	}
	// One save both promises b, which ends the fast path, and fixes b's value.
	return in.accept(wire.Consensus_ACCEPT, b, in.canvass.choose(in.claim, in.cfg.lost()))
}

// onAcceptance takes the news that from has accepted claim in ballot b. A ballot
// has one value, so that is as good as hearing it from the owner, who accepted first.
func (in *Instance) onAcceptance(from wire.DC, b ballot, claim *wire.Binding) Output {
	var out Output
	if b >= in.promised && b != in.accepted {
		out = in.accept(wire.Consensus_ACCEPTED, b, claim)
	}
	in.tally.add(from, b)
	in.tally.add(b.owner(), b)
	in.tally.add(in.cfg.Self, in.accepted)
	if in.tally.ballot == b && in.cfg.Voters.Quorum(in.tally.acceptors) {
		out.Decided = claim
	}
	return out
}

// preparing returns the ballot of its own to which this datacenter may still give a value, if any.
func (in *Instance) preparing() ballot {
	switch {
	case in.owns(in.promised) && in.accepted < in.promised:
		return in.promised
	case in.owns(in.voted) && in.promised < in.voted:
		return in.voted
	}
	return noBallot
}

func (in *Instance) owns(b ballot) bool { return b != noBallot && b.owner() == in.cfg.Self }

// promise also keeps heard if it knows no claim, so that whoever has promised can recover.
func (in *Instance) promise(b ballot, heard *wire.Binding) {
	if b < in.promised {
		panic("consensus: a promise went backward")
	}
	if b >= in.preparing() {
		in.canvass = canvass{}
	}
	in.promised = b
	if in.claim == nil {
		in.claim = heard
	}
}

func (in *Instance) accept(kind wire.Consensus_Kind, b ballot, claim *wire.Binding) Output {
	in.promise(b, claim)
	in.claim, in.accepted, in.unsure, in.forgot = claim, b, false, false
	if in.voted != in.preparing() {
		in.voted = noBallot // the acceptance supersedes it
	}
	return in.saveAndSend(Everyone, &wire.Consensus{Kind: kind, Ballot: uint64(b), Claim: claim})
}

// saveAndSend is the only way to send, since every message reports a change of the Vote.
func (in *Instance) saveAndSend(to wire.DC, m *wire.Consensus) Output {
	return Output{
		Save: in.vote(),
		Send: []Message{{To: to, Body: m}},
	}
}

func (in *Instance) vote() *wire.Vote {
	return &wire.Vote{
		Claim: in.claim, Voted: uint64(in.voted), Promised: uint64(in.promised),
		Accepted: uint64(in.accepted), Unsure: in.unsure, Forgot: in.forgot,
	}
}
