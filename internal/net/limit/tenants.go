// Package limit keeps any one party from using up a node: strangers by a PreAuthPool, and namespaces by Tenants, Accounts and Pools.
// All of it holds at each node by itself. Who is refused in an overload is for the gateways: see gateway/tenant.go.
package limit

import (
	"cmp"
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
	// Operators may have this many even beyond the node's limit, which leaves as many files again.
	operatorsReserve = 64
	// A connection can make a node hold about 300 KiB, counting garbage. So this keeps one subject well under 1 GiB.
	defaultSubjectConnections = 2000
)

// Party is whose connections count together. A namespace's hosts count apart, so that its clients cannot lock them out.
type Party struct {
	Namespace string // of their tokens
	Hosts     bool
	// Operators are the cluster's commands and scrapes, which are needed most when all else has filled the node.
	Operators bool
}

// Caller is a subject within a Party. Callers with no token have no namespace, and are not told apart.
type Caller struct {
	Party
	Subject Subject
}

// Tenants applies each namespace's limits. It is safe for concurrent use.
type Tenants struct {
	// OutOfMemory is optional, and must be set before any other use. While it reports true, a party gets only fewConnections.
	OutOfMemory func(p Party, held int) bool

	limits func(namespace string) *wire.Limits
	// paid has, for each namespace with a rate, the time up to which its requests have used that.
	paid sync.Map // string → *atomic.Int64

	mu       sync.Mutex
	free     int
	held     map[Party]int
	byCaller map[Caller]int
}

// NewTenants shares out so many connections; or, given 0, half of the files that the process may open.
func NewTenants(connections int, limits func(namespace string) *wire.Limits) *Tenants {
	if connections <= 0 {
		connections = min(maxConnections, openFiles()/2)
	}
	return &Tenants{limits: limits, free: connections, held: map[Party]int{}, byCaller: map[Caller]int{}}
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

// Room says why a caller could not connect just now, if it could not.
func (t *Tenants) Room(c Caller) *wire.Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.room(c)
}

func (t *Tenants) room(c Caller) *wire.Error {
	limits, held := t.limits(c.Namespace), t.held[c.Party]
	forNamespace, forSubject := int(limits.GetConnections()), int(cmp.Or(limits.GetSubjectConnections(), defaultSubjectConnections))
	switch {
	case c.Operators && held < operatorsReserve:
	case forNamespace != 0 && held >= forNamespace:
		return wire.Errorf(wire.CodeOverloaded, "the namespace has all its %d connections to this node", forNamespace)
	case c.Namespace != "" && t.byCaller[c] >= forSubject:
		return wire.Errorf(wire.CodeOverloaded, "the token's subject has reached subject_connections, which is %d at each node", forSubject)
	case held >= fewConnections && t.OutOfMemory != nil && t.OutOfMemory(c.Party, held):
		return wire.Errorf(wire.CodeOverloaded, "the node is short of memory, and takes no more connections for now")
	case !fair(int64(held+1), int64(t.free)):
		return wire.Errorf(wire.CodeOverloaded, "the node is short of connections, and the namespace has its share of them")
	}
	return nil
}

// Connect counts a connection until Disconnect, or refuses it. If it has been another caller's, that one is given as
// last, and keeps it after a refusal.
func (t *Tenants) Connect(c Caller, last *Caller) *wire.Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last != nil {
		t.count(*last, -1)
	}
	err := t.room(c)
	if err == nil {
		t.count(c, 1)
	} else if last != nil {
		t.count(*last, 1)
	}
	return err
}

// Keep counts what is left of a connection that has closed, until Disconnect. That cannot be refused.
func (t *Tenants) Keep(c Caller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count(c, 1)
}

// Disconnect undoes a Connect or a Keep.
func (t *Tenants) Disconnect(c Caller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count(c, -1)
}

func (t *Tenants) count(c Caller, connections int) {
	t.free -= connections
	t.held[c.Party] += connections
	t.byCaller[c] += connections
	if t.held[c.Party] == 0 {
		delete(t.held, c.Party)
	}
	if t.byCaller[c] == 0 {
		delete(t.byCaller, c)
	}
}
