package e2e

import (
	"testing"

	"berth.dev/berth/test/releases"
)

// Hosts of the last release may stay after the cluster's upgrade. Here they run us-west, and new ones us-east.
func TestRepeatsWriteOnceBesideOldHosts(t *testing.T) {
	w := &oldWorld{world: start(t, 1), old: releases.Last().Build(t)}
	for i, l := range buildProbes(t) {
		s := &story{world: w.world, kind: "mixed-" + l.name, dc: usEast}
		s.first = s.host(l, usEast)
		old := s.host(w.oldProbes()[i], usWest)
		s.serves(s.first, usEast, "k", "batches", "far")
		s.serves(old, usWest, "batches", "far")

		// An old host takes over a slot of repeated work, and saves beside it.
		s.call("k", "note", `"a"`, `"a"`)
		s.call("k", "remind", `{"name": "flush", "ms": 0}`, "")
		s.first.await("sent")
		s.change("POST", "batches/move", `{"home": "us-west"}`)
		s.until("the alarm has succeeded", func() bool { return s.call("k", "alarms", "", "").Body == `""` })
		s.expectFrom(old, s.call("batches", "note", `"b"`, `"ab"`))

		// The repeat of a call that changed nothing itself meets an actor that has no receipt, on the old host.
		relay := func() { s.expect(s.ask("POST", "k/call/relay", `{"keys": ["far"]}`, "once"), "1") }
		s.call("far", "get?home=us-west", "", "")
		relay()
		s.change("DELETE", "far", "")
		s.call("far", "get?home=us-west", "", "")
		relay()
		s.expectFrom(old, s.call("far", "add", "", "1"))
	}
}
