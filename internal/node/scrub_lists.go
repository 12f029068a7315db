package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A shard saves that a list of datacenters is met after it has deleted what was outside. So once all of a node's replicas show that,
// a scrub takes those bytes out of its files. It rewrites the whole store, so a file notes the lists for which it has been done.
const (
	scrubbedFile    = "scrubbed.json"
	checkListsEvery = 2 * time.Second
)

// scrubOutsideLists runs until ctx ends.
func (n *node) scrubOutsideLists(ctx context.Context, dir string) {
	defer ignoreReadError()
	path, done := filepath.Join(dir, scrubbedFile), new(wire.Namespaces)
	_ = cluster.LoadFile(path, done) // to forget costs only another scrub
	for tick := wakeup.Tick(ctx, checkListsEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if space := n.store.OwnSpace(); space.RefusesGrowth() { // the reserve is for the compactions that free room
			continue
		}
		changed := false
		for _, record := range n.namespaces.Live() {
			name, version := record.Name, record.DatacentersVersion
			if !n.mayHaveLeft(record) {
				continue
			}
			i := slices.IndexFunc(done.Namespaces, func(d *wire.Namespace) bool { return d.Name == name })
			if i >= 0 && done.Namespaces[i].DatacentersVersion >= version || !n.replicasMeet(record) || n.scrubber.ask(fmt.Sprint(name, "/", version)) != "" {
				continue
			}
			n.log.Info("this node's files no longer have the state of a namespace whose list leaves this datacenter out", "namespace", name)
			if changed = true; i >= 0 {
				done.Namespaces = slices.Delete(done.Namespaces, i, i+1)
			}
			done.Namespaces = append(done.Namespaces, &wire.Namespace{Name: name, DatacentersVersion: version})
		}
		if changed {
			_ = cluster.SaveFile(path, done)
		}
	}
}

// mayHaveLeft reports whether a namespace may not have state here, and once could. One that was created with its list never could.
func (n *node) mayHaveLeft(record *wire.Namespace) bool {
	hadNoList := record.DatacentersVersion > 1 || slices.Contains(n.cluster.Namespaces, record.Name)
	return hadNoList && !wire.Within(record.Datacenters).Allows(n.self.DC())
}

func (n *node) replicasMeet(record *wire.Namespace) bool {
	for shard := range n.cluster.Shards {
		replica := n.store.Reader(wire.Shard(shard))
		if _, held := replica.Get(directory.LivesKey); !held {
			continue
		}
		if saved := lead.StoredResidency(replica, record.Name); saved.Version != record.DatacentersVersion || !saved.Met {
			return false
		}
	}
	return true
}
