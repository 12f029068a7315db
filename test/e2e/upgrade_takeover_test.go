package e2e

import (
	"testing"

	"berth.dev/berth/test/releases"
)

// An old node would go on voting on the actors of a takeover. The copies that it made must serve an heir afterwards.
func TestALostHomeIsTakenOverOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
	w.startHosts(w.oldProbes(), everywhere...)
	w.awaitHosts(everywhere...)
	w.oldBerth("namespace", "set", "default", "--standby", "on")
	checkStored := w.store()
	w.awaitCopied(usWest)

	w.rollSingleNodes(binary, usEast, usWest, euWest, euCentral)
	w.awaitCopied(euCentral)
	w.lose(euCentral)
	checkStored(usWest)
	if n := w.events("proposed a takeover"); n > 0 {
		t.Fatalf("%d takeovers were proposed beside an old node", n)
	}

	w.rollSingleNodes(binary, apNortheast)
	w.finishUpgrade()
	w.until("the earlier loss is taken over", func() bool { return w.events("proposed to decide a takeover") > 0 })
	w.awaitCopied(usWest)
	w.lose(usWest)
	checkStored(usEast)
	if w.events("learned a version from a takeover") == 0 {
		t.Error("no actor was inherited")
	}
}
