package e2e

import (
	"strings"
	"testing"

	"berth.dev/berth/test/releases"
)

// An old node or host would drop a named call's aliases, and so might make the call twice. Each refuses it instead.
func TestANamedCallWaitsForEveryNodeAndHostOnItsWay(t *testing.T) {
	soak(t)
	w := startOld(t, releases.Last(), 1)
	w.startHosts(w.oldProbes(), usEast)
	w.startHosts(buildProbes(t), usWest)
	w.awaitHosts(usEast, usWest)
	for _, s := range w.kinds {
		w.in(usEast, s).call("sink", "get", "", `{"count":0,"log":""}`)
	}
	const named = `{"named": true, "second": ["x"]}`
	for _, old := range []string{usWest, usEast, "the target's host"} {
		for _, s := range w.kinds {
			if a := <-s.begin("k", "tell", named); !strings.Contains(a.Body, "before giving calls IDs") {
				t.Fatalf("while %s was old, %s got %d %s", old, s.kind, a.Status, a.Body)
			}
		}
		if old == usWest || old == usEast {
			w.rollSingleNodes(binary, old)
		}
	}
	w.killHosts(usEast)
	w.startHosts(buildProbes(t), usEast)
	for _, s := range w.kinds {
		s.call("sink", "get", "", `{"count":0,"log":""}`)
		s.call("k", "tell", named, `["x"]`)
	}
}
