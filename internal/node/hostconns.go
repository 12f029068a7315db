package node

import (
	"maps"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// hostConns has the connection of each host. Every call looks there several times, which in a sync.Map took a hundredth of
// a busy node's time. So a host that comes or goes replaces the whole map, and readers share it with no lock.
type hostConns struct {
	changing sync.Mutex
	current  atomic.Pointer[map[wire.Addr]*transport.Conn]
}

// all returns a map that nobody changes.
func (h *hostConns) all() map[wire.Addr]*transport.Conn {
	if conns := h.current.Load(); conns != nil {
		return *conns
	}
	return nil
}

// add returns the host's earlier connection, or nil.
func (h *hostConns) add(host wire.Addr, conn *transport.Conn) (replaced *transport.Conn) {
	h.change(func(conns map[wire.Addr]*transport.Conn) { replaced, conns[host] = conns[host], conn })
	return replaced
}

// remove leaves a later connection of the same host in place.
func (h *hostConns) remove(host wire.Addr, conn *transport.Conn) {
	h.change(func(conns map[wire.Addr]*transport.Conn) {
		if conns[host] == conn {
			delete(conns, host)
		}
	})
}

func (h *hostConns) change(edit func(map[wire.Addr]*transport.Conn)) {
	h.changing.Lock()
	defer h.changing.Unlock()
	conns := maps.Clone(h.all())
	if conns == nil {
		conns = map[wire.Addr]*transport.Conn{}
	}
	edit(conns)
	h.current.Store(&conns)
}
