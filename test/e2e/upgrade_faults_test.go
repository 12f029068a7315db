package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

// These tests have things go wrong in the middle of an upgrade. Each takes about a minute, so only a soak runs them.

func TestAnUpgradeIsFinishedThoughItsCoordinatorDies(t *testing.T) {
	soak(t)
	w := startOld(t, releases.Last(), 1)
	counters := w.counters(euWest)
	w.rollSingleNodes(binary, everywhere...)
	coordinator, rolledBack, wiped := w.processes("node", usEast)[0], w.processes("node", usWest)[0], w.processes("node", euCentral)[0]
	w.each(w.Snapshot, rolledBack)

	ended := make(chan string)
	go func() {
		_, out, notes := w.try("upgrade finish --dc " + usEast)
		ended <- out + notes
	}()
	for deadline := time.Now().Add(patience); !hasRisen(coordinator) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	w.each(w.Kill, coordinator)
	t.Log("the command said:", <-ended)
	counters.add(euWest)
	if version := w.status(euWest).ClusterVersion; version != w.old.Version {
		t.Fatalf("half of a finish has turned version %d on", version)
	}
	w.each(w.Start, coordinator)
	w.finishUpgrade()

	// Disks from before the upgrade, and empty ones, learn the version again.
	w.each(w.Rollback, rolledBack)
	w.each(w.Wipe, wiped)
	w.each(w.Start, rolledBack, wiped)
	w.ready(rolledBack, wiped)
	w.expectFormat(wire.NewestVersion, w.processes("node", "")...)
	w.until("the empty disk has the version", func() bool { return hasActive(wiped) })
	counters.add(usWest)
}

func hasRisen(node dev.Process) bool {
	label, _ := os.ReadFile(filepath.Join(node.Data, "store/label"))
	return bytes.Contains(bytes.ReplaceAll(label, []byte(" "), nil), fmt.Appendf(nil, `"format":%d`, folderFormats[wire.NewestVersion]))
}

func hasActive(node dev.Process) bool {
	label, _ := os.ReadFile(filepath.Join(node.Data, "store/label"))
	return bytes.Contains(label, fmt.Appendf(nil, `"active_version":%d`, wire.NewestVersion))
}

func TestNodesComeAndGoDuringAnUpgrade(t *testing.T) {
	soak(t)
	w := startOld(t, releases.Last(), 3)
	counters := w.counters(usEast)
	add := func(name, binary string) {
		// The old `berth dev` makes the folder, so the binary waits in it.
		node := dev.Process{Data: filepath.Join(w.processes("node", usEast)[0].Data, "../..", name, "data")}
		w.must(os.MkdirAll(filepath.Dir(node.Data), 0o700))
		w.install(binary, node)
		w.must(w.AddNode(w.ctx, usEast))
		counters.add(euWest)
	}
	roll := func(binary string, node dev.Process) { // w.roll would wait for the nodes that have been removed
		w.install(binary, node)
		w.must(w.Roll(w.ctx, node.Name, 0))
		w.ready(node)
	}
	founders := w.processes("node", usEast)
	roll(binary, founders[0]) // which takes the operator's requests
	add("us-east-node-4", w.old.Berth)
	w.must(w.RemoveNode(w.ctx, founders[1].Name))
	roll(w.old.Berth, founders[0]) // and reads the roster that it wrote
	counters.add(usEast)

	roll(binary, founders[0])
	roll(binary, founders[2])
	for n := range 3 {
		var turn []dev.Process
		for _, dc := range everywhere {
			if dc != usEast {
				turn = append(turn, w.processes("node", dc)[n])
			}
		}
		w.roll(binary, turn...)
	}
	w.refusesAsNotUpgraded("upgrade finish --dc "+euWest, "us-east-node-4")
	add("us-east-node-5", binary)
	w.must(w.RemoveNode(w.ctx, "us-east-node-4"))
	w.finishUpgrade()

	add("us-east-node-6", binary)
	w.must(w.RemoveNode(w.ctx, founders[0].Name))
	counters.add(usEast)
	nodes := w.processes("node", usEast)
	w.expectFormat(wire.NewestVersion, nodes[len(nodes)-2:]...)
}

func TestAClusterGoesBackAfterNewNodesHaveLostWrites(t *testing.T) {
	soak(t)
	w := startOld(t, releases.Last(), 1)
	w.oldBerth("namespace", "set", "default", "--standby", "off") // or the copy would have the lost writes
	w.rollSingleNodes(binary, everywhere...)
	node := w.processes("node", euWest)[0]
	w.add(euWest, "told", 1)
	w.add(euWest, "untold", 1)
	w.each(w.Snapshot, node)
	w.add(euWest, "told", 2)
	w.add(euWest, "untold", 2)
	w.each(w.Rollback, node)
	w.each(w.Start, node)
	w.add(euWest, "told", 1) // a counter starts again when it is told of a loss
	w.add(euWest, "told", 2)

	w.rollSingleNodes(w.old.Berth, everywhere...)
	w.add(euWest, "told", 3)
	w.add(euWest, "untold", 1)

	w.rollSingleNodes(binary, everywhere...)
	w.finishUpgrade()
	w.newBerth("namespace", "set", "default", "--standby", "on")
	w.add(euWest, "untold", 2)
	w.awaitCopied(euWest)
	w.lose(euWest)
	w.add(usEast, "told", 4)
	w.add(usEast, "untold", 3)
}

func TestAReplicatedKindWaitsForTheWholeUpgrade(t *testing.T) {
	soak(t)
	w := startOld(t, releases.First(), 1)
	w.upgradeNodes(everywhere...)
	for _, l := range buildProbes(t) {
		env := append(dev.HostEnvironment(w.cluster.Manifest(), usWest, l.name), "PROBE_REPLICATED=1")
		w.spawn(l.name, env, append(l.command, l.name)...)
	}
	each := func(what string, happened func(answer) bool) {
		for _, s := range w.kinds {
			w.until(s.kind+" "+what, func() bool {
				a := fetch("POST", s.url("k")+"/call/add", "", "Idempotency-Key", "first", "Berth-Timeout-Ms", "2000")
				t.Log(s.kind, what, a.Status, a.Body)
				if a.Status == http.StatusOK && !happened(a) {
					t.Fatalf("%s was answered with %s", s.kind, a.Body)
				}
				return happened(a)
			})
		}
	}
	each("is refused", func(a answer) bool { return a.Code == wire.CodeNotReplicated })
	w.finishUpgrade()
	w.newBerth("namespace", "set", "default", "--standby", "on")
	each("is answered", func(a answer) bool { return a.Body == "1" })
}
