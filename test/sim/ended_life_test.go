package sim

import (
	"cmp"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// forgetAVoteThatARejoinHasRead has a home propose a destroy that only a rejoining datacenter reads, by its survey.
// The home then goes back to older disks, surveys the others, and is cut off while its actor is called.
func forgetAVoteThatARejoinHasRead(w *world) {
	onlyFaults(w, time.Hour)
	p := &w.plan
	p.datacenters, p.nodes, p.keys, p.length, p.opGap = 5, 1, 1, 20*time.Second, time.Hour
	p.ops, p.bigState, p.bigSurvey = []wire.Op{wire.Op_LOOKUP}, false, false
	call := func() { w.probe(w.datacenters[0], w.keys[0], wire.MaxTimeout, func(*operation, *wire.Reply) {}) }
	w.after(warmUp+time.Second, call)
	w.after(warmUp+2*time.Second, func() {
		home, reader, k := w.datacenters[0], w.datacenters[1], w.keys[0]
		var old []durable
		for _, g := range home.groups {
			old = append(old, g.snapshot())
		}
		w.after(time.Second, func() {
			op := w.newOperation(home, k, wire.Op_DESTROY)
			op.plain, op.timeout = true, time.Second // or a repeat would destroy the actor after all
			w.perform(op, func(*wire.Reply) {})
		})
		disk := func() *disk { return home.groups[k.shard].data }
		w.once(func() bool { return disk().inFlight(k.name) }, func() {
			cut, n, life := w.isolate(home), reader.nodes[0], disk().seat(reader.index).GetLife()
			w.after(3*time.Second, func() { // by now the home has stopped repeating its claim
				n.kill()
				w.endAfter(100*time.Millisecond, w.inflict(w.trouble(check.Kill, n.process), n.restart))
				w.endAfter(time.Second, cut)
			})
			w.once(func() bool { return disk().seat(reader.index).GetLife() > life }, func() { // it has answered the survey
				home.damaged = true
				w.replaceDisks(check.Rollback, home, old)
				w.end(w.faults[len(w.faults)-1])
				w.after(1500*time.Millisecond, func() { w.isolate(home) })
				w.after(7*time.Second, call)
			})
		})
	})
}

// once calls then within a few milliseconds of a condition's coming true, unless the first half of the turmoil is over.
func (w *world) once(condition func() bool, then func()) {
	switch {
	case w.now > warmUp+w.plan.length/2:
	case condition():
		w.after(5*time.Millisecond, then)
	default:
		w.after(time.Millisecond, func() { w.once(condition, then) })
	}
}

func TestAVoteThatItsHomeForgotIsNotRevived(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+cmp.Or(*count, 20); seed++ {
		w := newWorld(seed, nil)
		forgetAVoteThatARejoinHasRead(w)
		if err := w.run().Err; err != nil {
			t.Errorf("with -first %d: %v", seed, err)
		}
	}
}
