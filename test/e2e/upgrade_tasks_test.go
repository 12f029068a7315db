package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

func TestTasksWaitForTheUpgradeAndKeepOffOldHosts(t *testing.T) {
	w := startOld(t, releases.First(), 1)
	s := &story{world: w.world, kind: "worker", dc: usEast}
	languages := buildProbes(t)
	lazyAfterwards := w.lazyAcrossTheUpgrade(languages)
	sqlAfterwards := w.sqlAcrossTheUpgrade(languages)
	beforeFinish, afterFinish := w.failoverAcrossTheUpgrade(languages[0])
	refusesIDs, takesIDs := w.namedCallsAcrossTheUpgrade(languages)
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
	refusesIDs()
	w.readsAndBacksUp(w.newBerth)
	w.roll(binary, w.processes("node", "")...)
	refused()
	refusesIDs()
	w.readsAndBacksUp(w.oldBerth)
	w.commandsWaitForTheUpgrade()
	beforeFinish()
	w.finishUpgrade()
	s.until("a task starts", func() bool { return s.try("k", "start", order).Status == http.StatusOK })

	lazyAfterwards()
	sqlAfterwards()
	takesIDs()
	w.readsAndBacksUp(w.oldBerth)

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

	for i, l := range w.oldProbes() {
		s := &story{world: w.world, kind: "mixed-" + l.name, dc: usEast}
		s.first = s.host(l, usEast)
		s.serves(s.first, usEast, "k")
		oldHostRefusesAnUpload(s)
		oldHostEndsNoSchedule(s, buildProbes(t)[i])
	}
	afterFinish()
}

// oldHostRefusesAnUpload requires that it gets no part of a large message, and that nothing follows that on its socket.
func oldHostRefusesAnUpload(s *story) {
	ada, bob := s.visit("ada", 1), s.visit("bob", 2)
	ada.say(strings.Repeat("x", 2*wire.MaxPost))
	_ = ada.conn.Write(s.ctx, websocket.MessageText, []byte("after a gap")) // the close may come first
	ada.closes(websocket.StatusServiceRestart)
	allHear("ada left with 1012", bob)
	bob.say("still here")
	allHear("bob: still here", bob)
}

// oldHostEndsNoSchedule has one fall to an old host, as in the deploy that adds it, and requires it to go on with no call.
func oldHostEndsNoSchedule(s *story, l language) {
	newer := s.host(l, usEast, "PROBE_LIVE=scheduled")
	s.serves(newer, usEast, "clock")
	s.ask("PUT", "clock", "", unique())
	reach := func(h *probeHost) {
		s.until("the actor is on "+h.name, func() bool {
			s.change("POST", "clock/reschedule", "")
			return s.try("clock", "get", "").host() == h.name
		})
	}
	reach(newer)
	newer.await("beat of clock")
	reach(s.first)
	s.until("the old host has taken the run for an alarm", func() bool { return strings.Contains(s.try("clock", "get", "").Body, "$schedule:beat") })
	before := newer.said("beat of clock")
	s.first.stop()
	s.until("the schedule goes on", func() bool { return newer.said("beat of clock") >= before+2 })
}
