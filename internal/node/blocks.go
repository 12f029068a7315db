package node

import (
	"context"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// blocksFile has the records of the namespaces that are suspended or have revoked subjects. A node may serve before shard 0
// has told it of the namespaces (see node/admin/canvass.go), so without the file a restart of all could let those callers in for a while.
//
// A namespace stays in the file once it blocks nobody, so the file has at most one record for each. Shard 0 may have missed the
// resume, and a node that had forgotten it would take that shard's older record for news.
const blocksFile = "blocked.json"

const saveBlocksAgainAfter = time.Second

// loadBlocks must come before the first request.
func (n *node) loadBlocks(dir string) error {
	saved := new(wire.Namespaces)
	err := cluster.LoadFile(filepath.Join(dir, blocksFile), saved)
	n.namespaces.Learn(saved.Namespaces...)
	return err
}

// leaderless returns the refusal that a gateway would give, if no shard here has had a leader for seconds. In a cut such a node
// is not current, so requests reach no gateway, and callers would not otherwise learn what the datacenter waits for.
func (n *node) leaderless() *wire.Error {
	view, here := n.view.Load(), n.self.DC()
	for shard := range n.cluster.Shards {
		if !view.Leaderless(here, wire.Shard(shard)) {
			return nil
		}
	}
	err := wire.Errorf(wire.CodeUnavailable, "the key's shard in %s has no leader", n.cluster.Datacenters[here].Name)
	err.CutOff = true
	if why := n.store.Ready(); why != nil {
		err.Detail += ": " + why.Error()
	}
	return err
}

// keepBlocks saves the file whenever it should change, until ctx ends.
func (n *node) keepBlocks(ctx context.Context, dir string) {
	saved := new(wire.Namespaces)
	var again <-chan time.Time
	_ = cluster.LoadFile(filepath.Join(dir, blocksFile), saved) // loadBlocks has read it once already
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.namespaces.Learned():
		case <-again:
		}
		blocks, inFile := new(wire.Namespaces), map[string]bool{}
		for _, record := range saved.Namespaces {
			inFile[record.Name] = true
		}
		for _, record := range n.namespaces.All() {
			if namespace.Blocks(record) || inFile[record.Name] {
				blocks.Namespaces = append(blocks.Namespaces, record)
			}
		}
		if proto.Equal(blocks, saved) {
			continue
		}
		if err := cluster.SaveFile(filepath.Join(dir, blocksFile), blocks); err != nil {
			again = time.After(saveBlocksAgainAfter) // a disk that cannot be written is the store's to report
			continue
		}
		saved = blocks
	}
}
