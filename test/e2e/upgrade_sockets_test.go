package e2e

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

func TestEphemeralAndLargeMessagesPassBetweenOldAndNewNodes(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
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
			for _, listener := range []probeSocket{onNew, onOld} {
				if listener.hearsInOrder("saved", cursor) == 0 {
					t.Errorf("once %s was upgraded, no ephemeral message came", upgraded)
				}
			}
			onOld.say("cursor")
			onOld.say("reply")
			onOld.hearsInOrder("reply", "cursor")
			onNew.hearsInOrder("reply", "cursor")
			onNew.say(large)
			allHear(large, onNew, onOld)
			_, _ = onNew.conn.CloseNow(), onOld.conn.CloseNow()
		}
	}
}
