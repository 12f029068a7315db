// Package limit keeps any one party from using up a node: strangers by a Lobby, and namespaces by Tenants, Accounts and Pools.
// All of it holds at each node by itself. Who is refused in an overload is for the gateways: see gateway/tenant.go.
package limit

import (
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// burst is how much of its rate a namespace may save up.
	burst = time.Second

	maxConnections = 200_000
	// A party may have this many however short memory is, so that probes, scrapes and operators get in.
	fewConnections = 16
)

// Party is whose connections count together. A namespace's hosts count apart, so that its clients cannot lock them out.
type Party struct {
	Namespace string // of their tokens
	Hosts     bool
}

// Tenants applies each namespace's limits. It is safe for concurrent use.
type Tenants struct {
	// OutOfMemory is optional, and must be set before any other use. While it reports true, a party gets only fewConnections.
	OutOfMemory func(Party) bool

	limits func(namespace string) *wire.Limits
	// paid has, for each namespace with a rate, the time up to which its requests have used that.
	paid sync.Map // string → *atomic.Int64

	mu   sync.Mutex
	free int
	held map[Party]int
}

// NewTenants shares out so many connections; or, given 0, half of the files that the process may open.
func NewTenants(connections int, limits func(namespace string) *wire.Limits) *Tenants {
	if connections <= 0 {
		connections = min(maxConnections, openFiles()/2)
	}
	return &Tenants{limits: limits, free: connections, held: map[Party]int{}}
}

// Allow counts a request against its namespace's rate, or refuses it. It takes no lock.
func (t *Tenants) Allow(now time.Duration, namespace string) *wire.Error {
	rate := t.limits(namespace).GetRequestsPerSecond()
	if rate == 0 {
		return nil
	}
	entry, ok := t.paid.Load(namespace)
	if !ok {
		entry, _ = t.paid.LoadOrStore(namespace, new(atomic.Int64))
	}
	for paid := entry.(*atomic.Int64); ; {
		was := paid.Load()
		next := max(time.Duration(was), now) + time.Second/time.Duration(rate)
		if next > now+burst {
			return &wire.Error{Code: wire.CodeOverloaded, Detail: "the namespace is over its requests_per_second at this node", Full: true}
		}
		if paid.CompareAndSwap(was, int64(next)) {
			return nil
		}
	}
}

// Room says why a party could not connect just now, if it could not.
func (t *Tenants) Room(p Party) *wire.Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.room(p)
}

func (t *Tenants) room(p Party) *wire.Error {
	switch held, limit := t.held[p], int(t.limits(p.Namespace).GetConnections()); {
	case limit != 0 && held >= limit:
		return wire.Errorf(wire.CodeOverloaded, "the namespace has all its %d connections to this node", limit)
	case held >= fewConnections && t.OutOfMemory != nil && t.OutOfMemory(p):
		return wire.Errorf(wire.CodeOverloaded, "the node is short of memory, and takes no more connections for now")
	case !fair(int64(held+1), int64(t.free)):
		return wire.Errorf(wire.CodeOverloaded, "the node is short of connections, and the namespace has its share of them")
	}
	return nil
}

// Connect counts a connection until Disconnect, or refuses it.
func (t *Tenants) Connect(p Party) *wire.Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := t.room(p)
	if err == nil {
		t.held[p]++
		t.free--
	}
	return err
}

// Disconnect undoes a Connect.
func (t *Tenants) Disconnect(p Party) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	if t.held[p]--; t.held[p] == 0 {
		delete(t.held, p)
	}
}
