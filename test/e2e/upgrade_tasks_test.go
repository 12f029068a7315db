package e2e

import (
	"net/http"
	"testing"

	"berth.dev/berth/test/releases"
)

func TestTasksWaitForTheUpgradeAndKeepOffOldHosts(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
	s := &story{world: w.world, kind: "worker", dc: usEast}
	languages := buildProbes(t)
	lazyAfterwards := w.lazyAcrossTheUpgrade(languages)
	newer := s.host(languages[1], usEast, "PROBE_TASKS=1")
	s.serves(newer, usEast, "k")
	const order = `{"task": "work", "input": ""}`
	refused := func() {
		t.Helper()
		if a := <-s.begin("k", "start", order); a.Code != "not_upgraded" {
			t.Fatalf("a start got %d %s", a.Status, a.Body)
		}
	}
	refused()
	w.roll(binary, w.processes("node", "")...)
	refused()
	w.finishUpgrade()
	s.until("a task starts", func() bool { return s.try("k", "start", order).Status == http.StatusOK })

	lazyAfterwards()

	older := s.host(w.oldProbes()[0], usEast)
	s.serves(older, usEast, "k")
	s.change("POST", "k/reschedule", "") // which prefers any other host
	s.expectFrom(newer, s.call("k", "get", "", ""))
	newer.stop()
	s.until("the actor waits for a newer host", func() bool {
		a := s.try("k", "get", "", "Berth-Timeout-Ms", "1000")
		if a.host() == older.name {
			t.Fatal("the old host ran an actor with a task")
		}
		return a.Code == "no_host"
	})
}
