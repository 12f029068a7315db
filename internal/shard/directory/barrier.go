package directory

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// barrier is passed once this shard holds every decision that the old voters made alone, or ever will. The new voters need
// have had no part in those, so asking a majority of them would not find one.
//
// It surveys each datacenter that is not lost, after that has learned of the change. From then on that one decides only with
// both sets. What it decided before is in its answer; or, if it has forgotten, some answer shows that version in flight.
//
// It is kept only in memory. The next leader passes it again.
type barrier struct {
	d       *Directory
	version uint64 // of the record that began the change
	passed  bool
	// A failover lease that only the old voters back has run out by then. The new voters could end it while it ran.
	leasesEnd time.Duration

	answered  quorum.Set
	undecided map[string]uint64 // by key: a version that was in flight here, or in an answer
	// Marks from before the change may be known only to the old voters. If the home proposed their changes later, and forgot
	// that, the new voters could not tell it which actors are in doubt.
	oldMarks map[*mark]bool
}

func newBarrier(d *Directory, version uint64) *barrier {
	b := &barrier{d: d, version: version, undecided: map[string]uint64{}, oldMarks: map[*mark]bool{}}
	b.leasesEnd = d.t.Now + clock.Outlast(FailoverLease)
	for key, v := range d.open {
		b.undecided[key] = v.number()
	}
	for _, m := range d.marks {
		b.oldMarks[m] = true
	}
	return b
}

// advance asks for the answers that are missing, and sees whether the barrier is passed.
func (b *barrier) advance() {
	d := b.d
	if b.passed {
		return
	}
	owed := d.peersThat(func(p *peer) bool { return !d.lost(p) }) &^ b.answered
	for dc := range owed.All() {
		b.ask(d.peer(dc))
	}
	maps.DeleteFunc(b.undecided, func(key string, version uint64) bool {
		return key == votersKey || d.Binding(key).GetVersion() >= version
	})
	if d.t.Now < b.leasesEnd && d.Failover.asks() {
		return
	}
	b.passed = owed == 0 && len(b.undecided) == 0 && !slices.ContainsFunc(d.marks, func(m *mark) bool { return b.oldMarks[m] })
}

// ask lets a survey that is under way for another reason end first.
func (b *barrier) ask(p *peer) {
	d := b.d
	if !d.hears(p) || p.votersKnown < b.version {
		return
	}
	if p.survey == nil {
		p.survey = d.newSurvey(p.upToDateUntil())
		p.survey.barrier = b
	}
	d.askSurvey(p)
}

// take is given a survey that has ended. A peer that is rejoining may have yet to find what it had a hand in.
func (b *barrier) take(p *peer, first *wire.Surveyed) {
	if b == nil || first.VotersKnown < b.version || !trustsItsData(first.Progress, p.dc) {
		return
	}
	b.answered = b.answered.With(p.dc)
	for _, vote := range first.Votes {
		b.undecided[vote.Claim.Key] = max(b.undecided[vote.Claim.Key], vote.Claim.Version)
	}
}
