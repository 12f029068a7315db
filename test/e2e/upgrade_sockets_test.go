package e2e

import (
	"strings"
	"testing"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

// An old node drops ephemeral messages, and closes a socket sooner than skip a large one.
func TestOldNodesSkipNoOrdinaryMessageAmongEphemeralAndLargeOnes(t *testing.T) {
	w := startOld(t, releases.First(), 1)
	for _, l := range buildProbes(t) {
		w.spawn(l.name, append(dev.HostEnvironment(w.cluster.Manifest(), usWest, l.name), "PROBE_LIVE=unbound"), append(l.command, l.name)...)
	}
	large, cursor := strings.Repeat("x", 2*wire.MaxPost), "cursor"+strings.Repeat("x", 100<<10)
	for _, upgraded := range []string{usEast, usWest} { // a socket's node, and then the home too
		w.rollSingleNodes(binary, upgraded)
		for _, s := range w.kinds {
			w.until("the actor answers", func() bool { return s.try("k", "get", "").Body == "0" })
			onNew, onOld := s.openFrom(usEast), s.openFrom(euWest)
			for range 2 * wire.PushWindow / len(cursor) {
				onNew.say(cursor)
			}
			onNew.say("saved")
			if count := onNew.hearsInOrder("saved", cursor); (count > 0) != (upgraded == usWest) {
				t.Errorf("once %s was upgraded, %d ephemeral messages came", upgraded, count)
			}
			allHear("saved", onOld)
			onOld.say("cursor")
			onOld.say("reply")
			allHear("reply", onOld)
			onNew.hearsInOrder("reply", "cursor")
			onNew.say(large)
			if upgraded == usWest {
				allHear(large, onNew)
			} else {
				onNew.closes(websocket.StatusServiceRestart)
			}
			onOld.closes(websocket.StatusServiceRestart)
			_ = onNew.conn.CloseNow()
		}
	}
}
