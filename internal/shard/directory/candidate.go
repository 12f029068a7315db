package directory

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// A candidate is a claim on a key's first version that another datacenter has told of, and whose home is not here.
// A gateway sends a waiting call to each candidate's home, so that the call crosses the wide area while the claims are
// still being decided. See gateway/early.go.
//
// A later version has no candidates, because a call that is repeated must not pass from one actor to the next unchecked.

// CandidateListener hears of a key's candidates. It may hear of one more than once.
type CandidateListener interface {
	OnCandidate(claim *wire.Binding)
}

// noteCandidate tells the waiting queries of a claim, which may be nil, if it is a new candidate.
func (d *Directory) noteCandidate(v *version, claim *wire.Binding) {
	if v.number() != 1 || !claim.Live() || claim.Home == d.t.DC() {
		return
	}
	known := slices.ContainsFunc(v.candidates, func(c *wire.Binding) bool { return c.Id == claim.Id })
	if known || len(v.candidates) >= len(d.peers) {
		return
	}
	v.candidates = append(v.candidates, claim)
	for _, q := range v.waiting {
		q.hear(claim)
	}
}

func (q *Query) hear(candidates ...*wire.Binding) {
	if q.Candidates == nil {
		return
	}
	for _, claim := range candidates {
		q.Candidates.OnCandidate(claim)
	}
}
