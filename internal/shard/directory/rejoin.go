package directory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/consensus"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	rejoinEvery = 500 * time.Millisecond
	// Each life has its own range of beats and feed positions, above all that it may have forgotten.
	lifeShift = 40
)

// startRejoin is for a shard that may have forgotten what it voted, decided or promised.
//
// It takes a new life, and surveys every datacenter that has not been declared lost. Each
// stops listening to its earlier lives before answering, so all that those lives ever did
// to any effect shows in the answers: as a decision, or as a version in flight. It learns
// the first kind, and joins the second as a voter whose memory counts for little.
//
// If nobody shows that it has lost data, a quorum of answers is enough. It then surveys the rest while it serves.
// journal/rejoin-quorum.md has the argument.
func (d *Directory) startRejoin() {
	progress := &d.t.Progress
	d.Voters.lineage.endLife()
	if d.t.Lost {
		d.checkReplica()
	}
	if d.t.Suspect {
		progress.Vouched, progress.ServesAsHome = false, false
	}
	d.forgetBeatsIfEmpty()
	for _, p := range d.peers {
		d.mustSurvey(p)
	}
	progress.Rejoining = true
	if progress.ServesAsHome {
		d.openStoredVotes() // it keeps its life, since tryLife would stop its actors
	} else {
		d.tryLife(d.own().Life + 1)
	}
	d.dropIntents()
	d.rejoining.Fire, d.finishing.Fire = d.repeatSurveys, d.finishRejoin
	d.t.Timers.Set(&d.rejoining, d.t.Now)
}

// mustSurvey notes how far this shard's disk has come, for checkWitness, unless the peer owes an answer already.
func (d *Directory) mustSurvey(p *peer) {
	if progress := &d.t.Progress; !p.unsurveyed() {
		p.seat.Unsurveyed = &wire.Unsurveyed{Head: progress.Head, LogHead: progress.LogHead, CompleteUntil: progress.CompleteUntil}
	}
}

func (d *Directory) repeatSurveys() {
	if d.gone() {
		return
	}
	d.t.Timers.Set(&d.rejoining, d.t.Now+rejoinEvery)
	stuck := errors.Is(d.obstacle(), errNoWitnesses)
	for _, p := range d.peers {
		if stuck && !d.isWitness(p) {
			d.t.Note("surveyed an empty datacenter again")
			p.survey = nil // it may have rejoined since
		}
		d.askSurvey(p)
	}
	d.finishRejoin()
}

// onLifeRefused hears that a peer has met a life of this shard that the shard does not remember.
func (d *Directory) onLifeRefused(by *peer, life uint32) {
	if !by.unsurveyed() {
		return
	}
	d.t.Note("was refused a life")
	d.witnessGap(d.gapSince(lifeOf(by.seat.Unsurveyed.Head), by.seat.Unsurveyed.CompleteUntil))
	d.tryLife(max(life, d.own().Life) + 1)
}

func (d *Directory) tryLife(life uint32) {
	if d.ServingAsHome() {
		d.mustReopen = true // the present life is unusable, and a life begins only with a rejoin
		return
	}
	d.own().Life, d.own().Nonce = max(life, d.firstLife[d.t.DC()]), d.t.Random()|1
	d.t.Progress.LogHead = max(d.t.Progress.LogHead, d.lifeStart())
	d.t.SaveProgress()
	d.shareLives()
	d.restartSurveys()
}

func (d *Directory) restartSurveys() {
	for _, p := range d.peers {
		p.survey = nil
	}
}

// Waiting says what keeps the shard from answering callers, or returns nil if nothing does.
func (d *Directory) Waiting() error {
	switch {
	case d.t.Progress.Forked:
		return d.Voters.lineage.whyStopped()
	case d.gone():
		return errDeclaredLost
	case d.Serving() && !d.founded():
		return d.foundingObstacle()
	case d.ServingAsHome():
		return nil
	}
	err := d.obstacle()
	switch {
	case err == nil:
		return errors.New("is about to finish rejoining")
	case d.t.Progress.LossWitnessed:
		return fmt.Errorf("has lost data, and %w", err)
	case d.t.Incomplete && !errors.Is(err, errNoWitnesses):
		return fmt.Errorf("went on from disks that may lack commits, and %w", err)
	}
	return fmt.Errorf("may have lost data, and %w", err)
}

var errNoWitnesses = errors.New("too many other datacenters are empty to say what it lost; a new cluster must be created explicitly")

// answered reports whether a peer has answered the whole of this rejoin's survey.
func (p *peer) answered() bool { return p.survey != nil && p.survey.done }

// isWitness reports whether a peer has been surveyed, and was not empty.
func (d *Directory) isWitness(p *peer) bool {
	return p.answered() && p.survey.first.Progress.Seats[p.dc].Beat > 0 && !d.onlyMarkedAsNew(p)
}

// unanswered names the datacenters that have yet to answer this rejoin's survey.
func (d *Directory) unanswered() (names []string) {
	for _, p := range d.peers {
		if !d.lost(p) && !p.answered() {
			names = append(names, d.name(p.dc))
		}
	}
	return names
}

// enoughWitnesses reports whether the voters that are not empty must know of every decision between them.
func (d *Directory) enoughWitnesses() bool {
	witnesses := d.peersThat(func(p *peer) bool { return !d.lost(p) && d.isWitness(p) })
	if d.own().Beat > 0 {
		witnesses = witnesses.With(d.t.DC())
	}
	lost := d.peersThat(d.lost)
	return d.consensus.Voters.Each(func(voters quorum.Set) bool {
		if voters.Len() == 1 { // nothing is promised if that one loses its data, but a second datacenter has most of it
			return witnesses != 0
		}
		// Every decision is with a majority. With an even number of voters, half of them share a member with each.
		return (witnesses & voters).Len() >= min(voters.Blocking(), voters.Majority()-(lost&voters).Len())
	})
}

func (d *Directory) obstacle() error {
	switch {
	case !d.surveyedEnough():
		return fmt.Errorf("waits to hear from %s", strings.Join(d.unanswered(), ", "))
	case !d.enoughWitnesses():
		return errNoWitnesses
	case d.Voters.lineage.mayBeOutgrown():
		return fmt.Errorf("is on a data folder that was copied while %[1]s was the only voter. If a datacenter has been added since, "+
			"let this one reach it. If none has, run `berth dc vouch %[1]s --cut-off`", d.name(d.t.DC()))
	case d.leasesMayHold():
		return errors.New("waits for the leases of its last life to lapse")
	}
	return nil
}

// leasesMayHold reports whether anyone may still hold a lease from the shard's last life.
func (d *Directory) leasesMayHold() bool {
	return !d.ServingAsHome() && d.t.Now < d.t.Inherited(lead.LongestLease)
}

// finishRejoin begins to serve, if nothing is in the way.
func (d *Directory) finishRejoin() {
	if d.leasesMayHold() {
		d.t.Timers.Set(&d.finishing, d.t.Inherited(lead.LongestLease))
		return
	}
	if d.gone() || d.Outdated() {
		return
	}
	if d.obstacle() != nil {
		d.serveIfVouched()
		return
	}
	if d.own().Life < d.firstLife[d.t.DC()] {
		d.tryLife(d.firstLife[d.t.DC()])
		return
	}
	if d.torn() {
		d.t.Note("surveyed again after a loss")
		d.restartSurveys()
		return
	}
	inFlight := d.votesInFlight()
	for _, key := range slices.Sorted(maps.Keys(inFlight)) {
		if inFlight[key][0] == nil {
			d.checkForgottenChange(key)
			for _, vote := range inFlight[key][1:] {
				d.checkNewcomer(vote.Claim)
			}
		}
	}
	inDoubt := d.actorsInDoubt(inFlight)
	if d.ServingAsHome() && len(inDoubt) > 0 {
		// After a heal the last answer is usually a moment behind the others, and it leaves no actor in doubt.
		d.reopenAt = cmp.Or(d.reopenAt, d.t.Now+silence)
		if d.t.Now < d.reopenAt {
			return
		}
		d.mustReopen = true // they may be running, and must stop first
	}
	if !d.Outdated() && d.surveyedEnough() {
		d.rejoin(inFlight, inDoubt)
	}
}

// rejoin ends the rejoin, and takes up the versions in flight.
//
// Those may not fit one batch, and the shard must not serve with only some. So their votes come first, and the end of the
// rejoin after them. A leader that finds only some of the votes rejoins again, as it would after a second power cut.
func (d *Directory) rejoin(inFlight map[string][]*wire.Vote, inDoubt []string) {
	lostData, servedAsHome := d.lostData(), d.ServingAsHome()
	if d.isNewcomer() {
		d.t.Note("served as an added datacenter")
		lostData, d.t.Incomplete = false, false
	}
	d.t.Timers.Stop(&d.rejoining)
	d.t.Timers.Stop(&d.finishing)
	d.listeningSince = d.t.Now
	d.t.Note(event.Rejoined)

	var votes []*wire.Vote
	for _, key := range slices.Sorted(maps.Keys(inFlight)) {
		d.t.Note("rejoined a version in flight")
		vote := consensus.Rejoin(&d.consensus, inFlight[key][0], inFlight[key][1:], lostData)
		d.t.Put(lead.Votes, key, vote)
		d.t.FlushIfFull()
		votes = append(votes, vote)
	}
	for _, key := range inDoubt {
		d.t.Note("settled a change that it may have proposed")
		intent := &wire.Vote{Claim: Successor(d.Binding(key)), Intended: true} // any leader that serves proposes it
		d.t.Put(lead.Votes, key, intent)
		d.t.FlushIfFull()
		votes = append(votes, intent)
	}

	d.fences.fenceEveryKey()
	d.Voters.lineage.onRejoined()
	d.beginLife(lostData)
	if !servedAsHome {
		d.t.Progress.HostBase, d.t.Progress.Sessions = uint64(d.own().Life)<<32, 0
		d.Rejoined(lostData)
	}
	d.serve(votes)
}

// beginLife saves that the shard serves, with beats and feed positions above all that it may have forgotten.
func (d *Directory) beginLife(lostData bool) {
	progress, start := &d.t.Progress, d.lifeStart()
	if d.own().Beat == 0 && lostData { // an empty disk needs no witness
		progress.MissingEarliestLife, progress.MissingLatestLife = thisRejoin, thisRejoin
		progress.EmptyUntilLife = d.own().Life
	} else if lostData && d.t.MayHaveMoved { // all of its disks may be lost: see hold.go
		progress.LeftoverUntilLife = d.own().Life
	}
	progress.MissingEarliestLife = min(progress.MissingEarliestLife, d.own().Life)
	progress.MissingLatestLife = min(progress.MissingLatestLife, d.own().Life)
	d.noteRejoin()
	progress.Tail, progress.Head = start, start
	d.t.SkipBeats(start)
	progress.Rejoining, progress.LossWitnessed, progress.Vouched, progress.ServesAsHome = false, false, false, false
	d.t.Clear(lead.Feed)
	for _, p := range d.peers {
		if p.answered() || d.lost(p) {
			p.seat.Unsurveyed, p.seat.Told = nil, start
		} else {
			d.t.Note("rejoined without a silent datacenter")
		}
	}
	d.restartSurveys()
	if lostData {
		d.t.Note(event.DataLost)
		progress.LossReportedIn, progress.LossReportedEpoch = d.own().Life, d.t.Epoch
		d.dropChangesBefore(progress.LogHead) // peers may hold positions in a log that has been forgotten
	}
	d.t.SaveProgress()
}

// torn reports whether one peer may have answered before another lost data, and so before
// the last thing that the other did with this shard's forgotten votes.
func (d *Directory) torn() bool {
	peers := slices.DeleteFunc(slices.Clone(d.peers), func(p *peer) bool { return d.lost(p) || !p.answered() })
	for _, p := range peers {
		if !slices.Equal(p.survey.firstLife, d.firstLife) {
			return true
		}
		for _, other := range peers {
			if p.survey.first.Progress.Seats[other.dc].Nonce != other.survey.first.Progress.Seats[other.dc].Nonce {
				return true
			}
		}
	}
	return false
}

// votesInFlight returns, for each version that is undecided, this shard's own vote or nil, and then the others'.
func (d *Directory) votesInFlight() map[string][]*wire.Vote {
	inFlight := map[string][]*wire.Vote{}
	undecided := func(v *wire.Vote) bool { return v.Claim.Version > d.Binding(v.Claim.Key).GetVersion() }
	for _, v := range d.storedVotes() {
		if undecided(v) {
			inFlight[v.Claim.Key] = []*wire.Vote{v}
		} else {
			d.t.Delete(lead.Votes, v.Claim.Key)
			d.t.FlushIfFull()
		}
	}
	for _, first := range d.surveyed() {
		for _, v := range first.Votes {
			if key := v.Claim.Key; undecided(v) {
				if inFlight[key] == nil {
					inFlight[key] = []*wire.Vote{nil}
				}
				inFlight[key] = append(inFlight[key], v)
			}
		}
	}
	return inFlight
}

// surveyed returns the first page of each finished survey.
func (d *Directory) surveyed() []*wire.Surveyed {
	var firsts []*wire.Surveyed
	for _, p := range d.peers {
		if p.answered() {
			firsts = append(firsts, p.survey.first)
		}
	}
	return firsts
}
