package client

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

// windows has a window for each shard of each namespace that the client has used. A gateway may be full for one
// namespace alone. Every request reads the map, and few add to it, so it is copied to be changed.
type windows struct {
	adding      sync.Mutex
	byNamespace atomic.Pointer[map[string][]throttle.Window]
}

func (c *Client) window(key string, shard wire.Shard) *throttle.Window {
	w := &c.windows
	namespace, _, _ := strings.Cut(key, "/")
	if known := (*w.byNamespace.Load())[namespace]; known != nil {
		return &known[shard]
	}
	w.adding.Lock()
	defer w.adding.Unlock()
	all := maps.Clone(*w.byNamespace.Load())
	if all[namespace] == nil {
		all[strings.Clone(namespace)] = make([]throttle.Window, c.shards)
	}
	w.byNamespace.Store(&all)
	return &all[namespace][shard]
}
