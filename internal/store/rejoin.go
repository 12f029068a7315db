package store

import (
	"slices"
	"time"

	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/wire"
)

// Raft assumes that a replica remembers its votes and acknowledgements. An old or empty disk has forgotten
// some and cannot tell. So a replica takes no part in Raft until it has joined, and every process starts unjoined.
//
// To join, it must hear from all the other members, one of which must vouch: be a voter that has joined, and
// holds a lease. Whatever the replica once voted for or acknowledged, one of them asked for or has too. So:
//
//   - It moves to a term above all theirs. It has never voted there; and a leader from before, whose
//     idea of this replica's log may be wrong, must be elected again and find out afresh.
//   - The newest of their logs is its floor. Until its own log gets there it does not
//     stand, and votes only for a log that has. It may acknowledge entries meanwhile: their
//     leader was elected under this rule, and the log that it acknowledges is really there.
//
// The lease is needed because a running process may be stale. Say that A is frozen, B and C go on without it,
// and B restarts on an old disk just as A thaws. A and B would agree with each other, and bring back the past.
// So a voter vouches only while it has been in touch, without a break, with some node that the others would
// have needed in order to go on without it.
//
// If nobody can vouch, takeover.go applies. Only the floor is on disk, since a restart begins again:
// without it, an empty disk that had been partly refilled would pass for one that had merely restarted.

const (
	// leaseLength is how long a voter may be out of touch and still vouch.
	leaseLength = 3 * time.Second
	// maxLag is the same for a voter that is to vouch for two others, which can commit without it. It allows for one late poll.
	maxLag = time.Second
)

// rejoining is what a replica knows because its process has been running.
type rejoining struct {
	joined     bool
	witnessed  raftlog.Position // the last commit that it has heard of in this epoch
	leaseUntil time.Duration
	// currentUntil is renewed as the lease is, but for maxLag. Until then the others can have committed little that it has not heard of.
	currentUntil time.Duration
	informed     bool // a voter that vouches has told it who the members are
}

func (r *replica) behind() bool { return r.hard.Floor != raftlog.Position{} }

func (r *replica) vouches() bool {
	return r.joined && r.votes() && (r.alone() || r.node.Now() < r.leaseUntil)
}

// current reports whether the replica may vouch for two others. One that has just begun an epoch must, however slow they are to join.
func (r *replica) current() bool {
	return r.vouches() && (r.node.Now() < r.currentUntil || epochOf(r.log.End().Term) < r.epoch())
}

// alone reports whether the shard has only one replica.
func (r *replica) alone() bool { return r.hard.Members.Voters[1] == 0 }

// founding reports whether the replica is as Create left it. The operator has vouched that it never promised anything.
func (r *replica) founding() bool {
	return r.firstStart && r.hard.Members.At == raftlog.Position{} && r.log.End().Index == 0
}

// indispensable reports whether the shard can commit nothing without either this replica or the given node.
// A takeover needs every node but one, so any node shows that there has been none.
func (r *replica) indispensable(node wire.Addr) bool {
	return r.hard.Members.Votes(node) || len(r.peers) == 1
}

// renewLease counts an answer as a promise: its sender will join no takeover that leaves this node out, for leaseLength.
func (r *replica) renewLease(a answer) {
	if !r.joined || a.pledge.epoch != 0 || !r.indispensable(a.from) {
		return
	}
	idleSince := r.node.Now() - a.idleFor + a.idleFor/20
	if a.joined {
		if a.members != r.hard.Members {
			return
		}
		r.witnessed = later(r.witnessed, a.witnessed)
	} else if idleSince > r.leaseUntil {
		return // there is a gap that neither process remembers
	}
	r.leaseUntil = max(r.leaseUntil, a.askedAt+leaseLength)
	if a.joined || idleSince <= r.currentUntil {
		r.currentUntil = max(r.currentUntil, a.askedAt+maxLag)
	}
}

// refused renews the lease while a node is down: its next process will wait leaseLength before it leaves anybody out.
func (r *replica) refused(node wire.Addr, dialledAt time.Duration) {
	if r.vouches() && r.indispensable(node) {
		r.leaseUntil = max(r.leaseUntil, dialledAt+leaseLength)
		if r.current() {
			r.currentUntil = max(r.currentUntil, dialledAt+maxLag)
		}
	}
}

// memberAnswers returns the members' answers, this replica's included, and the members whose answers are lacking.
// An answer counts only under the same members: its sender then refuses requests from any earlier ones.
func (r *replica) memberAnswers() (answers []answer, lacking []wire.Addr) {
	answers = append(answers, r.ownAnswer())
	for _, p := range r.peers {
		if a, ok := r.answers[p.addr]; ok && a.askedAt > r.voidUntil && a.members == r.hard.Members {
			answers = append(answers, a)
		} else {
			lacking = append(lacking, p.addr)
		}
	}
	return answers, lacking
}

func (r *replica) tryToJoin() {
	if r.joined || !r.member() || r.pledge.epoch != 0 {
		return
	}
	for _, a := range r.answers {
		if a.succeeds(r.epoch()) {
			return // or else voters that withdraw one at a time would keep bringing each other back
		}
	}
	answers, lacking := r.memberAnswers()
	switch {
	case len(lacking) > 0:
	case allFounding(answers) && !r.mayRunElsewhere():
		r.witnessed = raftlog.Position{Index: 1} // so that two empty disks never pass for current
		r.join(answers)
	case vouchedFor(answers):
		r.join(answers)
	}
}

// mayRunElsewhere reports whether two of the datacenter's nodes are silent. The founders' disks may be copies from before their
// first start, and the shard may have moved to those two. Any node that answers tells of its newer members, which ends the founding.
func (r *replica) mayRunElsewhere() bool {
	_, silent := r.recentAnswers(r.node.Nodes)
	return len(silent) > 1
}

func allFounding(answers []answer) bool {
	return !slices.ContainsFunc(answers, func(a answer) bool { return !a.founding })
}

// vouchedFor reports whether the answers of all the members cover all that the shard has committed.
//
// If two have restarted, they may have made commits that the running one never saw. Their disks are believed
// for those, but not if both lack a commit that it did see, or if it was frozen or isolated for a while
// before they stopped: then they may both be old.
// Terms are compared first, since an old log may be long with entries that were never committed.
func vouchedFor(answers []answer) bool {
	var (
		vouched, current      bool
		restarted             int
		witnessed, bestOnDisk raftlog.Position
	)
	for _, a := range answers {
		vouched, current = vouched || a.vouches, current || a.current
		witnessed = later(witnessed, a.witnessed)
		// A learner counts if it may have been promoted to one of three. As one of four, it makes no quorum with one other.
		if !a.joined && (a.members.Votes(a.from) || a.members.Absent != 0) {
			restarted, bestOnDisk = restarted+1, later(bestOnDisk, a.end)
		}
	}
	return vouched && (restarted < 2 || current && !bestOnDisk.Before(witnessed))
}

func (r *replica) join(answers []answer) {
	term := r.hard.Members.At.Term
	for _, a := range answers {
		term, r.witnessed = max(term, a.term), later(r.witnessed, a.witnessed)
		// A learner cannot be elected, so its log could be a floor that nobody reaches. But one that was a voter may have commits.
		if a.members.Votes(a.from) || a.from == a.members.Absent {
			r.hard.Floor = later(r.hard.Floor, later(a.end, a.floor))
		}
		if a.from != r.node.Self && (a.vouches || a.founding) {
			r.leaseUntil = max(r.leaseUntil, a.askedAt+leaseLength)
			r.currentUntil = max(r.currentUntil, a.askedAt+maxLag)
		}
	}
	r.joined, r.informed = true, true
	r.noticeProgress()
	r.silence, r.campaignIn = 0, electionTicks+r.rank
	r.raiseTerm(term + 1)
}

// leave puts the replica where a restart would, as far as Raft is concerned.
func (r *replica) leave() {
	r.depose()
	r.rejoining = rejoining{informed: r.informed}
	r.silence = 0
	r.voidAnswers()
}

// noticeProgress lifts the floor once the log has reached it, since from there Raft's own rule is as strict.
func (r *replica) noticeProgress() {
	if !r.log.End().Before(r.hard.Floor) {
		r.hard.Floor = raftlog.Position{}
	}
}

func later(p, q raftlog.Position) raftlog.Position {
	if p.Before(q) {
		return q
	}
	return p
}
