package store

import (
	"errors"
	"time"

	"berth.dev/berth/internal/store/raftlog"
)

// A follower can miss any number of entries within one term: its disk is full, a flush hangs, or its link is thin. It is not
// suspended for that, since it answers. If it said that it was ready, an operator would stop another node, and the shard would
// commit nothing until this one had caught up, which a full one may never do. So it measures itself against the leader's answers.

const (
	// A follower lags once it has taken as long to reach the end of its leader's log as a silent one gets before it is suspended.
	lagTicks = absentTicks
	// It has caught up once it takes no longer than this. Under steady writes it may never have the very last entries.
	caughtUpTicks = 20
)

// ErrOnlyLags matches what Ready returns if nothing is amiss but that some followers lag. Their shards serve, and so can the node.
var ErrOnlyLags = errors.New("some replicas are behind their leaders")

// onlyLags has the words of the error in it.
type onlyLags struct{ error }

func (onlyLags) Is(target error) bool { return target == ErrOnlyLags }

// following is how well a replica keeps up with its leader. Only readiness depends on it.
type following struct {
	goal       goal
	laggedAt   time.Duration
	caughtUpAt time.Duration // it has applied all that the leader had at this time
}

// goal is from an answer of the leader's, which is no older than its question. The zero value is none.
type goal struct {
	term    uint64
	end     raftlog.Position
	askedAt time.Duration
	ticks   int // this node's own, so that a pause of the whole machine does not count
}

// lags reports whether the replica has yet to catch up since it was far behind, or since its node refused entries for lack of room.
func (r *replica) lags() bool { return r.caughtUpAt < max(r.laggedAt, r.node.fullAt) }

func (r *replica) noteCatchingUp() {
	if r.leading() {
		r.goal, r.caughtUpAt = goal{}, r.node.Now()
		return
	}
	if r.goal.term == 0 || r.goal.term != r.hard.Term {
		r.goal = goal{}
		a, ok := r.answers[r.leader]
		if !ok || a.term != r.hard.Term {
			return
		}
		r.goal = goal{term: a.term, end: a.end, askedAt: a.askedAt}
	}
	r.goal.ticks++
	switch {
	case !r.applied.Before(r.goal.end):
		if r.goal.ticks <= caughtUpTicks {
			r.caughtUpAt = max(r.caughtUpAt, r.goal.askedAt)
		}
		r.goal = goal{}
	case r.goal.ticks > lagTicks:
		r.goal, r.laggedAt = goal{}, r.node.Now()
	}
}
