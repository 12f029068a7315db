package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/base/durable"
	"berth.dev/berth/internal/cluster"
)

const stampFile = "sole-voter"

// folderStamp notices that a sole voter's data folder is a copy. The cluster may have grown since that was made, and if no
// other datacenter is in reach to say so, the copy would serve as the whole cluster. So a shard that has nobody to ask waits
// for an operator. See journal/bugs/founder-goes-back-to-being-alone.md.
type folderStamp struct {
	mu     sync.Mutex // held to change the file
	path   string
	log    *slog.Logger
	copied atomic.Bool
}

func (s *folderStamp) open(cfg *cluster.Config, log *slog.Logger) error {
	s.path, s.log = filepath.Join(cfg.Data, stampFile), log
	copied, err := durable.IsCopy(s.path)
	if s.copied.Store(copied); !copied {
		s.accept(&cfg.Cluster)
	}
	return err
}

// accept takes the folder for the node's own from now on. A cluster with more voters has no stamp, so that putting back an
// old folder must make the file anew, even if the tool skips files that have not changed.
func (s *folderStamp) accept(c *cluster.Cluster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	update := os.RemoveAll
	if hasSoleVoter(c) {
		update = durable.Stamp
	}
	if err := update(s.path); err != nil { // a disk that cannot be written is the store's to report
		s.log.Warn("cannot note whether the data folder is a copy", "error", err)
	}
	s.copied.Store(false)
}

func hasSoleVoter(c *cluster.Cluster) bool {
	return c.Voters().Present.Len() == 1 && !c.Voters().Changing()
}

func (n *node) onCopiedDisks() bool { return n.stamp.copied.Load() || n.view.Load().NeighbourIsCopy() }

// acceptCopyOnceReady is for a copy that has caught up from nodes which kept running, and so would know of any growth.
func (n *node) acceptCopyOnceReady() {
	if n.stamp.copied.Load() && n.Ready() == nil && n.stamp.copied.Swap(false) {
		go n.stamp.accept(n.nodes())
	}
}
