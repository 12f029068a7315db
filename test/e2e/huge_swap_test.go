package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const stagedEvent, swappedEvent = "staged a state beside another", "swapped a staged state into place"

// setEdition writes an entry after those that the actor was filled with, and waits for the standby.
func (h *huge) setEdition(edition int) {
	order := fmt.Sprintf(`{"from": %d, "keys": 1, "bytes": %d, "mark": %d}`, *hugeMiB*hugeKeysPerMiB, hugeValue, edition)
	h.expect(h.admitted(hugeKey, "fill", order), "1")
	h.awaitAnswer("Berth-Durability", "replicated")
}

func (h *huge) requireEdition(edition int) {
	h.awaitAnswer()
	h.call(hugeKey, "mark", fmt.Sprintf(`{"from": %d}`, *hugeMiB*hugeKeysPerMiB), fmt.Sprint(edition))
	h.requireKeys()
}

func TestAHugeActorOutlastsInterruptedRestores(t *testing.T) {
	h := startHuge(t, 3, 1)
	h.fillKeys(hugeKey, *hugeMiB)
	h.setEdition(1)
	file := filepath.Join(t.TempDir(), "backup")
	h.command("backup", file, "--dc", usEast, "--rate", "1000")
	args := []string{"restore", file, "--dc", usEast, "--rate", "1000", "--overwrite", "default/huge/" + hugeKey}
	restoreUntil := func(what string, happened func() bool) {
		command := exec.CommandContext(h.ctx, binary, append(args, "--dir", h.options.Dir)...)
		h.must(command.Start())
		h.eventually(what, happened)
		h.must(command.Process.Kill())
		if command.Wait() == nil {
			t.Fatal("the restore had finished")
		}
	}

	h.setEdition(2)
	restoreUntil("pages are staged", func() bool { return h.events(stagedEvent) > 0 })
	h.requireEdition(2)

	h.step("an overwrite", func() { h.command(args...) }, usEast)
	h.requireEdition(1)

	h.setEdition(3)
	node := h.processes("node", usEast)[0]
	restoreUntil("the swap is committed", func() bool { return h.events("committed a staged state") == 2 })
	h.each(h.Kill, node)
	h.each(h.Start, node)
	if h.requireEdition(1); h.events(swappedEvent) != 1 {
		t.Error("the restarted node had no swap to finish")
	}
}

func TestAHugeActorKeepsItsOlderStateIfItsRecoveryIsInterrupted(t *testing.T) {
	h := startHuge(t, 5, 1)
	h.fillKeys(hugeKey, *hugeMiB)
	h.setEdition(1)
	node := h.processes("node", usEast)[0]
	h.each(h.Snapshot, node)
	h.awaitAnswer()
	h.setEdition(2)
	time.Sleep(2 * time.Second) // so that every datacenter is a witness
	h.each(h.Rollback, node)
	h.each(h.Start, node)
	h.eventually("pages are staged", func() bool { return h.events(stagedEvent) > 0 })
	h.must(h.Lose(h.ctx, usWest))
	h.declareLost(usWest)
	h.succeed("restore", "release")
	h.requireEdition(1)
}
