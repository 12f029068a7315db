package sim

import (
	"time"

	"berth.dev/berth/internal/ops/check"
)

// A real leader has a task of its own. That may be held up, even in the middle of a turn, while its node's store and gateways
// go on. It then still takes itself for the leader and the time for what it was, while its replica applies what its successor commits.

func (w *world) holdUpLeader(victim *process) {
	g := pick(w, victim.dc.groups...)
	if g.current == nil || g.current.leader.heldUp {
		return
	}
	l, mend := g.current.leader, func() {}
	l.heldUp = true
	hold := w.inflict(check.Fault{Kind: check.Pause, In: w.everyone()}, func() {
		l.heldUp = false
		l.node.do(l.goOn)
		w.after(w.spread(2*time.Second), mend)
	})
	// First its inbox fills. Then it may begin a turn, and be replaced.
	w.after(w.spread(600*time.Millisecond), func() {
		if hold.undo == nil {
			return
		}
		if l.node.state == running && l.unfinished == nil && !w.oneIn(4) {
			l.unfinished = l.takeTurn()
		}
		if t := g.current; !w.plan.realStore && t != nil && t.leader == l && !w.oneIn(4) {
			if g.elect(); g.current != t {
				t.depose() // its store hears at once
				mend = w.deafenSomeHosts(victim.dc, g.current.leader.node.process)
			}
		}
		w.after(pick(w, w.spread(time.Second), w.upTo(time.Second), w.spread(longestFault/2)), func() { w.end(hold) })
	})
}

func (w *world) deafenSomeHosts(dc *datacenter, to *process) (mend func()) {
	var deaf []*process
	for _, h := range dc.hosts {
		if w.oneIn(3) {
			deaf = append(deaf, h.process)
		}
	}
	f := w.inflict(check.Fault{Kind: check.Pause, In: w.everyone()}, w.sever([]*process{to}, deaf))
	return func() { w.end(f) }
}

// goOn finishes the turn that was begun, if one was, and takes the next.
func (l *leader) goOn() {
	if finish := l.unfinished; finish != nil && !l.heldUp {
		l.unfinished = nil
		finish()
	}
	l.run()
}

// follower reads the model's data as a replica's store has it: once that has deposed its leader, it follows the next.
type follower struct {
	t    *term
	data *disk
}

func (f *follower) latest() *disk {
	g := f.t.group
	if next := g.current; f.t.deposed && next != nil && g.intact() && f.t.leader.node.reaches(next.leader.node.process) {
		f.data = g.data
	}
	return f.data
}

// Get implements kv.Reader.
func (f *follower) Get(key []byte) ([]byte, bool) { return f.latest().Get(key) }

// Scan implements kv.Reader.
func (f *follower) Scan(from, to []byte, visit func(key, value []byte) bool) {
	f.latest().Scan(from, to, visit)
}
