package consensus

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A record is what one datacenter has done about a version, as it reports with a promise.
type record struct {
	// claim is the one accepted; failing that, voted for; failing that, heard of.
	// One is enough, since a ballot that finds an acceptance looks at no votes.
	claim    *wire.Binding
	voted    ballot // the first ballot of the proposer that got its first-round vote
	accepted ballot
	unsure   bool // see Rejoin
	forgot   bool
}

// A canvass sums up the records of those who have promised one ballot.
type canvass struct {
	members quorum.Set
	unsure  quorum.Set
	forgot  quorum.Set
	latest  record // the one with the highest acceptance
	// First-round votes, by proposer: a datacenter makes at most one claim.
	votes  [quorum.MaxDatacenters]uint8
	claims [quorum.MaxDatacenters]*wire.Binding
	lives  [quorum.MaxDatacenters]uint32 // the latest that any answer has shown
}

// meet takes in the lives that someone has met. If a member has begun a new life since it answered, it may have
// forgotten its promise, so the canvass starts again.
func (c *canvass) meet(lives []uint32) {
	for dc, life := range lives {
		if life <= c.lives[dc] {
			continue
		}
		c.lives[dc] = life
		if c.members.Has(wire.DC(dc)) {
			*c = canvass{lives: c.lives}
		}
	}
}

// outdated reports whether an answer that showed these lives is from a life that is known to have ended.
func (c *canvass) outdated(from wire.DC, lives []uint32) bool {
	return int(from) < len(lives) && lives[from] < c.lives[from]
}

func (c *canvass) add(from wire.DC, r record) {
	if c.members.Has(from) {
		return
	}
	c.members = c.members.With(from)
	if r.unsure {
		c.unsure = c.unsure.With(from)
	}
	if r.forgot {
		c.forgot = c.forgot.With(from)
	}
	switch {
	case r.accepted > c.latest.accepted:
		c.latest = r
	case r.accepted == noBallot && r.voted != noBallot:
		c.votes[r.voted.owner()]++
		c.claims[r.voted.owner()] = r.claim
	}
}

// choose returns the only claim that may have been decided without the ballot,
// or free if none may. The members must be a majority.
//
// A proposer among the members had not decided when it promised, and now never
// will on the fast path, so its votes mean nothing. At most two voters are
// outside. If one of them proposed, its claim is the only candidate, and if it
// won, some member voted for it. If both did, each voted for itself, so a winner
// got all its other votes from members, and that is more than half of them.
//
// Where data was lost, a winner may show no more votes than its rival. But then the
// winner's proposer is one of those who lost it, or it would still know that it won.
func (c *canvass) choose(free *wire.Binding, lost quorum.Set) *wire.Binding {
	if c.latest.accepted != noBallot {
		return c.latest.claim
	}
	choice, best := free, uint8(1)
	for proposer := range wire.DC(quorum.MaxDatacenters) {
		score := 2 * c.votes[proposer]
		if (lost | c.forgot).Has(proposer) {
			score++
		}
		if score > best && !c.sure().Has(proposer) {
			choice, best = c.claims[proposer], score
		}
	}
	return choice
}

// A tally holds who is known to have accepted the highest ballot heard of.
type tally struct {
	ballot    ballot
	acceptors quorum.Set
}

func (t *tally) add(dc wire.DC, b ballot) {
	if b > t.ballot {
		*t = tally{ballot: b}
	}
	if b == t.ballot {
		t.acceptors = t.acceptors.With(dc)
	}
}
