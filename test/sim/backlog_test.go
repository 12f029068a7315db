package sim

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// A shard whose queue has places for a sixth of its actors is cut off, and its writes never let up. Once three times the cut has passed,
// the standby must have each write within a second. No call may fail, and all the other promises hold as in any seed.
func TestABusyHomeCatchesUpAfterACut(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(standbySeeds+seed, nil)
			if err := w.playBusyCut(); err != nil {
				t.Fatal(err)
			}
			if result := check.Check(w.history); !result.OK() {
				t.Fatal(result)
			}
		})
	}
}

func (w *world) playBusyCut() (err error) {
	const actors, gap, cut = 200, 10 * time.Millisecond, 4 * time.Second
	defer w.catch(&err)
	p := &w.plan
	p.datacenters, p.shards, p.keys, p.sleepAfter, p.commitTime, p.callTimeout = 3, 1, actors, time.Minute, time.Millisecond, wire.MaxTimeout
	p.quickHandlers, p.impatient, p.bigState, p.bigSurvey, p.largeReplies, p.longKeys = true, false, false, false, false, false
	p.standby = standbyPlan{used: true, queueBytes: 16 << 10}
	if !w.standbyOn() {
		w.setStandby(true, 0)
	}
	w.found()
	w.runFor(warmUp)
	home, keys := w.datacenters[0], make([]*key, actors)
	w.require(func(e errands) {
		for i := range keys {
			keys[i] = w.newKey()
			e.do(home, keys[i], wire.Op_CALL)
		}
	})
	w.awaitCopies(w.datacenters)

	w.turmoil = true
	w.whileTurmoil(2*gap, func() {
		op := w.newOperation(home, pick(w, keys...), wire.Op_CALL)
		op.Flags |= check.Write
		w.perform(op, func(*wire.Reply) {
			if op.Failed() || op.Answered-op.Sent > time.Second+100*time.Millisecond {
				w.failf("write %d ended as %v after %v", op.Number, op.Code, op.Answered-op.Sent)
			}
		})
	})
	w.runFor(2 * time.Second)
	f := w.inflict(w.cut(check.Cut, home.set(), w.everyone()&^home.set()))
	w.runFor(cut)
	w.end(f)
	w.runFor(3 * cut)
	for range 3 {
		w.requireCopiedWithin(time.Second, home.groups[0], keys)
	}
	w.turmoil = false
	w.healAll()
	return nil
}

// requireCopiedWithin requires that all that a home has now is at its standby after some time.
func (w *world) requireCopiedWithin(limit time.Duration, g *group, keys []*key) {
	earlier := g.data.clone()
	w.runFor(limit)
	standby := w.datacenters[g.streams()[0].Standby].groups[g.shard]
	for _, k := range keys {
		had := earlier.revision(earlier.binding(k.name))
		if r := standby.data.copyRecord(k.name); r.GetRevision().Compare(had) < 0 {
			w.failf("would be lost: %s had {%v} of %s %v ago, and its standby has {%v}", g.dc.name, had, k.name, limit, r.GetRevision())
		}
	}
}
