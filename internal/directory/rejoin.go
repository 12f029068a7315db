package directory

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/consensus"
	"berth.dev/berth/internal/lead"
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
func (d *Directory) startRejoin() {
	d.t.Progress.Rejoining = true
	d.tryLife(d.own().Life + 1)
	d.rejoining.Fire = func() {
		if d.gone() {
			return
		}
		d.t.Timers.Set(&d.rejoining, d.t.Now+rejoinEvery)
		stuck := errors.Is(d.obstacle(), errNoWitnesses)
		for _, p := range d.peers {
			if stuck && !p.witness() {
				d.t.Note("surveyed an empty datacenter again")
				p.survey = nil // it may have rejoined since
			}
			d.askSurvey(p)
		}
		d.finishRejoin()
	}
	d.t.Timers.Set(&d.rejoining, d.t.Now)
}

// Vouch records an operator's word that the disks have lost nothing. It does nothing unless the shard is rejoining.
func (d *Directory) Vouch() {}

func (d *Directory) tryLife(life uint32) {
	d.own().Life, d.own().Nonce = max(life, d.firstLife[d.t.DC()]), d.t.Random()|1
	d.t.SaveProgress()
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
	case d.gone():
		return errors.New("has data from before its datacenter was declared lost: stop all of that datacenter's old nodes, or empty their disks")
	case d.inQuestion():
		return errors.New("waits to learn whether it has been declared lost")
	case d.Serving():
		return nil
	}
	if err := d.obstacle(); err != nil {
		return fmt.Errorf("may have lost data, and %w", err)
	}
	return errors.New("is about to finish rejoining")
}

var errNoWitnesses = errors.New("too many other datacenters are empty to say what it lost; a new cluster must be created explicitly")

// witness reports whether a peer has been surveyed, and was not empty.
func (p *peer) witness() bool {
	return p.survey != nil && p.survey.done && p.survey.first.Progress.Seats[p.dc].Beat > 0
}

func (d *Directory) obstacle() error {
	var missing []string
	witnesses := int(min(1, d.own().Beat))
	for _, p := range d.peers {
		switch {
		case d.lost(p):
		case p.survey == nil || !p.survey.done:
			missing = append(missing, d.name(p.dc))
		case p.witness():
			witnesses++
		}
	}
	switch {
	case len(missing) > 0:
		return fmt.Errorf("waits to hear from %s", strings.Join(missing, ", "))
	case witnesses < d.t.Cluster.Majority()-len(d.consensus.Lost):
		return errNoWitnesses
	case d.t.Now < d.t.Inherited(lead.LongestLease):
		return errors.New("waits for the leases of its last life to lapse")
	}
	return nil
}

func (d *Directory) finishRejoin() {
	if d.obstacle() != nil {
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
	if slices.ContainsFunc(inFlight[d.ownLossKey], func(v *wire.Vote) bool { return d.own().Life < v.GetClaim().GetHomeLife() }) {
		d.tryLife(d.own().Life + unmetLives) // or the declaration, once it is decided, would take in a life that is running
		return
	}
	lostData := d.lostData()
	d.t.Timers.Stop(&d.rejoining)
	d.restartSurveys()
	d.listeningSince = d.t.Now

	progress, start := &d.t.Progress, uint64(d.own().Life)<<lifeShift
	progress.Rejoining, progress.Tail, progress.Head, d.own().Beat = false, start, start, start
	progress.Refused = false
	d.t.Clear(lead.Feed)
	d.t.SaveProgress()
	d.t.Note("rejoined")
	if lostData {
		d.t.Note("found that data was lost")
	}
	d.Rejoined(lostData)

	var votes []*wire.Vote
	for _, key := range slices.Sorted(maps.Keys(inFlight)) {
		d.t.Note("rejoined a version in flight")
		vote := consensus.Rejoin(&d.consensus, inFlight[key][0], inFlight[key][1:], lostData)
		d.t.Put(lead.Votes, key, vote)
		votes = append(votes, vote)
	}
	d.serve(votes)
}

// torn reports whether one peer may have answered before another lost data, and so before
// the last thing that the other did with this shard's forgotten votes.
func (d *Directory) torn() bool {
	peers := slices.DeleteFunc(slices.Clone(d.peers), d.lost)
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

// Witness takes in the highest of this shard's beats that a host or another datacenter has heard.
func (d *Directory) Witness(beat uint64) { d.witnessed = max(d.witnessed, beat) }

// Outdated reports that a serving shard has turned out to have lost data, as when all of its disks
// are put back from one backup and so vouch for each other; or to have been declared lost. It must stop, and be opened again to rejoin.
func (d *Directory) Outdated() bool { return d.Serving() && (d.witnessed > d.own().Beat || d.gone()) }

// lostData reports whether this shard is empty, or another has heard more from it than it remembers saying.
func (d *Directory) lostData() bool {
	return d.own().Beat == 0 || d.t.Progress.Refused || d.witnessed > d.own().Beat || slices.ContainsFunc(d.surveyed(), func(first *wire.Surveyed) bool {
		seat := first.Progress.Seats[d.t.DC()]
		return seat.Beat > d.own().Beat || seat.Applied > d.t.Progress.Head
	})
}

// surveyed returns the first page of each finished survey.
func (d *Directory) surveyed() []*wire.Surveyed {
	var firsts []*wire.Surveyed
	for _, p := range d.peers {
		if p.survey != nil && p.survey.done {
			firsts = append(firsts, p.survey.first)
		}
	}
	return firsts
}
