package e2e

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// The first home is only cut off, so its hosts live to show that they stop. The second is destroyed.
func TestActorsFailOverByThemselves(t *testing.T) {
	w, languages := startWith(t, dev.Options{NodesPerDC: 1, Shards: 1, HostsPerDC: 1, Standby: new(true)}), buildProbes(t)
	var beforeCut, afterCut []func()
	for i, l := range languages {
		board := &story{world: w, kind: "board-" + l.name, dc: apNortheast, env: []string{"PROBE_FAILOVER=1"}}
		worker := &story{world: w, kind: "worker-" + l.name, dc: apNortheast, env: []string{"PROBE_FAILOVER=1", "PROBE_TASKS=1"}}
		oldBoard, oldWorker := board.host(l, usEast), worker.host(l, usEast)
		newBoard, newWorker := board.host(languages[1-i], euWest), worker.host(languages[1-i], euWest)
		board.serves(oldBoard, usEast, "k")
		board.serves(newBoard, euWest, "k")
		worker.serves(oldWorker, usEast, "k")
		worker.serves(newWorker, euWest, "k")

		first := board.call("k", "add?home=us-east", "", "1")
		ada := board.visit("ada", 1)
		worker.call("k", "get?home=us-east", "", "")
		reader := worker.output(apNortheast, worker.startTask("work", oldWorker.name), "")
		worker.reads(reader, "1", "2")
		beforeCut = append(beforeCut, func() { board.call("sleeper", "remind?home=us-east", `{"name": "tea", "ms": 5000}`, "") })

		afterCut = append(afterCut, func() {
			ada.closes(1012)
			oldWorker.await("aborted")
			newBoard.await("rang tea")
			worker.reads(reader, "-2", "1", "2")
			if next := board.expectFrom(newBoard, board.call("k", "add", "", "2")); next.ID != first.ID {
				t.Errorf("its ID was %s, and is %s", first.ID, next.ID)
			}
			board.visit("bob", 1)
			if newBoard.said("told k") > 0 || newWorker.said("planned") > 0 {
				t.Errorf("a hook for lost state has run, or a finished step: %s%s", newBoard.output(), newWorker.output())
			}
			board.dc = usEast
			if a := board.try("k", "get", ""); !a.refused() {
				t.Errorf("its old home answers %s", a.Body)
			}
		})
	}
	for _, do := range beforeCut {
		do()
	}
	w.isolate(usEast)
	for _, do := range afterCut {
		do()
	}
	w.untilReported(euWest, "failed over on")

	w.must(w.Heal(w.ctx))
	w.until("all is well, and the next failover is possible", func() bool { return len(w.status(usEast).Problems) == 0 })
	if out := w.run(0, "status"); !strings.Contains(out, "actors of us-east") {
		t.Errorf("the status has forgotten the failover:\n%s", out)
	}

	counter := &story{world: w, kind: "failover-counter", dc: usWest}
	counter.call("k", "add?home=eu-central", "", `{"count":1}`)
	w.must(w.Lose(w.ctx, euCentral))
	began := time.Now()
	counter.call("k", "add", "", `{"count":2}`)
	t.Logf("the count went on %v after its home was destroyed", time.Since(began))
}

// failoverAcrossTheUpgrade creates two actors at version 1. Neither may have a failover lease while release 0.1.0 could
// return, which would ignore that. Both get one afterwards.
func (w *oldWorld) failoverAcrossTheUpgrade(l language) (beforeFinish, afterFinish func()) {
	s := &story{world: w.world, kind: "failing-over", dc: usEast}
	newer := s.host(l, usEast, "PROBE_FAILOVER=1")
	create := func(key string) {
		w.until("an actor is created", func() bool { return fetch("PUT", s.url(key), "").ID != "" })
	}
	leased := func(actors int64) func() bool {
		return func() bool {
			cluster := w.status(usEast)
			f := cluster.Named(usEast).Failover
			return f != nil && f.Actors == actors
		}
	}
	create("k")
	beforeFinish = func() {
		create("later")
		w.until("no actor has a failover lease", leased(0))
	}
	return beforeFinish, func() {
		w.run(0, "namespace set default --standby on")
		w.until("both actors have one", leased(2))
		s.expectFrom(newer, s.call("k", "add", "", "1"))
	}
}
