package directory

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/consensus"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// A version has hung if it outlasts two of the longest round trips, doubled.
	hungAfter = 650 * time.Millisecond
	// Lower ranks give higher ones this long, each, to be heard first.
	stagger    = 150 * time.Millisecond
	maxBackoff = 1500 * time.Millisecond
)

// version is the next version of a key while it is in flight.
type version struct {
	key       string
	record    *wire.Record // the version before
	instance  *consensus.Instance
	saved     bool
	inherited bool // from a rejoin, or an earlier leader
	waiting   []*Query
	hung      timer.Timer
	attempts  int

	candidates []*wire.Binding // see noteCandidate
}

func (v *version) number() uint64 { return v.record.Binding.GetVersion() + 1 }

func (d *Directory) storedVotes() []*wire.Vote {
	return slices.DeleteFunc(d.storedVotesAndIntents(), (*wire.Vote).GetIntended)
}

func (d *Directory) storedVotesAndIntents() []*wire.Vote {
	var votes []*wire.Vote
	d.t.Scan(lead.Votes, "", nil, func(_, value []byte) bool {
		votes = append(votes, new(wire.Vote))
		lead.Decode(value, votes[len(votes)-1])
		return true
	})
	return votes
}

// sweepVotes rewrites the table of votes. Otherwise the next leader's storedVotes would step over the deleted vote of every
// key that was ever created.
func (d *Directory) sweepVotes() {
	if d.deadVotes && d.t.Sweep(lead.Votes, slices.Sorted(maps.Keys(d.open))) {
		d.deadVotes = false
	}
}

// resume takes up a version that an earlier leader left in flight.
func (d *Directory) resume(vote *wire.Vote) {
	key := vote.Claim.Key
	v := d.openVersion(key, d.record(key), vote)
	v.inherited = true
	v.instance = consensus.New(&d.consensus, vote) // it is open already if the shard has served as a home while it rejoined
	if vote.Intended {
		v.instance = consensus.New(&d.consensus, nil)
		d.begin(v, vote.Claim)
	} else if v.instance.Leading() { // the answers may have gone to that leader, and the others are leaving it to us
		d.t.Timers.Set(&v.hung, d.t.Now)
	}
	if d.Owns(v.record.Binding) {
		d.t.Note("inherited a change")
		d.marks = append(d.marks, &mark{key: key})
	}
}

func (d *Directory) openVersion(key string, record *wire.Record, saved *wire.Vote) *version {
	v := d.open[key]
	if v == nil {
		v = &version{key: key, record: record, instance: consensus.New(&d.consensus, saved), saved: saved != nil}
		v.hung.Fire = func() { d.recover(v) }
		d.open[key] = v
		d.countCreating(v, 1)
		d.undecided.add(v.key, v.bytes())
		d.watch(v)
	}
	return v
}

// hearOf opens a version that a read found in flight elsewhere. This datacenter may be the one to
// finish it, so the claim is saved: a proposer that loses its disk must be able to find it here.
func (d *Directory) hearOf(claim *wire.Binding) {
	record := d.record(claim.Key)
	if record.Binding.GetVersion() >= claim.Version {
		return
	}
	d.t.Note("read found a version in flight")
	if v := d.openVersion(claim.Key, record, nil); v.instance.Claim() == nil {
		vote := &wire.Vote{Claim: claim}
		v.instance = consensus.New(&d.consensus, vote)
		d.carryOut(v, consensus.Output{Save: vote})
	}
}

// closeVersion forgets a key's version in flight, which has been decided, and returns who waited for it.
func (d *Directory) closeVersion(key string) []*Query {
	v := d.open[key]
	if v == nil {
		return nil
	}
	delete(d.open, key)
	d.countCreating(v, -1)
	d.undecided.add(v.key, -v.bytes())
	d.t.Timers.Stop(&v.hung)
	if v.saved {
		d.t.Delete(lead.Votes, key)
		d.deadVotes = true
	}
	return v.waiting
}

// Propose claims the version after the last known one, which must not be in flight.
// From here on others may finish it, so there is no taking it back.
func (d *Directory) Propose(claim *wire.Binding) {
	d.propose(d.record(claim.Key), claim, nil)
}

// ProposeMove is Propose for a claim that names a copy of the actor's state, which is good only if the actor never runs here again.
//
// A leader that has been replaced may write to its own log alone, while the next runs the actor on. Should the other disks
// go back, a takeover commits that log. So the claim is first saved as an intent, which every later leader carries out,
// and becomes a vote only once that has committed. A rejoin drops an intent, since it cannot tell whether it had.
func (d *Directory) ProposeMove(claim *wire.Binding) {
	v := d.openVersion(claim.Key, d.record(claim.Key), nil)
	d.carryOut(v, consensus.Output{Save: &wire.Vote{Claim: claim, Intended: true}})
	d.t.Then(func() {
		if d.open[claim.Key] == v && v.instance.Claim() == nil {
			d.begin(v, claim)
		}
	})
}

// dropIntents may take several batches, so Progress must show the rejoin by now. The next leader then drops the rest.
func (d *Directory) dropIntents() {
	for _, vote := range d.storedVotesAndIntents() {
		if vote.Intended {
			d.t.Delete(lead.Votes, vote.Claim.Key)
			d.t.FlushIfFull()
		}
	}
}

// MayRegainActors reports whether a version in flight may turn out to be one that this shard had decided before it lost data.
// Its actor would then have run here, though no binding shows that yet.
func (d *Directory) MayRegainActors() bool {
	if d.t.Progress.LossReportedIn == 0 {
		return false
	}
	for _, v := range d.open {
		if v.inherited && !d.Owns(v.record.Binding) {
			return true
		}
	}
	return false
}

// InFlight reports whether a key's next version is being decided.
func (d *Directory) InFlight(key string) bool { return d.open[key] != nil }

func (d *Directory) propose(record *wire.Record, claim *wire.Binding, waiting []*Query) {
	if d.InFlight(claim.Key) || claim.Version != record.Binding.GetVersion()+1 {
		panic(fmt.Sprintf("directory: claim %v does not follow %v", claim, record.Binding))
	}
	v := d.openVersion(claim.Key, record, nil)
	v.waiting = waiting
	d.begin(v, claim)
}

// onConsensus gives a message to its version's instance, which it opens if need be. A message about a version that is
// decided gets the decision.
func (d *Directory) onConsensus(from *peer, m *wire.Consensus) {
	v := d.open[m.Key]
	if v == nil || v.number() != m.Version {
		if !consensus.MayOpen(m) {
			return
		}
		d.Learn(m.Previous)
		record := d.record(m.Key)
		if known := record.Binding.GetVersion(); m.Version != known+1 {
			if m.Version <= known && consensus.WantsAnswer(m) {
				d.t.Note("told a latecomer the decision")
				d.t.Send(from.addr(), &wire.Decided{Binding: record.Binding})
			}
			return
		}
		if !d.Failover.mayVote(m.Key) || d.Takeovers.closes(record.Binding) {
			return
		}
		v = d.openVersion(m.Key, record, nil)
	} else if d.Takeovers.closes(v.record.Binding) {
		d.t.Note("withheld a vote during a takeover")
		return
	}
	out := v.instance.Step(from.dc, m)
	if out.Save != nil && m.Kind != wire.Consensus_CLAIM {
		d.watch(v) // a ballot is getting somewhere
	}
	if out.Decided == nil {
		d.noteCandidate(v, m.Claim)
	}
	d.carryOut(v, out)
}

// carryOut does as an instance says. Its messages wait for its vote to be durable, as package consensus demands.
func (d *Directory) carryOut(v *version, out consensus.Output) {
	if out.Save != nil {
		d.t.Put(lead.Votes, v.key, out.Save)
		d.t.Hurry()
		v.saved = true
		if d.consensus.Alone() {
			d.t.Timers.Set(&v.hung, d.t.Now) // no answer will come, so recover decides it, in this batch
		}
	}
	for _, m := range out.Send {
		m.Body.Key, m.Body.Version = v.key, v.number()
		if consensus.MayOpen(m.Body) {
			m.Body.Previous = v.record.Binding
		}
		switch {
		case m.To != consensus.Everyone:
			d.t.Send(wire.LeaderAddr(m.To), m.Body)
		case m.Body.Kind == wire.Consensus_CLAIM: // so that most creates cost the other datacenters only the decision
			d.sendTo(d.consensus.Voters.All(), m.Body)
		default:
			d.broadcast(m.Body)
		}
	}
	if out.Decided != nil {
		if out.Fast {
			d.t.Note(event.DecidedFast)
		} else {
			d.t.Note(event.DecidedSlowly)
		}
		d.learn(out.Decided, true)
		d.t.Hurry()
	}
}

// watch gives a version some time to be decided before this datacenter steps in.
func (d *Directory) watch(v *version) {
	ranks := d.consensus.Ranks
	outranking := (d.peersThat(func(p *peer) bool { return ranks[p.dc] > ranks[d.t.DC()] }) & d.consensus.Voters.All()).Len()
	wait := hungAfter + time.Duration(outranking)*stagger
	if v.attempts > 0 {
		wait += time.Duration(d.t.Random() % uint64(min(maxBackoff, time.Duration(v.attempts)*2*stagger)))
	}
	d.t.Timers.Set(&v.hung, d.t.Now+wait)
}

// recover steps in to finish a version that has hung. With no majority in reach, it fails the queries that wait for it, and
// tries later.
func (d *Directory) recover(v *version) {
	v.waiting = slices.DeleteFunc(v.waiting, d.expired)
	if err := d.NeedMajority(); err != nil {
		err.Maybe = d.Owns(v.record.Binding) // a destroy or move has been proposed
		for _, q := range v.waiting {
			q.fail(err)
		}
		v.waiting = nil
		d.watch(v)
		return
	}
	if b := v.record.Binding; d.Takeovers.closes(b) {
		d.watch(v)
		d.Takeovers.Inherit(b) // a census has shown that this version's claims cannot have won
		return
	}
	if d.consensus.Alone() {
		d.carryOut(v, v.instance.DecideAlone())
		return
	}
	d.t.Note(event.RecoveredVersion)
	v.attempts++
	d.watch(v)
	d.carryOut(v, v.instance.Recover())
}
