package e2e

import (
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// All three of a shard's disks are lost. The node that it has moved from still has a copy, from before the actor was created.
// That node is down meanwhile, since one that runs keeps the copy for only a few seconds.
func TestActorsAreHeldThoughAFormerReplicaHasACopy(t *testing.T) {
	w := startWith(t, dev.Options{Shards: 1, HostsPerDC: 1, RebuildAfter: 2 * time.Second, Standby: new(false)})
	former := w.processes("node", usEast)[0]
	w.add(usEast, "earlier", 1) // or the copy could be from before the shard had served, and count as empty
	w.ready(former)
	w.each(w.Kill, former)
	w.must(w.AddNode(w.ctx, usEast))
	nodes := w.processes("node", usEast)
	w.until("the replica has moved", func() bool {
		return w.nodeStatus(usEast, nodes[3].Name).Replicas == 1 && w.nodeStatus(usEast, former.Name).Replicas == 0
	})
	w.ready(nodes[1:]...)
	w.add(usEast, "k", 1)

	w.each(w.Kill, nodes[1:]...)
	w.each(w.Wipe, nodes[1:]...)
	w.each(w.Start, nodes...)
	w.ready(nodes...)
	var a answer
	w.until("the call is held or answered", func() bool {
		a = w.once(usEast, "POST", "k/call/add", "")
		return a.Code == "held_for_restore" || !a.Retryable
	})
	if a.Code != "held_for_restore" {
		t.Fatalf("the actor has lost all of its state, and is not held: %d %s", a.Status, a.Body)
	}
}
