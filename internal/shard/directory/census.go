package directory

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// census finds what has become of the actors of a pending takeover.
//
// It surveys each datacenter that is not lost, after that has stopped voting on them. A version is chosen only by a majority, so some
// answer has either its decision, or a vote on it. This shard learns the first kind, and the takeover leaves out the keys of the second.
// A claim that no answer shows has not been chosen, and never will be, even if an old disk brings it back.
//
// It is kept only in memory. The next leader takes it again.
type census struct {
	t        *Takeovers
	version  uint64 // of the record in which the takeover is pending
	of       *wire.Takeover
	answered quorum.Set
	inFlight map[uint64]bool      // by the hash of the key
	result   *wire.TakeoverCensus // nil until all have answered
}

func newCensus(t *Takeovers) *census {
	c := &census{t: t, version: t.version, of: t.record.Pending, inFlight: map[uint64]bool{}}
	for key, v := range t.d.open {
		c.note(key, v.number())
	}
	return c
}

// note takes a version that is in flight somewhere. The one before it must have been learned.
func (c *census) note(key string, version uint64) {
	if b := c.t.d.Binding(key); b.GetVersion() < version && covered(c.of, b) != nil {
		c.t.d.t.Note("found a version in flight during a takeover")
		c.inFlight[wire.HashKey(key)] = true
	}
}

// kinds returns those for which a survey reads the change log, or nil for all. A failover may have filled that with others.
func (c *census) kinds() (kinds []string) {
	if c == nil {
		return nil
	}
	for _, k := range c.of.Kinds {
		kinds = append(kinds, k.Kind)
	}
	return kinds
}

// advance asks for the answers that are missing, and ends the census if none is.
// Callers wait for it, so it takes the place of any other survey, which then begins again.
func (c *census) advance() {
	d := c.t.d
	if c.result != nil {
		return
	}
	owed := d.peersThat(func(p *peer) bool { return !d.lost(p) }) &^ c.answered
	for dc := range owed.All() {
		p := d.peer(dc)
		if !d.hears(p) {
			continue
		}
		if p.survey == nil || p.survey.census != c {
			p.survey = d.newSurvey(p.upToDateUntil())
			p.survey.census = c
		}
		d.askSurvey(p)
	}
	if owed == 0 {
		c.result = &wire.TakeoverCensus{Version: c.version, InFlight: slices.Sorted(maps.Keys(c.inFlight))}
		if heir := d.peer(c.of.Heir); heir != nil && d.hears(heir) {
			d.t.SaveProgress()
			d.renew(heir)
		}
	}
}

// take is given a survey that has ended. A peer that is rejoining may have yet to find what it had a hand in.
func (c *census) take(p *peer, first *wire.Surveyed) {
	if c != c.t.census || !trustsItsData(first.Progress, p.dc) {
		return
	}
	if first.TakeoversKnown >= c.version {
		c.answered = c.answered.With(p.dc)
		for _, vote := range first.Votes {
			c.note(vote.Claim.Key, vote.Claim.Version)
		}
	}
	c.t.advanceSoon()
}

// onLifeEnded follows a new life or a declared loss. Answers from before that may show nothing of a version which the life
// that has ended went on to decide. So a census that has not ended starts again.
func (t *Takeovers) onLifeEnded() {
	if t.census != nil && t.census.result == nil {
		t.census = nil
	}
}

// censusFor returns what a Renew says of the census.
func (t *Takeovers) censusFor(to wire.DC) *wire.TakeoverCensus {
	if t.census == nil || t.census.of.Heir != to {
		return nil
	}
	return t.census.result
}
