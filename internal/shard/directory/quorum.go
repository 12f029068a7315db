package directory

import (
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A shard that is not known to have lost data may rejoin without some datacenters, so that a power cut heals while one of them
// is down. This file says how many must answer, and guards against what the silent ones may hold from the shard's earlier lives.

// answeredServing reports whether a peer has been surveyed, and had no doubt of its own data then.
func (p *peer) answeredServing() bool {
	return p.answered() && trustsItsData(p.survey.first.Progress, p.dc) && !p.survey.first.MarksLeftOut
}

func trustsItsData(progress *wire.Progress, dc wire.DC) bool {
	return !progress.Rejoining && founded(progress, dc)
}

// surveyedEnough reports whether everyone has answered, or a quorum that shows no loss.
func (d *Directory) surveyedEnough() bool {
	serving := d.peersThat(func(p *peer) bool { return !d.lost(p) && p.answeredServing() })
	return len(d.unanswered()) == 0 || !d.lostData() && d.vouchedBy(serving)
}

func (d *Directory) vouchedBy(others quorum.Set) bool {
	return d.consensus.Voters.VouchFor(d.t.DC(), others)
}

// onPeerServing hears, during a rejoin, from a peer that serves. If that answered the survey while it was itself rejoining,
// the answer does not count toward a quorum, but a new one will.
func (d *Directory) onPeerServing(p *peer) {
	if p.answered() && !trustsItsData(p.survey.first.Progress, p.dc) && !d.lostData() && !d.surveyedEnough() {
		p.survey = nil
		d.askSurvey(p)
	}
}

// firstAnswer is how long a new leader waits for a datacenter before it tells callers that it is out of reach.
// That is two surveys. Callers have already waited for the takeover, and a wrong guess only makes them retry.
const firstAnswer = 2 * rejoinEvery

// CutOff reports whether the shard cannot finish rejoining until a datacenter that is out of reach answers.
func (d *Directory) CutOff() bool {
	if d.ServingAsHome() || d.surveyedEnough() || d.vouchHolds() {
		return false
	}
	silent, mayCount := 0, quorum.Set(0)
	for _, p := range d.peers {
		switch {
		case d.lost(p):
		case !p.answered() && d.t.Now-p.answeredAt >= silence && d.t.Now-d.listeningSince >= firstAnswer:
			silent++
		case !p.answered() || p.answeredServing():
			mayCount = mayCount.With(p.dc)
		}
	}
	return silent > 0 && (d.lostData() || !d.vouchedBy(mayCount))
}

// actorsInDoubt returns the keys of this home's actors whose destroy or move it may have proposed, to a silent datacenter
// alone, and forgotten. That datacenter could get the change decided while the actor runs here. So the home proposes a
// version that changes nothing, and the actor stays stopped until one of the two is decided.
func (d *Directory) actorsInDoubt(inFlight map[string][]*wire.Vote) (keys []string) {
	if len(d.unanswered()) == 0 {
		return nil
	}
	for _, first := range d.surveyed() {
		for _, key := range first.Marked.GetMarks() {
			if inFlight[key] == nil && d.Owns(d.Binding(key)) {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// surveyLatecomers goes on asking the datacenters that were silent when the rejoin ended.
func (d *Directory) surveyLatecomers() {
	for _, p := range d.peers {
		switch {
		case !p.unsurveyed():
		case d.lost(p):
			d.stopSurveying(p)
		default:
			d.askSurvey(p)
		}
	}
}

// admitLatecomer takes the answer of a datacenter that was silent when the rejoin ended. It may hold a first-round vote for
// a claim that this shard has forgotten, so the shard ends its own first round in every version that is in flight there.
func (d *Directory) admitLatecomer(p *peer, first *wire.Surveyed) {
	if slices.ContainsFunc(first.Votes, func(vote *wire.Vote) bool {
		return vote.Claim.Version > d.Binding(vote.Claim.Key).GetVersion() && !d.Failover.mayVote(vote.Claim.Key)
	}) {
		return // it is surveyed again
	}
	d.t.Note("surveyed a datacenter after rejoining")
	for _, vote := range first.Votes {
		key := vote.Claim.Key
		if vote.Claim.Version <= d.Binding(key).GetVersion() {
			continue
		}
		if !d.InFlight(key) {
			d.checkForgottenChange(key)
		}
		if d.Outdated() {
			return
		}
		d.hearOf(vote.Claim)
		d.carryOut(d.open[key], d.open[key].instance.Recover())
		d.t.FlushIfFull() // until the peer is saved as surveyed, the next leader does this again
	}
	d.stopSurveying(p)
}

func (d *Directory) stopSurveying(p *peer) {
	p.seat.Unsurveyed = nil
	d.t.SaveProgress()
	d.updateFastPath()
}

func (d *Directory) updateFastPath() {
	d.consensus.SkipsFastPath = slices.ContainsFunc(d.peers, (*peer).unsurveyed)
}
