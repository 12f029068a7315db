package e2e

import (
	"net/http"
	"strconv"
	"testing"

	"berth.dev/berth/test/releases"
)

// A task that a host of the last release runs goes on there, through the nodes' upgrade and after its finish.
func TestAnOldHostRunsItsTaskThroughAnUpgrade(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
	tasks := map[*story]string{}
	for _, l := range w.oldProbes() {
		s := &story{world: w.world, kind: "worker-" + l.name, dc: usEast, env: []string{"PROBE_TASKS=1"}}
		s.first = s.host(l, usEast)
		s.serves(s.first, usEast, "k", "child")
		tasks[s] = s.startTask("work", "")
	}
	w.readsAndBacksUp(w.newBerth)
	w.upgradeNodes(everywhere...)
	w.readsAndBacksUp(w.oldBerth)
	w.finishUpgrade()
	w.readsAndBacksUp(w.oldBerth)

	for s, id := range tasks {
		s.call("k", "approve", strconv.Quote(id), "true")
		s.until("the hook has run", func() bool { return s.try("k", "get", "").Body == `["kept","completed"]` })
		if runs := s.first.said("planned"); runs != 1 {
			t.Errorf("a step of %s ran %d times", s.kind, runs)
		}
	}
}

// The first release's folders resume at version 1, under which it could still open them.
func TestWhatVersion2AddsWaitsForTheUpgrade(t *testing.T) {
	w := startOld(t, releases.First(), 1)
	w.upgradeNodes(everywhere...)
	s := &story{world: w.world, kind: "worker", dc: usEast}
	languages := buildProbes(t)
	lazyAfterwards := w.lazyAcrossTheUpgrade(languages)
	sqlAfterwards := w.sqlAcrossTheUpgrade(languages)
	beforeFinish, afterFinish := w.failoverAcrossTheUpgrade(languages[0])
	refusesIDs, takesIDs := w.namedCallsAcrossTheUpgrade(languages)
	s.serves(s.host(languages[1], usEast, "PROBE_TASKS=1"), usEast, "k")
	const order = `{"task": "work", "input": ""}`
	if a := <-s.begin("k", "start", order); a.Code != "not_upgraded" {
		t.Fatalf("a start got %d %s", a.Status, a.Body)
	}
	refusesIDs()
	w.commandsWaitForTheUpgrade()
	beforeFinish()

	w.finishUpgrade()
	s.until("a task starts", func() bool { return s.try("k", "start", order).Status == http.StatusOK })
	lazyAfterwards()
	sqlAfterwards()
	takesIDs()
	afterFinish()
}
