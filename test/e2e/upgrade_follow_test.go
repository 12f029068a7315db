package e2e

import (
	"strconv"
	"testing"

	"berth.dev/berth/test/releases"
)

// The old release copies the fields of a binding that it does not know, even into a tombstone. So no pin may be stored before
// the upgrade is finished, or a key's next actor would have it.
func TestActorsFollowTheirCallersOnceTheUpgradeIsFinished(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
	near := &story{world: w.world, kind: "board", dc: usEast, env: []string{"PROBE_FOLLOW=1"}}
	far := &story{world: w.world, kind: near.kind, dc: usWest, env: near.env}
	probe := buildProbes(t)[0]
	first, next := near.host(probe, usEast), far.host(probe, usWest)
	near.serves(first, usEast, "old", "reused", "pinned")
	far.serves(next, usWest, "old", "reused", "pinned")
	near.call("old", "add", "", "1")
	moveNear := func(key string) {
		far.call(key, "get", "", "")
		far.change("POST", key+"/move", `{"home": "us-east"}`)
	}

	w.rollSingleNodes(binary, usEast, usWest)
	moveNear("reused")
	w.rollSingleNodes(w.old.Berth, usEast)
	near.change("DELETE", "reused", "")
	near.call("reused", "get", "", "")

	w.rollSingleNodes(binary, usEast, euWest, euCentral, apNortheast)
	w.finishUpgrade()
	moveNear("pinned")
	w.rollSingleNodes(binary, usEast)
	count, rounds := 1, 0
	w.until("the old release's actors have followed their callers", func() bool {
		count++
		near.expectFrom(first, far.call("pinned", "get", "", ""))
		old, reused := far.call("old", "add", "", strconv.Itoa(count)), far.call("reused", "get", "", "")
		if old.host() == next.name && reused.host() == next.name {
			rounds++
		}
		return rounds > 10 // by when the pinned one would have followed too
	})
}
