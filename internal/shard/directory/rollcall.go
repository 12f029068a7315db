package directory

import (
	"slices"
	"time"
)

// justNow is how long a majority's answer stands. It is about the longest trip, so a roll call that goes out beside a move's last page
// is still good when that has been answered.
const justNow = 150 * time.Millisecond

// rollLasts is longer than any change waits.
const rollLasts = 8 * time.Second

// RollCall finds out whether a majority can be reached just before a change is proposed. A cut that catches the proposal keeps its
// actor stopped until the heal, and until then the change can be given up. No safety rests on this. See journal/bugs/cut-off-home-stops.md.
//
// The question is a Grant, and the answer is its acknowledgement. So each mark begins with a roll call, and all changes share them.
type RollCall struct {
	d          *Directory
	open       []roll // by rising seq
	answeredAt time.Duration
}

// roll is answered by a majority's acknowledging a Grant.
type roll struct {
	seq     uint64
	expires time.Duration
	then    []func()
}

// Answered reports whether a majority has just answered.
func (r *RollCall) Answered() bool { return r.answeredAt != 0 && r.d.t.Now-r.answeredAt <= justNow }

// Call asks again. It calls then, which may be nil, once a majority has answered. It gives up silently after rollLasts.
func (r *RollCall) Call(then func()) {
	d := r.d
	if n := len(r.open); n == 0 || r.open[n-1].seq <= d.grantSeq {
		r.open = append(r.open, roll{seq: d.grantSeq + 1, expires: d.t.Now + rollLasts})
	}
	if last := &r.open[len(r.open)-1]; then != nil {
		last.then = append(last.then, then)
	}
	d.t.Timers.Set(&d.remind, max(d.t.Now, d.remindedAt+gatherFor))
}

func (r *RollCall) acknowledged(seq uint64) bool {
	listening := r.d.peersThat(func(p *peer) bool { return p.granted.acked >= seq })
	return r.d.consensus.Voters.Quorum(listening.With(r.d.t.DC()))
}

func (r *RollCall) check() {
	r.open = slices.DeleteFunc(r.open, func(c roll) bool { return r.d.t.Now > c.expires })
	for len(r.open) > 0 && r.acknowledged(r.open[0].seq) {
		waiting := r.open[0].then
		r.open, r.answeredAt = slices.Delete(r.open, 0, 1), r.d.t.Now
		for _, then := range waiting {
			then()
			r.d.t.FlushIfFull()
		}
	}
}
