package e2e

import (
	"slices"

	"berth.dev/berth/test/releases"
)

// Hosts of the last release may stay after the cluster's upgrade. Here one runs eu-west, and repeats must still write once.
func tellOldHost(s *story) {
	probes := (&oldWorld{old: releases.Last().Build(s)}).oldProbes()
	next := slices.IndexFunc(probes, func(l language) bool { return l.name == s.next.name })
	old := s.host(probes[max(next, 0)], euWest) // that release had no Python
	s.serves(s.first, s.dc, "k", "batches", "far")
	s.serves(old, euWest, "batches", "far")

	// An old host takes over a slot of repeated work, and saves beside it.
	s.call("k", "note", `"a"`, `"a"`)
	s.call("k", "remind", `{"name": "flush", "ms": 0}`, "")
	s.first.await("sent")
	s.change("POST", "batches/move", `{"home": "eu-west"}`)
	s.until("the alarm has succeeded", func() bool { return s.call("k", "alarms", "", "").Body == `""` })
	s.expectFrom(old, s.call("batches", "note", `"b"`, `"ab"`))

	// The repeat of a call that changed nothing itself meets an actor that has no receipt, on the old host.
	relay := func() { s.expect(s.ask("POST", "k/call/relay", `{"keys": ["far"]}`, "once"), "1") }
	s.call("far", "get?home=eu-west", "", "")
	relay()
	s.change("DELETE", "far", "")
	s.call("far", "get?home=eu-west", "", "")
	relay()
	s.expectFrom(old, s.call("far", "add", "", "1"))
}
